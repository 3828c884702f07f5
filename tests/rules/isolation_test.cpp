#include "rules/stage.hpp"

namespace strake::sim {
namespace {

std::size_t count(View& view, FileId file) {
  auto scan = view.scan(file);
  return static_cast<std::size_t>(std::distance(scan.begin(), scan.end()));
}

// Each anomaly is tried with the pages in no cache, retained in both, and lately written.
enum class Warmth : std::uint8_t { cold, retained, hot };

class Isolation : public PatientStage, public testing::WithParamInterface<Warmth> {
 protected:
  using Part = std::function<void(Transaction&)>;

  Isolation() {
    if (GetParam() == Warmth::hot) c.write({p, q}, "0");
    if (GetParam() != Warmth::retained) return;
    a.retain({p, q});
    b.retain({p, q});
  }

  // a and b both read, then both write, then both commit. Says how many succeeded.
  int race(const Part& reads, const Part& a_writes, const Part& b_writes) {
    Transaction first = a.db.begin();
    Transaction second = b.db.begin();
    reads(first);
    reads(second);
    const auto finish = [&](Actor& actor, Transaction& txn, const Part& writes) {
      return actor.start([&] {
        writes(txn);
        pass(2 * moment);
        txn.commit();
      });
    };
    auto one = finish(a, first, a_writes);
    auto other = finish(b, second, b_writes);
    return (one.conflicts() ? 0 : 1) + (other.conflicts() ? 0 : 1);
  }
};

TEST_P(Isolation, NoDirtyWrite) {
  const auto both = [&](const char* text, ObjectId one, ObjectId other) {
    return [=, this](Transaction& txn) {
      set(txn, one, text);
      pass(2 * moment);
      set(txn, other, text);
    };
  };
  EXPECT_GE(race([](Transaction&) {}, both("a", p, q), both("b", q, p)), 1);
  EXPECT_EQ(truth(p), truth(q));
}

TEST_P(Isolation, NoDirtyRead) {
  Transaction writer = a.db.begin();
  set(writer, p, "dirty");
  a.exchange();
  EXPECT_EQ(a.read(p), "0");
  EXPECT_EQ(b.read(p), "0");
  Transaction reader = b.db.begin();
  EXPECT_LT(timed([&] { EXPECT_EQ(get(reader, p), "0"); }), moment);
}

TEST_P(Isolation, NoLostUpdate) {
  const Part write = [&](Transaction& txn) { set(txn, p, "1"); };
  EXPECT_EQ(race([&](Transaction& txn) { get(txn, p); }, write, write), 1);
}

TEST_P(Isolation, NoReadSkew) {
  View view = a.db.begin_view();
  ASSERT_EQ(get(view, p), "0");
  EXPECT_LT(timed([&] { b.write({p, q}, "1"); }), 2 * moment);
  EXPECT_EQ(get(view, q), "0");
}

TEST_P(Isolation, NoWriteSkew) {
  EXPECT_EQ(race([&](Transaction& txn) { get(txn, p) + get(txn, q); },
                 [&](Transaction& txn) { set(txn, p, "1"); },
                 [&](Transaction& txn) { set(txn, q, "1"); }),
            1);
}

TEST_P(Isolation, NoPhantom) {
  const Part insert = [&](Transaction& txn) { txn.create(file, bytes_of("third")); };
  EXPECT_EQ(race([&](Transaction& txn) { EXPECT_EQ(count(txn, file), 2U); }, insert, insert), 1);
}

TEST_P(Isolation, NoSkewOnFreeNames) {
  EXPECT_EQ(race([&](Transaction& txn) { EXPECT_FALSE(txn.lookup("x") || txn.lookup("y")); },
                 [&](Transaction& txn) { txn.bind("x", r); },
                 [&](Transaction& txn) { txn.bind("y", r); }),
            1);
}

TEST_P(Isolation, NoReadOnlyAnomaly) {
  Transaction withdrawal = a.db.begin();
  ASSERT_EQ(get(withdrawal, p) + get(withdrawal, q), "00");
  b.write({q}, "1");
  ASSERT_EQ(c.read(p) + c.read(q), "01");
  EXPECT_THROW((set(withdrawal, p, "overdrawn"), withdrawal.commit()), Conflict);
}

TEST_P(Isolation, EditsToDifferentObjectsOfAPageNeitherWaitNorAbort) {
  Transaction first = a.db.begin();
  Transaction second = b.db.begin();
  set(first, p, get(first, p) + "a");
  set(second, p2, get(second, p2) + "b");
  pass(moment);
  EXPECT_LT(timed([&] { first.commit(); }), 2 * moment);
  EXPECT_LT(timed([&] { second.commit(); }), 2 * moment);
  for (Actor* actor : {&a, &b, &c}) EXPECT_EQ(actor->read(p) + actor->read(p2), "0a0b");
}

INSTANTIATE_TEST_SUITE_P(With, Isolation,
                         testing::Values(Warmth::cold, Warmth::retained, Warmth::hot));

using Scans = PatientStage;

TEST_F(Scans, InAnUpdateHoldWritersOfTheFileBack) {
  Transaction scanner = a.db.begin();
  ASSERT_EQ(count(scanner, file), 2U);
  auto write = b.start_write(p, "1");
  EXPECT_LT(timed([&] { c.write({q}, "1"); }), 2 * moment);
  EXPECT_FALSE(write.done_within(100ms));
  scanner.commit();
  EXPECT_TRUE(write.done_within(100ms));
}

TEST_F(Scans, NB1HoldBackAWriterThatLockedItsIdBeforeTheFileExisted) {
  const auto first_of_a_new_file = [&](std::string_view name) {
    const FileId made = c.db.update([&](Transaction& txn) { return txn.create_file(name); });
    return fmt::underlying(a.db.update([&](Transaction& txn) { return txn.create(made, {}); }));
  };
  const std::uint64_t one = first_of_a_new_file("one");
  const ObjectId coming{(2 * first_of_a_new_file("two")) - one};
  Transaction writer = a.db.begin();
  EXPECT_THROW(std::ignore = writer.read_for_update(coming), NotFound);
  const FileId three = c.db.update([](Transaction& txn) { return txn.create_file("three"); });
  ASSERT_EQ(count(writer, three), 0U);
  ASSERT_EQ(writer.create(three, {}), coming);
  Transaction scanner = b.db.begin();
  ASSERT_EQ(count(scanner, three), 0U);
  writer.commit();
  EXPECT_THROW((scanner.create(three, {}), scanner.commit()), Conflict);
}

TEST_F(Scans, InAViewHoldNobodyBack) {
  View view = a.db.begin_view();
  ASSERT_EQ(count(view, file), 2U);
  const auto insert = [&](Transaction& txn) { txn.create(file, bytes_of("third")); };
  EXPECT_LT(timed([&] { b.db.update(insert); }), 2 * moment);
  EXPECT_EQ(count(view, file), 2U);
}

}  // namespace
}  // namespace strake::sim
