#include "tree/room.hpp"

#include <numeric>

#include "model/limits.hpp"

namespace strake::tree {
namespace {

// A leaf takes this much without a split beforehand. Upkeep splits it afterwards.
constexpr std::size_t most_for_a_leaf = 4 * limits::page;
constexpr Duration longest_wait_for_leaves = std::chrono::seconds(2);

std::vector<Chore> crowded_leaves(PageId root, const Placement& placement,
                                  std::span<const Item> batch) {
  std::vector<Chore> chores;
  for (const Placement::Share& share : placement.shares()) {
    if (share.bytes > most_for_a_leaf) chores.push_back({root, std::string(share.last), batch});
  }
  return chores;
}

}  // namespace

Placement::Placement(const Tree& tree, std::span<const Item> batch) {
  std::vector<Key> keys(batch.size());
  std::ranges::transform(batch, keys.begin(), &Item::key);
  const std::vector<PageId> leaves = tree.likely_leaves(keys);
  for (auto leaf = leaves.begin(); const Item& item : batch) {
    const PageId page = *leaf++;
    if (shares_.empty() || shares_.back().page != page) shares_.push_back({page, item.key});
    shares_.back().last = item.key;
    shares_.back().bytes += item.footprint();
  }
}

const Placement::Share* Placement::share_of(Key key) const {
  const auto after = std::ranges::upper_bound(shares_, key, {}, &Share::first);
  return after == shares_.begin() ? nullptr : &*std::prev(after);
}

Placement make_room(client::Client& client, PageId root, std::span<const Item> batch, bool patient,
                    std::vector<Chore>& undo) {
  const std::size_t bytes = std::transform_reduce(batch.begin(), batch.end(), std::size_t{0},
                                                  std::plus(), std::mem_fn(&Item::footprint));
  if (bytes <= most_for_a_leaf || batch.size() > most_keys_locked) return {};
  const Time until = client.now() + std::min(longest_wait_for_leaves, client.timeout());
  for (unsigned tries = 0;; ++tries) {
    Placement placement;
    {
      client::Work view(client);
      placement = Placement(Tree(view, root), batch);
    }
    std::vector<Chore> chores = crowded_leaves(root, placement, batch);
    if (chores.empty() || (tries > 0 && (!patient || client.over(until)))) {
      if (tries == 0) return placement;
      for (const auto& share : placement.shares()) undo.push_back({root, std::string(share.first)});
      return placement;
    }
    if (tries > 0) client.back_off(tries);
    keep_up(client, std::move(chores));
  }
}

}  // namespace strake::tree
