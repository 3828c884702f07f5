#include "core/locks/lock_table.hpp"

#include <deque>

#include <gmock/gmock.h>

namespace strake::core {
namespace {

constexpr std::array modes{Mode::is, Mode::ix, Mode::s,   Mode::six,
                           Mode::x,  Mode::ic, Mode::sic, Mode::c};
// A row and a column for each mode; y if two transactions may hold them together.
constexpr std::array<std::string_view, modes.size()> matrix{
    "yyyyyyy-",  // IS
    "yyyy-yy-",  // IX
    "yyyyy---",  // S
    "yyyy----",  // SIX
    "y-y-----",  // X
    "yy---y--",  // IC
    "yy------",  // SIC
    "--------",  // C
};

class Locks : public testing::Test {
 public:
  ~Locks() override { release_all(); }

 protected:
  void release_all() {
    for (Locker* locker : {&a, &b, &c}) table.release(*locker);
    EXPECT_EQ(table.size(), 0U);
  }
  bool take(Locker& locker, Mode mode) { return table.acquire(locker, file, Lock::of(mode), {}); }

  const Granule file = Granule::of(FileId{7});
  LockTable table;
  Locker a{1};
  Locker b{2};
  Locker c{3};
};

TEST_F(Locks, FollowTheWholeMatrix) {
  for (std::size_t held = 0; held < modes.size(); ++held) {
    for (std::size_t wanted = 0; wanted < modes.size(); ++wanted) {
      ASSERT_TRUE(take(a, modes[held]));
      EXPECT_EQ(take(b, modes[wanted]), matrix[held][wanted] == 'y') << held << " and " << wanted;
      release_all();
    }
  }
}

TEST_F(Locks, ReadersPassAWriterUntilItCertifies) {
  ASSERT_TRUE(take(a, Mode::x));
  EXPECT_TRUE(take(b, Mode::s));
  table.await_certification(a);
  EXPECT_TRUE(LockTable::blocked(a));
  EXPECT_FALSE(take(c, Mode::s));
  table.release(b);
  EXPECT_FALSE(LockTable::blocked(a));
  table.certify(a);
  EXPECT_FALSE(take(c, Mode::s));
  table.release(a);
  EXPECT_TRUE(take(c, Mode::s));
}

TEST_F(Locks, QueuedWritersGoInRelaysAndThenLetReadersIn) {
  const Granule page = Granule::of(PageId{3});
  const Lock read = Lock::reading(ObjectSet(1));
  const Lock update{read.read, read.read};
  std::deque<Locker> writers;
  for (std::uint64_t id = 10; id < 22; ++id) {
    EXPECT_EQ(table.acquire(writers.emplace_back(id), page, update, {}), id == 10);
  }

  std::string turns;
  for (Locker& writer : writers) {
    ASSERT_TRUE(table.acquire(writer, page, update, {}));
    EXPECT_FALSE(table.overwritten(a, 3, ObjectSet(1)));
    EXPECT_TRUE(table.acquire(b, page, Lock::reading(ObjectSet(2)), {}));
    if (table.acquire(a, page, read, {})) {
      turns += 'r';
      table.release(a);
    }
    table.await_certification(writer);
    table.certify(writer);
    table.release(writer);
    turns += 'w';
  }
  EXPECT_EQ(turns, "rwwwwwrwwwwwrwrw");
}

TEST_F(Locks, AReaderBehindARelayIsWokenOnceTheCertifierAwaitsIt) {
  const Granule page = Granule::of(PageId{3});
  const Granule other = Granule::of(PageId{4});
  const Lock read = Lock::reading(ObjectSet(1));
  const Lock write = Lock::writing(ObjectSet(1));
  std::array later{Locker(10), Locker(11)};
  ASSERT_TRUE(table.acquire(a, page, write, {}));
  ASSERT_TRUE(table.acquire(b, other, write, {}));
  ASSERT_TRUE(table.acquire(c, other, read, {}));
  ASSERT_FALSE(table.acquire(b, page, write, {}));
  for (Locker& writer : later) ASSERT_FALSE(table.acquire(writer, page, write, {}));
  table.await_certification(a);
  table.release(a);
  ASSERT_TRUE(table.acquire(b, page, write, {}));
  ASSERT_FALSE(table.acquire(c, page, read, {}));
  ASSERT_THAT(LockTable::watch(c), testing::IsEmpty());

  table.await_certification(b);
  EXPECT_THAT(table.take_woken(), testing::Contains(c.id()));
  EXPECT_TRUE(table.acquire(c, page, read, {}));
  for (Locker& writer : later) table.release(writer);
}

// From then on it bars readers, which may close a cycle that only it can look for.
TEST_F(Locks, AWriterIsWokenWhenItJoinsARelay) {
  const Granule page = Granule::of(PageId{3});
  const Lock write = Lock::writing(ObjectSet(1));
  ASSERT_TRUE(table.acquire(a, page, write, {}));
  ASSERT_FALSE(table.acquire(b, page, write, {}));
  ASSERT_FALSE(table.acquire(c, page, write, {}));
  EXPECT_FALSE(b.waits_in_relay());
  table.await_certification(a);
  EXPECT_TRUE(b.waits_in_relay());
  EXPECT_THAT(table.take_woken(), testing::ElementsAre(b.id()));
}

TEST_F(Locks, ANewcomerDoesNotPassAWaiterThatItConflictsWith) {
  ASSERT_TRUE(take(a, Mode::ix));
  ASSERT_FALSE(take(b, Mode::x));
  EXPECT_FALSE(take(c, Mode::ix));
  table.release(a);
  EXPECT_FALSE(take(c, Mode::ix));
  EXPECT_TRUE(take(b, Mode::x));
}

TEST_F(Locks, TwoSixHoldersAreFoundDeadlockedAsTheyCertify) {
  ASSERT_TRUE(take(a, Mode::six));
  ASSERT_TRUE(take(b, Mode::six));
  table.await_certification(a);
  EXPECT_THAT(LockTable::find_deadlock(a), testing::IsEmpty());
  table.await_certification(b);
  EXPECT_EQ(LockTable::find_deadlock(b).size(), 2U);
}

TEST_F(Locks, ACertifierThatIsBetweenSlicesDoesNotComeToLocksThatItHasLost) {
  for (PageId page = 1; page <= 3; ++page) {
    for (Locker* reader : {&a, &b})
      ASSERT_TRUE(table.acquire(*reader, Granule::of(page), Lock::of(Mode::s), {}));
  }
  ASSERT_FALSE(table.await_certification(a, 1));
  for (PageId page = 1; page <= 3; ++page) table.revoke(a, Granule::of(page));
  EXPECT_TRUE(table.await_certification(a, 1));
}

TEST_F(Locks, ACertifierThatIsBetweenSlicesAwaitsTheReaderOfAFileThatItComesToRead) {
  ASSERT_TRUE(take(b, Mode::s));
  ASSERT_TRUE(take(a, Mode::ix));
  ASSERT_FALSE(table.await_certification(a, 0));
  table.impose(a, file, Lock::of(Mode::is), {});
  ASSERT_TRUE(table.await_certification(a));
  EXPECT_TRUE(LockTable::blocked(a));
}

TEST_F(Locks, ALenientWriterThatTakesMoreWakesTheReadersThatMayNowPass) {
  const Granule page = Granule::of(PageId{9});
  const auto write = [&](Locker& locker, Serial last) {
    ObjectSet objects;
    objects.add(ObjectSet::Range{0, last});
    return table.acquire(locker, page, Lock::writing(objects), {});
  };
  const auto read = [&] { return table.acquire(c, page, Lock::reading(ObjectSet(Serial{1})), {}); };
  Locker first{4};
  Locker last{5};
  ASSERT_TRUE(write(first, 0));
  ASSERT_FALSE(write(a, 0) || write(b, 1) || write(last, 0));
  ASSERT_TRUE(table.await_certification(first, 1));  // So a and b go in a relay.
  table.release(first);
  table.release(last);
  ASSERT_TRUE(write(a, 0));
  table.set_lenient(a, true);
  c.set_quick();
  ASSERT_FALSE(read());
  std::ignore = table.take_woken();
  ASSERT_TRUE(write(a, 1));
  EXPECT_THAT(table.take_woken(), testing::Contains(c.id()));
  EXPECT_TRUE(read());
}

TEST_F(Locks, OnAPageKeepTheirDatesWhenASecondLockerComes) {
  using namespace std::chrono_literals;
  const Granule page = Granule::of(PageId{3});
  for (Serial serial = 0; serial < 6; serial += 2) {
    ASSERT_TRUE(table.acquire(a, page, Lock::writing(ObjectSet(serial)), Time(serial * 10ms)));
  }
  ASSERT_FALSE(table.acquire(b, page, Lock::writing(ObjectSet(2)), Time(1s)));
  EXPECT_EQ(LockTable::watch(b).at(0).held_since, Time(20ms));
}

TEST_F(Locks, OnAPageAreTheSameHoweverManyGrantsMadeThemAndWhoeverElseCame) {
  for (Serial grants = 1; grants < 80; ++grants) {
    const Granule page = Granule::of(PageId{grants});
    Lock all;
    for (Serial i = 0; i < grants; ++i) {
      const ObjectSet object(i * 7 % 100);
      const Lock more = i % 3 == 2 ? Lock::writing(object) : Lock::reading(object);
      all.add(more);
      ASSERT_TRUE(table.acquire(a, page, more, {}));
    }
    EXPECT_EQ(*table.lock_of(a, page), all);
    EXPECT_EQ(a.runs(), all.runs());
    ASSERT_TRUE(table.acquire(b, page, Lock::reading(ObjectSet(1000)), {}));
    EXPECT_EQ(*table.lock_of(a, page), all);
    EXPECT_EQ(a.runs(), all.runs());
    EXPECT_EQ(a.lock_count(), 1U);
    table.revoke(a, page);
  }
}

TEST_F(Locks, ThatNobodyHadSeenKeepOnlyTheirWritesOnceInTheLog) {
  const Granule read_only = Granule::of(PageId{3});
  const Granule page = Granule::of(PageId{4});
  const ObjectSet read(1);
  const ObjectSet written(2);
  for (const Granule one : {read_only, page})
    ASSERT_TRUE(table.acquire(a, one, Lock::reading(read), {}));
  ASSERT_TRUE(table.acquire(a, page, Lock::writing(written), {}));
  table.await_certification(a);
  table.certify(a);
  table.release_reads(a);

  for (const Granule one : {read_only, page})
    EXPECT_TRUE(table.acquire(b, one, Lock::writing(read), {}));
  table.await_certification(b);
  EXPECT_FALSE(LockTable::blocked(b));
  EXPECT_FALSE(table.acquire(c, page, Lock::reading(written), {}));
}

}  // namespace
}  // namespace strake::core
