// Failing disks, full disks and damaged files.
#include <numeric>

#include <gmock/gmock.h>

#include "store/older_release.hpp"

namespace strake::test {
namespace {

using Call = SimDisk::Operation::Kind;
using testing::HasSubstr;
using testing::ThrowsMessage;

struct Killed {};

// Has the nth operation that changes the disk fail, or kills the server just before it.
void plant_fault(SimDisk& disk, int n, bool kill) {
  disk.before = [n, kill](const SimDisk::Operation& operation) mutable {
    if (operation.kind == Call::examine || operation.kind == Call::read || n-- != 0) return false;
    if (kill) throw Killed();
    return true;
  };
}

// Says whether the fault struck.
template <class Work>
bool struck(Work work) {
  try {
    work();
    return false;
  } catch (const Killed&) {
    return true;
  } catch (const DiskError&) {
    return true;
  }
}

// The operations are dealt out to several tests, which can run side by side.
constexpr int operation_shards = 4;
using EveryOperationOfWork = testing::TestWithParam<std::tuple<bool, int>>;
INSTANTIATE_TEST_SUITE_P(KillAndShard, EveryOperationOfWork,
                         testing::Combine(testing::Bool(), testing::Range(0, operation_shards)));

TEST_P(EveryOperationOfWork, H10H14FailsInTurnAndNothingAcknowledgedIsLost) {
  auto [kill, n] = GetParam();
  for (; !HasFailure(); n += operation_shards) {
    SCOPED_TRACE(n);
    Rig rig(5);
    plant_fault(rig.disk, n, kill);
    if (!struck([&] { rig.churn(80); })) break;

    // Nothing may be written or acknowledged on the strength of a retry.
    EXPECT_THROW(rig.flush(), DiskError);
    EXPECT_THROW(rig.store->maintain(), DiskError);
    rig.restart(n % 3 != 0);
    rig.churn(10);
    rig.restart();
  }
  EXPECT_GT(n, 300);
}

class EveryOperation : public testing::TestWithParam<bool> {};

TEST_P(EveryOperation, H14OfRecoveryFailsInTurn) {
  for (int first = 100; first < 300 && !HasFailure(); first += 3) {
    Rig rig(first);
    plant_fault(rig.disk, first, true);
    ASSERT_TRUE(struck([&] { rig.churn(100); }));
    int n = 0;
    do {
      plant_fault(rig.disk, n, GetParam());
    } while (struck([&] { rig.restart(n++ % 2 == 0); }));
    EXPECT_GT(n, 3);
    rig.disk.before = nullptr;
    rig.restart();
  }
}

// Leaves several times as much redo unfolded as the rig's next store will have memory.
void outgrow_memory(Rig& rig) {
  const StoreOptions small = rig.options;
  rig.churn(30);
  rig.options.memory_bytes = 64 << 20;
  rig.options.min_tail_bytes = rig.options.max_tail_bytes = 16 << 20;
  rig.restart();
  while (rig.store->status().backlog_bytes < 4 * small.memory_bytes) {
    ASSERT_EQ(rig.commit(rig.random_transaction()), Admission::granted);
  }
  rig.options = small;
}

TEST_P(EveryOperation, U4OfARecoveryThatFoldsFailsInTurn) {
  for (int first = 0; first < 300 && !HasFailure(); first += 11) {
    SCOPED_TRACE(first);
    Rig rig(first);
    outgrow_memory(rig);
    int n = first;
    do {
      plant_fault(rig.disk, n, GetParam());
    } while (struck([&] { rig.restart(n++ % 2 == 0); }));
    EXPECT_LT(rig.store->status().backlog_bytes, rig.options.memory_bytes);
    rig.disk.before = nullptr;
    rig.churn(10);
    rig.restart();
  }
}

TEST(StoreFullDisk, U4StartsWithLessMemoryThoughItCannotFold) {
  for (std::uint64_t room = 0; room < 400'000 && !HasFailure(); room += 20'000) {
    Rig rig(room);
    outgrow_memory(rig);
    rig.disk.set_capacity(rig.disk.used_bytes() + room);
    for (int i = 0; i < 3; ++i) rig.restart();
  }
}

TEST(StoreFullDisk, Y1StopsTryingToFoldDuringSuchAStart) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    Rig rig(seed);
    outgrow_memory(rig);
    leave_no_room_to_fold(rig);
    int operations = 0;
    rig.disk.before = [&](const SimDisk::Operation& operation) {
      operations += operation.name == "pages/images" ? 1 : 0;
      return false;
    };
    rig.restart();
    rig.disk.before = nullptr;
    EXPECT_LT(operations, 120) << "with seed " << seed;
  }
}

TEST(StoreFullDisk, AD3SuchAStartFoldsIfOnlyTheLogsDiskIsFull) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    Rig rig(seed);
    outgrow_memory(rig);
    rig.options.erase_log_bytes *= 16;
    rig.disk.set_capacity(0, "log");
    rig.restart();
    EXPECT_LT(rig.store->status().backlog_bytes, rig.options.memory_bytes) << "with seed " << seed;
  }
}

// The one that shrinks it may fail, and then never ends.
TEST(StoreFaults, AD1NoCleanerWaitsForAnotherToShrinkThePageFile) {
  constexpr PageId pages = 200;
  Rig rig(1);
  const auto put = [](PageId page) { return Rig::put(object_id(page, 0), std::string(8000, 'x')); };
  for (PageId page = 0; page < pages; ++page) rig.commit(put(page));
  rig.idle();

  bool shrinking = false;
  int operations = 0;
  rig.disk.before = [&](const SimDisk::Operation& operation) {
    if (operation.name != "pages/images") return false;
    if (shrinking) return ++operations > 10'000;
    if (operation.kind != Call::resize) return false;
    if (rig.store->status().live_bytes > 8000) return false;
    shrinking = true;
    for (PageId page = pages; page < 3 * pages; ++page) {
      rig.try_append(put(page));
      rig.flush();
      operations = 0;
      rig.store->maintain();
    }
    // The file has room for those that were admitted, but not for a second version of each.
    const Snapshot view = rig.store->newest();
    for (PageId page = pages; page < 3 * pages; ++page) {
      rig.try_append(Rig::erase(object_id(page, 1)));
      rig.flush();
      operations = 0;
      rig.store->maintain();
    }
    EXPECT_GT(rig.store->status().backlog_bytes, 0);
    EXPECT_FALSE(rig.store->status().disk_full);
    return false;
  };
  Rig::Transaction drop;
  RedoBuilder erases;
  for (PageId page = 0; page < pages; ++page) {
    erases.erase(object_id(page, 0));
    drop.writes[object_id(page, 0)] = std::nullopt;
  }
  drop.parts.push_back(erases.finish());
  rig.commit(drop);
  for (int steps = 0; steps < 1000 && !shrinking; ++steps) rig.store->maintain();
  rig.disk.before = nullptr;
  EXPECT_TRUE(shrinking);
  rig.idle();
  EXPECT_EQ(rig.store->status().backlog_bytes, 0);
  rig.restart();
}

TEST(StoreFaults, H5TheCleanerWantsTheDiskOnlyWhileReadsQueue) {
  using namespace std::chrono_literals;
  Rig rig(1);
  std::vector<PageId> pages(128);
  std::iota(pages.begin(), pages.end(), 1000);
  for (const PageId page : pages) rig.commit(Rig::put(object_id(page, 0), std::string(8000, 'x')));
  rig.idle();
  const auto scan = [&](Duration per_request) {
    rig.disk.before = [&](const SimDisk::Operation& operation) {
      if (operation.kind == Call::read) rig.disk.set_now(rig.disk.now() + per_request);
      return false;
    };
    for (int i = 0; i < 50; ++i) std::ignore = rig.store->read(pages, rig.store->newest(), true);
    rig.disk.before = nullptr;
  };

  scan(500ms);
  EXPECT_FALSE(rig.store->cleaner_behind()) << "with no backlog";
  while (rig.store->status().backlog_bytes < rig.store->status().backlog_limit) {
    ASSERT_EQ(rig.try_append(Rig::put(object_id(1, 0), std::string(1000, 'x'))),
              Admission::granted);
    rig.flush_all();
  }
  EXPECT_TRUE(rig.store->cleaner_behind());
  scan(10ms);
  EXPECT_FALSE(rig.store->cleaner_behind());
  scan(500ms);
  EXPECT_TRUE(rig.store->cleaner_behind());
}

INSTANTIATE_TEST_SUITE_P(Store, EveryOperation, testing::Bool(),
                         [](const auto& kill) { return kill.param ? "Killed" : "Failed"; });

// Adds pages until the store refuses, and returns how many went in.
PageId fill_disk(Rig& rig, std::size_t size = 8000) {
  for (PageId page = 0;; ++page) {
    const Admission admission = rig.commit(Rig::put(object_id(page, 99), std::string(size, 'x')));
    if (admission == Admission::granted) continue;
    EXPECT_EQ(admission, Admission::disk_full);
    return page;
  }
}

TEST(StoreFullDisk, H13RefusesCommitsServesReadsRestartsAndRecovers) {
  for (std::uint64_t capacity = 1'000'000; capacity < 4'000'000; capacity += 370'000) {
    Rig rig(capacity);
    rig.disk.set_capacity(capacity);
    EXPECT_GT(fill_disk(rig) * 8192, capacity * 9 / 10 - 700'000) << "it gave up early";
    rig.verify(rig.store->newest());

    rig.disk.set_capacity(rig.disk.used_bytes());
    for (int i = 0; i < 5; ++i) rig.restart();
    fill_disk(rig);

    rig.disk.set_capacity(1 << 30);
    rig.settle();
    rig.churn(30);
    rig.restart();
  }
}

TEST(StoreFullDisk, H13SpaceMayVanishAtAnyMoment) {
  for (int n = 0; n < 400 && !HasFailure(); n += 2) {
    Rig rig(n);
    rig.disk.before = [&rig, left = n](const SimDisk::Operation&) mutable {
      if (left-- == 0) rig.disk.set_capacity(0);
      return false;
    };
    fill_disk(rig);
    rig.settle();
    rig.restart();
    rig.disk.set_capacity(1 << 30);
    rig.settle();
    rig.churn(5);
  }
}

TEST(StoreFullDisk, H13ErasingMakesRoom) {
  Rig rig(1);
  rig.disk.set_capacity(2'000'000);
  const PageId pages = fill_disk(rig);
  for (PageId page = 0; page < pages; page += 2) {
    ASSERT_EQ(rig.commit(Rig::erase(object_id(page, 99))), Admission::granted);
  }
  rig.settle();
  EXPECT_EQ(rig.commit(Rig::put(object_id(0, 0), std::string(50'000, 'x'))), Admission::granted);
}

TEST(StoreFullDisk, StopsHurryingOnceThereIsRoomThoughCommitsNeverPause) {
  StoreOptions options = StoreOptions::tiny();
  options.memory_bytes *= 2;  // So that it is not what limits the backlog.
  for (std::uint64_t capacity = 1'800'000; capacity <= 2'200'000; capacity += 50'000) {
    SCOPED_TRACE(capacity);
    Rig rig(1, options);
    rig.disk.set_capacity(capacity);
    // Such a page costs more to write than a commit below can earn. So a store that is in no hurry
    // folds only when the backlog nears its target, which is two thirds of the limit.
    const PageId pages = fill_disk(rig, 14'000);
    rig.disk.set_capacity(1 << 30);
    rig.store->maintain();
    rig.churn(20);
    const std::uint64_t before = rig.store->status().checkpoints;
    for (PageId commit = 0; commit < 200; ++commit) {
      const std::string bytes(3500, 'x');
      ASSERT_EQ(rig.commit(Rig::put(object_id(commit % pages, 0), bytes)), Admission::granted);
      rig.store->maintain();
    }
    ASSERT_EQ(rig.store->status().backlog_limit, options.max_tail_bytes);
    EXPECT_GT(rig.store->status().backlog_bytes, options.max_tail_bytes / 2);
    EXPECT_GT(rig.store->status().checkpoints, before);
  }
}

class StoreDamage : public testing::Test {
 protected:
  void SetUp() override {
    rig.churn(100);
    rig.settle();
  }
  Rig rig{3};
};

TEST_F(StoreDamage, S4AnyMissingOrShortenedFileBesidesTheLogIsNamed) {
  auto names = rig.disk.list("state");
  std::erase_if(names,
                [](auto& name) { return name.starts_with("state/state-owner-"); });  // Empty.
  std::erase_if(names, [](auto& name) { return name.starts_with("state/state-pair-"); });
  std::erase(names, "state/spare");  // It holds nothing.
  names.emplace_back("pages/images");
  ASSERT_GT(names.size(), 4);
  for (const std::string& name : names) {
    for (const bool remove : {true, false}) {
      const auto copy = rig.disk.clone();
      remove ? copy->remove(name) : copy->open(name)->truncate(0);
      EXPECT_THAT([&] { Store(*copy, rig.options, 1); }, ThrowsMessage<Corrupt>(HasSubstr(name)));
    }
  }
}

TEST_F(StoreDamage, MF13ACleanStopMendsARootThatHasRotted) {
  rig.store->close();  // So the root has nothing new to record.
  std::ranges::fill(rig.disk.contents("state/root"), std::byte{1});
  rig.store->close();
  EXPECT_NO_THROW(rig.restart());
}

TEST_F(StoreDamage, OneCopyOfTheRootIsEnough) {
  for (const std::size_t copy : {0, 1, 0}) {
    rig.disk.contents("state/root")[copy * block_size + 30] ^= std::byte{1};
    rig.restart();
  }
}

TEST_F(StoreDamage, S4DamagedPageIsNeverServed) {
  rig.store = std::make_unique<Store>(rig.disk, rig.options, 1);
  auto& images = rig.disk.contents("pages/images");
  for (std::size_t at = 30; at < images.size(); at += 64) images[at] ^= std::byte{1};
  EXPECT_THAT([&] { rig.verify(rig.store->newest()); },
              ThrowsMessage<Corrupt>(HasSubstr("pages/images is damaged at byte")));
}

TEST(StoreRot, S4CommitsToADamagedPageHarmNoOther) {
  Rig rig(1);
  const std::string doomed(3000, '!');
  rig.commit(Rig::put(object_id(0, 0), doomed));
  rig.churn(50);
  rig.idle();
  rig.store = std::make_unique<Store>(rig.disk, rig.options, 1);
  auto& images = rig.disk.contents("pages/images");
  while (const auto found = std::ranges::search(images, std::as_bytes(std::span(doomed)))) {
    found.front() = {};
  }

  for (std::uint64_t epoch = 2; epoch < 5; ++epoch) {
    ASSERT_EQ(rig.commit(Rig::put(object_id(0, epoch), "more")), Admission::granted);
    rig.churn(100);
    rig.idle();
    EXPECT_EQ(rig.store->status().backlog_bytes, 0);
    const Snapshot state = rig.store->newest();
    EXPECT_THROW(std::ignore = rig.store->read(0, state, false).find(0), Corrupt);
    for (PageId n = 0; n < Rig::page_count; ++n) rig.verify_page(Rig::nth_page(n), state);
    rig.store.reset();
    EXPECT_THROW(Store::verify(rig.disk, [](auto, auto) {}), Corrupt);
    rig.store = std::make_unique<Store>(rig.disk, rig.options, epoch);
  }
}

TEST(StoreFolder, S5OpeningNeverCreates) {
  SimDisk disk(1);
  EXPECT_THAT([&] { Store(disk, {}, 1); }, ThrowsMessage<NotFound>(HasSubstr("strake init")));
  EXPECT_EQ(disk.used_bytes(), 0);
}

TEST(StoreFolder, CreatingNeverOverwrites) {
  Rig rig(1);
  rig.churn(3);
  EXPECT_THROW(Store::create(rig.disk, 8), AlreadyExists);
  rig.restart();
}

}  // namespace
}  // namespace strake::test
