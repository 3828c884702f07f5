#include "core/load_control.hpp"

#include "base/probe.hpp"

namespace strake::core {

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
  places_[transaction.id()] = {line_.insert(line_.end(), &transaction), *page};
  return true;
}

std::optional<PageId> LoadControl::jammed_page_for(const Transaction& transaction) const {
  const bool may_jam = locks_.stalled() >= settings_.jam;
  if (!may_jam && jammed_.empty()) return std::nullopt;
  for (const auto& [granule, lock, first] : transaction.steps.front().wanted) {
    if (granule.level != Level::page) continue;
    if (jammed_.contains(granule.id) || (may_jam && locks_.has_stalled(granule, settings_.jam)))
      return granule.id;
  }
  return std::nullopt;
}

void LoadControl::release(Transaction& transaction) {
  if (places_.empty()) return;
  const auto place = places_.find(transaction.id());
  if (place == places_.end()) return;
  const auto [in_line, page] = place->second;
  line_.erase(in_line);
  if (--jammed_.at(page) == 0) jammed_.erase(page);
  places_.erase(place);
}

Transaction* LoadControl::take_next(Time now) {
  if (now < next_timer()) return nullptr;
  if (locks_.stalled() >= settings_.flowing) probe<"line crept past a jam">();
  last_start_ = now;
  Transaction* next = line_.front();
  release(*next);
  return next;
}

Time LoadControl::next_timer() const {
  if (line_.empty()) return never;
  return locks_.stalled() < settings_.flowing ? Time{} : last_start_ + settings_.creep;
}

}  // namespace strake::core
