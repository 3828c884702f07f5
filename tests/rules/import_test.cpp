#include <map>

#include "base/steps.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

class Import : public Stage, public testing::WithParamInterface<std::uint64_t> {
 protected:
  using Model = std::map<std::string, ObjectId>;

  // Long keys fill a leaf soon. The last letter says whose it is.
  std::string any_key(char owner) {
    return fmt::format("{:06}{}{}", dice.below(1'000'000), std::string(200, '-'), owner);
  }
  [[nodiscard]] Model scanned(View& view) const {
    Model all;
    for (const auto& [key, id] : view.scan(index)) EXPECT_TRUE(all.emplace(key, id).second);
    return all;
  }
  // Binds, rebinds or unbinds one of the owner's keys.
  void change(Transaction& txn, Model& model, char owner) {
    const std::string key = any_key(owner);
    const auto old = model.lower_bound(key);
    if (old == model.end() || (old->first != key && dice.percent(80))) {
      txn.bind(index, key, model[key] = p);
    } else if (dice.percent(50)) {
      txn.rebind(index, old->first, old->second = q);
    } else {
      txn.unbind(index, old->first);
      model.erase(old);
    }
  }
  void edit(int changes) {
    Transaction txn = b.db.begin();
    for (; changes > 0; --changes) change(txn, edited, 'b');
    txn.commit();
  }

  Dice dice{GetParam()};
  const IndexId index = a.db.update([](Transaction& txn) { return txn.create_index("numbers"); });
  Model edited;
};

TEST_P(Import, U5DoesNotConflictWithEditsOfOtherKeys) {
  edit(static_cast<int>(20 * GetParam()));
  Model imported;
  Transaction txn = a.db.begin();
  for (int round = 0; round < 60; ++round) {
    for (int i = 0; i < 100; ++i) change(txn, imported, 'a');
    edit(2);
  }
  for (const auto& [key, id] : imported) ASSERT_EQ(txn.lookup(index, key), id);
  txn.commit();
  imported.merge(edited);
  EXPECT_TRUE(c.db.view([&](View& view) { return scanned(view); }) == imported);
}

TEST_P(Import, SeesEveryKeyThroughItsSplitsAndRollbacks) {
  edit(static_cast<int>(20 * GetParam()));
  Model model = edited;
  Transaction txn = a.db.begin();
  for (int round = 0; round < 8; ++round) {
    const Savepoint savepoint = txn.savepoint();
    const Model before = model;
    for (int i = 0; i < 1500; ++i) change(txn, model, 'b');
    if (dice.percent(40)) {
      txn.roll_back(savepoint);
      model = before;
    }
    for (const auto& [key, id] : model) ASSERT_EQ(txn.lookup(index, key), id);
    ASSERT_TRUE(scanned(txn) == model);
  }
  txn.commit();
  EXPECT_TRUE(c.db.view([&](View& view) { return scanned(view); }) == model);
}

TEST_P(Import, StillConflictsOverTheSameKey) {
  Model imported;
  Transaction txn = a.db.begin();
  for (int i = 0; i < 3000; ++i) change(txn, imported, 'a');
  const std::string last = any_key('z');
  txn.bind(index, last, p);
  b.db.update([&](Transaction& rival) { rival.bind(index, last, q); });
  EXPECT_THROW(txn.commit(), Conflict);
}

TEST_P(Import, Q6ScansSeeWhatComesBackToEmptiedLeaves) {
  edit(1500);
  Model model = edited;
  Transaction txn = a.db.begin();
  Savepoint savepoint = txn.savepoint();
  Model saved = model;
  for (int round = 0; round < 400; ++round) {
    const std::string from = dice.percent(50) ? "" : any_key('a');
    const std::string before = std::max(from, any_key('c'));
    const Model began(model.lower_bound(from), model.lower_bound(before));
    auto expected = began.begin();
    std::uint64_t left = dice.below(60);
    for (const auto& binding : txn.scan(index, {from, before})) {
      ASSERT_TRUE(expected != began.end());
      ASSERT_EQ(binding.key, expected->first);
      txn.unbind(index, expected->first);
      model.erase(expected++->first);
      if (dice.percent(20)) {  // This scan passes over it, and later ones must not.
        const std::string key = any_key('d');
        if (!model.contains(key)) txn.bind(index, key, model[key] = p);
      }
      if (left-- == 0) {
        expected = began.end();
        break;
      }
    }
    ASSERT_TRUE(expected == began.end());
    if (dice.percent(4)) {
      txn.roll_back(savepoint);
      model = saved;
    } else if (dice.percent(1)) {
      savepoint = txn.savepoint();
      saved = model;
    }
  }
  EXPECT_TRUE(scanned(txn) == model);
  txn.drop_index("numbers");
  EXPECT_THROW(std::ignore = txn.scan(index, {"", "0001"}), NotFound);
}

TEST_P(Import, BatchesBindAllOrNoneBesideOtherEdits) {
  Model imported;
  for (int commit = 0; commit < 4; ++commit) {
    Transaction txn = a.db.begin();
    for (int call = 0; call < 4; ++call) {
      Model batch;
      for (auto count = dice.between(1, 1500); count > 0; --count) batch[any_key('a')] = p;
      std::erase_if(batch, [&](const auto& item) { return imported.contains(item.first); });
      std::vector<Binding<ObjectId>> bindings;
      for (const auto& [key, id] : batch) bindings.push_back({key, id});
      std::ranges::reverse(bindings);
      // The key that is taken is another client's, this one's, or in the same batch twice.
      for (const Model* taken : {&edited, &imported, &batch}) {
        if (taken->empty()) continue;
        bindings.push_back({taken->rbegin()->first, q});
        EXPECT_THROW(txn.bind_many(index, bindings), AlreadyExists);
        bindings.pop_back();
      }
      txn.bind_many(index, bindings);
      imported.merge(batch);
    }
    for (int i = 0; i < 30; ++i) {
      const std::string key = any_key('b');
      b.db.update([&](Transaction& rival) { rival.rebind(index, key, edited[key] = q); });
    }
    txn.commit();
  }
  imported.merge(edited);
  EXPECT_TRUE(c.db.view([&](View& view) { return scanned(view); }) == imported);
}

INSTANTIATE_TEST_SUITE_P(Seed, Import, testing::Range<std::uint64_t>(0, 5));

using Batch = Stage;

TEST_F(Batch, KeepsKeysThatShareABucketThroughSplits) {
  const IndexId index = a.db.update([](Transaction& txn) { return txn.create_index("numbers"); });
  HashMap<Serial, std::string> by_bucket;
  std::vector<std::string> keys;
  for (int number = 0; keys.size() < 6; ++number) {
    const std::string key = fmt::format("m{}", number);
    const auto [first, is_new] =
        by_bucket.try_emplace(tree::bucket_serial(static_cast<PageId>(index), key), key);
    if (!is_new) keys.insert(keys.end(), {first->second, key});
  }
  // The later batch's keys are all lower, so its splits move these to another leaf.
  for (int batch = 0; batch < 2; ++batch) {
    const std::size_t first = batch * keys.size();
    for (int number = 0; number < batch * 2000; ++number)
      keys.push_back(fmt::format("a{}", number));
    std::vector<Binding<ObjectId>> bindings;
    for (std::size_t i = first; i < keys.size(); ++i)
      bindings.push_back({keys[i], ObjectId{i + 1}});
    a.db.update([&](Transaction& txn) { txn.bind_many(index, bindings); });
    const auto found = b.db.view([&](View& view) { return view.lookup_many(index, keys); });
    for (std::size_t i = 0; i < keys.size(); ++i) ASSERT_EQ(found[i], ObjectId{i + 1}) << keys[i];
  }
}

TEST_F(Batch, OfOverAHundredThousandKeysConflictsWithNoOtherKeys) {
  constexpr int count = 150'000;
  const IndexId parts = a.db.update([](Transaction& txn) { return txn.create_index("imported"); });
  const auto import = [&](Transaction& txn, std::string_view prefix) {
    std::vector<std::string> keys(count);
    std::vector<Binding<ObjectId>> bindings(count);
    for (int i = 0; i < count; ++i) bindings[i] = {keys[i] = fmt::format("{}-{:06}", prefix, i), p};
    txn.bind_many(parts, bindings);
  };
  Transaction one = a.db.begin();
  Transaction another = b.db.begin();
  import(one, "pump");
  import(another, "valve");
  Transaction single = c.db.begin();
  single.bind(parts, "pump-070000b", p);
  single.commit();
  one.commit();
  another.commit();
  EXPECT_EQ(c.db.view([&](View& view) { return std::ranges::distance(view.scan(parts)); }),
            (2 * count) + 1);
}

TEST_F(Batch, TakesOneRoundTripForAHundredRandomKeysOrMore) {
  const IndexId index = a.db.update([](Transaction& txn) { return txn.create_index("numbers"); });
  Dice dice(1);
  const auto import = [&](Actor& actor, std::size_t count) {
    std::vector<std::string> keys(count);
    std::vector<Binding<ObjectId>> bindings;
    bindings.reserve(count);
    for (std::string& key : keys) bindings.push_back({key = fmt::format("{:022}", dice.next()), p});
    actor.db.update([&](Transaction& txn) { txn.bind_many(index, bindings); });
  };
  import(b, 40'000);
  const std::uint64_t before = a.db.counters().round_trips;
  import(a, 4000);
  EXPECT_LE(a.db.counters().round_trips - before, 40U);
}

using IndexAsQueue = Stage;

TEST_F(IndexAsQueue, Q6TakingTheFirstKeyVisitsFewLeaves) {
  constexpr int count = 3000;
  const auto key = [](int number) { return fmt::format("{:06}{}", number, std::string(200, '-')); };
  const IndexId index = a.db.update([&](Transaction& txn) {
    const IndexId made = txn.create_index("queue");
    for (int i = 0; i < count; ++i) txn.bind(made, key(i), p);
    return made;
  });
  Transaction txn = a.db.begin();
  const auto take_first = [&] {
    std::string first((*txn.scan(index).begin()).key);
    txn.unbind(index, first);
    return first;
  };
  const std::uint64_t before = steps_taken;
  for (int i = 0; i < count; ++i) {
    ASSERT_EQ(take_first(), key(i));
    txn.bind(index, "!urgent", p);
    ASSERT_EQ(take_first(), "!urgent");
  }
  EXPECT_LT(steps_taken - before, 10U * count);
}

class KeyConflict : public Stage {
 protected:
  using Body = std::function<void(Transaction&)>;

  // What an update is told that has done `own` when another commits `rival`.
  std::string complaint(const Body& own, const Body& rival) {
    Transaction txn = a.db.begin();
    own(txn);
    set(txn, r, "1");
    b.db.update(rival);
    try {
      txn.commit();
    } catch (const Conflict& conflict) {
      EXPECT_EQ(conflict.object(), ObjectId{});
      return conflict.what();
    }
    return "no conflict";
  }
  std::string complaint(const Body& both) { return complaint(both, both); }

  const IndexId index = a.db.update([](Transaction& txn) { return txn.create_index("numbers"); });
};

TEST_F(KeyConflict, U5NamesTheIndexAndTheKey) {
  using testing::HasSubstr;
  EXPECT_THAT(complaint([&](Transaction& txn) { txn.bind(txn.index("numbers").value(), "A", p); }),
              HasSubstr(R"(the key "A" of index "numbers")"));
  EXPECT_THAT(complaint([&](Transaction& txn) { std::ignore = txn.lookup(index, "B"); },
                        [&](Transaction& txn) { txn.bind(index, "B", p); }),
              HasSubstr(fmt::format(R"(the key "B" of index {})", fmt::underlying(index))));
  EXPECT_THAT(complaint([&](Transaction& txn) { std::ignore = txn.scan(index, {"C"}); },
                        [&](Transaction& txn) { txn.bind(index, "D", p); }),
              HasSubstr(R"(a range of keys near "C" of index)"));
  EXPECT_THAT(complaint([&](Transaction& txn) { txn.bind("pump", p); }),
              HasSubstr(R"(the name "pump")"));
  EXPECT_THAT(complaint([&](Transaction& txn) { txn.drop_index("numbers"); }),
              HasSubstr(R"("numbers")"));
}

TEST_F(KeyConflict, AE4DoesNotAdviseAClaim) {
  EXPECT_THAT(complaint([&](Transaction& txn) { txn.bind(index, "A", p); }),
              testing::EndsWith("held for too long; run it again"));
}

}  // namespace
}  // namespace strake::sim
