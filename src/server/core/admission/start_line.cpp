#include "core/admission/start_line.hpp"

#include <algorithm>
#include <ranges>

#include "base/probe.hpp"

namespace strake::core {

constexpr Duration longest_passed_over = 1s;

bool StartLine::holds_back(Transaction& transaction, Time now) {
  const bool is_new = !std::exchange(transaction.admission.has_asked, true);
  // Nobody may come to wait for the line: neither for its locks, nor as the update around it.
  if (transaction.phase != Transaction::Phase::running || transaction.lock_count() > 0 ||
      !transaction.outer.empty()) {
    release(transaction);
    return false;
  }
  if (!is_new) return line_.has(transaction);
  const auto page = jammed_page_for(transaction);
  if (!page) return false;
  probe<"update held back from a jam">();
  ++jammed_[*page];
  transaction.admission.jammed_page = *page;
  if (transaction.retries == 0) {
    line_.join(transaction, now);
  } else {  // A rerun has stood in the line once already.
    line_.join_ahead(transaction, now, [&](const Transaction& other) {
      return other.retries == 0 && transaction.began - other.began < longest_passed_over;
    });
  }
  return true;
}

std::optional<PageId> StartLine::jammed_page_for(const Transaction& transaction) const {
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

bool StartLine::release(Transaction& transaction) {
  if (!line_.leave(transaction)) return false;
  const PageId page = transaction.admission.jammed_page;
  if (--jammed_.at(page) == 0) jammed_.erase(page);
  return true;
}

Transaction* StartLine::take_next(Time now) {
  if (now < next_timer()) return nullptr;
  if (locks_.stalled() >= settings_.flowing) probe<"line crept past a jam">();
  last_start_ = now;
  Transaction* next = line_.first().transaction;
  release(*next);
  next->began = now;
  return next;
}

}  // namespace strake::core
