// An update that is begun inside another's function.
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

class W13 : public Stage {
 protected:
  using Body = std::function<void(Transaction&)>;

  void expect_misuse(const Body& outer, const Action& inner) {
    int runs = 0;
    const auto both = [&](Transaction& txn) {
      ++runs;
      outer(txn);
      inner();
      set(txn, r, "outer");
    };
    EXPECT_LT(timed([&] { EXPECT_THROW(a.db.update(both), Misuse); }), settings.first_patience);
    EXPECT_EQ(runs, 1);
    EXPECT_EQ(truth(p) + truth(r), "00");
  }

  const Body read_p = [this](Transaction& txn) { get(txn, p); };
  const Action increment_p = [this] { a.increment(p); };
};

TEST_F(W13, WritingWhatTheOuterOneHasUsedIsMisuse) {
  expect_misuse(read_p, increment_p);
  a.retain({p});
  expect_misuse(read_p, increment_p);
  expect_misuse([&](Transaction& txn) { set(txn, p, "1"); }, increment_p);
}

TEST_F(W13, SoIsAnyOtherWayToDefeatIt) {
  expect_misuse([&](Transaction& txn) { txn.read_for_update(p); },
                [&] { a.db.update([&](Transaction& txn) { txn.read_for_update(p); }); });
  expect_misuse([&](Transaction& txn) { std::ignore = txn.scan(file).next(); },
                [&] { a.db.update([&](Transaction& txn) { txn.create(file, {}); }); });
  expect_misuse([&](Transaction& txn) { std::ignore = txn.lookup("free"); },
                [&] { a.db.update([&](Transaction& txn) { txn.bind("free", q); }); });
  expect_misuse(read_p, [&] { a.db.update([&](Transaction&) { increment_p(); }); });
  expect_misuse(read_p, [&] {
    Transaction txn = a.db.begin();
    set(txn, p, "1");
    txn.commit();
  });
}

TEST_F(W13, AnInnerUpdateOfOtherObjectsCommitsOnce) {
  a.db.update([&](Transaction& outer) {
    set(outer, p, get(outer, p) + "+");
    a.db.update([&](Transaction& inner) { set(inner, p2, get(inner, p2) + get(inner, p)); });
  });
  EXPECT_EQ(truth(p) + " " + truth(p2), "0+ 00");
}

TEST_F(W13, ThroughAnotherDatabaseItMayDefeatTheFirstRunOnly) {
  const auto both = [&](Transaction& txn) {
    get(txn, p);
    b.increment(p);
    set(txn, r, "outer");
  };
  EXPECT_THROW(a.db.update(both), Misuse);
  EXPECT_EQ(truth(p) + truth(r), "10");
}

TEST_F(W13, ThroughAnotherDatabaseAScannedFileCountsToo) {
  const std::array<Body, 3> changes{
      [&](Transaction& txn) { txn.create(file, {}); },
      [&](Transaction& txn) { set(txn, p, get(txn, p) + "+"); },
      [&](Transaction& txn) {  // In an extent that the scan did not know.
        for (std::uint32_t i = 0; i < 4 * extent_pages; ++i) std::ignore = txn.reserve(file, 2000);
        txn.create(file, {});
      }};
  for (const Body& change : changes) {
    int commits = 0;
    const auto both = [&](Transaction& txn) {
      std::ignore = txn.scan(file).next();
      b.db.update(change);
      ASSERT_LT(++commits, 3);
      set(txn, r, "outer");
    };
    EXPECT_THROW(a.db.update(both), Misuse);
    EXPECT_EQ(commits, 1);
  }
}

TEST_F(W13, ThroughAnotherDatabaseItMayWriteOtherObjectsInARerun) {
  int runs = 0;
  a.db.update([&](Transaction& txn) {
    const std::string seen = get(txn, p);
    if (++runs < 3) c.start([&] { c.increment(p); }).get();
    b.increment(p2);
    set(txn, r, seen);
  });
  EXPECT_EQ(truth(r) + truth(p2), "23");
}

TEST_F(W13, AnotherThreadsUpdateIsNotInside) {
  int runs = 0;
  a.db.update([&](Transaction& txn) {
    const std::string seen = get(txn, p);
    if (++runs == 1) a.start(increment_p).get();
    set(txn, r, seen);
  });
  EXPECT_EQ(truth(r), "1");
}

}  // namespace
}  // namespace strake::sim
