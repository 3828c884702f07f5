// One thread drives three clients with small caches through random steps, and checks every answer
// against a map. Pages are crowded and have holes. While an update is open, others commit beside it
// on the same pages, and old views stay open. No error but Conflict is allowed.
#include <cstring>
#include <deque>
#include <set>

#include <fmt/format.h>

#include "rules/stage.hpp"
#include "support/dice.hpp"

namespace strake::sim {
namespace {

constexpr std::size_t key_count = 400;

// An erased object has no text, and an unbound key has the zero id.
struct Contents {
  std::map<ObjectId, std::shared_ptr<const std::string>> objects;
  std::map<std::string, ObjectId> keys;
};

struct Model {
  explicit Model(std::uint64_t seed) : dice(seed) {}

  bool percent(std::size_t share) { return dice.below(100) < share; }

  [[nodiscard]] std::string key(std::size_t number) const {
    return fmt::format("{:k<{}}", 1000 + number, key_size);
  }

  // Mostly small, and often with references for the server to follow.
  std::shared_ptr<const std::string> content() {
    const std::size_t kind = dice.below(100);
    std::string text = dice.text(kind < 3    ? dice.below(8)
                                 : kind < 93 ? 8 + dice.below(200)
                                 : kind < 99 ? 1900 + dice.below(3000)
                                             : dice.below(100'000));
    for (std::size_t at = 0; at + 8 <= std::min<std::size_t>(text.size(), 100); at += 8) {
      if (!ids.empty() && percent(40)) std::memcpy(&text[at], &dice.pick(ids), 8);
    }
    return std::make_shared<const std::string>(std::move(text));
  }

  test::Dice dice;
  const std::size_t key_size = dice.pick(std::array<std::size_t, 3>{4, 100, 900});
  Contents committed;
  std::vector<ObjectId> ids;  // Ascending.
  IndexId index{};
};

// The steps of one view or update. One that runs within `outer` changes nothing that it has used.
class Steps {
 public:
  using Step = void (Steps::*)();

  Steps(Model& model, View& view, const Contents& base) : model_(model), view_(view), base_(base) {}
  Steps(Model& model, Transaction& txn, const Steps* outer)
      : model_(model), view_(txn), base_(model.committed), txn_(&txn), outer_(outer) {}

  void prefetch() {
    std::vector<ObjectId> some;
    const bool wide = outer_ == nullptr && model_.percent(12);
    for (std::size_t count = wide ? 40 : 1 + dice_.below(3); count > 0; --count) {
      if (const auto id = wide ? dice_.pick(model_.ids) : pick_object()) some.push_back(*id);
    }
    used_.insert(some.begin(), some.end());
    if (!model_.percent(15)) return view_.prefetch(some);
    view_.prefetch(some, Follow{static_cast<unsigned>(dice_.below(4)), dice_.below(100'000)});
  }

  void read() {
    const auto id = pick_object();
    if (!id) return;
    const auto text = expected(*id);
    const bool locks = text && txn_ != nullptr && model_.percent(15);
    const std::optional<Bytes> bytes = locks ? txn_->read_for_update(*id) : view_.find(*id);
    ASSERT_EQ(bytes.has_value(), text != nullptr) << fmt::underlying(*id);
    if (bytes) lent_.emplace_back(*bytes, text);
  }

  void release() {
    check_lent();
    view_.release();
  }

  void look_up() {
    if (const auto key = pick_key()) {
      EXPECT_EQ(view_.lookup(model_.index, *key).value_or(ObjectId{}), bound(*key));
    }
  }

  void scan_keys() {
    if (outer_ != nullptr) return;
    scanned_keys_ = true;
    const std::size_t from = dice_.below(key_count);
    const std::size_t to = std::min(key_count, from + dice_.below(80));
    std::vector<std::pair<std::string, ObjectId>> wanted;
    std::vector<std::pair<std::string, ObjectId>> found;
    for (std::size_t number = from; number < to; ++number) {
      const std::string key = model_.key(number);
      if (bound(key) != ObjectId{}) wanted.emplace_back(key, bound(key));
    }
    for (const auto& binding : view_.scan(model_.index, {model_.key(from), model_.key(to)})) {
      found.emplace_back(binding.key, binding.id);
    }
    EXPECT_EQ(found, wanted);
  }

  void change_object() {
    const auto id = txn_ != nullptr ? pick_object() : std::nullopt;
    if (!id) return;
    const auto before = expected(*id);
    auto after = model_.content();
    if (!before) {
      txn_->create_at(*id, bytes_of(*after));
    } else if (model_.percent(35)) {
      txn_->erase(*id);
      after = nullptr;
    } else if (model_.percent(35)) {
      const std::size_t at = dice_.below(before->size() + 1);
      txn_->patch(*id, at, bytes_of(*after));
      after = std::make_shared<const std::string>(
          std::string(*before).replace(at, after->size(), *after));
    } else {
      txn_->write(*id, bytes_of(*after));
    }
    own_.objects[*id] = after;
  }

  void change_keys() {
    if (txn_ == nullptr || (outer_ != nullptr && outer_->scanned_keys_)) return;
    const bool binds = model_.percent(60);
    for (int count = model_.percent(20) ? 10 : 1; count > 0; --count) {
      const auto key = pick_key();
      if (!key) continue;
      const ObjectId id = binds ? dice_.pick(model_.ids) : ObjectId{};
      if (binds) txn_->rebind(model_.index, *key, id);
      if (!binds && bound(*key) != ObjectId{}) txn_->unbind(model_.index, *key);
      own_.keys[*key] = id;
    }
  }

  void save_or_roll_back() {
    if (txn_ == nullptr) return;
    if (points_.empty() || model_.percent(60)) {
      points_.emplace_back(txn_->savepoint(), own_);
      return;
    }
    for (std::size_t later = dice_.below(points_.size()); later > 0; --later) points_.pop_back();
    txn_->roll_back(points_.back().first);
    own_ = points_.back().second;
  }

  // Bytes stay as they were read until they are released.
  void check_lent() {
    for (const auto& [bytes, text] : std::exchange(lent_, {})) EXPECT_TRUE(text_of(bytes) == *text);
  }

  void commit() {
    txn_->commit();
    for (const auto& [id, text] : own_.objects) model_.committed.objects[id] = text;
    for (const auto& [key, id] : own_.keys) model_.committed.keys[key] = id;
  }

 private:
  [[nodiscard]] std::shared_ptr<const std::string> expected(ObjectId id) const {
    return (own_.objects.contains(id) ? own_ : base_).objects.at(id);
  }

  [[nodiscard]] ObjectId bound(const std::string& key) const {
    const auto& keys = (own_.keys.contains(key) ? own_ : base_).keys;
    return keys.contains(key) ? keys.at(key) : ObjectId{};
  }

  // Usually a recent one, or another on its page.
  std::optional<ObjectId> pick_object() {
    ObjectId id = dice_.pick(model_.ids);
    const auto& recent = outer_ != nullptr && model_.percent(70) ? outer_->recent_ : recent_;
    if (!recent.empty() && model_.percent(75)) {
      id = dice_.pick(recent);
      const auto page = std::ranges::equal_range(model_.ids, page_of(id), {}, page_of);
      if (model_.percent(60)) id = model_.percent(20) ? page.front() : dice_.pick(page);
    }
    if (outer_ != nullptr && outer_->used_.contains(id)) return std::nullopt;
    used_.insert(id);
    if (recent_.size() < 6) recent_.push_back(id);
    return id;
  }

  std::optional<std::string> pick_key() {
    std::string key = model_.key(dice_.below(key_count));
    if (outer_ != nullptr && outer_->used_keys_.contains(key)) return std::nullopt;
    used_keys_.insert(key);
    return key;
  }

  Model& model_;
  test::Dice& dice_ = model_.dice;
  View& view_;
  const Contents& base_;
  Transaction* const txn_ = nullptr;
  const Steps* const outer_ = nullptr;
  Contents own_;
  std::set<ObjectId> used_;
  std::set<std::string> used_keys_;
  bool scanned_keys_ = false;
  std::vector<ObjectId> recent_;
  std::vector<std::pair<Savepoint, Contents>> points_;
  std::vector<std::pair<Bytes, std::shared_ptr<const std::string>>> lent_;
};

class ReferenceModel : public Stage, public testing::WithParamInterface<int> {
 protected:
  ReferenceModel() : Stage({.store = {}}, GetParam()) {
    for (int i = 0; i < 3; ++i) {
      clients.emplace_back(world, std::to_string(i),
                           dice.pick(std::array<std::size_t, 4>{3000, 20'000, 70'000, 1 << 26}));
    }
    fill();
    // Each seed leaves out some kinds of step, so that the others come close together.
    for (const Steps::Step step :
         {&Steps::read, &Steps::release, &Steps::look_up, &Steps::scan_keys, &Steps::change_keys,
          &Steps::save_or_roll_back}) {
      if (model.percent(55)) steps.insert(steps.end(), step == &Steps::read ? 4 : 1, step);
    }
  }

  void fill() {
    a.db.update([&](Transaction& txn) {
      model.index = txn.create_index("keys");
      const FileId parts = txn.create_file("parts");
      for (int i = 0; i < 1000; ++i) {
        const auto text = model.content();
        model.ids.push_back(txn.create(parts, bytes_of(*text)));
        model.committed.objects[model.ids.back()] = text;
      }
    });
    std::ranges::sort(model.ids);
    a.db.update([&, holes = dice.below(50)](Transaction& txn) {
      for (const ObjectId id : model.ids) {
        if (!model.percent(holes)) continue;
        txn.erase(id);
        model.committed.objects[id] = nullptr;
      }
    });
  }

  void step(Steps& run) { std::invoke(dice.pick(steps), run); }
  Database& any_client() { return clients[dice.below(clients.size())].db; }

  void look() {
    if (views.empty() || model.percent(15)) {
      if (views.size() == 3) views.pop_front();
      // A view's state is chosen at its first exchange, which share() makes at once.
      std::ignore = views.emplace_back(model.committed, any_client().begin_view()).second.share();
    }
    auto& [state, view] = views[dice.below(views.size())];
    Steps run(model, view, state);
    for (std::size_t count = 1 + dice.below(5); count > 0; --count) step(run);
    run.check_lent();
  }

  void update(const Steps* outer) try {  // NOLINT(misc-no-recursion): one level.
    Database& db = any_client();
    Transaction txn = db.begin();
    Steps run(model, txn, outer);
    for (std::size_t count = 1 + dice.below(outer != nullptr ? 4 : 30); count > 0; --count) {
      step(run);
      if (outer == nullptr && model.percent(6)) {
        update(&run);
        std::ignore = db.begin_view().share();  // Until an exchange, it may read the older state.
      } else if (model.percent(5)) {
        look();
      }
    }
    run.check_lent();
    if (model.percent(10)) return;
    run.commit();
    ++commits;
  } catch (const Conflict&) {  // NOLINT(bugprone-empty-catch): it has changed nothing.
  }

  Model model{static_cast<std::uint64_t>(GetParam())};
  test::Dice& dice = model.dice;
  std::vector<Steps::Step> steps{&Steps::prefetch, &Steps::prefetch,      &Steps::prefetch,
                                 &Steps::prefetch, &Steps::change_object, &Steps::prefetch};
  std::deque<Actor> clients;
  std::deque<std::pair<Contents, View>> views;
  int commits = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, ReferenceModel, testing::Range(1, 25));

TEST_P(ReferenceModel, AgreesWithEveryAnswer) {
  constexpr int rounds = 400;
  for (int round = 0; round < rounds && !HasFailure(); ++round) {
    model.percent(70) ? update(nullptr) : look();
  }
  EXPECT_GT(commits, rounds / 4);
}

using ErasedObjects = Stage;

TEST_F(ErasedObjects, DoNotMakeAnUpdatesOwnPassForKeys) {
  std::map<PageId, std::vector<ObjectId>> pages;
  a.db.update([&](Transaction& txn) {
    const FileId parts = txn.create_file("parts");
    for (int i = 0; i < 4000; ++i) {
      const ObjectId id = txn.create(parts, bytes_of(std::string(200, 's')));
      pages[page_of(id)].push_back(id);
    }
  });
  const std::vector<ObjectId> ids = pages.extract(pages.begin()).mapped();
  a.db.update([&](Transaction& txn) { txn.erase(ids[5]); });
  std::vector<ObjectId> others;
  others.reserve(pages.size());
  for (const auto& [page, objects_there] : pages) others.push_back(objects_there.back());

  Actor small(world, "small", 16 << 10);
  small.db.update([&](Transaction& txn) {
    txn.prefetch(std::array{ids[0], ids[19]});
    txn.prefetch(others);              // The page leaves the cache.
    txn.prefetch(std::array{ids[5]});  // It comes back as an empty part.
    txn.prefetch(std::array{ids[19]});
    set(txn, ids[19], "edited");
  });
  EXPECT_EQ(truth(ids[19]), "edited");
}

}  // namespace
}  // namespace strake::sim
