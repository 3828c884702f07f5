// Pages that readers borrow with no lock, and the freeing of what they have borrowed.
#include <gtest/gtest.h>

#include "store/page_reader.hpp"
#include "store/pages/chain.hpp"
#include "store/rig.hpp"

namespace strake::test {
namespace {

StoreOptions with_memory(std::size_t bytes) {
  StoreOptions options = StoreOptions::tiny();
  options.memory_bytes = options.old_version_bytes = bytes;
  options.min_tail_bytes = options.max_tail_bytes = 4 << 20;
  return options;
}

std::string_view text_in(const PageView& page, Serial serial) {
  const Bytes bytes = page.find(serial).value().bytes;
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// The bytes that it takes to build the page for a reader.
std::size_t cost_of_reading(Rig& rig, PageId page, const Snapshot& state) {
  PageReader reader(*rig.store, state, /*bulk=*/false);
  EXPECT_TRUE(reader.find(page)) << "page " << page << " is not in memory";
  return reader.built_bytes();
}
std::size_t cost_of_reading(Rig& rig, PageId page) {
  return cost_of_reading(rig, page, rig.store->newest());
}

TEST(LivePages, APageFromDiskIsNotBuiltAgain) {
  Rig rig(1, with_memory(64 << 20));
  rig.commit(Rig::put(object_id(1, 0), "folded"));
  rig.idle();
  rig.commit(Rig::put(object_id(1, 1), "unfolded"));
  rig.store = std::make_unique<Store>(rig.disk, rig.options, 1);

  ASSERT_FALSE(rig.store->try_read(1, rig.store->newest(), false));
  rig.verify_page(1, rig.store->newest());
  std::ignore = rig.store->read(1, rig.store->newest(), false);
  EXPECT_EQ(cost_of_reading(rig, 1), 0);
}

TEST(LivePages, WithRoomForOneImageOfEachPageNoneIsBuiltOrRead) {
  constexpr PageId pages = 700;
  Rig rig(1, with_memory(16 << 20));
  for (PageId page = 1; page <= pages; ++page) {
    rig.commit(Rig::put(object_id(page, 1), std::string(7000, 'x')));
  }
  rig.idle();
  const Snapshot before = rig.store->newest();
  for (const Serial serial : {2, 3}) {
    for (PageId page = 1; page <= pages; ++page) {
      rig.commit(Rig::put(object_id(page, serial), "unfolded"));
      ASSERT_EQ(cost_of_reading(rig, page), 0);
    }
    for (PageId page = 1; page <= pages; ++page) ASSERT_EQ(cost_of_reading(rig, page), 0);
  }
  for (PageId page = 1; page <= pages; ++page) {
    ASSERT_EQ(rig.store->read(page, before, false).count(), 1);
  }
}

TEST(LivePages, AViewThatIsALittleBehindAHotPageBuildsNothing) {
  Rig rig(1, {});  // Nothing is folded.
  std::deque<Snapshot> states;
  for (Serial i = 0; i < 500; ++i) {
    rig.commit(Rig::put(object_id(1, i % 40), std::to_string(i)));
    states.push_back(rig.store->newest());
    if (states.size() > 10) states.pop_front();
    ASSERT_EQ(cost_of_reading(rig, 1, states.front()), 0);
    rig.verify_page(1, states.front());
  }
}

TEST(LivePages, WhatHasChangedIsKnownAfterManyCommits) {
  Rig rig(1, {});  // Nothing is folded.
  rig.commit(Rig::put(object_id(1, 9), "before"));
  const CommitNumber since = rig.acknowledged();
  for (Serial i = 0; i < 1000; ++i) {
    ASSERT_EQ(cost_of_reading(rig, 1), 0);
    rig.commit(i == 500 ? Rig::erase(object_id(1, 7)) : Rig::put(object_id(1, i % 3), "after"));
  }
  ObjectSet expected(7);
  expected.add({0, 2});
  EXPECT_EQ(rig.store->changed_since(1, since, rig.store->newest()), expected);
  EXPECT_EQ(rig.store->changed_since(1, since + 501, rig.store->newest()),
            expected.without(ObjectSet(7)));
}

TEST(LivePages, WithNoSpareMemoryEveryVersionOfABusyPageIsNearAnImage) {
  using namespace storage;
  for (const CommitNumber between_images : {1, 7, 48}) {
    ImageCache cache;
    Chain chain(1, Location(0, Location::unit));
    for (CommitNumber commit = 2; commit <= 1000; ++commit) {
      chain.append(commit, {.place = {.size = 8}}, {.objects = ObjectSet(0)});
      if (commit % between_images == 0) chain.cache(*chain.exactly(commit), cache, 1, Page());
    }
    std::size_t kept = 0;
    for (CommitNumber commit = 2; commit <= 1000; ++commit) {
      auto& image = chain.exactly(commit)->cached;
      if (image && image->tier() == ImageCache::Tier::derived) image.reset();
      kept += image ? 1 : 0;
      const Recipe recipe = chain.recipe(1, *chain.exactly(commit), Use::no);
      ASSERT_LT(recipe.changes.size(), 2 * Chain::milestone_interval);
    }
    EXPECT_LE(kept, 1000 / Chain::milestone_interval + 1);
  }
}

Redo random_redo(Rig& rig, std::uint64_t serials, bool many_patches) {
  const auto fill = static_cast<std::byte>(rig.draw(256));
  RedoBuilder redo;
  const bool clears = rig.draw(150) == 0;
  if (clears) redo.clear(1);
  const std::uint64_t stride = rig.draw(20) == 0 ? 4 : serials;
  for (auto serial = rig.draw(stride); serial < serials; serial += 1 + rig.draw(stride)) {
    const ObjectId id = object_id(1, static_cast<Serial>(serial));
    const std::vector bytes(rig.draw(40), fill);
    const auto offset = static_cast<std::uint32_t>(rig.draw(20));
    const std::uint64_t choice = rig.draw(many_patches ? 8 : 40);
    if (choice < 2) {
      redo.patch(id, offset, bytes, /*extends=*/choice == 0);
    } else if (choice == 2 && !clears) {
      redo.add_to(id, Adds().with(offset, 3).bytes());
    } else if (choice % 3 == 0) {
      redo.erase(id);
    } else {
      redo.put(id, choice % 4 == 0 ? Kind::stub : Kind::plain, bytes);
    }
  }
  return redo.finish();
}

// Every kind of record, in runs that are long enough for lists to grow and images to be replaced.
TEST(LivePages, EveryVersionIsWhatItsRedoBuilds) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    Rig rig(seed, with_memory(64 << 20));
    const std::uint64_t serials = seed % 2 == 0 ? 12 : 300;
    std::deque<std::pair<Snapshot, Page>> versions{{rig.store->newest(), Page()}};
    for (int step = 0; step < 400; ++step) {
      const Redo part = random_redo(rig, serials, seed % 3 == 0);
      ASSERT_EQ(rig.commit({{part}}), Admission::granted);
      versions.emplace_back(rig.store->newest(), apply_redo(versions.back().second,
                                                            std::array{part.pages()[0].records}));
      if (versions.size() > 30) versions.pop_front();
      if (rig.draw(100) == 0) rig.idle();

      const auto& [state, expected] = versions[rig.draw(versions.size())];
      PageReader reader(*rig.store, state, /*bulk=*/false);
      const auto page = reader.find(1);
      ASSERT_TRUE(page);
      ASSERT_EQ(page->size(), expected.size());
      ASSERT_EQ(page->count(), expected.count());
      ObjectSet some(static_cast<Serial>(rig.draw(serials)));
      some.add({5, static_cast<Serial>(5 + rig.draw(serials))});
      ASSERT_EQ(page->count_in(some), expected.count_in(some));
      for (const ObjectSet& set : {some, ObjectSet::all()}) {
        ASSERT_TRUE(std::ranges::equal(page->select(set).encoded().bytes(),
                                       expected.select(set).encoded().bytes()));
      }
    }
  }
}

TEST(LivePages, AStalledReaderKeepsWhatItBorrowedAndHoldsUpCommitsBeforeMemoryRunsOut) {
  Rig rig(1, with_memory(16 << 20));
  const auto rewrite = [&](int round) {
    const Admission admission =
        rig.try_append(Rig::put(object_id(1 + round % 50, 0), std::string(6000, 'y')));
    rig.flush();
    rig.idle();
    return admission;
  };
  const Rig::Transaction borrowed = Rig::put(object_id(1, 0), "borrowed");
  const RedoPlace place{0, static_cast<std::uint32_t>(borrowed.parts[0].size())};
  rig.commit(borrowed);
  const Snapshot state = rig.store->newest();
  std::optional<PageReader> stalled(std::in_place, *rig.store, state, /*bulk=*/false);
  const PageView page = stalled->find(1).value();
  const Bytes redo = rig.store->logged_redo(state.commit(), place);
  const std::vector redo_then(redo.begin(), redo.end());
  ASSERT_TRUE(std::ranges::equal(redo, borrowed.parts[0].encoded().bytes()));

  int rounds = 0;
  while (rewrite(rounds) == Admission::granted) ASSERT_LT(++rounds * 6000, 6 << 20);
  EXPECT_GE(rig.store->folded_through(), state.commit());
  EXPECT_TRUE(rig.store->logged_redo(state.commit(), place).empty());
  EXPECT_EQ(text_in(page, 0), "borrowed");
  EXPECT_TRUE(std::ranges::equal(redo, redo_then));

  stalled.reset();
  rig.idle();
  EXPECT_EQ(rewrite(0), Admission::granted);
  rig.verify(rig.store->newest());
}

TEST(Reclaimer, FreesNothingThatAGuardMayHaveSeen) {
  struct Item {
    int* freed;
    ~Item() { ++*freed; }
  };
  int freed = 0;
  storage::Reclaimer reclaimer(100);
  const auto retire = [&] {
    reclaimer.retire(std::make_unique<Item>(&freed), 80);
    for (int i = 0; i < 3; ++i) reclaimer.collect();
  };
  retire();
  EXPECT_EQ(freed, 1);
  std::optional<ReadGuard> early(std::in_place, reclaimer);
  retire();
  const ReadGuard late(reclaimer);
  retire();
  EXPECT_EQ(freed, 1);
  EXPECT_EQ(reclaimer.overdue_bytes(), 60);
  early.reset();
  reclaimer.collect();
  EXPECT_EQ(freed, 2);
  EXPECT_EQ(reclaimer.overdue_bytes(), 0);
}

}  // namespace
}  // namespace strake::test
