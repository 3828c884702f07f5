// A disk that fills must not stay full: erases and restarts go on, and commits resume.
#include <numeric>

#include <gmock/gmock.h>

#include "store/log/segments.hpp"
#include "store/older_release.hpp"
#include "store/state/root.hpp"

namespace strake::test {
namespace {

constexpr Serial objects_per_page = 4;
constexpr PageId first_page = 1000;

ObjectId nth_object(std::size_t n) {
  return object_id(first_page + n / objects_per_page, n % objects_per_page);
}

// As a user would, who tries again in a moment.
Admission commit_soon(Rig& rig, const Rig::Transaction& transaction) {
  if (rig.commit(transaction) == Admission::granted) return Admission::granted;
  rig.idle();
  return rig.commit(transaction);
}

Rig::Transaction creation(std::size_t n) { return Rig::put(nth_object(n), std::string(1900, 'x')); }

// Stops when it is refused, and says how many objects there are then.
std::size_t fill(Rig& rig, std::size_t most) {
  std::size_t count = 0;
  for (; count < most && rig.commit(creation(count)) == Admission::granted; ++count) {
    rig.store->maintain();
  }
  return count;
}

// The parameter is the folder whose disk is small, or none if all share one.
class StoreSmallDisk : public testing::TestWithParam<std::string> {
 protected:
  // Another program takes all that is free.
  static void take_the_rest(Rig& rig) {
    rig.disk.set_capacity(rig.disk.used_bytes(GetParam()), GetParam());
  }

  // Edits that add no bytes still make the cleaner write whole pages.
  static void edit_every_page(Rig& rig, std::size_t count) {
    for (std::size_t n = 0; n < count; n += objects_per_page) {
      RedoBuilder redo;
      redo.patch(nth_object(n), 0, std::as_bytes(std::span("y", 1)));
      rig.commit({{redo.finish()}, {{nth_object(n), "y" + std::string(1899, 'x')}}});
      rig.store->maintain();
    }
  }

  // Nine in ten, in no order, with a restart now and then.
  static void erase_most(Rig& rig, std::size_t count) {
    std::vector<std::size_t> order(count);
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, std::mt19937_64(rig.draw(1000)));
    for (const std::size_t n : std::span(order).first(count * 9 / 10)) {
      ASSERT_EQ(commit_soon(rig, Rig::erase(nth_object(n))), Admission::granted);
      if (rig.draw(2) == 0) rig.store->maintain();
      if (rig.draw(400) == 0) rig.restart();
    }
  }

  static void expect_room_for(Rig& rig, std::size_t from, std::size_t count) {
    for (std::size_t n = from; n < from + count; ++n) {
      ASSERT_EQ(commit_soon(rig, creation(n)), Admission::granted) << n - from;
    }
    rig.restart();
  }
};

TEST_P(StoreSmallDisk, E22ErasingEndsAFullDiskHoweverItFilled) {
  for (std::uint64_t seed = 0; seed < 12 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    StoreOptions options = StoreOptions::tiny();
    options.old_version_bytes = 1 << 30;
    options.state_room_bytes = 64 << 10;  // A commit takes about 40 bytes of it.
    options.checkpoint_bytes = options.max_tail_bytes <<= seed % 2 * 3;
    options.memory_bytes <<= seed % 2 * 4;
    Rig rig(seed, options);
    const bool by_another = seed % 3 == 0 || GetParam() == "log" || GetParam() == "state";
    if (!by_another) rig.disk.set_capacity(2'000'000 + rig.draw(500'000), GetParam());
    const std::size_t count = fill(rig, by_another ? 600 + rig.draw(100) : 10'000);
    ASSERT_GT(count, 400);
    if (by_another) take_the_rest(rig);
    {
      const Snapshot view = seed % 4 < 2 ? rig.store->newest() : Snapshot();
      if (seed >= 4) edit_every_page(rig, count);
    }
    ASSERT_NO_FATAL_FAILURE(erase_most(rig, count));
    if (GetParam() == "state") rig.disk.set_capacity(1 << 30, "state");  // Erasing frees none.
    expect_room_for(rig, count, count / 4);
  }
}

TEST_P(StoreSmallDisk, E22TheLogStaysBounded) {
  Rig rig(1);
  fill(rig, 50);
  take_the_rest(rig);
  for (int i = 0; i < 3000; ++i) {
    rig.commit(i % 2 == 0 ? creation(i % 50) : Rig::erase(nth_object(i % 50)));
    rig.store->maintain();
    ASSERT_LT(rig.store->status().log_bytes, 4 * rig.options.max_tail_bytes);
  }
  rig.disk.set_capacity(1 << 30, GetParam());
  expect_room_for(rig, 50, 50);
}

TEST_P(StoreSmallDisk, E38RestartsNeverRunOutOfRoom) {
  Rig rig(1);
  const std::size_t count = fill(rig, 100);
  take_the_rest(rig);
  fill(rig, 1000);
  for (int i = 0; i < 200 && !HasFailure(); ++i) {
    take_the_rest(rig);
    rig.restart(i % 2 == 0);
  }
  EXPECT_EQ(rig.store->epochs().size(), 201);
  EXPECT_EQ(commit_soon(rig, Rig::erase(nth_object(count - 1))), Admission::granted);
  rig.restart();
}

TEST(StoreFullDisk, ARefusalJustAfterRoomReturnsDoesNotLeaveItFull) {
  Rig rig(1);
  fill(rig, 50);
  rig.disk.set_capacity(rig.disk.used_bytes("state"), "state");
  const std::size_t count = fill(rig, 20'000);
  ASSERT_LT(count, 20'000);
  rig.idle();
  ASSERT_EQ(rig.try_append(creation(count)), Admission::disk_full);
  EXPECT_TRUE(rig.store->status().disk_full);
  rig.disk.set_capacity(1 << 30, "state");
  ASSERT_EQ(rig.try_append(creation(count)), Admission::disk_full);
  rig.idle();
  EXPECT_FALSE(rig.store->status().disk_full);
}

INSTANTIATE_TEST_SUITE_P(Store, StoreSmallDisk, testing::Values("", "log", "pages", "state"),
                         [](const auto& folder) {
                           return folder.param.empty() ? "all" : folder.param;
                         });

TEST(StoreFullDisk, E22WhatFilledTheDiskCanBeErasedInOneCommit) {
  constexpr Serial serials = 300;
  StoreOptions options = StoreOptions::tiny();
  options.erase_log_bytes = 1 << 20;
  Rig rig(1, options);
  rig.disk.set_capacity(2'500'000);
  Rig::Transaction drop;
  RedoBuilder erases;
  for (PageId page = first_page;; ++page) {
    RedoBuilder puts;
    for (Serial serial = 0; serial < serials; ++serial) {
      puts.put(object_id(page, serial), Kind::plain, std::as_bytes(std::span("sixteen letters")));
    }
    if (commit_soon(rig, {{puts.finish()}}) != Admission::granted) break;
    for (Serial serial = 0; serial < serials; ++serial) erases.erase(object_id(page, serial));
    if (page % 8 == 0) drop.parts.push_back(erases.finish());
  }
  if (erases.size() > 0) drop.parts.push_back(erases.finish());
  rig.disk.set_capacity(0);
  ASSERT_EQ(commit_soon(rig, drop), Admission::granted);
  rig.idle();
  EXPECT_EQ(rig.store->status().live_bytes, 0);
}

TEST(StoreFullDisk, O7EmptyObjectsCanBeErasedInOneCommitFoldedOrNot) {
  constexpr Serial serials = 900;
  for (const bool folded : {false, true}) {
    StoreOptions options = StoreOptions::tiny();
    options.memory_bytes = 64 << 20;
    options.erase_log_bytes = options.min_tail_bytes = options.max_tail_bytes = 4 << 20;
    options.quiet_steps = 100;
    Rig rig(1, options);
    Rig::Transaction drop;
    RedoBuilder erases;
    for (PageId page = first_page; page < first_page + 128; ++page) {
      RedoBuilder puts;
      for (Serial serial = 0; serial < serials; ++serial) {
        puts.put(object_id(page, serial), Kind::plain, {});
        erases.erase(object_id(page, serial));
      }
      ASSERT_EQ(rig.commit({{puts.finish()}}), Admission::granted);
      if (page % 32 == (first_page + 31) % 32) drop.parts.push_back(erases.finish());
    }
    folded ? rig.idle() : rig.settle();
    rig.disk.set_capacity(0);
    ASSERT_EQ(commit_soon(rig, drop), Admission::granted) << folded;
  }
}

// As format 1 left it, with no room in the journal's files.
void restart_full_with_no_room_for_state(Rig& rig) {
  keep_no_room_for_state(rig);
  rig.disk.set_capacity(rig.disk.used_bytes());
  rig.restart(false);
}

template <class Chosen>
Rig::Transaction erase_where(std::size_t count, Chosen chosen) {
  Rig::Transaction drop;
  RedoBuilder erases;
  for (std::size_t n = 0; n < count; ++n) {
    if (!chosen(n)) continue;
    erases.erase(nth_object(n));
    drop.writes[nth_object(n)] = std::nullopt;
  }
  drop.parts.push_back(erases.finish());
  return drop;
}

Rig::Transaction drop_all(std::size_t count) {
  return erase_where(count, [](std::size_t) { return true; });
}

TEST(StoreFullDisk, O7ErasingEndsAFullDiskThatTheJournalHadNoRoomOn) {
  Rig rig(1);
  const std::size_t count = fill(rig, 600);
  restart_full_with_no_room_for_state(rig);
  ASSERT_EQ(commit_soon(rig, drop_all(count)), Admission::granted);
  for (std::size_t n = 0; n < count / 2; ++n) {
    ASSERT_EQ(commit_soon(rig, creation(count + n)), Admission::granted) << n;
  }
  rig.restart();
}

// Leaves the log with one segment to write, which it has just begun.
void use_up_the_log(Rig& rig) {
  const auto address = [&] {
    return storage::read_root(rig.disk).replay.resume.address + rig.store->status().log_bytes;
  };
  while (address() % rig.options.segment_bytes >= 2 * block_size) rig.reopen();
  const storage::Segments segments(rig.disk, storage::read_root(rig.disk).identity, address());
  const std::string last = segments.name(address() + segments.size());
  for (const std::string& name : rig.disk.list("log")) {
    if (name.starts_with(storage::segment_prefix) && name > last) rig.disk.remove(name);
  }
}

// However much of that segment restarts have taken since the erase.
TEST(StoreFullDisk, AD5ItRecoversWithNoSegmentToSpareAndOpensAtEveryStep) {
  for (int restarts = 0; restarts < 5; ++restarts) {
    SCOPED_TRACE(restarts);
    StoreOptions options = StoreOptions::tiny();
    options.memory_bytes = 16 << 20;
    Rig rig(restarts, options);
    const std::size_t count = fill(rig, 600);
    rig.idle();
    use_up_the_log(rig);
    restart_full_with_no_room_for_state(rig);
    ASSERT_EQ(rig.commit(drop_all(count)), Admission::granted);
    for (int i = 0; i < restarts; ++i) rig.reopen();

    rig.disk.before = [&](const SimDisk::Operation& operation) {
      if (operation.kind == SimDisk::Operation::Kind::examine) return false;
      const auto copy = rig.disk.clone();
      copy->crash();
      EXPECT_NO_THROW(EXPECT_EQ(Store::verify(*copy, [](auto...) {}), rig.acknowledged()));
      return false;
    };
    rig.idle();
    rig.disk.before = nullptr;
    rig.restart();
    for (std::size_t n = 0; n < count / 4; ++n) {
      ASSERT_EQ(commit_soon(rig, creation(count + n)), Admission::granted) << n;
    }
    rig.restart();
  }
}

// As format 1 left a disk that it filled: no free slab, `unfolded` objects in the log alone, and
// little log to spare. Page 1 stands for the catalog, and has an entry for each file.
class StoreUpgradedFull : public testing::TestWithParam<std::size_t> {
 protected:
  static constexpr std::size_t files = 32;
  static constexpr std::size_t per_file = 96;
  static constexpr std::size_t count = files * per_file;

  void SetUp() override {
    for (std::size_t file = 0; file < files; ++file) rig.commit(Rig::put(entry_of(file), "name"));
    const std::size_t folded = count - GetParam();
    ASSERT_EQ(fill(rig, folded), folded);
    rig.idle();
    rig.restart();
    for (std::size_t n = folded; n < count; ++n) {
      ASSERT_EQ(rig.commit(creation(n)), Admission::granted);
    }
    keep_log_for(rig, 2);
    keep_no_free_slab(rig);
    restart_full_with_no_room_for_state(rig);
  }

  static ObjectId entry_of(std::size_t file) { return object_id(1, file); }

  // One commit for each file, which erases its entry and the chosen ones of its objects.
  template <class Chosen>
  void erase_in_each_file(Chosen chosen) {
    for (std::size_t file = 0; file < files; ++file) {
      auto drop =
          erase_where(count, [&](std::size_t n) { return n / per_file == file && chosen(n); });
      drop.parts.insert(drop.parts.begin(), Rig::erase(entry_of(file)).parts[0]);
      drop.writes[entry_of(file)] = std::nullopt;
      ASSERT_EQ(commit_soon(rig, drop), Admission::granted) << "file " << file;
      if (file % 8 == 2) rig.restart();
    }
  }

  void expect_room() {
    for (std::size_t n = 0; n < count / 8; ++n) {
      ASSERT_EQ(commit_soon(rig, creation(count + n)), Admission::granted) << n;
    }
    rig.restart();
  }

  static StoreOptions options() {
    StoreOptions options = StoreOptions::tiny();
    options.memory_bytes = 16 << 20;
    options.min_tail_bytes = options.max_tail_bytes = 4 << 20;
    // A checkpoint takes a block at least, of which a segment must hold many.
    options.segment_bytes *= 4;
    options.slab_bytes *= 4;
    options.batch_bytes *= 4;
    return options;
  }

  Rig rig{1, options()};
};

TEST_P(StoreUpgradedFull, AC7DroppingOneFileAfterAnotherEndsIt) {
  ASSERT_NO_FATAL_FAILURE(erase_in_each_file([](std::size_t) { return true; }));
  expect_room();
}

TEST_P(StoreUpgradedFull, AC7ErasesThatEmptyNoPageEndIt) {
  ASSERT_NO_FATAL_FAILURE(erase_in_each_file([](std::size_t n) { return n % 4 != 0; }));
  expect_room();
}

// As with empty objects. The log's files change often then, and the power may fail at any time.
TEST_P(StoreUpgradedFull, AC7ErasesThatLogAsMuchAsTheyFreeEndIt) {
  int crashes = 0;
  rig.disk.before = [&](const SimDisk::Operation& operation) {
    using enum SimDisk::Operation::Kind;
    const bool forces =
        operation.kind == force_folder || operation.kind == create || operation.kind == resize;
    if (!forces || !operation.name.starts_with("log") || crashes++ >= 24) return false;
    const auto copy = rig.disk.clone();
    copy->crash();
    EXPECT_NO_THROW(EXPECT_EQ(Store::verify(*copy, [](auto...) {}), rig.acknowledged()));
    return false;
  };
  for (std::size_t page = 0; page < count / objects_per_page / 2; ++page) {
    const auto drop =
        erase_where(count, [&](std::size_t n) { return n / objects_per_page == page; });
    ASSERT_EQ(commit_soon(rig, drop), Admission::granted) << "page " << page;
  }
  rig.disk.before = nullptr;
  expect_room();
}

TEST_P(StoreUpgradedFull, AC7TheLogGetsTheRoomThatErasingHasFreed) {
  constexpr std::size_t dropped = 600;
  rig.options.erase_log_bytes = 1 << 20;
  rig.restart();
  ASSERT_EQ(commit_soon(rig, drop_all(dropped)), Admission::granted);
  rig.idle();
  // Each part takes room for a group of its own.
  Rig::Transaction rest;
  for (std::size_t n = dropped; n < dropped + 48 * objects_per_page; n += objects_per_page) {
    rest.parts.push_back(Rig::erase(nth_object(n)).parts[0]);
    rest.writes[nth_object(n)] = std::nullopt;
  }
  ASSERT_EQ(commit_soon(rig, rest), Admission::granted);
  rig.restart();
}

INSTANTIATE_TEST_SUITE_P(Store, StoreUpgradedFull, testing::Values(0, 14, 49, 63, 250));

// Leaves them unfolded, and the pages with no room for them.
void create_with_no_room_to_fold(Rig& rig, std::size_t count) {
  for (std::size_t n = 0; n < count; ++n) {
    ASSERT_EQ(rig.commit(creation(n)), Admission::granted);
  }
  leave_no_room_to_fold(rig);
}

StoreOptions with_a_long_backlog() {
  StoreOptions options = StoreOptions::tiny();
  options.memory_bytes = 64 << 20;
  options.min_tail_bytes = options.max_tail_bytes = 16 << 20;
  options.quiet_steps = 100;
  return options;
}

TEST(StoreFullDisk, AA4ErasesGoOnAfterARestartWithLessMemory) {
  constexpr std::size_t count = 400;
  Rig rig(1, with_a_long_backlog());
  create_with_no_room_to_fold(rig, count);
  rig.options = StoreOptions::tiny();
  rig.restart();
  rig.idle();
  const StoreStatus status = rig.store->status();
  ASSERT_GT(status.backlog_bytes, 4 * (status.backlog_limit + rig.options.erase_log_bytes));
  ASSERT_EQ(commit_soon(rig, drop_all(count)), Admission::granted);
  rig.idle();
  EXPECT_EQ(rig.store->status().backlog_bytes, 0);
  rig.restart();
}

TEST(StoreFullDisk, AA4CommitsThatFreeNothingStillHaveABound) {
  Rig rig(1, with_a_long_backlog());
  create_with_no_room_to_fold(rig, 400);
  rig.options = StoreOptions::tiny();
  rig.restart();
  rig.idle();
  const std::uint64_t before = rig.store->status().backlog_bytes;
  for (std::size_t n = 0; n < 100; ++n) commit_soon(rig, Rig::erase(nth_object(1000 + n)));
  EXPECT_LT(rig.store->status().backlog_bytes, before + 2 * rig.options.erase_log_bytes);
}

// Two objects of every three, so that no page is emptied.
Rig::Transaction thin_out(std::size_t count) {
  return erase_where(count, [](std::size_t n) { return n % 3 != 0; });
}

// Two pages of every three, so that no slab is emptied.
Rig::Transaction empty_most_pages(std::size_t count) {
  return erase_where(count, [](std::size_t n) { return n / objects_per_page % 3 != 0; });
}

void idle_while_reads_fail(Rig& rig) {
  int failed = 0;
  rig.disk.before = [&](const SimDisk::Operation& operation) {
    const bool fails =
        operation.kind == SimDisk::Operation::Kind::read && operation.name == "pages/images";
    failed += fails ? 1 : 0;
    return fails;
  };
  rig.idle();
  rig.disk.before = nullptr;
  EXPECT_GT(failed, 0);
}

TEST(StoreFullDisk, AA2ErasingEndsItThoughReadsFailedMeanwhile) {
  for (const auto erase : {empty_most_pages, thin_out}) {
    for (const bool folded : {false, true}) {
      SCOPED_TRACE(testing::Message() << (erase == thin_out) << folded);
      Rig rig(1);
      rig.disk.set_capacity(2'000'000, "pages");
      const std::size_t count = fill(rig, 10'000);
      rig.idle();
      rig.reopen();
      rig.disk.set_capacity(rig.disk.used_bytes("pages"), "pages");
      ASSERT_EQ(commit_soon(rig, erase(count)), Admission::granted);
      for (int i = 0; folded && i < 30; ++i) rig.store->maintain();
      std::vector<Redo> save;
      save.reserve(count / 3);
      for (std::size_t n = 0; n < count / 3; ++n) save.push_back(creation(count + n).parts[0]);
      ASSERT_NE(rig.store->admit(save), Admission::granted);
      idle_while_reads_fail(rig);
      for (std::size_t n = 0; n < count / 3; ++n) {
        ASSERT_EQ(commit_soon(rig, creation(count + n)), Admission::granted) << n;
      }
      rig.restart();
    }
  }
}

TEST(StoreFullDisk, AA2WithRoomTooASlabIsCompactedOnceItCanBeRead) {
  Rig rig(1);
  const std::size_t count = fill(rig, 900);
  rig.idle();
  rig.reopen();
  const std::uint64_t before = rig.disk.used_bytes("pages");
  ASSERT_EQ(rig.commit(empty_most_pages(count)), Admission::granted);
  while (rig.store->status().backlog_bytes > 0) rig.store->maintain();
  idle_while_reads_fail(rig);
  for (int i = 0; i < 20; ++i) rig.idle();
  EXPECT_LT(rig.disk.used_bytes("pages"), before * 3 / 4);
  rig.restart();
}

void leave_the_cleaner_stuck(Rig& rig) {
  rig.idle();
  rig.commit(Rig::put(nth_object(0), std::string(60'000, 'x')));
  leave_no_room_to_fold(rig);
  rig.restart();
  rig.idle();
}

TEST(StoreFullDisk, O7ACleanerThatHasNoRoomSeldomTriesAgain) {
  StoreOptions options = StoreOptions::tiny();
  options.quiet_steps = StoreOptions().quiet_steps;
  Rig rig(1, options);
  leave_the_cleaner_stuck(rig);
  int tries = 0;
  rig.disk.before = [&](const SimDisk::Operation& operation) {
    tries += operation.name == "pages/images" ? 1 : 0;
    return false;
  };
  for (int i = 0; i < 1000; ++i) rig.store->maintain();
  EXPECT_THAT(tries, testing::AllOf(testing::Gt(0), testing::Lt(200)));
  rig.disk.set_capacity(1 << 30, "pages");
  rig.idle();
  EXPECT_EQ(rig.store->status().backlog_bytes, 0);
}

TEST(StoreFullDisk, E22ARenameThatFindsNoRoomStopsNothing) {
  StoreOptions options = StoreOptions::tiny();
  options.memory_bytes = 16 << 20;
  options.min_tail_bytes = options.max_tail_bytes = 1 << 20;
  Rig rig(1, options);
  fill(rig, 300);
  rig.disk.set_most_names(rig.disk.list("log").size());
  for (int i = 0; i < 300; ++i) ASSERT_EQ(commit_soon(rig, creation(i)), Admission::granted);
  rig.restart();
}

TEST(StoreFullDisk, M5ACleanerThatFindsEveryJobTakenChangesNoVerdict) {
  StoreOptions options = StoreOptions::tiny();
  options.erase_log_bytes = 0;
  Rig rig(1, options);
  leave_the_cleaner_stuck(rig);
  const auto erase = Rig::erase(nth_object(9));
  ASSERT_EQ(rig.store->admit(erase.parts), Admission::disk_full);

  int overtaken = 0;
  rig.disk.before = [&](const SimDisk::Operation& operation) {
    if (operation.name != "pages/images" || overtaken++ > 0) return false;
    rig.store->maintain();
    EXPECT_EQ(rig.store->admit(erase.parts), Admission::disk_full);
    return false;
  };
  rig.store->maintain();
  EXPECT_GT(overtaken, 0);
}

TEST(StoreFullDisk, Q5NoLogIsKeptForACommitThatHasGivenUp) {
  Rig rig(1);
  rig.idle();
  const std::uint64_t before = rig.disk.used_bytes("log");
  Rig::Transaction large;
  for (std::size_t n = 0; n < 2000; n += objects_per_page)
    large.parts.push_back(creation(n).parts[0]);
  ASSERT_EQ(rig.store->admit(large.parts), Admission::later);
  rig.settle();
  ASSERT_GT(rig.disk.used_bytes("log"), 5 * before);
  for (int i = 0; i < 2; ++i) {
    rig.disk.set_now(rig.disk.now() + std::chrono::seconds(2));
    rig.idle();
  }
  EXPECT_LE(rig.disk.used_bytes("log"), 3 * before);
}

TEST(StoreBacklog, Q5LeadingPartsCountUntilTheirCommitIsFolded) {
  Rig rig(1);
  std::vector<Redo> parts;
  parts.reserve(20);
  for (PageId page = 0; page < 20; ++page) {
    parts.push_back(Rig::put(object_id(first_page + page, 0), std::string(20'000, 'x')).parts[0]);
  }
  while (rig.store->admit(parts) != Admission::granted) rig.store->maintain();
  const TransactionId id{Rig::history, rig.store->epochs().back().id, 1, 1};
  for (const Redo& part : std::span(parts).first(19)) {
    rig.store->append_part(id, part);
    rig.flush_all();
  }
  rig.store->append_commit(id, 1, parts.back());
  rig.flush_all();
  EXPECT_GT(rig.store->status().backlog_bytes, 400'000);
  EXPECT_EQ(rig.store->admit(creation(0).parts), Admission::granted) << "a small one passes";
}

}  // namespace
}  // namespace strake::test
