// Copies of a database's folder, and folders that share a part.
#include "store/recovery/ownership.hpp"

#include <gmock/gmock.h>

#include "store/rig.hpp"

namespace strake::test {
namespace {

using Call = SimDisk::Operation::Kind;
using testing::HasSubstr;
using testing::ThrowsMessage;

class StoreCopy : public testing::Test {
 protected:
  void SetUp() override {
    rig.churn(30);
    rig.store->close();
  }

  void expect_refusal(SimDisk& disk, const std::string& words) const {
    disk.before = [](const SimDisk::Operation& operation) {
      EXPECT_THAT(operation.kind, testing::AnyOf(Call::examine, Call::read)) << operation.name;
      return false;
    };
    EXPECT_THAT([&] { Store(disk, rig.options, 1); },
                ThrowsMessage<CopiedFolder>(HasSubstr(words)));
    disk.before = nullptr;
  }

  // After a crash, and into the same files.
  void put_back(SimDisk& old) {
    rig.store.reset();
    rig.disk.crash();
    for (const char* folder : store_folders) {
      for (const std::string& name : old.list(folder)) {
        if (!rig.disk.open(name)) std::ignore = rig.disk.create(name);
        rig.disk.contents(name) = old.contents(name);
      }
    }
  }

  Rig rig{1};
};

TEST_F(StoreCopy, W7IsServedOnlyOnceItIsAdopted) {
  const auto copy = rig.disk.copy();
  expect_refusal(*copy, "strake adopt");
  EXPECT_EQ(Store::verify(*copy, [](auto, auto) {}), 30);
  Store::adopt(*copy, {});
  Store store(*copy, rig.options, 1);
  EXPECT_EQ(store.history(), Rig::history);
  EXPECT_EQ(store.outcome(rig.id_of(30)).commit, 30);
}

TEST_F(StoreCopy, W7IsNoticedWhenWrittenOverTheOriginalsFiles) {
  const auto old = rig.disk.copy();
  rig.restart();
  rig.churn(5);
  put_back(*old);
  expect_refusal(rig.disk, "is a copy");
}

TEST_F(StoreCopy, D2FromTheRunThatCrashedIsNoticedToo) {
  rig.restart();
  const auto old = rig.disk.copy();
  rig.churn(5);
  rig.disk.set_now(rig.disk.now() + std::chrono::seconds(1));
  rig.store->maintain();
  put_back(*old);
  expect_refusal(rig.disk, "is a copy");
}

TEST_F(StoreCopy, D2FromJustBeforeTheLastCommitIsNoticedToo) {
  rig.restart();
  const auto old = rig.disk.copy();
  rig.commit(rig.random_transaction());
  put_back(*old);
  expect_refusal(rig.disk, "is a copy");
  Store::adopt(rig.disk, 99);
  EXPECT_EQ(Store(rig.disk, rig.options, 1).newest().commit(), 30);
}

TEST_F(StoreCopy, ME4OfTheCurrentFolderOverAnOldOneIsAdoptedThoughItHasDamage) {
  const auto first_pass = rig.disk.clone();
  rig.restart();
  rig.churn(100);
  rig.idle();
  const auto current = rig.disk.copy();
  std::ranges::fill(current->contents("pages/images"), std::byte{1});
  put_back(*first_pass);
  for (const char* folder : store_folders) rig.disk.force_folder(folder);
  put_back(*current);
  Store::adopt(rig.disk, {});
  EXPECT_EQ(Store(rig.disk, rig.options, 1).newest().commit(), 130);
}

TEST_F(StoreCopy, W7ANewHistorySurvivesAPowerCutAtAnyStep) {
  int steps = 0;
  for (bool cut = true; cut; ++steps) {
    const auto copy = rig.disk.copy();
    copy->before = [left = steps](const SimDisk::Operation& operation) mutable {
      return operation.kind != Call::examine && operation.kind != Call::read && left-- == 0;
    };
    try {
      Store::adopt(*copy, 99);
      cut = false;
    } catch (const DiskError&) {
      cut = true;
    }
    copy->before = nullptr;
    copy->crash();
    try {
      EXPECT_EQ(Store(*copy, rig.options, 1).history(), 99) << steps;
    } catch (const CopiedFolder&) {
      ASSERT_TRUE(cut);
      Store::adopt(*copy, 99);
    }
    const Store store(*copy, rig.options, 2);
    EXPECT_EQ(store.history(), 99);
    EXPECT_EQ(store.newest().commit(), 30);
    EXPECT_TRUE(is_drawn(id_origin(store.recovered_extents())));
  }
  EXPECT_GT(steps, 10);
}

TEST_F(StoreCopy, H3AnAdoptionThatFindsNoRoomChangesNothing) {
  const auto state_of = [](SimDisk& disk) {
    return std::tuple(disk.list("state"), disk.list("pages"), disk.list("log"),
                      disk.contents("state/root"));
  };
  for (const auto history : {std::optional<std::uint64_t>(), std::optional<std::uint64_t>(99)}) {
    for (int renames = 0; renames < std::ssize(store_folders); ++renames) {
      const auto copy = rig.disk.copy();
      const auto before = state_of(*copy);
      copy->before = [&copy, left = renames](const SimDisk::Operation& operation) mutable {
        if (operation.kind == Call::rename && left-- == 0) copy->set_most_names(0);
        return false;
      };
      EXPECT_THROW(Store::adopt(*copy, history), StorageFull);
      EXPECT_TRUE(state_of(*copy) == before) << renames;
    }
  }
}

TEST_F(StoreCopy, H3TheOriginalIsAdoptedWithNoRoom) {
  rig.store.reset();
  rig.disk.set_most_names(0);
  Store::adopt(rig.disk, {});
  rig.restart();
}

TEST_F(StoreCopy, W7TheOriginalIsNoCopyAfterKilledStartsAndAPowerCut) {
  struct Killed {};
  // Just before the nth force of a folder, when a name has changed in memory only.
  const auto kill_start = [&](SimDisk& disk, int n) {
    disk.before = [&n](const SimDisk::Operation& operation) {
      if (operation.kind == Call::force_folder && n-- == 0) throw Killed();
      return false;
    };
    try {
      const Store store(disk, rig.options, 1);
    } catch (const Killed&) {
      EXPECT_LT(n, 0);
    }
    disk.before = nullptr;
  };
  constexpr int steps = 7;
  for (int round = 0; round < 4 * steps * steps; ++round) {
    std::ignore = rig.disk.random();  // So that each clone loses other names.
    const auto disk = rig.disk.clone();
    kill_start(*disk, round % steps);
    kill_start(*disk, round / steps % steps);
    disk->crash();
    ASSERT_NO_THROW(Store(*disk, rig.options, 2)) << round;
  }
}

TEST_F(StoreCopy, E2ThatSharesAPartIsRefusedAdoptedOrNot) {
  for (const std::string part : store_folders) {
    const auto copy = rig.disk.copy({part});
    const std::string words = "sim/" + part + " belongs to another database folder";
    EXPECT_THAT([&] { Store::adopt(*copy, {}); }, ThrowsMessage<CopiedFolder>(HasSubstr(words)));
    EXPECT_THAT([&] { Store::adopt(*copy, 9); }, ThrowsMessage<CopiedFolder>(HasSubstr(words)));
    expect_refusal(*copy, words);
  }
}

}  // namespace
}  // namespace strake::test
