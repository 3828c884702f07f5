#include "tree/upkeep.hpp"

#include <strake/errors.hpp>

#include "tree/merge.hpp"
#include "tree/reshape.hpp"

namespace strake::tree {
namespace {

using client::Work;

constexpr std::size_t chores_per_commit = 64;
constexpr std::size_t merges_per_commit = 256;

// A view reads the items, so that the update locks no more than it changes. Were it to lock a
// whole leaf, it would deadlock with everyone who is adding to it.
class Round {
 public:
  explicit Round(client::Client& client)
      : view_(client), update_(client, {.label = "index upkeep", .yields = true}) {}

  void perform(const Chore& chore) {
    const auto [leaf, page] = Tree(view_, chore.root).whole_leaf(chore.key);
    const Contents contents(view_, leaf, page);
    const std::vector<Item> items = contents.with(leaf.bounds, chore.incoming);
    const std::vector<Key> cuts = choose_cuts(items, chore.key);
    const bool may_merge = cuts.empty() && chore.incoming.empty() && !chore.is_new;
    if (leaf.donor == 0 && cuts.empty()) {
      if (may_merge) thin_out(chore);
      return;
    }
    if (Leaf::parse(leaf.page, update_.find_for_update(leaf.header())) != leaf) {
      return next_.push_back(chore);  // It has changed since the view began.
    }

    const Tree tree(update_, chore.root);
    changed_ = true;
    if (leaf.donor != 0) {
      drain(tree, leaf, contents.left_with_donor(leaf.bounds));
      if (!cuts.empty() || may_merge) next_.push_back(chore);
    } else {
      divide(tree, leaf, cuts);
      for (const Key cut : cuts) next_.push_back({chore.root, std::string(cut), {}, true});
    }
  }

  // Returns the chores that follow from these.
  std::vector<Chore> commit() {
    if (changed_) update_.commit();
    return std::move(next_);
  }

 private:
  // What a merge leaves may be thin too, so this also mends what earlier upkeep gave up on.
  void thin_out(const Chore& chore) {
    if (!can_merge(Tree(view_, chore.root), chore.key)) return;
    for (; merges_ < merges_per_commit; ++merges_) {
      if (!merge(Tree(update_, chore.root), chore.key)) return;
      changed_ = true;
    }
    next_.push_back(chore);
  }

  Work view_;
  Work update_;
  bool changed_ = false;
  std::size_t merges_ = 0;
  std::vector<Chore> next_;
};

}  // namespace

std::vector<Chore> keep_up(client::Client& client, std::vector<Chore> chores) {
  std::vector<Chore> lost;
  while (!chores.empty()) {
    const std::size_t kept = chores.size() - std::min(chores.size(), chores_per_commit);
    std::vector<Chore> next;
    try {
      Round round(client);
      for (const Chore& chore : std::span(chores).subspan(kept)) round.perform(chore);
      next = round.commit();
    } catch (const Conflict&) {
      // Someone is using one of these leaves. Those of other rounds may be free.
      std::ranges::move(std::span(chores).subspan(kept), std::back_inserter(lost));
    } catch (const Error&) {
      return {};
    }
    chores.resize(kept);
    std::ranges::move(next, std::back_inserter(chores));
  }
  return lost;
}

}  // namespace strake::tree
