#include "core/transactions/hierarchy.hpp"

#include "base/probe.hpp"
#include "base/steps.hpp"

namespace strake::core {
namespace {

constexpr std::size_t most_implicit_transactions = 1024;

}  // namespace

void Hierarchy::on_begin(Transaction& transaction) {
  if (wide_ > 0 || implicit_.size() == most_implicit_transactions) return;
  transaction.above.implicit_at = implicit_.size();
  implicit_.push_back(&transaction);
}

void Hierarchy::on_end(Transaction& transaction) {
  if (transaction.above.implicit_at) unlist(transaction);
  if (transaction.above.is_wide) --wide_;
}

void Hierarchy::on_wide_request(Transaction& transaction, Time now) {
  if (!std::exchange(transaction.above.is_wide, true)) ++wide_;
  while (!implicit_.empty()) declare(*implicit_.back(), now);
}

void Hierarchy::unlist(Transaction& transaction) {
  Transaction* const last = implicit_[*transaction.above.implicit_at] = implicit_.back();
  last->above.implicit_at = transaction.above.implicit_at;
  transaction.above.implicit_at.reset();
  implicit_.pop_back();
}

void Hierarchy::declare(Transaction& transaction, Time now) {
  unlist(transaction);
  struct Intended {
    Granule granule;
    Lock lock;
    Time since;
  };
  SmallVector<Intended, 4> all;
  transaction.for_each_page_lock(now, [&](PageId page, bool reads, bool writes, Time since) {
    ++steps_taken;
    if (!writes && transaction.has_released_reads()) return;
    for (const Granule parent : above(Granule::of(page))) {
      auto one = std::ranges::find(all, parent, &Intended::granule);
      if (one == all.end()) one = all.insert(one, {parent, {}, since});
      one->lock.read.intends |= reads;
      one->lock.write.intends |= writes;
      one->since = std::min(one->since, since);
    }
  });
  if (!all.empty()) probe<"implicit intentions declared">();
  for (const auto& [granule, lock, since] : all) locks_.impose(transaction, granule, lock, since);
}

SmallVector<Granule, 2> Hierarchy::above(Granule granule) const {
  if (granule.level == Level::database || granule.level == Level::neighbourhood) return {};
  if (granule.level == Level::file || !space_.exists(extent_of(granule.id))) return {Granule{}};
  return {Granule{}, Granule::of(space_[extent_of(granule.id)].file)};
}

bool Hierarchy::lacks_intention(const Transaction& transaction, Granule granule,
                                const Lock& lock) const {
  if (transaction.above.implicit_at || lock.write.empty() || granule.level != Level::page)
    return false;
  const Lock* on_file = transaction.lock_in_entry(above(granule).back());
  return on_file == nullptr || !on_file->covers(lock.intention());
}

bool Hierarchy::covers(const Transaction& transaction, Granule granule, const Lock& lock) const {
  if (!transaction.reads_widely() || !lock.write.empty()) return false;
  return std::ranges::any_of(above(granule), [&](Granule parent) {
    const Lock* held = transaction.lock_in_entry(parent);
    return held != nullptr && held->read.objects.is_all();
  });
}

std::optional<Granule> Hierarchy::escalation(Transaction& transaction, Granule page,
                                             bool first_lock) const {
  if (transaction.lock_count() < settings_.locks_before_files || page.level != Level::page ||
      transaction.phase != Transaction::Phase::running) {
    return std::nullopt;
  }
  const auto parents = above(page);
  const Granule wider =
      transaction.lock_count() < settings_.locks_before_database ? parents.back() : parents.front();
  // Every large object is in this file, and is locked by its own id.
  if (wider == Granule::of(chunk_file)) return std::nullopt;
  // Every name and index is in this file, so lookups in a few pages must not lock it, unless they
  // would soon be refused for their session's ranges.
  if (wider == Granule::of(tree_file)) {
    if (first_lock) ++transaction.above.late_tree_pages;
    const std::size_t runs = std::max(transaction.runs(), transaction.owner.locked_ranges);
    if (transaction.above.late_tree_pages < settings_.locks_before_files &&
        runs < settings_.locked_ranges / 4) {
      return std::nullopt;
    }
  }
  ++steps_taken;
  if (!transaction.above.escalated.insert(wider).second) return std::nullopt;
  probe<"locks escalated">();
  return wider;
}

}  // namespace strake::core
