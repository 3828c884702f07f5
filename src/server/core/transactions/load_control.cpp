#include "core/transactions/load_control.hpp"

#include <algorithm>
#include <ranges>

#include "base/probe.hpp"

namespace strake::core {

constexpr Duration longest_passed_over = 1s;

bool LoadControl::holds_back(Transaction& transaction) {
  const bool is_new = !std::exchange(transaction.has_asked, true);
  // Nobody may come to wait for the line: neither for its locks, nor as the update around it.
  if (transaction.phase != Transaction::Phase::running || transaction.lock_count() > 0 ||
      !transaction.outer.empty()) {
    release(transaction);
    return false;
  }
  if (!is_new) return places_.contains(transaction.id());
  const auto page = jammed_page_for(transaction);
  if (!page) return false;
  probe<"update held back from a jam">();
  ++jammed_[*page];
  // A rerun has stood in the line once already.
  const auto may_pass = [&](const Transaction* other) {
    return other->retries == 0 && transaction.began - other->began < longest_passed_over;
  };
  const auto place = transaction.retries > 0 ? std::ranges::find_if(line_, may_pass) : line_.end();
  places_[transaction.id()] = {line_.insert(place, &transaction), *page};
  return true;
}

std::optional<PageId> LoadControl::jammed_page_for(const Transaction& transaction) const {
  const bool may_jam = locks_.stalled() >= settings_.jam;
  if (!may_jam && jammed_.empty()) return std::nullopt;
  const auto wanted = transaction.steps | std::views::transform(&Transaction::Step::wanted);
  for (const auto& [granule, lock, first] : std::views::join(wanted)) {
    if (granule.level != Level::page) continue;
    if (jammed_.contains(granule.id) || (may_jam && locks_.has_stalled(granule, settings_.jam)))
      return granule.id;
  }
  return std::nullopt;
}

bool LoadControl::release(Transaction& transaction) {
  if (line_.empty()) return false;
  const auto place = places_.find(transaction.id());
  if (place == places_.end()) return false;
  const auto [in_line, page] = place->second;
  line_.erase(in_line);
  if (--jammed_.at(page) == 0) jammed_.erase(page);
  places_.erase(place);
  return true;
}

Transaction* LoadControl::take_next(Time now) {
  if (now < next_timer()) return nullptr;
  if (locks_.stalled() >= settings_.flowing) probe<"line crept past a jam">();
  last_start_ = now;
  Transaction* next = line_.front();
  release(*next);
  next->began = now;
  return next;
}

Time LoadControl::next_timer() const {
  if (line_.empty()) return never;
  return locks_.stalled() < settings_.flowing ? Time{} : last_start_ + settings_.creep;
}

}  // namespace strake::core
