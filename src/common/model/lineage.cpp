#include "model/lineage.hpp"

#include "base/check.hpp"

namespace strake {
namespace {

// Sets a drawn generation apart from every numbered one.
constexpr Generation drawn_bit = Generation{1} << 63;

// The commit may be the empty state, which every epoch has.
bool has_commit(const CopyState& folder, const Position& seen) {
  return seen.commit <= folder.commit &&
         (seen.commit_epoch == 0 || seen.commit_epoch == epoch_of(seen.commit, folder.epochs));
}

bool has_served(const CopyState& folder, std::uint64_t epoch) {
  return epoch == 0 || std::ranges::count(folder.epochs, epoch, &Epoch::id) > 0;
}

}  // namespace

Lineage Lineage::successor(std::uint64_t random) const {
  Lineage next{.generation = random | drawn_bit};
  next.add_replaced(*this);
  return next;
}

void Lineage::add_replaced(const Lineage& other) {
  check(!other.continues(generation), "no two generations replace each other");
  replaced.push_back(other.generation);
  replaced.insert(replaced.end(), other.replaced.begin(), other.replaced.end());
  std::ranges::sort(replaced);
  replaced.erase(std::ranges::unique(replaced).begin(), replaced.end());
  replaced_below = std::max(replaced_below, other.replaced_below);
}

bool Lineage::replaces(Generation other) const {
  return other < replaced_below || std::ranges::binary_search(replaced, other);
}

Currency judge_copy(const CopyState& folder, const Evidence& witness) {
  const Position& seen = witness.position;
  const bool same_history = seen.history == folder.history;
  if (same_history &&
      (!has_commit(folder, seen) || seen.accounts_revision > folder.accounts_revision)) {
    return Currency::behind;
  }
  if (witness.lineage.generation == folder.lineage.generation) {
    if (!same_history) return Currency::unrelated;
    return has_served(folder, seen.served_epoch) ? Currency::current : Currency::behind;
  }
  if (folder.is_serving_quorum != witness.from_serving_quorum) {
    return folder.is_serving_quorum ? Currency::current : Currency::replaced;
  }
  if (folder.lineage.replaces(witness.lineage.generation)) return Currency::current;
  if (witness.lineage.replaces(folder.lineage.generation)) return Currency::replaced;
  return Currency::unrelated;
}

}  // namespace strake
