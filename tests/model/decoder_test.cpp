#include <gtest/gtest.h>
#include <strake/errors.hpp>

#include "fuzz/targets.hpp"
#include "protocol/replies.hpp"
#include "random_data.hpp"
#include "support/mutations.hpp"

namespace strake::test {
namespace {

template <class Message>
class Wire : public testing::Test {};
using Messages = testing::Types<protocol::Hello, protocol::ClientMessage, protocol::ServerFrame>;
TYPED_TEST_SUITE(Wire, Messages);

TYPED_TEST(Wire, SurvivesMutations) {
  run_fuzzer(fuzz::wire, [](Dice& dice) { return encode(random_value<TypeParam>(dice)); });
}

TYPED_TEST(Wire, RefusesEveryTruncationAndExcess) {
  Dice dice(7);
  for (int round = 0; round < 20; ++round) {
    std::string bytes(text_of(encode(random_value<TypeParam>(dice)).bytes()));
    ASSERT_THROW(std::ignore = decode<TypeParam>(bytes_of(bytes + 'x')), Malformed);
    for (bytes.pop_back(); !bytes.empty(); bytes.pop_back()) {
      ASSERT_THROW(std::ignore = decode<TypeParam>(bytes_of(bytes)), Malformed);
    }
  }
}

TYPED_TEST(Wire, IsEncodedInOnePassOnlyIfItFits) {
  Dice dice(8);
  for (int round = 0; round < 20; ++round) {
    const auto message = random_value<TypeParam>(dice);
    const Buffer bytes = encode(message);
    for (std::size_t size = 1; size <= bytes.size(); ++size) {
      std::vector<std::byte> room(size + 1, std::byte{0x5a});
      const auto used = encode_within(std::span(room).first(size), message);
      ASSERT_EQ(used, size == bytes.size() ? std::optional(size) : std::nullopt);
      ASSERT_EQ(room.back(), std::byte{0x5a});
      ASSERT_TRUE(!used || std::ranges::equal(std::span(room).first(size), bytes.bytes()));
    }
  }
}

struct Small {
  static constexpr bool compact = true;
  std::uint32_t number = 0;
  std::vector<std::uint64_t> more;
};

TEST(CompactStructs, TakeAByteForEachSevenBits) {
  const Small small{127, {128, UINT64_MAX}};
  const Buffer bytes = encode(small);
  EXPECT_EQ(bytes.size(), 1U + 1 + 2 + 10);
  const auto back = decode<Small>(bytes.bytes());
  EXPECT_EQ(back.number, small.number);
  EXPECT_EQ(back.more, small.more);
}

TEST(CompactStructs, RefuseANumberThatIsTooLarge) {
  using Digits = std::array<std::uint8_t, 6>;
  const auto number_in = [](Digits digits) {
    return decode<Small>(std::as_bytes(std::span(digits))).number;
  };
  EXPECT_EQ(number_in({0xff, 0xff, 0xff, 0xff, 0x0f, 0}), UINT32_MAX);
  EXPECT_THROW(number_in({0xff, 0xff, 0xff, 0xff, 0x10, 0}), Malformed);
  EXPECT_THROW(number_in({0x80, 0x80, 0x80, 0x80, 0x80, 0}), Malformed);
}

struct SmallSet {
  static constexpr bool compact = true;
  ObjectSet objects;
};

TEST(CompactStructs, WriteASetAsItsGapsAndLengths) {
  using namespace std::string_view_literals;
  const SmallSet set{ObjectSet::parse({{300, 300}, {302, 305}, {317, UINT32_MAX}})};
  constexpr auto bytes =
      "\3"
      "\xac\2\0"
      "\0\3"
      "\x0a\xc2\xfd\xff\xff\x0f"sv;
  EXPECT_EQ(text_of(encode(set).bytes()), bytes);
  EXPECT_EQ(decode<SmallSet>(bytes_of(bytes)).objects, set.objects);
}

TEST(CompactStructs, RefuseASetThatPassesTheLastSerial) {
  using namespace std::string_view_literals;
  for (const auto bytes : {"\1\1\xff\xff\xff\xff\x0f"sv, "\2\0\xff\xff\xff\xff\x0f\0\0"sv}) {
    EXPECT_THROW(std::ignore = decode<SmallSet>(bytes_of(bytes)), Malformed);
  }
}

TEST(Decoders, PageSurvivesMutations) {
  run_fuzzer(fuzz::page, [](Dice& dice) { return random_value<Page>(dice).encoded(); });
}

TEST(Decoders, RedoSurvivesMutations) {
  run_fuzzer(fuzz::redo, [](Dice& dice) { return random_value<Redo>(dice).encoded(); });
}

TEST(Codec, WritesTheDocumentedBytes) {
  struct Sample {
    std::uint16_t number;
    std::string text;
    std::optional<bool> flag;
    std::variant<bool, std::uint8_t> either;
  };
  using namespace std::string_view_literals;
  EXPECT_EQ(text_of(encode(Sample{0x0102, "hi", false, std::uint8_t{7}}).bytes()),
            "\2\1"
            "\2\0\0\0hi"
            "\1\0"
            "\1\7"sv);
}

TEST(Codec, RefusesAHugeCountWithoutAllocatingIt) {
  EXPECT_THROW(std::ignore = decode<std::vector<std::string>>(bytes_of("\xff\xff\xff\xff")),
               Malformed);
}

TEST(TransactionIdText, ReadsBackWhatItWrote) {
  Dice dice(8);
  for (int round = 0; round < 1000; ++round) {
    const auto id = random_value<TransactionId>(dice);
    ASSERT_EQ(TransactionId::parse(id.to_string() + " \n"), id);
  }
  for (const char* bad : {"", "x", "1-2-3-4", "0000000000000001-0000000000000002-3-"}) {
    EXPECT_THROW(std::ignore = TransactionId::parse(bad), Misuse) << bad;
  }
}

}  // namespace
}  // namespace strake::test
