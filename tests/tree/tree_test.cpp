#include <atomic>
#include <map>
#include <ranges>

#include <fmt/core.h>

#include "api/connect/connect.hpp"
#include "link/dial.hpp"
#include "model/limits.hpp"
#include "support/database_test.hpp"
#include "tree/rebalancer.hpp"
#include "tree/reshape.hpp"

namespace strake::test {
namespace {

using client::Work;
using Model = std::map<std::string, ObjectId>;

std::string numbered(std::size_t number) { return fmt::format("part-{:08}", number); }

class Trees : public DatabaseTest {
 public:
  struct Shape {
    std::size_t leaves = 0;
    std::size_t largest = 0;
    unsigned levels = 0;
  };

  Trees() {
    db = connect_with_rebalancer();
    other = connect_with_rebalancer();
  }

  Database connect_with_rebalancer() {
    return Database(clients.emplace_back(api::connect(server.url(), {})));
  }

  void await_upkeep() const {
    for (const auto& client : clients) tree::Rebalancer::of(client)->await_rest();
  }

  // Once upkeep is over. Checks the tree's rules as it goes.
  Shape shape() const {
    await_upkeep();
    Work work(*raw);
    const tree::Tree tree(work, root);
    Shape found;
    for (std::string key; found.leaves == 0 || !key.empty(); ++found.leaves) {
      const auto [leaf, page] = tree.whole_leaf(key);
      EXPECT_EQ(leaf.bounds.low, key);
      found.largest = std::max(found.largest, page.size());
      key = leaf.bounds.high;
    }
    found.levels = tree::Branch(work.find(object_id(root, tree::branch_serial))->bytes).level();
    return found;
  }

  Model scanned(View& view, KeyRange range = {}) const {
    Model all;
    for (const auto& [key, id] : view.scan(index, range)) {
      EXPECT_TRUE(all.empty() || all.rbegin()->first < key);
      all.emplace(key, id);
    }
    const auto same = [](const auto& binding, const auto& item) {
      return binding.key == item.first && binding.id == item.second;
    };
    EXPECT_TRUE(std::ranges::equal(view.scan(index, std::move(range), Order::descending),
                                   std::views::reverse(all), same));
    return all;
  }

  Model scanned() {
    return other.view([&](View& view) { return scanned(view); });
  }

  void bind_without_waiting(std::size_t from, std::size_t count) {
    db.update([&](Transaction& tx) {
      for (auto i = from; i < from + count; ++i) tx.bind(index, numbered(i), ObjectId{i + 1});
    });
  }

  void bind_numbers(std::size_t from, std::size_t count) {
    bind_without_waiting(from, count);
    await_upkeep();
  }

  void change_at_random(Dice& dice, Transaction& tx, Model& model, const std::string& key) const {
    const ObjectId id{1 + dice.below(1000)};
    const auto near = model.lower_bound(key);
    if (dice.one_in(4) && near != model.end()) {
      ASSERT_EQ(tx.lookup(index, near->first), near->second);
      tx.unbind(index, near->first);
      model.erase(near);
    } else {
      ASSERT_EQ(tx.lookup(index, key).has_value(), model.contains(key));
      tx.rebind(index, key, model[key] = id);
    }
  }

  template <class MakeKey>
  void compare_with_a_map(std::size_t largest_batch, MakeKey make_key) {
    Dice dice(largest_batch);
    Model committed;
    for (int round = 0; round < 60; ++round) {
      Model model = committed;
      Transaction tx = (dice.one_in(2) ? db : other).begin();
      for (auto count = dice.below(dice.one_in(10) ? largest_batch : 100); count > 0; --count) {
        change_at_random(dice, tx, model, make_key(dice));
      }
      const std::array ends{make_key(dice), make_key(dice)};
      const auto [from, before] = std::ranges::minmax(ends);
      ASSERT_TRUE(scanned(tx, {from, before}) ==
                  Model(model.lower_bound(from), model.lower_bound(before)));
      if (dice.one_in(6)) continue;
      tx.commit();
      committed = std::move(model);
    }
    EXPECT_TRUE(scanned() == committed);
    EXPECT_GT(shape().leaves, 5);
  }

  [[nodiscard]] std::unique_ptr<client::Client> new_client(
      std::chrono::seconds timeout = std::chrono::seconds(30)) const {
    net::Dialed dialed = net::dial(server.url());
    return std::make_unique<client::Client>(
        std::move(dialed.link),
        client::Settings{dialed.account, dialed.secret, "", 1 << 20, timeout});
  }

  std::vector<std::shared_ptr<client::Client>> clients;
  std::unique_ptr<client::Client> raw = new_client();
  IndexId index = db.update([](Transaction& tx) { return tx.create_index("index"); });
  PageId root = static_cast<PageId>(index);
};

TEST_F(Trees, MatchAMapWithRandomKeys) {
  compare_with_a_map(5000, [](Dice& dice) { return dice.text(dice.below(12)); });
}

TEST_F(Trees, MatchAMapWithAscendingAndDescendingKeys) {
  compare_with_a_map(3000, [step = 0](Dice& dice) mutable {
    return numbered(dice.one_in(2) ? 500'000 + ++step : 500'000 - ++step);
  });
}

TEST_F(Trees, MatchAMapWithTheLongestKeys) {
  compare_with_a_map(600, [](Dice& dice) { return std::string(max_key - 2, 'k') + dice.text(2); });
  EXPECT_GE(shape().levels, 3);
}

TEST_F(Trees, KeepKeysWithOneHashApart) {
  std::map<Serial, std::string> seen;
  std::array<std::string, 2> keys;
  for (std::size_t i = 0; keys[0] == keys[1]; ++i) {
    keys[0] = numbered(i);
    keys[1] = seen.emplace(tree::Bucket::serial_for(root, keys[0]), keys[0]).first->second;
  }
  db.update([&](Transaction& tx) {
    tx.bind(index, keys[0], ObjectId{1});
    tx.bind(index, keys[1], ObjectId{2});
    tx.rebind(index, keys[0], ObjectId{3});
  });
  EXPECT_EQ(scanned(), (Model{{keys[0], ObjectId{3}}, {keys[1], ObjectId{2}}}));
  db.update([&](Transaction& tx) { tx.unbind(index, keys[1]); });
  EXPECT_EQ(scanned(), (Model{{keys[0], ObjectId{3}}}));
}

TEST_F(Trees, FillTheirLeavesWhenLoadedInOrder) {
  bind_numbers(0, 100'000);
  const Shape loaded = shape();
  EXPECT_LE(loaded.largest, limits::page * 9 / 8);
  EXPECT_LT(loaded.leaves, 100'000 / 200);
  EXPECT_EQ(scanned().size(), 100'000);
}

TEST_F(Trees, DropLeavesThatAreEmptied) {
  bind_numbers(0, 20'000);
  db.update([&](Transaction& tx) {
    for (const auto& binding : tx.scan(index, {.before = numbered(19'990)})) {
      tx.unbind(index, binding.key);
    }
  });
  EXPECT_LE(shape().leaves, 3);
  bind_numbers(5000, 10);
  EXPECT_EQ(scanned().size(), 20);
}

TEST_F(Trees, DropLeavesThatWereMadeForABatchThatFailed) {
  bind_numbers(19'999, 1);
  std::vector<std::string> keys(20'000);
  std::vector<Binding<ObjectId>> bindings(keys.size());
  for (std::size_t i = 0; i < keys.size(); ++i) bindings[i] = {keys[i] = numbered(i), ObjectId{1}};
  db.update([&](Transaction& tx) {
    EXPECT_THROW(tx.bind_many(index, bindings), AlreadyExists);
    tx.bind(index, numbered(5), ObjectId{1});
  });
  EXPECT_LE(shape().leaves, 3);
  EXPECT_EQ(scanned().size(), 2);
}

TEST(Items, AreSortedByAllOfTheirKeys) {
  Dice dice(1);
  for (const std::string prefix : {"", "a prefix that all of them share"}) {
    std::vector<std::string> keys(2000, prefix);
    // With so few kinds of byte, many keys differ only far along, or only in their length.
    for (std::string& key : keys) {
      for (auto left = dice.below(14); left > 0; --left) key += dice.one_in(4) ? '\xff' : '\0';
    }
    std::vector<tree::Item> items(keys.size());
    std::ranges::transform(keys, items.begin(), [](tree::Key key) { return tree::Item{key}; });
    tree::sort_by_key(items);
    std::vector<std::string> sorted = keys;
    std::ranges::sort(sorted);
    EXPECT_TRUE(std::ranges::equal(items, sorted, {}, &tree::Item::key));
  }
}

TEST_F(Trees, StayAsSmallAsAQueueThatPassesThroughThem) {
  const auto job = [](std::size_t number) { return std::string(600, 'q') + numbered(number); };
  constexpr std::size_t length = 300;
  for (std::size_t first = 0; first < 10 * length; first += 50) {
    db.update([&](Transaction& tx) {
      for (std::size_t i = first; i < first + 50; ++i) {
        tx.bind(index, job(i), ObjectId{1});
        if (i >= length) tx.unbind(index, job(i - length));
      }
    });
    await_upkeep();
  }
  EXPECT_EQ(scanned().size(), length);
  EXPECT_LE(shape().leaves, length / 8);
  EXPECT_LE(shape().levels, 2);

  db.update([&](Transaction& tx) {
    for (const auto& binding : tx.scan(index)) tx.unbind(index, binding.key);
  });
  EXPECT_EQ(shape().leaves, 1);
  EXPECT_EQ(shape().levels, 1);
}

TEST_F(Trees, MergeLeavesThatAreLeftWithAFewKeysEach) {
  constexpr std::size_t keys = 60'000;
  bind_numbers(0, keys);
  db.update([&](Transaction& tx) {
    for (std::size_t i = 0; i < keys; ++i) {
      if (i % 50 != 0) tx.unbind(index, numbered(i));
    }
  });
  EXPECT_EQ(scanned().size(), keys / 50);
  EXPECT_LE(shape().leaves, 20);  // Loaded afresh, they would take 6.
}

TEST_F(Trees, KeepTheFirstLeafOfNamesWhenItIsEmptied) {
  db.update([&](Transaction& tx) {
    for (std::size_t i = 0; i < 2000; ++i) tx.bind(numbered(i), ObjectId{i + 1});
  });
  await_upkeep();
  Transaction stale = other.begin();  // Its hints will be out of date.
  ASSERT_TRUE(stale.lookup(numbered(1999)));
  db.update([&](Transaction& tx) {
    for (std::size_t i = 0; i < 1000; ++i) tx.unbind(numbered(i));
  });
  await_upkeep();
  for (std::size_t i = 0; i < 2000; i += 50) {
    EXPECT_EQ(stale.lookup(numbered(i)).has_value(), i >= 1000);
  }
  stale.bind(numbered(0), ObjectId{1});
  stale.commit();
  EXPECT_EQ(db.view([](View& view) { return view.lookup(numbered(0)); }), ObjectId{1});
}

TEST_F(Trees, WorkWhenASplitWasLeftHalfDone) {
  bind_numbers(0, 100);
  {
    Work work(*raw, {});
    const tree::Tree tree(work, root);
    const auto whole = tree.whole_leaf({});
    divide(tree, whole.leaf, std::array<tree::Key, 2>{"part-00000030", "part-00000060"});
    work.commit();
  }
  db.update([&](Transaction& tx) {
    EXPECT_THROW(tx.bind(index, numbered(40), ObjectId{1}), AlreadyExists);
    tx.unbind(index, numbered(70));
    tx.rebind(index, numbered(71), ObjectId{7});
  });
  const Model before = scanned();
  EXPECT_EQ(before.size(), 99);

  bind_numbers(100, 1000);
  View view = other.begin_view();
  EXPECT_EQ(scanned(view, {.before = numbered(100)}), before);
  EXPECT_GT(shape().leaves, 3);
}

TEST_F(Trees, ShowAViewItsOwnStateThroughSplits) {
  bind_numbers(0, 100);
  View view = db.begin_view();
  EXPECT_TRUE(view.lookup(index, numbered(0)));
  for (int batch = 1; batch < 20; ++batch) bind_numbers(batch * 100, 100);
  EXPECT_EQ(scanned(view).size(), 100);
  EXPECT_FALSE(view.lookup(index, numbered(1500)));
}

TEST_F(Trees, LetASlowInserterCommitWhileOthersFillItsLeaf) {
  Transaction slow = other.begin();
  slow.bind(index, "slow", ObjectId{1});
  for (int batch = 0; batch < 20; ++batch) bind_without_waiting(batch * 100, 100);
  slow.commit();
  bind_numbers(2000, 1000);
  EXPECT_EQ(scanned().size(), 3001);
  EXPECT_LE(shape().largest, 2 * limits::page);
}

TEST_F(Trees, TakeAscendingKeysFromManyClientsWithoutAborts) {
  constexpr int inserters = 8;
  constexpr int each = 400;
  std::atomic<std::size_t> next = 0;
  std::atomic<int> runs = 0;
  std::vector<Database> connections;
  while (connections.size() < inserters) connections.push_back(connect_with_rebalancer());
  in_parallel(inserters, [&](int inserter) {
    for (int i = 0; i < each; ++i) {
      const std::string key = numbered(next++);
      connections[inserter].update([&](Transaction& tx) {
        ++runs;
        tx.bind(index, key, ObjectId{1});
      });
    }
  });
  EXPECT_EQ(runs, inserters * each);
  EXPECT_EQ(scanned().size(), inserters * each);
  EXPECT_GT(shape().leaves, 5);
}

TEST_F(Trees, SplitALeafOnceWhoeverHeldItHasGone) {
  Transaction holder = other.begin();
  ASSERT_FALSE(holder.lookup(index, "absent"));
  for (std::size_t i = 0; i < 1000; i += 100) {
    db.update([&](Transaction& tx) {
      for (std::size_t n = i; n < i + 100; ++n) tx.bind(index, numbered(n), ObjectId{1});
    });
  }
  holder.create(file, bytes_of("it was absent"));
  holder.commit();
  EXPECT_LE(shape().largest, 2 * limits::page);
}

TEST_F(Trees, LetAConnectionCloseWhileItsJanitorWaitsForAFrozenServer) {
  std::promise<void> frozen;
  std::optional<Database> closing(
      std::in_place,
      tree::Rebalancer::employ(new_client(std::chrono::hours(1)), [&](std::function<void()> work) {
        return std::jthread([given = frozen.get_future(), work = std::move(work)] {
          given.wait();
          work();
        });
      }));
  closing->update([&](Transaction& tx) {
    for (std::size_t i = 0; i < 1000; ++i) tx.bind(index, numbered(i), ObjectId{1});
  });
  server.freeze();
  frozen.set_value();
  closing.reset();
  server.thaw();
  EXPECT_EQ(scanned().size(), 1000);
  EXPECT_EQ(shape().leaves, 1) << "the janitor was not held up";
}

TEST_F(Trees, KeepLeavesBoundedWhileTheJanitorGetsNoTurn) {
  std::promise<void> turn;
  db = Database(tree::Rebalancer::employ(new_client(), [&](std::function<void()> work) {
    return std::jthread([given = turn.get_future(), work = std::move(work)] {
      given.wait();
      work();
    });
  }));
  std::size_t largest = 0;
  for (std::size_t first = 0; first < 10'000; first += 100) {
    bind_numbers(first, 100);
    largest = std::max(largest, shape().largest);
  }
  turn.set_value();
  EXPECT_GT(largest, 2 * limits::page) << "the janitor did not fall behind";
  EXPECT_LE(largest, 128 * limits::kib) << "the inserter did not step in";
  EXPECT_EQ(scanned().size(), 10'000);
}

TEST_F(Trees, SplitInTheCommitIfTheJanitorCanHaveNoThread) {
  db = Database(tree::Rebalancer::employ(new_client(), [](const auto&) -> std::jthread {
    throw std::system_error(std::make_error_code(std::errc::resource_unavailable_try_again));
  }));
  for (std::size_t first = 0; first < 3000; first += 100) bind_numbers(first, 100);
  EXPECT_LE(shape().largest, 2 * limits::page);
  EXPECT_EQ(scanned().size(), 3000);
}

TEST_F(Trees, SplitAtNoCostInRoundTripsToWhoeverFilledThem) {
  bind_numbers(0, 20'000);
  const std::size_t before = shape().leaves;
  for (std::size_t batch = 0; batch < 10; ++batch) {
    std::vector<std::string> keys;
    while (keys.size() < 200) keys.push_back(numbered((batch * 2000) + (keys.size() * 2)) + "a");
    std::vector<Binding<ObjectId>> bindings(keys.size());
    std::ranges::transform(keys, bindings.begin(), [](const std::string& key) {
      return Binding<ObjectId>{key, ObjectId{1}};
    });
    Database cold = connect_with_rebalancer();
    cold.update([&](Transaction& tx) { tx.bind_many(index, bindings); });
    await_upkeep();
    EXPECT_LE(cold.counters().round_trips, 4);
  }
  EXPECT_GE(shape().leaves, before + 10);
}

// Its lookups hold the leaf, so only it can split that. It must not take the keys that are there.
TEST_F(Trees, TakeALoadThatLooksFirstBesideSomeoneWhoUsesAnotherKey) {
  bind_numbers(50'000, 100);
  {
    Work work(*raw, {});  // The leaf that it comes to has yet to be drained.
    const tree::Tree tree(work, root);
    const auto whole = tree.whole_leaf({});
    divide(tree, whole.leaf, std::array<tree::Key, 1>{"part"});
    work.commit();
  }
  const auto import = [&](std::size_t from) {
    std::vector<std::string> keys;
    while (keys.size() < 1000) keys.push_back(numbered(from + keys.size()) + std::string(300, 'k'));
    Transaction importer = db.begin();
    EXPECT_THAT(importer.lookup_many(index, keys), testing::Each(std::nullopt));
    for (const std::string& key : keys) importer.bind(index, key, ObjectId{1});
    importer.commit();
  };
  import(0);
  await_upkeep();

  Transaction user = other.begin();
  ASSERT_TRUE(user.lookup(index, numbered(50'000)));
  user.create(file, bytes_of("it was there"));
  import(10'000);
  EXPECT_NO_THROW(user.commit());
  EXPECT_EQ(scanned().size(), 2100);
  EXPECT_LE(shape().largest, 2 * limits::page);
}

TEST_F(Trees, GiveEachKeyToOneOfManyRivals) {
  constexpr int keys = 400;
  std::atomic<int> won = 0;
  in_parallel(6, [&](int rival) {
    Database client = connect();
    for (int i = 0; i < keys; ++i) {
      const std::string key = numbered(rival % 2 == 0 ? i : keys - 1 - i) + std::string(300, 'k');
      won += client.update([&](Transaction& tx) {
        if (tx.lookup(index, key)) return 0;
        tx.bind(index, key, ObjectId{1});
        return 1;
      });
    }
  });
  EXPECT_EQ(won, keys);
  EXPECT_EQ(scanned().size(), keys);
}

}  // namespace
}  // namespace strake::test
