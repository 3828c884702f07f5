// Scans inside an update that changes what they scan, against a model of the rule: a scan visits
// what existed when it began and still does when it is reached, as it is then.
#include <map>
#include <set>

#include <fmt/core.h>

#include "support/database_test.hpp"

namespace strake::test {
namespace {

// The objects of a file.
struct ObjectsUnderScan {
  using Key = ObjectId;
  FileId file;

  [[nodiscard]] auto scan(Transaction& tx) const { return tx.scan(file); }
  static std::pair<Key, std::string> seen(const Entry& entry) {
    return {entry.id, std::string(text_of(entry.bytes))};
  }
  static std::string any_value(Dice& dice) { return dice.text(dice.one_in(50) ? 3000 : 300); }
  Key add(Transaction& tx, Dice& /*dice*/, const std::string& value) const {
    return tx.create(file, bytes_of(value));
  }
  static void revive(Transaction& tx, Key id, const std::string& value) {
    tx.create_at(id, bytes_of(value));
  }
  static void write(Transaction& tx, Key id, const std::string& value) {
    tx.write(id, bytes_of(value));
  }
  static void erase(Transaction& tx, Key id) { tx.erase(id); }
};

// The keys of an index.
struct KeysUnderScan {
  using Key = std::string;
  IndexId index;

  [[nodiscard]] auto scan(Transaction& tx) const { return tx.scan(index); }
  static std::pair<Key, ObjectId> seen(const Binding<ObjectId>& binding) {
    return {std::string(binding.key), binding.id};
  }
  static ObjectId any_value(Dice& dice) { return ObjectId{1 + dice.below(1'000'000)}; }
  Key add(Transaction& tx, Dice& dice, ObjectId value) const {
    Key key = dice.text(100);
    tx.bind(index, key, value);
    return key;
  }
  void revive(Transaction& tx, const Key& key, ObjectId value) const { tx.bind(index, key, value); }
  void write(Transaction& tx, const Key& key, ObjectId value) const {
    tx.rebind(index, key, value);
  }
  void erase(Transaction& tx, const Key& key) const { tx.unbind(index, key); }
};

template <class Subject>
class ScanModel {
 public:
  ScanModel(Subject subject, std::uint64_t seed) : subject_(subject), dice_(seed) {}

  void fill(Transaction& tx) {
    for (int i = 0; i < 600; ++i) add(tx);
  }

  // Two scans take turns, among changes of every sort.
  void scan_while_changing(Transaction& tx) {
    saved_.clear();
    std::array<std::optional<Pass>, 2> passes;
    for (int step = 0; step < 3000 && !testing::Test::HasFailure(); ++step) {
      auto& pass = passes.at(dice_.below(2));
      if (!pass) pass.emplace(subject_.scan(tx), now_);
      if (!take_step(*pass)) pass.reset();
      if (dice_.one_in(2)) change(tx);
    }
  }

 private:
  using Key = Subject::Key;
  using State = std::map<Key, decltype(Subject::any_value(std::declval<Dice&>()))>;
  using Range = decltype(std::declval<Subject>().scan(std::declval<Transaction&>()));

  struct Pass {
    Pass(Range begun, State then) : scan(std::move(begun)), ahead(std::move(then)) {}
    Range scan;
    State ahead;
  };

  bool take_step(Pass& pass) {
    State& ahead = pass.ahead;
    while (!ahead.empty() && !now_.contains(ahead.begin()->first)) ahead.erase(ahead.begin());
    const auto* entry = pass.scan.next();
    EXPECT_EQ(entry == nullptr, ahead.empty());
    if (entry == nullptr || ahead.empty()) return false;
    const Key key = ahead.extract(ahead.begin()).key();
    EXPECT_TRUE(Subject::seen(*entry) == std::pair(key, now_.at(key)));
    return true;
  }

  void add(Transaction& tx) {
    const auto value = Subject::any_value(dice_);
    known_.push_back(subject_.add(tx, dice_, value));
    now_[known_.back()] = value;
  }

  void change(Transaction& tx) {
    const Key key = known_.at(dice_.below(known_.size()));
    if (dice_.one_in(60)) {
      saved_.emplace_back(tx.savepoint(), now_);
    } else if (dice_.one_in(60) && !saved_.empty()) {
      tx.roll_back(saved_.back().first);
      now_ = std::move(saved_.back().second);
      saved_.pop_back();
    } else if (dice_.one_in(100)) {
      tx.release();
    } else if (dice_.one_in(6)) {
      add(tx);
    } else if (!now_.contains(key)) {
      subject_.revive(tx, key, now_[key] = Subject::any_value(dice_));
    } else if (dice_.one_in(2)) {
      subject_.write(tx, key, now_[key] = Subject::any_value(dice_));
    } else {
      subject_.erase(tx, key);
      now_.erase(key);
    }
  }

  Subject subject_;
  Dice dice_;
  State now_;
  std::vector<Key> known_;
  std::vector<std::pair<Savepoint, State>> saved_;
};

class ScansInUpdates : public DatabaseTest {
 public:
  template <class Subject>
  void compare_with_the_model(Subject subject) {
    ScanModel model(subject, 12);
    for (int round = 0; round < 4; ++round) {
      Transaction tx = db.begin();
      if (round == 0) model.fill(tx);
      model.scan_while_changing(tx);
      tx.commit();
    }
  }

  IndexId index = db.update([](Transaction& tx) { return tx.create_index("tags"); });
};

TEST_F(ScansInUpdates, W12OfAFileFollowTheRule) { compare_with_the_model(ObjectsUnderScan{file}); }

TEST_F(ScansInUpdates, W12OfAnIndexFollowTheRule) { compare_with_the_model(KeysUnderScan{index}); }

TEST_F(ScansInUpdates, AB5EachKeepTheirOwnBeginningAsOthersComeAndGo) {
  Dice dice(5);
  Transaction tx = db.begin();
  std::array<ObjectId, 4> ids{};
  for (ObjectId& id : ids) id = tx.reserve(file, 0);
  std::set<ObjectId> now;
  std::array<std::optional<Scan<Entry>>, 12> scans;
  std::array<std::set<ObjectId>, scans.size()> then;
  for (int step = 0; step < 3000; ++step) {
    const ObjectId id = ids.at(dice.below(ids.size()));
    if (now.erase(id) > 0) {
      tx.erase(id);
    } else {
      tx.create_at(*now.insert(id).first, {});
    }
    if (dice.one_in(3)) continue;
    const std::size_t turn = dice.below(1 + dice.below(scans.size()));  // Some last much longer.
    if (auto& scan = scans.at(turn)) {
      std::set<ObjectId> seen;
      for (const Entry& entry : *scan) seen.insert(entry.id);
      std::erase_if(then.at(turn), [&](ObjectId old) { return !now.contains(old); });
      ASSERT_EQ(seen, then.at(turn));
    }
    scans.at(turn).emplace(tx.scan(file));
    then.at(turn) = now;
  }
}

TEST_F(ScansInUpdates, W12CopyEachObjectOnce) {
  db.update([&](Transaction& tx) {
    for (int i = 0; i < 5000; ++i) tx.create(file, bytes_of(std::string(100, 'x')));
  });
  Transaction tx = db.begin();
  int copies = 0;
  for (const auto& entry : tx.scan(file)) {
    tx.create(file, entry.bytes);
    ++copies;
  }
  EXPECT_EQ(copies, 5000);
}

TEST_F(ScansInUpdates, W12ListNothingThatWasRolledBack) {
  Transaction tx = db.begin();
  const Savepoint start = tx.savepoint();
  const IndexId undone = tx.create_index("undone");
  for (const char* key : {"a", "b"}) tx.bind(undone, key, tx.create(file, {}));
  auto objects = tx.scan(file);
  auto keys = tx.scan(undone);
  tx.roll_back(start);
  EXPECT_EQ(objects.next(), nullptr);
  EXPECT_EQ(keys.next(), nullptr);
}

TEST_F(ScansInUpdates, W12EndWhenWhatTheyScanIsDropped) {
  db.update([&](Transaction& tx) {
    for (int i = 0; i < 2000; ++i) tx.bind(index, fmt::format("{:040}", i), tx.create(file, {}));
  });
  Transaction tx = db.begin();
  auto objects = tx.scan(file);
  auto keys = tx.scan(index);
  ASSERT_TRUE(objects.next() != nullptr && keys.next() != nullptr);
  tx.drop_file("parts");
  tx.drop_index("tags");
  EXPECT_EQ(objects.next(), nullptr);
  EXPECT_EQ(keys.next(), nullptr);
}

}  // namespace
}  // namespace strake::test
