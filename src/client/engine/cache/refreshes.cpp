#include "engine/cache/refreshes.hpp"

#include "base/probe.hpp"

namespace strake::client {
namespace {

// A round trip costs the two ends about as much as this many pages in a reply do.
constexpr unsigned credit_for_a_miss = 32;
constexpr std::size_t most_forgone = 128;

// What is written together is read together, but only by a program that had much of it.
ObjectSet worth_refreshing(const ObjectSet& changed, const ObjectSet& known) {
  const ObjectSet unknown = changed.without(known);
  return 2 * count_of(unknown) <= count_of(changed) ? changed : changed.without(unknown);
}

}  // namespace

bool Refreshes::on_change(const protocol::Change& change, const ObjectSet& known, bool paid) {
  const bool affords = paid || credit_ > 0;
  if (affords && !paid) --credit_;
  if (!affords && forgone_.size() >= most_forgone) forgone_.clear();
  (affords ? due_ : forgone_)[change.page].add(worth_refreshing(change.objects, known));
  return affords;
}

bool Refreshes::on_miss(const protocol::PageRequest& request) {
  const auto forgone = forgone_.find(request.page);
  if (forgone == forgone_.end() || !forgone->second.overlap(request.objects)) return false;
  probe<"forgone refresh regretted">();
  forgone_.erase(forgone);
  credit_ = std::min(credit_ + credit_for_a_miss, most_credit);
  return true;
}

std::optional<protocol::PageObjects> Refreshes::take() {
  if (due_.empty()) return std::nullopt;
  const auto first = due_.begin();
  protocol::PageObjects taken{first->first, std::move(first->second)};
  due_.erase(first);
  return taken;
}

}  // namespace strake::client
