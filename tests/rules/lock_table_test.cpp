#include "core/lock_table.hpp"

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

TEST_F(Locks, AddersShareAnObjectWithEachOtherAlone) {
  const Granule page = Granule::of(PageId{9});
  const Lock adding = Lock::writing(ObjectSet(1), ObjectSet(1));
  ASSERT_TRUE(table.acquire(a, page, adding, {}));
  ASSERT_TRUE(table.acquire(b, page, adding, {}));
  table.await_certification(a);
  table.await_certification(b);
  ASSERT_FALSE(LockTable::blocked(a) || LockTable::blocked(b));
  table.certify(a);
  table.certify(b);
  EXPECT_FALSE(table.acquire(c, page, Lock::reading(ObjectSet(1)), {}));
  table.release(c);
  EXPECT_FALSE(table.acquire(c, page, Lock::writing(ObjectSet(1)), {}));
  release_all();

  // An adder that goes on to write the object, or has written it, keeps the others out.
  ASSERT_TRUE(table.acquire(a, page, adding, {}));
  ASSERT_TRUE(table.acquire(a, page, Lock::writing(ObjectSet(1)), {}));
  ASSERT_TRUE(table.acquire(a, page, Lock::writing(ObjectSet::all(), ObjectSet::all()), {}));
  EXPECT_FALSE(table.acquire(b, page, adding, {}));
}

TEST_F(Locks, ACertifierOutwaitsEveryReaderHoweverManyTheyAndTheirPagesAre) {
  constexpr PageId pages = 300;
  const Lock reading = Lock::reading(ObjectSet(1));
  std::deque<Locker> readers;
  for (PageId first = 0; first < pages; first += 5) {
    Locker& reader = readers.emplace_back(10 + first);
    for (PageId page = first; page < pages; ++page)
      table.impose(reader, Granule::of(page), reading, {});
  }
  for (const PageId page : {0, 7, 150, 299}) {
    ASSERT_TRUE(table.acquire(a, Granule::of(page), Lock::writing(ObjectSet(1)), {}));
    table.await_certification(a);
    EXPECT_EQ(LockTable::holders_blocking(a).size(), page / 5 + 1) << page;
    table.release(a);
  }
  for (Locker& reader : readers) table.release(reader);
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

}  // namespace
}  // namespace strake::core
