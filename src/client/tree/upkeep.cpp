#include "tree/upkeep.hpp"

#include <strake/errors.hpp>

#include "base/probe.hpp"
#include "model/limits.hpp"
#include "tree/merge.hpp"
#include "tree/reshape.hpp"

namespace strake::tree {
namespace {

using client::Work;

constexpr std::size_t chores_per_commit = 64;
constexpr std::ptrdiff_t many_chores = 8;
// Enough for another import to write its keys and commit.
constexpr Duration longest_splitting_ahead = std::chrono::milliseconds(500);
constexpr std::size_t merges_per_commit = 256;
// Some 500 short keys.
constexpr std::size_t widest_scanned = limits::page * 3 / 2;

// A view reads the items, so that the update locks no more than it changes. Were it to lock a
// whole leaf, it would deadlock with everyone who is adding to it.
class Round {
 public:
  explicit Round(client::Client& client)
      : view_(client), update_(client, {.label = "index upkeep", .yields = true}) {}

  // When upkeep is behind, many come to the same leaf, and each would read and sort it only to lose
  // to the first. So they take turns, by a lock that nothing else needs, before their views begin.
  void await_turn(const Chore& chore) {
    if (chore.crowded == 0) return;
    // A root's page has no buckets, so those serials are free.
    std::ignore =
        update_.find_for_update(object_id(chore.root, first_bucket_serial + chore.crowded));
  }

  // Many leaves that have just been split off take two round trips in all, rather than each.
  void prepare(std::span<const Chore> chores) {
    if (std::ranges::count_if(chores, &Chore::is_new) < many_chores) return;
    std::vector<ObjectId> headers;
    for (const Chore& chore : chores) {
      const auto leaf = Tree(view_, chore.root).likely_leaf(chore.key);
      if (leaf && chore.is_new) headers.push_back(object_id(*leaf, header_serial));
    }
    view_.prefetch(headers);
    std::erase_if(headers, [&](ObjectId header) { return donor_in(view_.find(header)) == 0; });
    update_.prefetch(headers);
    for (const ObjectId header : headers) std::ignore = update_.find(header);
  }

  void perform(Chore chore) {
    const auto [leaf, page] = Tree(view_, chore.root).whole_leaf(chore.key);
    Contents contents(view_, leaf, page);
    const std::vector<Key> cuts = cuts_for(chore, leaf, contents.sorted());
    if (leaf.donor == 0) find_heirs(chore.root, leaf, page);
    const bool may_merge = cuts.empty() && !chore.is_new;
    if (leaf.donor == 0 && cuts.empty()) {
      if (may_merge) thin_out(chore);
      return;
    }
    const ObjectId header = leaf.header();
    if (Leaf::parse(leaf.page, update_.has_locked(header)
                                   ? update_.find(header)
                                   : update_.find_for_update(header)) != leaf) {
      return next_.push_back(chore);  // It has changed since the view began.
    }

    const Tree tree(update_, chore.root);
    changed_ = true;
    if (leaf.donor != 0) {
      const Page donor = view_.read_page(leaf.donor);  // The items point into it.
      std::vector<Item> left;
      collect(donor, leaf.bounds, left);
      drain(tree, leaf, left);
      if (!cuts.empty() || may_merge) next_.push_back(chore);
    } else {
      divide(tree, leaf, cuts);
      for (const Key cut : cuts)
        next_.push_back({.root = chore.root, .key = std::string(cut), .is_new = true});
    }
  }

  // Returns the chores that follow from these.
  std::vector<Chore> commit() {
    if (changed_) update_.commit();
    return std::move(next_);
  }

 private:
  // Keys that are coming beyond the leaf go to a chore of their own.
  std::vector<Key> cuts_for(Chore& chore, const Leaf& leaf, std::span<const Item> items) {
    if (chore.coming.empty()) return choose_cuts(items, chore.key);
    const auto end = std::ranges::partition_point(
        chore.coming, [&](const Item& item) { return leaf.bounds.covers(item.key); });
    if (end != chore.coming.end()) {
      Chore& rest = next_.emplace_back(chore);
      rest.key = end->key;
      rest.coming = {end, chore.coming.end()};
      chore.coming = {chore.coming.begin(), end};
    }
    std::vector<Item> all;
    std::ranges::set_union(items, chore.coming, std::back_inserter(all), {}, &Item::key,
                           &Item::key);
    return choose_cuts(all, chore.coming.back().key);
  }

  // Adds a chore for each leaf whose items are still on this one's page.
  void find_heirs(PageId root, const Leaf& leaf, const Page& page) {
    if (leaf.bounds.high.empty()) return;
    std::vector<Item> strays;
    collect(page, {leaf.bounds.high, {}}, strays);
    std::ranges::sort(strays, {}, &Item::key);
    for (auto next = strays.begin(); next != strays.end();) {
      next_.push_back({.root = root, .key = std::string(next->key), .is_new = true});
      const Tree::WholeLeaf heir = Tree(view_, root).whole_leaf(next->key);
      next = std::partition_point(
          next, strays.end(), [&](const Item& item) { return heir.leaf.bounds.covers(item.key); });
    }
  }

  // What a merge leaves may be thin too, so this also mends what earlier upkeep gave up on.
  void thin_out(const Chore& chore) {
    const Tree seen(view_, chore.root);
    if (!can_merge(seen, chore.key, {}) || !can_merge(seen, chore.key, set_aside())) return;
    for (; merges_ < merges_per_commit; ++merges_) {
      if (!merge(Tree(update_, chore.root), chore.key, set_aside())) return;
      changed_ = true;
    }
    next_.push_back(chore);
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
  std::optional<Spared> set_aside_;
  bool changed_ = false;
  std::size_t merges_ = 0;
  std::vector<Chore> next_;
};

// Whether a scan of the leaf would lock too many keys.
bool is_wide(client::Client& client, PageId id) {
  const Page page = Work(client).read_page(id);
  const auto leaf = Leaf::parse(id, page.find(header_serial));
  return leaf && (leaf->donor != 0 || page.size() > widest_scanned);
}

// Returns the chores that follow from these, or nothing if someone is using one of their leaves.
std::optional<std::vector<Chore>> perform(client::Client& client, std::span<const Chore> chores) {
  try {
    Round round(client);
    round.await_turn(chores.front());
    round.prepare(chores);
    for (const Chore& chore : chores) round.perform(chore);
    return round.commit();
  } catch (const Conflict&) {
    return std::nullopt;
  }
}

}  // namespace

std::vector<Chore> keep_up(client::Client& client, std::vector<Chore> chores) noexcept {
  const client::WaitRecord::Hidden hidden;
  try {
    std::vector<Chore> lost;
    while (!chores.empty()) {
      const std::size_t kept = chores.size() - std::min(chores.size(), chores_per_commit);
      const std::span round = std::span(chores).subspan(kept);
      auto next = perform(client, round);
      if (next) {
        for (Chore& chore : *next) chore.crowded = round.front().crowded;
      }
      if (!next) std::ranges::move(round, std::back_inserter(lost));
      chores.resize(kept);
      if (next) std::ranges::move(*next, std::back_inserter(chores));
    }
    std::erase_if(lost, std::mem_fn(&Chore::recurs));
    return lost;
  } catch (const std::exception&) {
    return {};
  }
}

void split_ahead(client::Client& client, std::vector<Chore> chores) {
  probe<"leaf split ahead of an import">();
  Time until = never;
  for (unsigned tries = 0;; ++tries) {
    chores = keep_up(client, std::move(chores));
    std::erase_if(chores, [](const Chore& chore) { return chore.coming.empty(); });
    until = std::min(until, client.now() + longest_splitting_ahead);
    if (chores.empty() || client.over(until)) return;
    client.back_off(tries);
  }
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
  try {
    if (!is_wide(work.client(), *hint)) return hint;
    keep_up(work.client(), {{tree.root(), std::string(key)}});
    Work view(work.client());  // The update keeps the branches as it first saw them.
    return Tree(view, tree.root()).likely_leaf(key);
  } catch (const Error&) {
    return hint;
  }
}

}  // namespace strake::tree
