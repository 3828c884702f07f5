// Revisions and revert, through the public calls.
#include "model/bucket.hpp"
#include "model/revision.hpp"
#include "rules/raw_client.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

class RevisionRules : public Stage {
 protected:
  using Kind = Difference::Kind;

  RevisionRules() : Stage(ample()) {}

  static ServerOptions ample() {
    ServerOptions options;
    options.store = {.memory_bytes = 256 * limits::mib, .braking_time = {}};
    return options;
  }

  template <class T>
  static std::vector<T> all(Scan<T> scan) {
    std::vector<T> entries;
    for (const T& entry : scan) entries.push_back(entry);
    return entries;
  }

  std::vector<Difference> changes_since(const Revision& revision) {
    return c.db.view([&](View& view) { return all(view.changes(revision)); });
  }

  Reverted revert(const Revision& to) {
    return b.db.update([&](Transaction& tx) { return tx.revert("p", to); });
  }

  ObjectId create(const std::string& text) {
    return a.db.update([&](Transaction& tx) { return tx.create(file, bytes_of(text)); });
  }
};

class V1 : public Stage {};
class V2 : public RevisionRules {};
class V3 : public RevisionRules {};

TEST_F(V1, EachRevisionsVersionOutlastsFoldingAndARestart) {
  for (const std::string name : {"A", "B", "C"}) {
    a.write({p}, name);
    a.db.create_revision(name);
  }
  for (int i = 0; i < 200; ++i) a.write({p}, std::string(1500, 'x'));
  pass(1min);
  restart_server();
  for (const std::string name : {"A", "B", "C"}) {
    EXPECT_EQ(b.db.view([&](View& view) { return get(view, p); }, Revision{name}), name);
  }
}

TEST_F(RevisionRules, OneTakesARoundTripAndKeepsItsStateThroughACrash) {
  a.write({p}, "issued");
  const std::uint64_t before = a.db.counters().round_trips;
  const Revision issued = a.db.create_revision("B");
  EXPECT_EQ(a.db.counters().round_trips - before, 1);
  a.write({p}, "later");
  for (int round = 0; round < 2; ++round) {
    a.retain({p});
    EXPECT_EQ(a.db.view([&](View& view) { return get(view, p); }, issued), "issued");
    EXPECT_EQ(a.read(p), "later");
    restart_server();
  }
  const std::vector<RevisionInfo> listed = b.db.revisions();
  ASSERT_EQ(listed.size(), 1);
  EXPECT_EQ(listed[0].revision, issued);
  EXPECT_EQ(listed[0].account, "engineer");
  EXPECT_GT(listed[0].own_bytes, 0);
}

TEST_F(V2, NobodySeesOneBeforeItIsDurableAndANameIsGivenOnce) {
  stall_disk();
  auto first = a.start([&] { return a.db.create_revision("B"); });
  auto second = b.start([&] { return b.db.create_revision("B"); });
  EXPECT_THAT(c.db.revisions(), testing::IsEmpty());
  EXPECT_FALSE(second.done());
  resume_disk();
  first.get();
  EXPECT_THROW(second.get(), AlreadyExists);
}

// Now and then the core hears of a commit long after the store has indexed it.
class SlowToPublish : public Stage {
 protected:
  SlowToPublish() : Stage({.longest_indexing = 200ms}) {}
};

TEST_F(SlowToPublish, V2_NoListHasARevisionOnceADropHasFoundItGone) {
  for (int round = 0; round < 100; ++round) {
    const Revision revision = a.db.create_revision("B");
    const auto drop = [&](Database& db) {
      bool dropped = true;
      try {
        db.drop_revision(revision);
      } catch (const NotFound&) {
        dropped = false;
      }
      EXPECT_THAT(db.revisions(), testing::IsEmpty());
      return dropped;
    };
    auto first = a.start([&] { return drop(a.db); });
    auto second = b.start([&] { return drop(b.db); });
    EXPECT_NE(first.get(), second.get());
  }
}

TEST_F(V2, ADropEndsItsViewsAndItsNameMeansAnotherAfterwards) {
  const Revision first = a.db.create_revision("B");
  View open = b.db.begin_view(first);
  a.db.drop_revision({"B"});
  const Revision second = a.db.create_revision("B");
  EXPECT_THROW(get(open, p), SnapshotExpired);
  EXPECT_THROW(std::ignore = b.db.begin_view(first), NotFound);
  EXPECT_THROW(a.db.drop_revision(first), NotFound);
  EXPECT_THROW(revert(first), NotFound);
  const auto drop_meanwhile = [&](View& view) {
    Scan<Difference> scan = view.changes(second);
    a.db.drop_revision(second);
    std::ignore = scan.next();
  };
  EXPECT_THAT([&] { b.db.view(drop_meanwhile); },
              testing::ThrowsMessage<NotFound>(testing::HasSubstr("has been dropped")));
}

TEST_F(RevisionRules, BadInputIsRefusedAndChangesNothing) {
  const Revision issued = a.db.create_revision("B");
  EXPECT_THROW(a.db.create_revision(""), Misuse);
  EXPECT_THROW(a.db.create_revision(std::string(201, 'x')), LimitExceeded);
  EXPECT_THROW(Actor(world, "guest").db.create_revision("C"), Denied);
  EXPECT_THROW(Actor(world, "editor").db.drop_revision(issued), Denied);
  a.db.view([&](View& view) {
    for (const std::uint32_t id : {0U, 1U, 999U, ~0U}) {
      EXPECT_THROW(std::ignore = view.changes(issued, FileId{id}), NotFound);
      EXPECT_THROW(std::ignore = view.changed_keys(issued, IndexId{id}), NotFound);
    }
    EXPECT_THROW(std::ignore = view.changes({"C"}), NotFound);
  });
  a.db.update([&](Transaction& tx) {
    EXPECT_THROW(std::ignore = tx.changes(issued), Misuse);
    EXPECT_THROW(tx.revert("no such file", issued), NotFound);
  });
  RawClient raw(world, "administrator");
  const protocol::Commit forged{1, 1, redo_of(RevisionDrop{issued.id})};
  EXPECT_EQ(cause_of(raw.ask(forged, {.begun = {{.key = 1}}})), protocol::Cause::denied);
  EXPECT_EQ(a.db.revisions().size(), 1);
}

TEST_F(RevisionRules, NoAccountCanUseThemAll) {
  for (int i = 0; i < 512; ++i) a.db.create_revision(std::to_string(i));
  EXPECT_THROW(a.db.create_revision("one more"), LimitExceeded);
  Actor(world, "editor").db.create_revision("another's");
}

TEST_F(RevisionRules, AtTheirLimitOnlyNewOnesAreRefused) {
  server.options.store.revision_bytes = 200 * limits::kib;
  restart_server();
  const std::array large{create(std::string(120'000, 'a')), create(std::string(120'000, 'a'))};
  const Revision issued = a.db.create_revision("B");
  a.write({large[0]}, "small");
  EXPECT_THROW(a.db.create_revision("C"), LimitExceeded);
  Actor editor(world, "editor");
  a.db.drop_revision(editor.db.create_revision("C"));
  EXPECT_THAT(status()["problems"], testing::IsEmpty());
  a.write({large[1]}, "small");
  EXPECT_THROW(editor.db.create_revision("C"), LimitExceeded);
  EXPECT_THAT(status()["problems"].dump(), testing::HasSubstr("revision-limit"));
  a.db.drop_revision(issued);
  a.db.create_revision("C");
}

TEST_F(RevisionRules, ChangesAreExactInBothDirectionsAndByFile) {
  const Revision issued = a.db.create_revision("B");
  a.write({p, q, r}, "1");
  a.write({r}, "0");
  a.db.update([&](Transaction& tx) { tx.erase(p2); });
  const ObjectId made = create("new");
  const Revision next = a.db.create_revision("C");
  a.db.update([](Transaction& tx) { tx.drop_file("p"); });
  const auto in_file = [&](const Revision& from, const Revision& to) {
    return b.db.view([&](View& view) { return all(view.changes(from, file)); }, to);
  };
  EXPECT_EQ(in_file(issued, next),
            (std::vector<Difference>{
                {p, file, Kind::changed}, {p2, file, Kind::erased}, {made, file, Kind::created}}));
  EXPECT_EQ(in_file(next, issued),
            (std::vector<Difference>{
                {p, file, Kind::changed}, {p2, file, Kind::created}, {made, file, Kind::erased}}));
  EXPECT_EQ(b.db.view([&](View& view) { return all(view.changes(issued, file)); }).size(), 2);
  EXPECT_THAT(changes_since(issued), testing::ElementsAre(Difference{p, file, Kind::erased},
                                                          Difference{p2, file, Kind::erased},
                                                          testing::Field(&Difference::object, q)));
}

TEST_F(RevisionRules, ChangedKeysLeaveOutThoseThatOnlyMovedAndOtherIndexes) {
  const auto key = [](int number) { return fmt::format("{:05}{:50}", number, ""); };
  const auto indexes = a.db.update([&](Transaction& tx) {
    const std::array made{tx.create_index("one"), tx.create_index("other")};
    for (int i = 0; i < 20'000; i += 2) tx.bind(made[0], key(i), p);
    return made;
  });
  const Revision issued = a.db.create_revision("B");
  std::vector<KeyDifference> expected{{key(0), p, q}, {key(2), p, {}}};
  for (int i = 3; i < 20'000; i += 2) expected.push_back({key(i), {}, r});
  a.db.update([&](Transaction& tx) {
    tx.rebind(indexes[0], key(0), q);
    tx.unbind(indexes[0], key(2));
    for (int i = 3; i < 20'000; i += 2) tx.bind(indexes[0], key(i), r);
    tx.bind(indexes[1], key(1), p);
    tx.bind("pump", q);
  });
  pass(1min);  // The leaves are split.
  b.db.view([&](View& view) {
    EXPECT_TRUE(all(view.changed_keys(issued, indexes[0])) == expected);
    EXPECT_THAT(all(view.changed_names(issued)),
                testing::ElementsAre(KeyDifference{"pump", {}, q}));
  });
  a.db.update([](Transaction& tx) { tx.drop_index("one"); });
  EXPECT_EQ(
      b.db.view([&](View& view) { return all(view.changed_keys(issued, indexes[0])); }).size(),
      10'000);
}

TEST_F(RevisionRules, RevertBringsADroppedFileBackUnderItsOldIds) {
  const std::string drawing(5 * limits::mib, 'd');
  const ObjectId large = create(drawing);
  const Revision issued = a.db.create_revision("B");
  a.db.update([](Transaction& tx) { tx.drop_file("p"); });
  a.db.update([](Transaction& tx) { tx.create_file("p"); });
  a.write({q}, "stays");
  EXPECT_THROW(revert(issued), AlreadyExists);
  a.db.update([](Transaction& tx) { tx.drop_file("p"); });
  EXPECT_EQ(revert(issued), (Reverted{.revived = 3}));
  EXPECT_EQ(c.db.view([](View& view) { return view.file("p"); }), file);
  EXPECT_TRUE(truth(large) == drawing);
  EXPECT_EQ(truth(q), "stays");
  EXPECT_EQ(revert(issued), Reverted{});
  a.db.check_in(a.db.check_out(file));
}

TEST_F(RevisionRules, RevertInPartsGoesOnWhereItStopped) {
  const std::string drawing(20 * limits::mib, 'd');
  const std::array large{create(drawing), create(drawing), create(drawing)};
  const Revision issued = a.db.create_revision("B");
  a.db.update([](Transaction& tx) { tx.drop_file("p"); });
  const auto part_after = [&](ObjectId id) {
    return b.db.update([&](Transaction& tx) { return tx.revert("p", issued, id); });
  };
  EXPECT_EQ(part_after({}), (Reverted{.revived = 4, .stopped_after = large[1]}));
  EXPECT_THROW(std::ignore = truth(large[2]), NotFound);
  EXPECT_EQ(part_after(large[1]), (Reverted{.revived = 1}));
  EXPECT_TRUE(truth(large[2]) == drawing);
}

TEST_F(RevisionRules, RevertRefusesTooLargeAFileBeforeItFetchesAny) {
  const std::string text(2000, 'x');
  for (int part = 0; part < 7; ++part) {
    a.db.update([&](Transaction& tx) {
      for (int i = 0; i < 10'000; ++i) tx.create(file, bytes_of(text));
    });
  }
  const Revision issued = a.db.create_revision("B");
  a.db.update([](Transaction& tx) { tx.drop_file("p"); });
  EXPECT_THROW(revert(issued), LimitExceeded);
  EXPECT_LT(b.db.counters().bytes_received, 2 * limits::mib);
}

TEST_F(V3, RevertUndoesItsOwnTransactionsChangesToo) {
  const ObjectId total = create("12345678");
  const Revision issued = a.db.create_revision("B");
  a.write({p}, "1");
  b.db.update([&](Transaction& tx) {
    set(tx, q, "stays");
    tx.erase(p2);
    tx.add(total, 0, 1);
    tx.create(file, bytes_of("new"));
    EXPECT_EQ(tx.revert("p", issued), (Reverted{1, 2, 1}));
  });
  b.db.update([&](Transaction& tx) {
    tx.drop_file("p");
    EXPECT_EQ(tx.revert("p", issued), (Reverted{.revived = 3}));
  });
  EXPECT_THAT(changes_since(issued), testing::ElementsAre(testing::Field(&Difference::object, q)));
}

TEST_F(V3, RevertCannotCommitOverALaterChangeToAnObjectThatItLeftAlone) {
  const Revision issued = a.db.create_revision("B");
  a.write({p}, "1");
  Transaction reverting = b.db.begin();
  reverting.revert("p", issued);
  create("too late");
  EXPECT_THROW(reverting.commit(), Conflict);
}

TEST_F(RevisionRules, RevertIsAWriteToCheckOutsAndRoles) {
  const Revision issued = a.db.create_revision("B");
  a.write({p}, "1");
  EXPECT_THROW(Actor(world, "guest").db.update([&](Transaction& tx) { tx.revert("p", issued); }),
               Denied);
  std::ignore = Actor(world, "editor").db.check_out(file);
  EXPECT_THROW(revert(issued), Claimed);
  EXPECT_EQ(truth(p), "1");
}

TEST_F(RevisionRules, ALargeObjectThatWasChangedBackIsLeftOut) {
  for (const std::size_t size : {3 * limits::kib, 200 * limits::kib, 5 * limits::mib}) {
    const std::string text(size, 'a');
    const ObjectId id = create(text);
    const Revision revision = a.db.create_revision(std::to_string(size));
    a.write({id}, text.substr(1) + 'b');
    EXPECT_EQ(changes_since(revision).size(), 1);
    a.write({id}, text);
    EXPECT_EQ(changes_since(revision).size(), 0);
    a.write({id}, "small");  // It will have other chunks.
    a.write({id}, text);
    EXPECT_EQ(changes_since(revision).size(), 0);
    a.write({id}, text.substr(1) + 'b');
    EXPECT_EQ(changes_since(revision).size(), 1);
  }
}

TEST_F(RevisionRules, NB7SoIsASmallOneWhosePageHasBecomeCrowded) {
  const std::string text(1500, 'a');
  const auto neighbours = a.db.update([&](Transaction& txn) {
    std::vector<ObjectId> ids(16);
    for (ObjectId& id : ids) id = txn.create_near(p, {});
    set(txn, p, text);
    return ids;
  });
  const Revision revision = a.db.create_revision("A");
  a.write({p}, "");
  for (const ObjectId id : neighbours) a.write({id}, std::string(2000, 'n'));
  a.write({p}, text);
  EXPECT_EQ(changes_since(revision).size(), neighbours.size());
  a.write({p}, text.substr(1) + 'b');
  EXPECT_EQ(changes_since(revision).size(), neighbours.size() + 1);
}

TEST_F(RevisionRules, AnotherTreesKeyIsLeftOutThoughItsHashFits) {
  const std::string key = "TQPZLXC@";
  constexpr PageId of_names = 2;
  constexpr PageId of_indexes = 8;
  ASSERT_EQ(tree::bucket_serial(of_names, key), tree::bucket_serial(of_indexes, key));
  const Revision revision = a.db.create_revision("A");
  const auto changed_names = [&] {
    return c.db.view([&](View& view) { return all(view.changed_names(revision)); });
  };
  a.db.update([&](Transaction& tx) { tx.create_index(key); });
  EXPECT_EQ(changed_names().size(), 0);
  a.db.update([&](Transaction& tx) { tx.bind(key, p); });
  EXPECT_THAT(changed_names(), testing::ElementsAre(testing::Field(&KeyDifference::after, p)));
}

TEST_F(RevisionRules, ADropEndsAComparisonButNotTheViewOfThePresent) {
  const Revision revision = a.db.create_revision("A");
  a.write({p}, "1");
  View view = b.db.begin_view();
  Scan<Difference> changes = view.changes({"A"});
  a.db.drop_revision(revision);
  a.db.create_revision("A");
  EXPECT_THROW(std::ignore = changes.next(), NotFound);
  EXPECT_THROW(std::ignore = changes.next(), NotFound);
  EXPECT_EQ(get(view, p), "1");
}

}  // namespace
}  // namespace strake::sim
