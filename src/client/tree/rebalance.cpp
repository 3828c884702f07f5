#include "tree/rebalance.hpp"

#include <array>

#include <strake/errors.hpp>

#include "base/probe.hpp"
#include "model/limits.hpp"
#include "tree/merge.hpp"
#include "tree/reshape.hpp"

namespace strake::tree {
namespace {

using client::Work;

constexpr std::size_t tasks_per_commit = 64;
constexpr std::size_t many_tasks = 8;
// Enough for another import to write its keys and commit.
constexpr Duration longest_splitting_ahead = std::chrono::milliseconds(500);
constexpr std::uint32_t retries_for_most_patience = 20;
constexpr std::size_t merges_per_commit = 256;
// Inserters who have waited for a split come in a bunch, so a leaf grows unevenly.
constexpr Duration between_looks = std::chrono::milliseconds(20);
constexpr std::size_t new_leaf = 1;  // Any page that has a header is larger.
// Some 500 short keys.
constexpr std::size_t widest_scanned = limits::page * 3 / 2;

// A new leaf has only one donor, so these are the cuts that need not wait for a drain.
std::span<const Key> cuts_above(std::span<const Item> in_donor, std::span<const Key> cuts) {
  if (in_donor.empty()) return cuts;
  return {std::ranges::upper_bound(cuts, std::ranges::max(in_donor, {}, &Item::key).key),
          cuts.end()};
}

RebalanceTask follow_up(const RebalanceTask& task, Key key) {
  return {
      .root = task.root, .key = std::string(key), .is_new = true, .is_heir = task.coming.empty()};
}

// Whether others seem to be adding keys to a leaf that has been split off. They would all wait for
// its drain, which would keep their next split waiting too.
bool is_filling(const RebalanceTask& task, const Leaf& leaf, const Page& page,
                const Contents& contents) {
  if (task.last_size != 0) return page.size() > task.last_size;
  return task.is_heir && leaf.donor != 0 &&
         (page.size() > limits::page / 4 || contents.footprint() > overdue_leaf);
}

// A view reads the items, so that the update locks no more than it changes. Were it to lock a
// whole leaf, it would deadlock with everyone who is adding to it.
class Round {
 public:
  explicit Round(client::Client& client)
      : view_(client), update_(client, {.label = "index upkeep", .yields = true}) {}

  // Many leaves are read in one round trip, and those that are to change are locked in another.
  void prepare(std::span<const RebalanceTask> tasks) {
    if (tasks.size() < many_tasks) return;
    std::vector<PageId> leaves;
    for (const RebalanceTask& task : tasks) {
      if (const auto leaf = Tree(view_, task.root).likely_leaf(task.key)) leaves.push_back(*leaf);
    }
    std::ranges::sort(leaves);
    leaves.erase(std::ranges::unique(leaves).begin(), leaves.end());
    std::vector<ObjectId> headers;
    for (auto leaf = leaves.begin(); Page & page : view_.read_pages(leaves, false)) {
      if (donor_in(page.find(header_serial)) != 0 || page.size() > limits::page) {
        headers.push_back(object_id(*leaf, header_serial));
      }
      read_.emplace(*leaf++, std::move(page));
    }
    update_.prefetch(headers);
    for (const ObjectId header : headers) std::ignore = update_.find(header);
  }

  void perform(RebalanceTask task) {
    const auto [leaf, page] = Tree(view_, task.root).whole_leaf(task.key, &read_);
    if (task.recurs && leaf.page != task.crowded) return;  // Another has split it.
    if (task.last_size != 0 && leaf.donor == 0) return;    // Or has drained it.
    Contents contents(view_, leaf, page);
    if (is_filling(task, leaf, page, contents)) return put_off(std::move(task), page.size());
    task.is_heir = false;
    task.last_size = 0;
    const std::vector<Key> cuts = cuts_for(task, leaf, contents);
    if (leaf.donor == 0) find_heirs(task, leaf, page);
    const bool may_merge = cuts.empty() && !task.is_new;
    if (leaf.donor == 0 && cuts.empty()) {
      if (may_merge) thin_out(task);
      return;
    }
    const ObjectId header = leaf.header();
    if (Leaf::parse(leaf.page, update_.has_locked(header)
                                   ? update_.find(header)
                                   : update_.find_for_update(header)) != leaf) {
      return next_.push_back(task);  // It has changed since the view began.
    }

    const Tree tree(update_, task.root);
    changed_ = true;
    const Page donor = leaf.donor != 0 ? view_.read_page(leaf.donor) : Page();
    std::vector<Item> left;  // They point into it.
    collect(donor, leaf.bounds, left);
    const std::span<const Key> clear = cuts_above(left, cuts);
    if (leaf.donor != 0 && (clear.empty() || !task.coming.empty())) {
      drain(tree, leaf, left);
      if (!cuts.empty() || may_merge) next_.push_back(task);
      return;
    }
    divide(tree, leaf, clear);
    if (leaf.donor != 0) next_.emplace_back(follow_up(task, leaf.bounds.low)).is_heir = false;
    for (const Key cut : clear) next_.push_back(follow_up(task, cut));
    // Keys are pouring into the last leaf, whose drain would hold all their inserters up again.
    if (task.recurs && task.key >= cuts.front() &&
        (leaf.donor != 0 || contents.footprint() > overdue_leaf)) {
      put_off(std::move(next_.back()), new_leaf);
      next_.pop_back();
    }
  }

  // The tasks that are best left until their leaves stop growing.
  [[nodiscard]] std::span<const RebalanceTask> waiting() const { return waiting_; }

  // Returns the tasks that follow from these.
  std::vector<RebalanceTask> commit() {
    if (changed_) update_.commit();
    return std::move(next_);
  }

 private:
  void put_off(RebalanceTask task, std::size_t size) {
    task.last_size = size;
    task.not_before = view_.client().now() + between_looks;
    waiting_.push_back(std::move(task));
  }

  // Keys that are coming beyond the leaf go to a task of their own.
  std::vector<Key> cuts_for(RebalanceTask& task, const Leaf& leaf, Contents& contents) {
    if (task.coming.empty() && contents.footprint() <= limits::page) return {};
    const std::span<const Item> items = contents.sorted();
    if (task.coming.empty()) {
      return task.recurs ? choose_cuts_in_groups(items, task.key) : choose_cuts(items, task.key);
    }
    const auto end = std::ranges::partition_point(
        task.coming, [&](const Item& item) { return leaf.bounds.covers(item.key); });
    if (end != task.coming.end()) {
      RebalanceTask& rest = next_.emplace_back(task);
      rest.key = end->key;
      rest.coming = {end, task.coming.end()};
      task.coming = {task.coming.begin(), end};
    }
    std::vector<Item> all;
    std::ranges::set_union(items, task.coming, std::back_inserter(all), {}, &Item::key, &Item::key);
    return choose_cuts(all, task.coming.back().key);
  }

  // Adds a task for each leaf whose items are still on this one's page.
  void find_heirs(const RebalanceTask& task, const Leaf& leaf, const Page& page) {
    if (leaf.bounds.high.empty()) return;
    std::vector<Item> strays;
    collect(page, {leaf.bounds.high, {}}, strays);
    sort_by_key(strays);
    for (auto next = strays.begin(); next != strays.end();) {
      next_.push_back(follow_up(task, next->key));
      const Tree::WholeLeaf heir = Tree(view_, task.root).whole_leaf(next->key);
      next = std::partition_point(
          next, strays.end(), [&](const Item& item) { return heir.leaf.bounds.covers(item.key); });
    }
  }

  // What a merge leaves may be thin too, so this also mends what earlier upkeep gave up on.
  void thin_out(const RebalanceTask& task) {
    const Tree seen(view_, task.root);
    if (!can_merge(seen, task.key, {}) || !can_merge(seen, task.key, set_aside())) return;
    for (; merges_ < merges_per_commit; ++merges_) {
      if (!merge(Tree(update_, task.root), task.key, set_aside())) return;
      changed_ = true;
    }
    next_.push_back(task);
  }

  // Lost keys can be put back only into leaves that have kept their bounds since the loss.
  const Spared& set_aside() {
    if (set_aside_) return *set_aside_;
    Spared pages;
    for (const AsidePage& aside : view_.aside().pages) pages.insert(aside.page);
    return set_aside_.emplace(std::move(pages));
  }

  Work view_;
  Work update_;
  Tree::Pages read_;  // By the view, ahead of their tasks.
  std::optional<Spared> set_aside_;
  bool changed_ = false;
  std::size_t merges_ = 0;
  std::vector<RebalanceTask> next_;
  std::vector<RebalanceTask> waiting_;
};

// Whether a scan of the leaf would lock too many keys.
bool is_wide(client::Client& client, PageId id) {
  const Page page = Work(client).read_page(id);
  const auto leaf = Leaf::parse(id, page.find(header_serial));
  return leaf && (leaf->donor != 0 || page.size() > widest_scanned);
}

// The server's queue for a lock that nothing else needs. One who keeps it for longer than the
// server's longest patience loses only the turn.
Turn take_turn(client::Client& client, PageId root) {
  auto turn = std::make_unique<Work>(
      client, client::Inheritance{.label = "index upkeep", .retries = retries_for_most_patience});
  std::ignore = turn->find_for_update(object_id(root, first_bucket_serial));
  return Turn(turn.release());
}

// Whether the leaves of the first and last keys to come can each take `bytes` more by now.
bool has_room(client::Client& client, const RebalanceTask& task, std::size_t bytes) {
  if (bytes > spilled_leaf) return false;
  Work view(client);
  return std::ranges::all_of(std::array{task.coming.back(), task.coming.front()}, [&](Item item) {
    return Tree(view, task.root).whole_leaf(item.key).page.size() + bytes <= spilled_leaf;
  });
}

// When upkeep is behind, many come to the same leaf, and each would read and sort it only to lose
// to the first. So they take turns, by a lock that nothing else needs. Says whether the turn came.
bool await_turn(Work& turn, const RebalanceTask& task) try {
  // A root's page has no buckets, so those serials are free.
  std::ignore = turn.find_for_update(object_id(task.root, first_bucket_serial + task.crowded));
  return true;
} catch (const Conflict&) {
  return false;
}

// Returns the tasks that follow from these, or nothing if someone is using one of their leaves.
std::optional<std::vector<RebalanceTask>> perform(client::Client& client,
                                                  std::span<const RebalanceTask> tasks,
                                                  std::vector<RebalanceTask>& waiting) {
  try {
    Round round(client);
    round.prepare(tasks);
    for (const RebalanceTask& task : tasks) round.perform(task);
    std::vector<RebalanceTask> next = round.commit();
    std::ranges::copy(round.waiting(), std::back_inserter(waiting));
    return next;
  } catch (const Conflict&) {
    return std::nullopt;
  }
}

std::vector<RebalanceTask> rebalance_together(client::Client& client,
                                              std::vector<RebalanceTask> tasks) {
  std::vector<RebalanceTask> lost;
  // A split takes several commits, and only the last makes the leaf's page smaller.
  std::optional<Work> turn;
  const auto crowded = std::ranges::find_if(tasks, &RebalanceTask::crowded);
  if (crowded != tasks.end() &&
      !await_turn(
          turn.emplace(client, client::Inheritance{.label = "index upkeep", .yields = true}),
          *crowded)) {
    lost = std::exchange(tasks, {});
  }
  while (!tasks.empty()) {
    const std::size_t kept = tasks.size() - std::min(tasks.size(), tasks_per_commit);
    const std::span round = std::span(tasks).subspan(kept);
    auto next = perform(client, round, lost);
    if (!next) std::ranges::move(round, std::back_inserter(lost));
    tasks.resize(kept);
    if (next) std::ranges::move(*next, std::back_inserter(tasks));
  }
  std::erase_if(lost, std::mem_fn(&RebalanceTask::recurs));
  return lost;
}

}  // namespace

std::vector<RebalanceTask> rebalance(client::Client& client,
                                     std::vector<RebalanceTask> tasks) noexcept {
  const client::WaitRecord::Hidden hidden;
  try {
    std::vector<RebalanceTask> lost;
    const auto add = [&](std::vector<RebalanceTask> some) {
      std::ranges::move(rebalance_together(client, std::move(some)), std::back_inserter(lost));
    };
    // Each busy leaf has its own turn, and its header is not held while another leaf is awaited.
    std::vector<RebalanceTask> rest;
    for (RebalanceTask& task : tasks) {
      if (task.recurs) {
        add({std::move(task)});
      } else {
        (client.now() < task.not_before ? lost : rest).push_back(std::move(task));
      }
    }
    add(std::move(rest));
    return lost;
  } catch (const std::exception&) {
    return {};
  }
}

void EndTurn::operator()(Work* turn) const {
  const client::WaitRecord::Hidden hidden;
  std::default_delete<Work>()(turn);
}

namespace {

std::optional<Turn> split_in_turn(client::Client& client, std::vector<RebalanceTask> tasks) {
  Turn turn = take_turn(client, tasks.front().root);
  std::erase_if(tasks, [&](const RebalanceTask& task) {
    return has_room(client, task, footprint_of(task.coming));
  });

  std::vector<RebalanceTask> left = tasks;
  Time until = never;
  for (unsigned tries = 0;; ++tries) {
    left = rebalance(client, std::move(left));
    std::erase_if(left, [](const RebalanceTask& task) { return task.coming.empty(); });
    if (left.empty()) break;
    until = std::min(until, client.now() + longest_splitting_ahead);
    if (client.over(until)) return turn;
    client.back_off(tries);
  }
  if (client.timed_out()) return turn;
  // A leaf that has been divided may still have its heirs' items.
  if (std::ranges::all_of(tasks,
                          [&](const RebalanceTask& task) { return has_room(client, task, 0); })) {
    return std::nullopt;
  }
  return turn;
}

bool is_lost(const Turn& turn) try {
  turn->check_writable();
  return false;
} catch (const Conflict&) {
  return true;
}

}  // namespace

std::optional<Turn> split_ahead(client::Client& client, std::vector<RebalanceTask> tasks) try {
  probe<"leaf split ahead of an import">();
  const client::WaitRecord::Hidden hidden;
  std::optional<Turn> turn = split_in_turn(client, tasks);
  if (!turn || !is_lost(*turn) || client.timed_out()) return turn;
  // Its steps waited for so long that another has the turn, and their two splits would deadlock.
  turn.reset();
  return split_in_turn(client, std::move(tasks));
} catch (const Error&) {
  return Turn();  // The caller meets the error itself, if it lasts.
}

std::optional<PageId> tidy_leaf(const Tree& tree, Key key) {
  Work& work = tree.work();
  const std::optional<PageId> hint = tree.likely_leaf(key);
  if (!hint || work.is_view()) return hint;
  const ObjectId header = object_id(*hint, header_serial);
  // With the header locked, it knows the leaf's size, and a split may have to give way to it.
  if (work.has_locked(header) &&
      (work.page_size(*hint) <= widest_scanned || !work.may_trade(*hint)))
    return hint;
  // Likewise if it has a copy, unless the leaf has doubled since.
  if (const std::size_t size = work.page_size(*hint);
      size > 0 && size <= limits::page && work.with_holdings([&](const client::Holdings& holdings) {
        const Page* image = holdings.image_with(header);
        return image != nullptr && donor_in(image->find(header_serial)) == 0;
      }))
    return hint;
  try {
    if (!is_wide(work.client(), *hint)) return hint;
    rebalance(work.client(), {{tree.root(), std::string(key)}});
    Work view(work.client());  // The update keeps the branches as it first saw them.
    return Tree(view, tree.root()).likely_leaf(key);
  } catch (const Error&) {
    return hint;
  }
}

}  // namespace strake::tree
