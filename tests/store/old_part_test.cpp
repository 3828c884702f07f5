// One or two of a database's folders come back as they once were, and the rest do not.
#include <gmock/gmock.h>

#include "store/rig.hpp"

namespace strake::test {
namespace {

class StoreOldPart : public testing::Test {
 protected:
  void work(int commits) {
    rig.churn(commits);
    rig.idle();
    ASSERT_EQ(rig.store->checkpoint(), Admission::granted);
  }
  // The server is neither stopped nor started in between.
  void work_and_roll_back(std::initializer_list<const char*> parts) {
    const auto snapshot = rig.disk.clone();
    work(200);
    rig.store.reset();
    for (const char* part : parts) rig.disk.roll_back(part, *snapshot);
  }
  void leave_as_an_earlier_release() {
    rig.store.reset();
    for (const char* part : store_folders) {
      for (const std::string& name : rig.disk.list(part)) {
        if (name.find("-pair-") != std::string::npos) rig.disk.remove(name);
      }
      rig.disk.force_folder(part);
    }
  }
  static auto refuses() {
    return testing::ThrowsMessage<Corrupt>(testing::ContainsRegex("old volume.*--new-history"));
  }
  void expect_refusal() {
    EXPECT_THAT([&] { Store(rig.disk, rig.options, 1); }, refuses());
    EXPECT_THAT([&] { Store::verify(rig.disk, [](auto, auto) {}); }, refuses());
  }

  Rig rig{1};
};

TEST_F(StoreOldPart, LA4OldPagesAreServedOnlyAsANewHistory) {
  work(30);
  work_and_roll_back({"pages"});
  expect_refusal();
  EXPECT_THAT([&] { Store::adopt(rig.disk, {}); }, refuses());
  expect_refusal();
  Store::adopt(rig.disk, 99);
  EXPECT_EQ(Store(rig.disk, rig.options, 1).newest().commit(), 230);
}

TEST_F(StoreOldPart, LA4AnOldPageFileThatIsTooShortCanBeAdoptedToo) {
  work_and_roll_back({"pages"});
  rig.disk.open("pages/images")->truncate(0);
  expect_refusal();
  Store::adopt(rig.disk, 99);
  EXPECT_EQ(Store(rig.disk, rig.options, 1).newest().commit(), 200);
}

TEST_F(StoreOldPart, LA4ThePagesShowThatTheOtherTwoAreOld) {
  work(30);
  work_and_roll_back({"state", "log"});
  expect_refusal();
}

TEST_F(StoreOldPart, MC2SoDoThoseOfARunThatHadNoCheckpoint) {
  work(30);
  rig.store->close();
  const auto left_behind = rig.disk.clone();
  rig.restart();
  rig.commit(rig.random_transaction());
  rig.store.reset();
  for (const char* part : {"state", "log"}) rig.disk.roll_back(part, *left_behind);
  expect_refusal();
}

TEST_F(StoreOldPart, LA4PagesFromBeforeAnUpgradeAreOldToo) {
  work(30);
  leave_as_an_earlier_release();
  const auto snapshot = rig.disk.clone();
  rig.restart();
  work(30);
  rig.store.reset();
  rig.disk.roll_back("pages", *snapshot);
  expect_refusal();
}

TEST_F(StoreOldPart, ME9SoArePagesThatWereOldAlreadyAtTheUpgrade) {
  work(300);
  work_and_roll_back({"pages"});
  leave_as_an_earlier_release();
  ASSERT_TRUE(rig.disk.open("pages/images")->reserve(64 * rig.options.slab_bytes));
  EXPECT_THAT([&] { Store(rig.disk, rig.options, 1); }, refuses());
  Store::adopt(rig.disk, 99);
  EXPECT_EQ(Store(rig.disk, rig.options, 1).newest().commit(), 500);
}

TEST_F(StoreOldPart, ME9RotAtTheUpgradeIsReportedButNotTakenForAge) {
  work(300);
  leave_as_an_earlier_release();
  auto& images = rig.disk.contents("pages/images");
  for (std::size_t at = 0; at < images.size(); at += 16) images[at] ^= std::byte{1};
  EXPECT_NE(Store(rig.disk, rig.options, 1).status().damage, "");
}

TEST_F(StoreOldPart, NC1AnOldCheckpointIsNotCurrentThoughEveryPageReads) {
  work(30);
  const auto snapshot = rig.disk.copy();
  rig.commit(rig.random_transaction());
  ASSERT_EQ(rig.store->checkpoint(), Admission::granted);
  rig.store.reset();
  for (const char* part : {"state", "log"}) rig.disk.roll_back(part, *snapshot);
  expect_refusal();
  EXPECT_THAT([&] { Store::adopt(rig.disk, {}); }, refuses());
}

}  // namespace
}  // namespace strake::test
