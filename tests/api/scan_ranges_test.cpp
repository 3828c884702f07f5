// Scans that begin part of the way through a file, and scans of keys in reverse.
#include <set>

#include <fmt/core.h>

#include "base/steps.hpp"
#include "support/database_test.hpp"

namespace strake::test {
namespace {

using namespace std::string_literals;

class ResumedScans : public DatabaseTest {
 public:
  std::vector<ObjectId> fill(std::size_t count, std::size_t size) {
    return db.update([&](Transaction& tx) {
      Dice random(1);  // Compression must not hide what was fetched.
      std::vector<ObjectId> ids(count);
      for (ObjectId& id : ids) id = tx.create(file, bytes_of(random.text(size)));
      std::ranges::sort(ids);
      return ids;
    });
  }

  std::vector<ObjectId> ids_after(View& view, ObjectId after) const {
    std::vector<ObjectId> ids;
    for (const Entry& entry : view.scan(file, after)) ids.push_back(entry.id);
    return ids;
  }

  // What a new connection receives to scan what follows the object.
  std::uint64_t bytes_for_scan_after(ObjectId after) {
    Database cold = connect();
    cold.view([&](View& view) { return ids_after(view, after); });
    return cold.counters().bytes_received;
  }
};

TEST_F(ResumedScans, MigrateEachObjectOnceInBatches) {
  const std::vector<ObjectId> ids = fill(1000, 200);
  std::vector<ObjectId> migrated;
  const auto batch = [&](Transaction& tx) {
    std::vector<ObjectId> done;
    for (const auto& [id, bytes] : tx.scan(file, migrated.empty() ? ObjectId{} : migrated.back())) {
      tx.write(id, bytes_of("b"));
      done.push_back(id);
      if (done.size() == 77) break;
    }
    if (!done.empty()) tx.erase(done.back());
    return done;
  };
  for (auto done = db.update(batch); !done.empty(); done = db.update(batch)) {
    migrated.insert(migrated.end(), done.begin(), done.end());
  }
  EXPECT_EQ(migrated, ids);
}

TEST_F(ResumedScans, TakeAnyNumberAsTheirStart) {
  const std::vector<ObjectId> ids = fill(100, 200);
  Transaction tx = db.begin();
  EXPECT_EQ(ids_after(tx, ObjectId{1}), ids);
  EXPECT_THAT(ids_after(tx, ObjectId{~std::uint64_t{0}}), testing::IsEmpty());
  const ObjectId own = tx.create(file, bytes_of("new"));
  EXPECT_THAT(ids_after(tx, ids.back()), testing::ElementsAre(own));
}

TEST_F(ResumedScans, FetchNoPagesBeforeTheirStart) {
  const std::vector<ObjectId> ids = fill(5000, 200);
  EXPECT_LT(bytes_for_scan_after(ids[4990]), 30'000);
}

TEST_F(ResumedScans, FetchNoLargeObjectsBeforeTheirStart) {
  const std::vector<ObjectId> ids = fill(20, 100'000);
  EXPECT_LT(bytes_for_scan_after(ids[18]), 150'000);
}

class ReverseScans : public DatabaseTest {
 public:
  static std::string key(int number) { return fmt::format("{:040}", number); }

  void bind_even_numbers(int count) {
    db.update([&](Transaction& tx) {
      for (int i = 0; i < count; ++i) tx.bind(index, key(2 * i), ObjectId{1});
    });
  }

  IndexId index = db.update([](Transaction& tx) { return tx.create_index("tags"); });
};

// Such keys are long enough for nearly each to bound a leaf.
TEST_F(ReverseScans, BeginBelowAnyBound) {
  std::set<std::string> keys{"", "\0"s, "a", "a\0"s, "\xff"};
  for (const char fill : {'\0', 'a', '\x80', '\xff'}) {
    for (const auto& end : {""s, "\0"s, "\0\0"s, "\x7f"s, "\x80"s, "a"s, "a\xff"s, "\xff\xff"s}) {
      keys.insert(std::string(max_key - 2, fill) + end);
    }
  }
  db.update([&](Transaction& tx) {
    for (const std::string& bound : keys) tx.bind(index, bound, ObjectId{1});
  });
  View view = other.begin_view();
  const auto expect_start = [&](const std::optional<std::string>& before) {
    const auto end = before ? keys.lower_bound(*before) : keys.end();
    EXPECT_TRUE(
        std::ranges::equal(view.scan(index, {.before = before}, Order::descending),
                           std::ranges::subrange(std::make_reverse_iterator(end), keys.rend()), {},
                           &Binding<ObjectId>::key));
  };
  expect_start(std::nullopt);
  for (const std::string& bound : keys) {
    for (const auto& more : {""s, "\0"s, "\0\0\0"s, std::string(2 * max_key, 'z')}) {
      expect_start(bound + more);
    }
  }
}

TEST_F(ReverseScans, TakeAsFewRoundTripsAsForwards) {
  bind_even_numbers(30'000);
  const auto round_trips = [&](Order order, std::ptrdiff_t count) {
    Database cold = connect();
    View view = cold.begin_view();
    auto scan = view.scan(index, {}, order);
    while (count > 0 && scan.next() != nullptr) --count;
    EXPECT_EQ(count, 0);
    return cold.counters().round_trips;
  };
  EXPECT_EQ(round_trips(Order::descending, 1), round_trips(Order::ascending, 1));
  // Where its windows meet the ends of branches differs.
  EXPECT_LE(round_trips(Order::descending, 30'000), round_trips(Order::ascending, 30'000) + 2);
}

TEST_F(ReverseScans, TakeKeysFromEitherEndInFewStepsAndSeeThoseThatComeBack) {
  constexpr int count = 4000;
  bind_even_numbers(count);
  Transaction tx = db.begin();
  const auto take = [&](Order order) {
    std::string first(tx.scan(index, {}, order).next()->key);
    tx.unbind(index, first);
    return first;
  };
  const std::uint64_t before = steps_taken;
  for (int low = 0, high = count - 1; low < high; ++low, --high) {
    ASSERT_EQ(take(Order::descending), key(2 * high));
    const std::string returning = key((2 * high) + 1 + (low * 7 % ((2 * low) + 1)));
    tx.bind(index, returning, ObjectId{1});
    ASSERT_EQ(take(Order::descending), returning);
    ASSERT_EQ(take(Order::ascending), key(2 * low));
  }
  EXPECT_LT(steps_taken - before, 10U * count);
  EXPECT_EQ(tx.scan(index, {}, Order::descending).next(), nullptr);
}

TEST_F(ReverseScans, LockWhatTheyHavePassedAndNoMore) {
  bind_even_numbers(3000);
  const auto commit_beside = [&](int rival) {
    Transaction tx = db.begin();
    EXPECT_EQ(tx.scan(index, {}, Order::descending).next()->key, key(5998));
    tx.create(file, bytes_of("the highest is 5998"));
    other.update([&](Transaction& binder) { binder.bind(index, key(rival), ObjectId{1}); });
    tx.commit();
  };
  EXPECT_NO_THROW(commit_beside(1));
  EXPECT_THROW(commit_beside(7001), Conflict);
}

}  // namespace
}  // namespace strake::test
