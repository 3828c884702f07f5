// Copies of which the server knows the objects, so that writers of the rest leave them alone.
#include "coherence/copy_table.hpp"
#include "rules/cache_stage.hpp"
#include "support/dice.hpp"

namespace strake::sim {
namespace {

using protocol::Keep;
using protocol::Standing;

// A table of its own, beside the server's.
class HeldObjectsInTable : public RaceStage {
 protected:
  static constexpr PageId page = 4096;

  coherence::Holder& join() {
    return holders.emplace_back(holders.size() + 1, Role::read_write, visible,
                                coherence::MailboxLimits{.unseen_changes = 1 << 20}, Time());
  }

  protocol::PageReply track(coherence::Holder& holder, PageId which, const ObjectSet& objects,
                            Keep keep = Keep::tracked) {
    const protocol::PageRequest request{which, objects, true};
    protocol::PageReply reply{.page = which, .covers = objects};
    const coherence::CopyTable::Wish wish{which, keep, &reply, &request};
    copies.track(holder, {&wish, 1}, server.store().newest().commit(), Time());
    return reply;
  }

  static Redo writing(PageId which, const ObjectSet& objects) {
    RedoBuilder redo;
    for_each_id(which, objects, [&](ObjectId id) { redo.put(id, Kind::plain, {}); });
    return redo.finish();
  }
  // Gives the holders that it calls back.
  std::vector<coherence::SessionId> contest(const Redo& redo, coherence::SessionId writer) {
    std::vector<coherence::SessionId> called;
    for (const auto& copy :
         copies.contest({&redo.pages()[0].page, 1}, {&redo, 1}, writer, 1000).demoted)
      called.push_back(copy.holder);
    return called;
  }
  void publish(const Redo& redo, coherence::SessionId writer) {
    std::size_t budget = 1000;
    std::ignore = copies.publish(redo.pages(), ++commit, writer, budget, Time());
    copies.settle({&redo.pages()[0].page, 1});
  }
  // Whether the holder hears of another's write. The write also names a serial that nobody holds.
  bool hears(coherence::Holder& holder, PageId which, ObjectSet objects) {
    const protocol::PageObjects witness{which, ObjectSet(++unheld)};
    objects.add(witness.objects);
    const Redo redo = writing(which, objects);
    contest(redo, 1000);
    publish(redo, 1000);
    return holder.mailbox.overwritten({&witness, 1}).has_value();
  }

  static ObjectSet scattered(std::size_t count) {
    ObjectSet objects;
    for (Serial serial = 0; serial < 2 * count; serial += 2) objects.add(serial + 100);
    return objects;
  }

  const coherence::VisibleState visible;
  std::deque<coherence::Holder> holders;
  coherence::CopyTable copies{server.store(), 1 << 16, {}};
  CommitNumber commit = 0;
  Serial unheld = 1 << 30;
};

// `a` retains p, and none of the rest of its page.
class NarrowStage : public HeldObjectsInTable {
 protected:
  NarrowStage() {
    a.retain({p});
    b.write({p2}, "0");
    a.retain({p});
  }

  // Whether a writer of the object has to wait for `a`, which hears nothing meanwhile.
  bool calls_back(ObjectId id, std::string_view text) {
    a.retain({p});
    a.isolate();
    const Duration taken = timed([&] { b.write({id}, text); });
    a.rejoin();
    return taken > lease / 2;
  }
};

using N18 = NarrowStage;

TEST_F(N18, AWriterOfOtherObjectsLeavesANarrowCopyRetained) {
  EXPECT_FALSE(calls_back(p2, "1"));
  const std::uint64_t trips = a.db.counters().round_trips;
  EXPECT_EQ(a.read(p), "0");
  EXPECT_EQ(a.db.counters().round_trips, trips);
  EXPECT_EQ(a.read(p2), "1");
}

TEST_F(N18, ANarrowCopyHoldsWhatItsRequestConfirmed) {
  EXPECT_TRUE(calls_back(p, "1"));
  EXPECT_EQ(a.read(p), "1");
}

TEST_F(N18, ANarrowCopyHoldsWhatAReplyAddsToIt) {
  a.retain({p, p2});
  EXPECT_TRUE(calls_back(p2, "1"));
  EXPECT_EQ(a.read(p2), "1");
}

TEST_F(N18, AnObjectThatIsReadOnceIsKeptOutOfIt) {
  ASSERT_EQ(a.read(p2), "0");
  EXPECT_FALSE(calls_back(p2, "1"));
  EXPECT_EQ(a.read(p2), "1");
}

TEST_F(N18, AnObjectThatIsReadTwiceIsKeptOutOfIt) {
  for (int i = 0; i < 16; ++i) a.read(p);
  for (int i = 0; i < 2; ++i) ASSERT_EQ(a.read(p2), "0");
  EXPECT_FALSE(calls_back(p2, "1"));
  EXPECT_EQ(a.read(p2), "1");
}

TEST_F(N18, AnObjectThatIsWrittenInPassingIsKeptOutOfIt) {
  a.increment(p2);
  EXPECT_FALSE(calls_back(p2, "2"));
  EXPECT_EQ(a.read(p2), "2");
}

TEST_F(N18, ANarrowCopyHoldsWhatItsSessionCreates) {
  const ObjectId made =
      a.db.update([&](Transaction& txn) { return txn.create_near(p, bytes_of("0")); });
  ASSERT_EQ(page_of(made), page_of(p));
  EXPECT_TRUE(calls_back(made, "1"));
  EXPECT_EQ(a.read(made), "1");
}

TEST_F(N18, DroppingAFileCallsBackItsNarrowCopies) {
  b.db.update([&](Transaction& txn) { txn.drop_file("p"); });
  EXPECT_THROW(a.read(p), NotFound);
}

TEST_F(N18, ClearingAPageCallsBackObjectsThatItDoesNotName) {
  coherence::Holder& holder = join();
  track(holder, page, ObjectSet(7), Keep::retained);
  RedoBuilder redo;
  redo.clear(page);
  EXPECT_THAT(contest(redo.finish(), 1000), testing::ElementsAre(holder.id));
}

class SheddingObjects : public NarrowStage {
 protected:
  // By `a`, whose copy stays narrow. Reads are marked by serial, modulo 256.
  ObjectId make_neighbour(bool with_the_mark_of_p = false) {
    return a.db.update([&](Transaction& txn) {
      for (;;) {
        const ObjectId made = txn.create_near(p, bytes_of("0"));
        EXPECT_EQ(page_of(made), page_of(p));
        if ((serial_of(made) % 256 == serial_of(p) % 256) == with_the_mark_of_p) return made;
        txn.erase(made);
      }
    });
  }

  // While `b` writes the object ten times, and `a` keeps reading those.
  std::uint64_t callbacks_for(ObjectId id, const std::vector<ObjectId>& read) {
    const std::uint64_t before = counter("callbacks");
    for (int round = 1; round <= 10; ++round) {
      pass(10s);
      for (std::size_t i = 0; i < 200; ++i) a.read(read[i % read.size()]);
      b.write({id}, std::to_string(round));
    }
    const std::uint64_t callbacks = counter("callbacks") - before;
    const std::uint64_t trips = a.db.counters().round_trips;
    for (int i = 0; i < 200; ++i) a.read(p);
    EXPECT_LT(a.db.counters().round_trips - trips, 100U) << "its page is not retained";
    EXPECT_EQ(a.read(id), "10");
    return callbacks;
  }
};

TEST_F(SheddingObjects, ANarrowCopyGivesUpWhatIsNoLongerRead) {
  EXPECT_EQ(callbacks_for(make_neighbour(), {p}), 2U);
}

TEST_F(SheddingObjects, AWholeCopyGivesUpWhatIsNoLongerRead) {
  a.retain({p, p2});
  EXPECT_LE(callbacks_for(p2, {p}), 2U);
}

TEST_F(SheddingObjects, WhatIsStillReadStays) {
  const ObjectId neighbour = make_neighbour();
  EXPECT_EQ(callbacks_for(neighbour, {p, neighbour}), 10U);
}

TEST_F(SheddingObjects, ReadsOfAnObjectWithTheSameMarkKeepNothing) {
  EXPECT_LE(callbacks_for(make_neighbour(true), {p}), 2U);
}

// `a` has a narrow copy of the index's one leaf.
class NarrowLeaf : public RaceStage {
 protected:
  NarrowLeaf() {
    for (const char* key : {"mine", "theirs"}) bind(key, p);
    for (const ObjectId id : {q, p}) {
      look_up_often("mine");
      bind("theirs", id);
    }
    look_up_often("mine");
  }

  void bind(const char* key, ObjectId id) {
    b.db.update([&](Transaction& txn) { txn.rebind(index, key, id); });
  }
  std::optional<ObjectId> look_up_often(const char* key) {
    std::optional<ObjectId> found;
    for (int i = 0; i < 8; ++i)
      found = a.db.view([&](View& view) { return view.lookup(index, key); });
    return found;
  }
  std::size_t scan() {
    return a.db.view([&](View& view) {
      std::size_t keys = 0;
      for ([[maybe_unused]] const auto& entry : view.scan(index)) ++keys;
      return keys;
    });
  }

  const IndexId index = b.db.update([](Transaction& txn) { return txn.create_index("keys"); });
};

TEST_F(NarrowLeaf, IsLeftAloneByWritersOfOtherKeys) {
  const std::uint64_t callbacks = counter("callbacks");
  for (const char* key : {"theirs", "new"}) bind(key, q);
  EXPECT_EQ(counter("callbacks"), callbacks);
  bind("mine", q);
  EXPECT_EQ(counter("callbacks"), callbacks + 1);
  EXPECT_EQ(look_up_often("mine"), q);
}

TEST_F(NarrowLeaf, HearsOfAKeyThatItFoundAbsent) {
  ASSERT_EQ(look_up_often("new"), std::nullopt);
  bind("new", q);
  EXPECT_EQ(a.db.view([&](View& view) { return view.lookup(index, "new"); }), q);
}

TEST_F(NarrowLeaf, HearsOfAnyKeyOnceItHasBeenScanned) {
  for (int i = 0; i < 4; ++i) ASSERT_EQ(scan(), 2U);
  bind("new", q);
  EXPECT_EQ(scan(), 3U);
}

using N19 = NarrowStage;

TEST_F(N19, ARetainedCopyTakesInNothingWhileItsPageIsContested) {
  stall_disk();
  auto write = b.start_write(p2, "1");
  for (int i = 0; i < 3; ++i) EXPECT_EQ(a.read(p2), "0");
  resume_disk();
  write.get();
  EXPECT_EQ(a.read(p2), "1");
}

TEST_F(N19, NoReplySlipsPastAWriterThatSparedTheCopy) {
  at_every_latch([&](const std::string& text) {
    Actor reader(world, "reader");
    reader.retain({p});
    b.write({p2}, "0");
    reader.retain({p});
    reader.read(p2);
    auto write = interrupt([&] { return b.start_write(p2, text); });
    reader.start_read(p2);
    write.get();
    EXPECT_EQ(reader.read(p2), text);
  });
}

TEST_F(N18, ANarrowCopyHoldsWhatANoticesRedoCouldTeach) {
  coherence::Holder& holder = join();
  track(holder, page, ObjectSet(1));
  EXPECT_FALSE(hears(holder, page, ObjectSet(2)));
  EXPECT_TRUE(hears(holder, page, ObjectSet::parse({{1, 2}})));
  EXPECT_TRUE(hears(holder, page, ObjectSet(2)));
}

TEST_F(HeldObjectsInTable, BecomeTheWholePageWhenTheyAreTooMany) {
  coherence::Holder& holder = join();
  EXPECT_TRUE(track(holder, page, scattered(limits::narrow_ranges)).narrow);
  EXPECT_FALSE(track(holder, page, ObjectSet(1)).narrow);
  EXPECT_EQ(copies.held_ranges(), 0U);
  EXPECT_TRUE(hears(holder, page, ObjectSet(3)));
}

TEST_F(N19, ACopyStaysNarrowUnderAWriterThatSparedIt) {
  coherence::Holder& holder = join();
  ASSERT_EQ(track(holder, page, scattered(limits::narrow_ranges), Keep::retained).standing,
            Standing::retained);
  const Redo own = writing(page, ObjectSet(1));
  const Redo others = writing(page, ObjectSet(3));
  contest(own, holder.id);
  EXPECT_THAT(contest(others, 1000), testing::IsEmpty());
  publish(own, holder.id);
  publish(others, 1000);
  EXPECT_THAT(contest(own, 1000), testing::ElementsAre(holder.id));
}

TEST_F(HeldObjectsInTable, TakeOnlyOneSessionsShareOfTheTable) {
  coherence::Holder& greedy = join();
  PageId next = page;
  while (track(greedy, next, scattered(100)).narrow) ASSERT_LT(++next, page + 1000);
  EXPECT_TRUE(track(join(), next, scattered(100)).narrow);
}

TEST_F(HeldObjectsInTable, MatchAPlainMapAsHoldersComeAndGo) {
  Dice dice(1);
  while (holders.size() < 12) join();
  std::map<std::pair<coherence::SessionId, PageId>, ObjectSet> model;
  for (int step = 0; step < 4000; ++step) {
    coherence::Holder& holder = holders[dice.below(holders.size())];
    const PageId which = page + static_cast<PageId>(dice.below(2));
    const auto first = static_cast<Serial>(dice.below(40) * 50'000);
    if (dice.percent(step / 200 % 2 == 0 ? 10 : 60)) {
      copies.evict(holder, {&which, 1});
      model.erase({holder.id, which});
    } else if (dice.percent(70)) {
      const auto objects = ObjectSet::parse({{first, first + (dice.percent(20) ? 120'000 : 0)}});
      ASSERT_TRUE(track(holder, which, objects).narrow);
      model[{holder.id, which}].add(objects);
    } else {
      const ObjectSet* held = find_in(model, {holder.id, which});
      ASSERT_EQ(hears(holder, which, ObjectSet(first)), held != nullptr && held->contains(first));
    }
  }
  std::size_t budget = 1000;
  for (coherence::Holder& holder : holders) copies.forget(holder, budget);
  EXPECT_EQ(copies.held_ranges(), 0U);
}

}  // namespace
}  // namespace strake::sim
