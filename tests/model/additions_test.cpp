// Two releases of a made-up protocol read each other's messages.
#include <gtest/gtest.h>

#include "fuzz/targets.hpp"
#include "protocol/heartbeat.hpp"
#include "protocol/replies.hpp"
#include "random_data.hpp"
#include "support/later_release.hpp"
#include "support/mutations.hpp"

namespace strake::test {
namespace {

struct Refused {
  static constexpr bool stands_in = true;
  static Refused in_place_of(const auto& /*known*/) { return {}; }
};

struct OldItem {
  std::uint16_t number = 0;
};
struct OldOrder {
  std::vector<OldItem> items;
  std::variant<bool, std::string> manner;
};
struct OldLetter {
  static constexpr bool extensible = true;
  std::vector<std::variant<OldOrder, Refused>> orders;
  std::uint8_t last = 0;
};

struct NewItem {
  std::uint16_t number = 0;
  Skippable<std::string> hint;
  Required<OldItem> condition;
};
struct NewOrder {
  std::vector<NewItem> items;
  std::variant<bool, std::string, later::Alternative> manner;
};
struct NewLetter {
  static constexpr bool extensible = true;
  std::vector<std::variant<NewOrder, Refused, later::Alternative>> orders;
  std::uint8_t last = 0;
  Required<bool> condition;
};

template <class Reader, class Writer>
Reader read_as(const Writer& message) {
  return decode<Reader>(encode(message).bytes());
}

TEST(Additions, TakeNoRoomUntilTheyAreUsed) {
  const OldLetter old{{OldOrder{{{1}, {2}}, "fast"}}, 9};
  EXPECT_EQ(later::bytes(read_as<NewLetter>(old)), later::bytes(old));
}

TEST(Additions, HaveTheDocumentedBytes) {
  using namespace std::string_literals;
  EXPECT_EQ(later::bytes(NewItem{0x0102, {"hi"}, {OldItem{7}}}),
            "\2\1"
            "\2"
            "\0\3\2hi"
            "\3\3\7\0\0"s);
  EXPECT_EQ(later::bytes(decltype(NewOrder::manner)(later::Alternative{"a", {}})),
            "\x82\4\1a\0\0"s);
}

TEST(Additions, ReachAReaderThatKnowsThem) {
  const NewLetter letter{
      {NewOrder{{{1, {"hint"}, {}}, {2, {}, {OldItem{3}}}}, later::Alternative{}},
       later::Alternative{}},
      9,
      {true}};
  const auto read = read_as<NewLetter>(letter);
  EXPECT_EQ(std::get<NewOrder>(read.orders.at(0)).items.at(0).hint.value, "hint");
  EXPECT_EQ(later::bytes(read), later::bytes(letter));
}

TEST(Additions, AreSkippedOrRefuseOnlyWhatHoldsThem) {
  const auto read = read_as<OldLetter>(
      NewLetter{{NewOrder{{{1, {}, {OldItem{3}}}, {2}}}, NewOrder{{{4, {"hint"}}, {5}}, "fast"},
                 later::Alternative{}, NewOrder{{}, later::Alternative{}}, NewOrder{{{6}}}},
                9});
  const OldLetter expected{
      {Refused{}, OldOrder{{{4}, {5}}, "fast"}, Refused{}, Refused{}, OldOrder{{{6}}}}, 9};
  EXPECT_EQ(later::bytes(read), later::bytes(expected));
}

TEST(Additions, ThatAreRequiredRefuseAllOfAMessageWithNoStandIn) {
  EXPECT_THROW(read_as<OldLetter>(NewLetter{{NewOrder{}}, 9, {true}}), Malformed);
}

TEST(Additions, FitEveryValueThatTravelsAlone) {
  const auto expect_skipped = []<class T>(const T& value) {
    EXPECT_EQ(later::bytes(decode<T>(bytes_of(later::with_field<Skippable>(value)))),
              later::bytes(value));
  };
  expect_skipped(protocol::Heartbeat{.answer = true});
  expect_skipped(protocol::LinkAck{.taken = 7});
  expect_skipped(protocol::Author{.account = "ann"});
  expect_skipped(protocol::Hello{.account = "ann"});
  expect_skipped(protocol::ClientMessage{.seen = 7});
}

TEST(Additions, AreRefusedInWhatIsStored) {
  using Stored = std::variant<bool, std::string>;
  EXPECT_THROW(std::ignore = decode<Stored>(bytes_of(later::new_alternative<Stored>())), Malformed);
}

TEST(Additions, SurviveMutations) {
  const auto read_by_both = [](Bytes input) {
    const auto accepts = [&]<class Letter>(Letter /*kind*/) {
      try {
        const auto letter = decode<Letter>(input);
        EXPECT_EQ(later::bytes(read_as<Letter>(letter)), later::bytes(letter));
        return true;
      } catch (const Malformed&) {
        return false;
      }
    };
    const bool old = accepts(OldLetter{});
    return accepts(NewLetter{}) || old;
  };
  run_fuzzer(+read_by_both, [](Dice& dice) { return encode(random_value<NewLetter>(dice)); });
}

TEST(Additions, ToRealMessagesSurviveMutations) {
  using protocol::ClientMessage;
  run_fuzzer(fuzz::wire, [](Dice& dice) {
    ClientMessage message{.request = random_value<protocol::Commit>(dice)};
    const auto& commit = std::get<protocol::Commit>(message.request);
    const std::vector requests{
        later::holding(message.request, later::with_field<Required>(commit)),
        later::holding(message.request, later::with_field<Skippable>(commit)),
        later::new_alternative<protocol::Request>()};
    return later::frame(later::replacing(message, &ClientMessage::request, dice.pick(requests)));
  });
}

}  // namespace
}  // namespace strake::test
