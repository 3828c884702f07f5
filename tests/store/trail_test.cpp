// The trail, against a plain list of the commits that were made.
#include <gmock/gmock.h>

#include "store/rig.hpp"
#include "store/shared_disks.hpp"
#include "store/trail/search.hpp"

namespace strake::test {
namespace {

using testing::HasSubstr;
using Operation = SimDisk::Operation;

// A commit as a reader of the trail must see it.
struct Made {
  CommitNumber commit = 0;
  std::string label;
  std::vector<ObjectId> objects;
  bool operator==(const Made&) const = default;
};

class TrailRig {
 public:
  static constexpr PageId first_page = system_files * extent_pages;
  static constexpr PageId pages = 40;

  explicit TrailRig(std::uint64_t seed, TrailOptions trail = StoreOptions::tiny().trail)
      : disk(seed), random_(seed) {
    options.trail = trail;
    options.memory_bytes = 8 << 20;
    Store::create(disk, 7, options);
    open();
    EXPECT_EQ(store->admit({}), Admission::granted);
    store->append_extent(system_files, {FileId{system_files}, pages, 1 << 20});
    std::ignore = store->flush();
  }

  [[nodiscard]] std::uint64_t draw(std::uint64_t bound) { return random_() % bound; }
  [[nodiscard]] ObjectId any_object() {
    return object_id(first_page + draw(pages), 1 + draw(draw(2) == 0 ? 4 : 400));
  }

  void open() {
    store = std::make_unique<Store>(disk, options, ++epoch_);
    made.resize(store->newest().commit());
  }
  void restart() {
    store.reset();
    disk.crash();
    open();
  }

  // It erases, so that a full disk lets it in. A few of its entries take several blocks.
  void commit(bool noted = true) {
    if (!try_commit(noted)) throw std::logic_error("a commit is refused");
  }
  bool try_commit(bool noted = true) {
    std::set<ObjectId> objects;
    for (auto count = draw(60) == 0 ? 3000 : draw(30); count > 0; --count)
      objects.insert(any_object());
    RedoBuilder builder;
    for (const ObjectId id : objects) builder.erase(id);
    const Redo redo = builder.finish();
    const Made next{made.size() + 1, std::string(draw(200), 'x'), {objects.begin(), objects.end()}};
    const Buffer note = noted ? encode(trail::Note{"ann", next.label}) : Buffer();
    const Admission admission = admit(redo, note.size());
    if (admission != Admission::granted) return false;
    made.push_back(next);
    store->append_commit({store->history(), epoch_, 1, next.commit}, next.commit, redo, note);
    store->flush().value().state.make_current();
    if (maintains) store->maintain();
    return true;
  }
  [[nodiscard]] Admission admit(const Redo& redo, std::size_t note_bytes) const {
    for (int tries = 0; tries < 100'000; ++tries, store->maintain()) {
      const Admission admission = store->admit({&redo, 1}, {.note_bytes = note_bytes});
      if (admission != Admission::later) return admission;
    }
    throw std::logic_error("a commit waits for ever");
  }
  void churn(int commits) {
    for (int i = 0; i < commits; ++i) commit();
  }
  void settle() const {
    for (std::uint64_t i = 0; i <= 2 * options.quiet_steps; ++i) {
      while (store->maintain()) {
      }
    }
  }

  static Made seen_in(const trail::Entry& entry) {
    Made seen{entry.position.commit, entry.note.label};
    for (const auto [kind, page, first, last] : entry.items) {
      for (Serial serial = first; serial <= last; ++serial)
        seen.objects.push_back(object_id(page, serial));
    }
    return seen;
  }
  [[nodiscard]] trail::Listing after(TrailPosition from, std::size_t most) const {
    const auto whole = [](const trail::PackedEntry& packed) {
      trail::Entry entry{.note = packed.unpacked_note()};
      packed.for_each_item([&](const trail::Item& item) { entry.items.push_back(item); });
      return std::optional(entry);
    };
    return trail::list_after(store->trail(), {from, made.size(), most},
                             {.select = whole, .steps = true, .crosses_histories = true});
  }
  [[nodiscard]] trail::Listing before(ObjectId id, TrailPosition from, std::size_t most) const {
    return trail::list_changes(store->trail(), {from, made.size(), most}, id);
  }

  // All that can be read, and the commits that were said to be missing.
  struct Reading {
    std::vector<Made> found;
    std::set<CommitNumber> missing;
  };
  Reading read_forward() {
    Reading reading;
    TrailPosition next = after({}, 0).begins;
    for (CommitNumber commit = 1; commit <= next.commit; ++commit) reading.missing.insert(commit);
    for (bool more = true; more;) try {
        const trail::Listing listing = after(next, 1 + draw(100));
        std::ranges::transform(listing.entries, std::back_inserter(reading.found), seen_in);
        next = listing.next;
        more = listing.more;
      } catch (const TrailGap& gap) {
        for (CommitNumber commit = next.commit; commit < gap.next().commit;)
          reading.missing.insert(++commit);
        next = gap.next();
      }
    return reading;
  }
  Reading read_backward(ObjectId id) {
    Reading reading;
    TrailPosition next;
    for (bool more = true; more;) try {
        const trail::Listing listing = before(id, next, 1 + draw(20));
        std::ranges::transform(listing.entries, std::back_inserter(reading.found), seen_in);
        for (CommitNumber commit = 1; commit <= listing.begins.commit; ++commit)
          reading.missing.insert(commit);
        next = listing.next;
        more = listing.more;
      } catch (const TrailGap& gap) {
        for (auto commit = next ? next.commit : made.size() + 1; commit > gap.next().commit;)
          reading.missing.insert(--commit);
        next = gap.next();
      }
    std::ranges::reverse(reading.found);
    return reading;
  }

  // Each commit is either told rightly or said to be missing. Gives how many are.
  std::size_t verify() {
    const Reading all = read_forward();
    std::vector<Made> expected = made;
    std::erase_if(expected, [&](const Made& it) { return all.missing.contains(it.commit); });
    EXPECT_TRUE(all.found == expected) << all.found.size() << " of " << expected.size();
    for (int i = 0; i < 8; ++i) {
      const ObjectId id = any_object();
      const Reading changes = read_backward(id);
      expected.clear();
      for (const Made& it : made) {
        if (std::ranges::binary_search(it.objects, id) && !changes.missing.contains(it.commit))
          expected.push_back({it.commit, it.label, {id}});
      }
      EXPECT_TRUE(changes.found == expected) << changes.found.size() << " of " << expected.size();
      if (all.missing.empty()) {
        EXPECT_THAT(changes.missing, testing::IsEmpty());
      }
    }
    return all.missing.size();
  }

  [[nodiscard]] std::vector<std::string> files(std::string_view prefix) {
    std::vector<std::string> names = disk.list("pages");
    std::erase_if(names, [&](const std::string& name) { return !name.starts_with(prefix); });
    return names;
  }
  [[nodiscard]] std::uint64_t bytes_on_disk() {
    std::uint64_t bytes = 0;
    for (const std::string& name : files("pages/trail")) bytes += disk.open(name)->size();
    return bytes;
  }

  SimDisk disk;
  StoreOptions options = StoreOptions::tiny();
  std::unique_ptr<Store> store;
  std::vector<Made> made;
  bool maintains = true;  // After each commit.

 private:
  std::mt19937_64 random_;
  std::uint64_t epoch_ = 100;
};

TEST(StoredTrail, TellsEveryCommitFromMemoryFilesAndMergedIndexes) {
  TrailRig rig(1);
  for (int round = 0; round < 12; ++round) {
    rig.churn(round * round * 3);
    EXPECT_EQ(rig.verify(), 0);
  }
  rig.settle();
  const trail::Shelf shelf = rig.store->trail().shelf();
  ASSERT_GT(shelf.volumes.size(), 3);
  EXPECT_EQ(shelf.volumes[1].indexes.size(), 1);
  EXPECT_GT(shelf.volumes[1].indexed(), 1);
  rig.restart();
  EXPECT_EQ(rig.verify(), 0);
}

TEST(StoredTrail, LosesNothingToAPowerCutAtAnyMoment) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    TrailRig rig(seed);
    for (int cut = 0; cut < 12; ++cut) {
      // Half of the cuts come while the trail's own files change.
      rig.disk.before = [left = 1 + rig.draw(cut % 2 == 0 ? 2000 : 150),
                         cut](const Operation& next) mutable {
        if (left > 0 && (cut % 2 == 0 || next.name.starts_with("pages/trail"))) --left;
        return left == 0;
      };
      EXPECT_THROW(rig.churn(100'000), DiskError);
      rig.disk.before = nullptr;
      rig.restart();
      ASSERT_EQ(rig.verify(), 0) << "seed " << seed << ", cut " << cut;
    }
  }
}

TEST(StoredTrail, ReportsAnyDamageToItsFilesAndGivesNoWrongList) {
  std::size_t missing = 0;
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    TrailRig rig(seed);
    rig.churn(300);
    for (int blow = 0; blow < 4; ++blow) {
      const auto names = rig.files("pages/trail");
      const std::string& name = names.at(rig.draw(names.size()));
      const std::uint64_t size = rig.disk.open(name)->size();
      const std::uint64_t block = storage::round_down(rig.draw(size + 1));
      const auto kind = rig.draw(4);
      if (kind == 0) rig.disk.remove(name);
      if (kind == 1) rig.disk.open(name)->truncate(block);
      if (kind == 2 && block < size) rig.disk.contents(name).at(block + 20) ^= std::byte{1};
      if (kind == 3 && size > block_size) rig.disk.make_unreadable(name, block);
      rig.churn(30);
      if (rig.draw(2) == 0) rig.restart();
      if (rig.draw(2) == 0) rig.settle();
      missing += rig.verify();
      ASSERT_FALSE(HasFailure()) << "seed " << seed << ", blow " << kind << " to " << name;
    }
  }
  EXPECT_GT(missing, 0);
}

TEST(StoredTrail, NamesAGapInTheStatusAndLosesLittleToOneBlock) {
  TrailRig rig(3);
  rig.churn(400);
  rig.disk.contents(rig.files(trail::trail_prefix).front()).at(5 * block_size + 20) ^= std::byte{1};
  EXPECT_THAT(rig.verify(), testing::AllOf(testing::Gt(0), testing::Lt(40)));
  EXPECT_THAT(rig.store->status().trail_damage, HasSubstr("damaged"));
}

TEST(StoredTrail, MakesADamagedIndexAgain) {
  TrailRig rig(4);
  rig.churn(400);
  rig.settle();
  const auto indexes = rig.files(trail::index_prefix);
  const auto sound = rig.disk.contents(indexes.at(0));
  std::ranges::fill(rig.disk.contents(indexes.at(0)), std::byte{});
  EXPECT_EQ(rig.verify(), 0);
  rig.disk.set_now(rig.disk.now() + std::chrono::minutes(1));
  rig.settle();
  EXPECT_TRUE(rig.disk.contents(indexes.at(0)) == sound);
}

TEST(StoredTrail, TakesAFailingDiskForNoGap) {
  TrailRig rig(5);
  rig.churn(300);
  rig.disk.before = [](const Operation& next) { return next.kind == Operation::Kind::read; };
  EXPECT_THROW(rig.read_forward(), DiskError);
  rig.disk.before = nullptr;
  EXPECT_EQ(rig.verify(), 0);
}

TEST(StoredTrail, ReadsLittleForAnObjectThatSeldomChanges) {
  TrailRig rig(6);
  rig.churn(2000);
  rig.settle();
  const ObjectId untouched = object_id(TrailRig::first_page, 1000);
  EXPECT_FALSE(rig.before(untouched, {}, 10).more);
  std::size_t reads = 0;
  rig.disk.before = [&](const Operation& next) { return reads += next.reads.size(), false; };
  EXPECT_THAT(rig.before(untouched, {}, 10).entries, testing::IsEmpty());
  EXPECT_LE(reads, rig.store->trail().shelf().volumes.size() + 4);
}

TEST(StoredTrail, StaysWithinItsSizeAndSaysWhereItBegins) {
  TrailOptions small = StoreOptions::tiny().trail;
  small.bytes = 1 << 20;
  TrailRig rig(7, small);
  rig.churn(2000);
  rig.settle();
  EXPECT_THAT(rig.bytes_on_disk(),
              testing::AllOf(testing::Gt(small.bytes / 2), testing::Lt(small.bytes * 9 / 8)));
  const TrailPosition begins = rig.after({}, 0).begins;
  EXPECT_EQ(rig.verify(), begins.commit);
  EXPECT_THAT([&] { return rig.after({7, begins.commit - 1}, 1); },
              testing::ThrowsMessage<TrailGap>(HasSubstr("begins after " + begins.to_string())));
}

TEST(StoredTrail, APowerCutWhileItIsTrimmedLeavesNoGap) {
  for (std::uint64_t seed = 0; seed < 5; ++seed) {
    TrailRig rig(seed, {.volume_bytes = 16 << 10, .write_bytes = 8 << 10});
    rig.churn(300);
    rig.settle();
    rig.options.trail.bytes = 64 << 10;
    rig.restart();
    while (rig.store->trail().trim() == storage::Progress::some) {
    }
    rig.options.trail.bytes = UINT64_MAX;
    rig.restart();
    EXPECT_EQ(rig.verify(), rig.after({}, 0).begins.commit) << seed;
  }
}

TEST(StoredTrail, KeepsMostOfALowerLimitThoughItsVolumesAreLarger) {
  TrailOptions large = StoreOptions::tiny().trail;
  large.volume_bytes = 4 << 20;
  TrailRig rig(17, large);
  rig.churn(1000);
  rig.settle();
  const std::uint64_t limit = rig.options.trail.bytes = rig.bytes_on_disk() / 2;
  rig.restart();
  for (int round = 0; round < 10; ++round) {
    rig.churn(100);
    rig.settle();
    EXPECT_GT(rig.bytes_on_disk(), limit * 3 / 4) << round;
  }
  EXPECT_LT(rig.bytes_on_disk(), limit * 9 / 8);
  EXPECT_EQ(rig.verify(), rig.after({}, 0).begins.commit);
}

TEST(StoredTrail, IndexesAVeryWideCommitByItsPages) {
  SimDisk disk(18);
  disk.make_folder("pages");
  trail::Trail trail(disk, {});
  trail.open(7, {});
  trail::Entry wide{.position = {7, 1}};
  for (PageId page = TrailRig::first_page; page < TrailRig::first_page + 1000; ++page) {
    for (Serial serial = 2; serial <= 2000; serial += 2)
      wide.items.push_back({trail::Item::Kind::objects, page, serial, serial});
  }
  trail.add(wide);
  trail.continue_at({8, 1});  // This completes the volume.
  ASSERT_TRUE(trail.save());
  while (trail.index_some() == storage::Progress::some) {
  }
  const auto indexes = trail.shelf().volumes.at(0).indexes;
  ASSERT_EQ(indexes.size(), 1);
  EXPECT_LT(indexes[0]->bytes(), 100'000);
  const auto changes = [&](Serial serial) {
    const ObjectId id = object_id(TrailRig::first_page + 500, serial);
    return trail::list_changes(trail, {{}, 1, 10}, id).entries.size();
  };
  EXPECT_EQ(changes(2) + changes(1000) + changes(2000), 3);
  EXPECT_EQ(changes(1001), 0);
}

TEST(StoredTrail, KeepsAllOfItsAgeAndLittleMore) {
  TrailOptions brief = StoreOptions::tiny().trail;
  brief.age = std::chrono::days(32);
  TrailRig rig(8, brief);
  for (int day = 0; day < 100; ++day) {
    rig.disk.set_now(rig.disk.now() + std::chrono::days(1));
    rig.commit();
    rig.settle();
  }
  EXPECT_THAT(100 - rig.verify(), testing::AllOf(testing::Ge(32), testing::Le(37)));
}

TEST(StoredTrail, LosesNothingToAStartWithAWrongClock) {
  for (const int years : {-27, 27}) {
    TrailOptions usual = StoreOptions::tiny().trail;
    usual.age = std::chrono::days(3650);
    TrailRig rig(14, usual);
    rig.disk.set_now(std::chrono::sys_days(std::chrono::year(2027) / 1 / 1));
    const auto work_for = [&](Duration span) {
      rig.churn(100);
      rig.disk.set_now(rig.disk.now() + span);
      rig.settle();
    };
    work_for(std::chrono::days(1));
    rig.disk.step_clock(std::chrono::years(years));
    for (int start = 0; start < 2; ++start) {
      rig.restart();
      work_for(std::chrono::minutes(10));
    }
    rig.disk.step_clock(std::chrono::years(-years));
    for (int day = 0; day < 3; ++day) work_for(std::chrono::days(1));
    EXPECT_EQ(rig.verify(), 0) << years;

    work_for(std::chrono::years(11));
    EXPECT_GE(rig.verify(), 600) << "the wrong dates keep nothing for good";
  }
}

TEST(StoredTrail, HasNoLimitsUnlessItIsGivenSome) {
  TrailRig rig(15);
  for (int decade = 0; decade < 3; ++decade) {
    rig.churn(50);
    rig.disk.set_now(rig.disk.now() + std::chrono::years(11));
    rig.settle();
  }
  EXPECT_EQ(rig.verify(), 0);
}

TEST(StoredTrail, BeginsAfterTheCommitsOfAnEarlierFormat) {
  TrailRig rig(9);
  for (int i = 0; i < 30; ++i) rig.commit(/*noted=*/false);
  EXPECT_THAT(rig.files("pages/trail"), testing::IsEmpty());
  rig.restart();
  rig.churn(3);
  rig.restart();
  EXPECT_EQ(rig.after({}, 0).begins, (TrailPosition{7, 30}));
  EXPECT_EQ(rig.verify(), 30);
}

TEST(StoredTrail, StopsNoCommitOnAFullDiskAndCatchesUpAfterwards) {
  for (const bool restarts : {false, true}) {
    TrailRig rig(10);
    rig.churn(50);
    rig.settle();
    rig.disk.set_capacity(rig.disk.used_bytes("pages"), "pages");
    rig.churn(300);
    EXPECT_EQ(rig.verify(), 0);
    if (restarts) rig.restart();
    rig.disk.set_capacity(std::uint64_t{1} << 30, "pages");
    rig.disk.set_now(rig.disk.now() + std::chrono::minutes(1));
    rig.settle();
    rig.restart();
    EXPECT_EQ(rig.verify(), 0);
  }
}

// Its erases free nothing, so the room that the store can give the trail runs out at last.
TEST(StoredTrail, RefusesCommitsRatherThanLoseEntriesOrFillMemory) {
  TrailOptions bounded = StoreOptions::tiny().trail;
  bounded.most_unsaved_bytes = 32 << 10;
  for (const auto& layout : {SharedDisks::one, SharedDisks::log_apart, SharedDisks::three}) {
    TrailRig rig(13, bounded);
    rig.churn(50);
    rig.settle();
    SharedDisks disks(rig.disk, layout);
    disks.leave_free("pages", 0);
    const std::uint64_t pages = rig.disk.open("pages/images")->size();
    while (rig.try_commit()) {
      ASSERT_LT(rig.made.size(), 5000);
      if (rig.made.size() % 200 == 0) rig.restart();
    }
    EXPECT_GT(pages, rig.options.slab_bytes);
    EXPECT_EQ(rig.disk.open("pages/images")->size(), rig.options.slab_bytes)
        << "it gives way first";
    EXPECT_TRUE(rig.store->status().disk_full);
    std::size_t unsaved = 0;
    for (const auto& volume : rig.store->trail().shelf().volumes) unsaved += volume.unsaved.size();
    EXPECT_LE(unsaved * block_size, 2 * bounded.most_unsaved_bytes);
    rig.restart();
    EXPECT_EQ(rig.verify(), 0);
    disks.free_all();
    rig.settle();
    rig.churn(50);
    rig.restart();
    EXPECT_EQ(rig.verify(), 0);
  }
}

TEST(StoredTrail, RefusesAPositionThatItNeverHad) {
  TrailRig rig(11);
  rig.churn(5);
  const ObjectId id = rig.any_object();
  for (const TrailPosition position : {TrailPosition{8, 3}, TrailPosition{7, 7}}) {
    EXPECT_THROW(std::ignore = rig.after(position, 1), HistoryDiscarded);
    EXPECT_THROW(std::ignore = rig.before(id, position, 1), HistoryDiscarded);
  }
}

TEST(StoredTrail, GoesOnIntoTheHistoryThatAnAdoptionBegins) {
  TrailRig rig(12);
  for (const std::uint64_t history : {8, 9}) {
    rig.churn(100);
    rig.store.reset();
    Store::adopt(rig.disk, history);
    rig.open();
    rig.churn(100);
    rig.restart();
    EXPECT_EQ(rig.verify(), 0);
  }
  EXPECT_EQ(rig.after({7, 1}, 1).entries.at(0).position, (TrailPosition{7, 2}));
  EXPECT_THROW(std::ignore = rig.after({7, 101}, 1), HistoryDiscarded);
}

TEST(StoredTrail, AnAdoptionOnAFullDiskMovesNoPosition) {
  TrailRig rig(19);
  rig.churn(15);
  rig.maintains = false;
  rig.churn(5);
  rig.store.reset();
  Store::adopt(rig.disk, 8);
  rig.disk.set_capacity(rig.disk.used_bytes("pages"), "pages");
  rig.open();
  rig.restart();
  rig.disk.set_capacity(std::uint64_t{1} << 30, "pages");
  rig.churn(2);
  EXPECT_EQ(rig.verify(), 0);
  EXPECT_EQ(rig.after({7, 20}, 5).next, (TrailPosition{8, 20}));
  EXPECT_EQ(rig.after({8, 20}, 5).entries.size(), 2);
}

TEST(StoredTrail, AdoptionsInARowOnAFullDiskLoseNothing) {
  TrailRig rig(20);
  rig.maintains = false;
  for (const std::uint64_t history : {8, 9, 10}) {
    rig.churn(3);
    rig.store.reset();
    rig.disk.set_capacity(std::uint64_t{1} << 30, "pages");
    Store::adopt(rig.disk, history);
    rig.disk.set_capacity(rig.disk.used_bytes("pages"), "pages");
    rig.open();
    rig.restart();
  }
  rig.churn(3);
  rig.disk.set_capacity(std::uint64_t{1} << 30, "pages");
  rig.settle();
  rig.restart();
  EXPECT_EQ(rig.verify(), 0);
  for (CommitNumber commit = 0; commit < 12; ++commit) {
    const std::uint64_t history = 7 + commit / 3;
    EXPECT_EQ(rig.after({history, commit}, 1).entries.at(0).position,
              (TrailPosition{history, commit + 1}));
  }
}

TEST(StoredTrail, AnAdoptionMovesNoPositionWhereverItsFirstStartIsCut) {
  for (int operations = 0, cut = 1; cut != 0; ++operations) {
    TrailRig rig(16);
    rig.churn(15);
    rig.maintains = false;  // So that the last commits are only in the log.
    rig.churn(5);
    rig.store.reset();
    Store::adopt(rig.disk, 8);
    cut = 0;
    rig.disk.before = [&, left = operations](const Operation& next) mutable {
      if (next.kind != Operation::Kind::read && left-- == 0) cut = 1;
      return cut != 0;
    };
    try {
      rig.open();
    } catch (const DiskError&) {
      ASSERT_EQ(cut, 1);
    }
    rig.disk.before = nullptr;
    rig.restart();
    rig.churn(2);
    rig.restart();
    ASSERT_EQ(rig.verify(), 0) << operations;
    ASSERT_EQ(rig.after({7, 19}, 5).next, (TrailPosition{7, 20})) << operations;
    ASSERT_EQ(rig.after({8, 20}, 5).entries.size(), 2) << operations;
  }
}

}  // namespace
}  // namespace strake::test
