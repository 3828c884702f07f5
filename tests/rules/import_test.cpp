#include <map>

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

INSTANTIATE_TEST_SUITE_P(Seed, Import, testing::Range<std::uint64_t>(0, 5));

}  // namespace
}  // namespace strake::sim
