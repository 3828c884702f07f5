#include <map>
#include <ranges>
#include <thread>

#include "support/database_test.hpp"

namespace strake::test {
namespace {

using namespace std::chrono_literals;
using Lifetimes = DatabaseTest;
using Connecting = DatabaseTest;

template <class R>
constexpr bool can_return = requires(Database db, R (*f)(View&)) {
  db.view(f);
  db.update(f);
};
template <class V>
constexpr bool can_read = requires { std::declval<V>().read(ObjectId{}); };

static_assert(can_return<void> && can_return<std::string> && can_return<std::unique_ptr<int>>);
static_assert(!can_return<Bytes> && !can_return<const Bytes&> && !can_return<std::string_view>);
static_assert(!can_return<std::optional<Bytes>> && !can_return<std::map<int, Bytes>>);
static_assert(!can_return<Entry> && !can_return<Scan<Entry>> && !can_return<Binding<FileId>>);
static_assert(can_read<View&> && !can_read<View&&>);
static_assert(!std::is_constructible_v<View, Transaction> &&
              !std::is_assignable_v<View, Transaction>);
static_assert(!std::copy_constructible<View> && !std::copy_constructible<Transaction>);
static_assert(std::movable<Transaction> && std::movable<Database> && std::movable<Claim>);
static_assert(std::ranges::input_range<Scan<Entry>>);

void expect_ended(Transaction& tx, ObjectId id, FileId file) {
  EXPECT_THROW(tx.read(id), Misuse);
  EXPECT_THROW(tx.find(id), Misuse);
  EXPECT_THROW(tx.prefetch({}), Misuse);
  EXPECT_THROW(tx.release(), Misuse);
  EXPECT_THROW(tx.lookup("x"), Misuse);
  EXPECT_THROW(std::ignore = tx.scan(file), Misuse);
  EXPECT_THROW(tx.create(file, {}), Misuse);
  EXPECT_THROW(tx.write(id, {}), Misuse);
  EXPECT_THROW(tx.bind("x", id), Misuse);
  EXPECT_THROW(tx.commit(), Misuse);
}

TEST_F(Lifetimes, UseAfterCommitAbortOrMoveIsMisuse) {
  const ObjectId id = create("0");
  Transaction tx = db.begin();
  increment(tx, id);
  const CommitNumber number = tx.commit();
  expect_ended(tx, id, file);
  EXPECT_THROW(tx.abort(), Misuse);
  EXPECT_EQ(other.outcome(tx.id()).commit, number);

  tx = db.begin();
  increment(tx, id);
  tx.abort();
  tx.abort();
  expect_ended(tx, id, file);

  tx = db.begin();
  increment(tx, id);
  Transaction moved = std::move(tx);
  expect_ended(tx, id, file);  // NOLINT(*-use-after-move, *.Move): that is the test.
  EXPECT_GT(moved.commit(), number);
  EXPECT_EQ(text(other, id), "2");
}

TEST_F(Lifetimes, ATransactionAbortsWhenDestroyedOrAssignedOver) {
  const ObjectId id = create("0");
  {
    Transaction tx = db.begin();
    tx.read_for_update(id);
    increment(tx, id);
    tx = db.begin();
    tx.read_for_update(id);
    increment(tx, id);
  }
  other.update([&](Transaction& tx) { increment(tx, id); });
  EXPECT_EQ(text(db, id), "1");
}

TEST_F(Lifetimes, AScanAfterItsTransactionIsMisuse) {
  create("x");
  std::optional<View> view = db.begin_view();
  auto objects = view->scan(file);
  auto files = view->files();
  View moved = std::move(*view);
  EXPECT_NE(objects.next(), nullptr);
  moved = db.begin_view();
  EXPECT_THROW(std::ignore = objects.next(), Misuse);
  EXPECT_THROW(std::ignore = files.begin(), Misuse);
}

TEST_F(Lifetimes, TransactionsAndClaimsOutliveTheirDatabase) {
  const ObjectId id = create("0");
  std::optional<Database> brief = connect();
  const Claim claim = brief->claim(id);
  Transaction tx = brief->begin();
  auto moved = std::make_unique<Database>(std::move(*brief));
  EXPECT_THROW(std::ignore = brief->begin(), Misuse);
  EXPECT_THROW(brief->view([](View&) {}), Misuse);
  brief.reset();
  moved.reset();
  increment(tx, id);
  tx.commit();
  EXPECT_TRUE(claim.held());
  EXPECT_EQ(text(db, id), "1");
}

TEST_F(Lifetimes, UpdateKeepsTheCommitToItself) {
  const ObjectId id = create("0");
  for (const auto& end : std::array<std::function<void(Transaction&)>, 2>{&Transaction::commit,
                                                                          &Transaction::abort}) {
    const auto body = [&](Transaction& tx) {
      increment(tx, id);
      end(tx);
    };
    EXPECT_THROW(db.update(body), Misuse);
  }
  EXPECT_EQ(text(db, id), "0");

  std::optional<Transaction> smuggled;
  db.update([&](Transaction& tx) { smuggled = std::move(tx); });
  expect_ended(smuggled.value(), id, file);
}

TEST_F(Connecting, RefusesBadArguments) {
  EXPECT_THROW(std::ignore = Database::connect("nonsense"), Misuse);
  EXPECT_THROW(std::ignore = connect({.timeout = 0ms}), Misuse);
  EXPECT_THROW(std::ignore = connect({.label = std::string(201, 'x')}), LimitExceeded);
  EXPECT_THROW(db.update([](Transaction&) {}, {.label = std::string(201, 'x')}), LimitExceeded);
}

TEST_F(Connecting, WorksWithExtremeOptions) {
  const ObjectId id = create("0");
  Database odd = connect({.cache_bytes = 0, .timeout = std::chrono::milliseconds::max()});
  odd.update([&](Transaction& tx) { increment(tx, id); });
  EXPECT_EQ(text(odd, id), "1");
}

TEST_F(Connecting, AReaderMayNotWrite) {
  const ObjectId id = create("0");
  Database reader = Database::connect(server.add_user("rita", "read-only"));
  EXPECT_EQ(text(reader, id), "0");
  EXPECT_THROW(set(reader, id, "1"), Denied);
  EXPECT_THROW(std::ignore = reader.claim(id), Denied);
  EXPECT_EQ(text(db, id), "0");
}

TEST_F(Connecting, ARefusalOfNewIdsFailsTheUpdateEvenIfItIsSwallowed) {
  Database reader = Database::connect(server.add_user("rita", "read-only"));
  const auto swallow = [&](Transaction& tx) {
    EXPECT_THROW(tx.create(file, bytes_of("x")), Denied);
  };
  EXPECT_THROW(reader.update(swallow), Denied);
}

TEST_F(Connecting, CountsARoundTripForEachWaitForTheServer) {
  const std::uint64_t before = other.counters().round_trips;
  for (int i = 0; i < 3; ++i) std::ignore = other.status_json();
  EXPECT_EQ(other.counters().round_trips - before, 3);
}

TEST_F(Connecting, CountsHitsAndShowsInTheStatus) {
  const ObjectId id = create("0");
  // A page is retained only once it has been quiet for a while.
  for (int i = 0; i < 3000 && other.counters().page_hits == 0; ++i) {
    text(other, id);
    std::this_thread::sleep_for(10ms);
  }
  const Counters counters = other.counters();
  EXPECT_GT(counters.hit_rate(), 0);
  EXPECT_GT(counters.page_misses, 0);
  EXPECT_GT(counters.messages_sent, 0);
  EXPECT_THAT(db.status_json(), testing::HasSubstr("sessions"));
}

}  // namespace
}  // namespace strake::test
