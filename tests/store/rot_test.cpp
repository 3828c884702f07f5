// Images that are damaged, or that the disk fails to read.
#include <gmock/gmock.h>

#include "store/rig.hpp"

namespace strake::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

// A page of two objects is stored, and a restart has left nothing of it in memory.
class StoreBadImage : public testing::Test {
 protected:
  static constexpr PageId page = 2000;
  static constexpr ObjectId first = object_id(page, 0);
  static constexpr ObjectId second = object_id(page, 1);

  StoreBadImage() {
    rig.commit(Rig::put(first, doomed));
    rig.commit(Rig::put(second, "neighbour"));
    carry_on();
    reopen();
    set_bad(true);
  }

  void set_bad(bool bad) {
    const std::string_view from = bad ? "!doomed" : "?doomed";
    auto& images = rig.disk.contents("pages/images");
    while (const auto found = std::ranges::search(images, std::as_bytes(std::span(from)))) {
      found.front() ^= std::byte{'!' ^ '?'};
    }
  }

  void reopen() {
    rig.store.reset();
    rig.disk.crash();
    rig.store = std::make_unique<Store>(rig.disk, rig.options, ++epoch);
  }

  // Takes all redo so far into images, and out of the log.
  void carry_on() {
    rig.idle();
    for (int i = 0; i < 60; ++i) {
      rig.commit(Rig::put(object_id(3000 + i % 20, 0), std::string(6000, 'f')));
      rig.store->maintain();
    }
    rig.idle();
    ASSERT_EQ(rig.store->status().backlog_bytes, 0);
  }

  [[nodiscard]] Page read() const { return rig.store->read(page, rig.store->newest(), false); }
  [[nodiscard]] std::optional<std::string> read(ObjectId id) const {
    const Page image = read();
    const auto object = image.find(serial_of(id));
    if (!object) return std::nullopt;
    return std::string(reinterpret_cast<const char*>(object->bytes.data()), object->bytes.size());
  }

  Rig rig{1};
  const std::string doomed = "!doomed";
  std::uint64_t epoch = 1;
};

TEST_F(StoreBadImage, W5WholeWritesAndErasesStayReadable) {
  ASSERT_EQ(rig.commit(Rig::put(first, "rewritten")), Admission::granted);
  rig.commit(Rig::erase(object_id(page, 7)));
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(read(first), "rewritten");
    EXPECT_EQ(read(object_id(page, 7)), std::nullopt);
    EXPECT_THAT([&] { std::ignore = read(second); },
                ThrowsMessage<Corrupt>(HasSubstr("pages/images is damaged at byte")));
    EXPECT_THROW(std::ignore = read().objects(), Corrupt);
    carry_on();
    reopen();
  }
}

TEST_F(StoreBadImage, W5DamageStaysReportedUntilThePageIsWhole) {
  ASSERT_FALSE(read().whole());
  rig.settle();
  reopen();
  EXPECT_THAT(rig.store->status().damage, HasSubstr("page 2000"));

  RedoBuilder redo;
  redo.clear(page);
  redo.put(second, Kind::plain, std::as_bytes(std::span(doomed)).first(2));
  rig.commit({{redo.finish()}, {{first, std::nullopt}, {second, "!d"}}});
  rig.idle();
  EXPECT_EQ(rig.store->status().damage, "");
  reopen();
  EXPECT_EQ(rig.store->status().damage, "");
  rig.verify_page(page, rig.store->newest());
}

TEST_F(StoreBadImage, W5APatchIsNotVouchedFor) {
  RedoBuilder redo;
  redo.patch(second, 0, std::as_bytes(std::span(doomed)).first(2));
  const Redo patch = redo.finish();
  EXPECT_EQ(rig.store->vouch_for(patch), Admission::later);
  rig.store->maintain();
  EXPECT_EQ(rig.store->vouch_for(patch), Admission::page_damaged);

  set_bad(false);
  EXPECT_EQ(rig.store->vouch_for(patch), Admission::later);
  rig.store->maintain();
  EXPECT_EQ(rig.store->vouch_for(patch), Admission::granted);
}

TEST_F(StoreBadImage, E23NothingIsLostIfTheErrorPasses) {
  RedoBuilder redo;
  redo.patch(second, 0, std::as_bytes(std::span(doomed)).first(2));
  rig.commit({{redo.finish()}, {{second, "!dighbour"}}});
  rig.commit(Rig::put(object_id(page, 2), "third"));
  carry_on();
  reopen();
  carry_on();
  ASSERT_FALSE(read().whole());

  set_bad(false);
  rig.verify_page(page, rig.store->newest());
  for (int i = 0; i < 10; ++i) rig.idle();
  EXPECT_EQ(rig.store->status().damage, "");
  reopen();
  rig.verify_page(page, rig.store->newest());
}

TEST_F(StoreBadImage, E23OnlyABadSectorCountsAsDamageToAReader) {
  set_bad(false);
  rig.disk.before = [](const SimDisk::Operation& operation) {
    return operation.kind == SimDisk::Operation::Kind::read;
  };
  EXPECT_THROW(std::ignore = read(), DiskError);
  EXPECT_EQ(rig.store->status().damage, "");

  rig.disk.before = nullptr;
  const auto& images = rig.disk.contents("pages/images");
  for (std::size_t at = 0; at + block_size < images.size(); at += block_size) {
    rig.disk.make_unreadable("pages/images", at);
  }
  EXPECT_FALSE(read().whole());
  EXPECT_THAT(rig.store->status().damage, HasSubstr("page 2000"));
}

TEST_F(StoreBadImage, C2RotUnderACachedPageIsReportedAndWrittenOver) {
  set_bad(false);
  ASSERT_TRUE(read().whole());
  set_bad(true);
  rig.store->check_images({&page, 1});
  EXPECT_THAT(rig.store->status().damage, HasSubstr("page 2000"));
  rig.idle();
  EXPECT_EQ(rig.store->status().damage, "");
  reopen();
  rig.verify_page(page, rig.store->newest());
}

TEST(StoreBadImages, E23SpellsOfReadErrorsLoseNothing) {
  for (std::uint64_t seed = 0; seed < 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    StoreOptions options = StoreOptions::tiny();
    options.memory_bytes = 64 << 10;
    Rig rig(seed, options);
    std::uint64_t percent = 0;
    rig.disk.before = [&](const SimDisk::Operation& operation) {
      return operation.kind == SimDisk::Operation::Kind::read && operation.name == "pages/images" &&
             rig.draw(100) < percent;
    };
    for (int spell = 0; spell < 6; ++spell) {
      percent = rig.draw(2) == 0 ? 100 : 70;
      rig.churn(30);
      percent = 0;
      rig.draw(2) == 0 ? rig.restart() : rig.verify(rig.store->newest());
    }
    for (int i = 0; i < 3; ++i) rig.idle();
    EXPECT_EQ(rig.store->status().damage, "");
    rig.restart();
  }
}

}  // namespace
}  // namespace strake::test
