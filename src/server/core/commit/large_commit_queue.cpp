#include "core/commit/large_commit_queue.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "base/probe.hpp"

namespace strake::core {
namespace {

constexpr Duration look_interval = 2ms;
// A commit keeps its turn while it arrives at 8 MB a second, with pauses of up to a second.
constexpr Duration time_per_byte = 125ns;
constexpr Duration longest_pause = 1s;
// A commit is not small once it has taken more than this share of the room.
constexpr std::size_t small_share = 16;
constexpr std::size_t largest_commit = limits::transaction_redo + limits::upload_tails;

}  // namespace

void LargeCommitQueue::answer(Transaction& transaction, MessageNumber request, std::size_t bytes,
                              Time now) {
  if (leader_ == transaction.id()) {
    leader_due_ = std::min(leader_due_ + time_per_byte * static_cast<std::int64_t>(bytes),
                           now + longest_pause);
  }
  const bool small =
      bytes > 0 && transaction.redo_bytes <=
                       std::min(limits::small_commit, settings_.large_commit_room / small_share);
  if (small || transaction.had_turn || !is_crowded()) return let_send(transaction, request);
  probe<"upload held">();
  if (transaction.held_parts.empty()) {
    // A rerun may have lost its locks while it waited, and from the back it would do so again.
    const auto younger = [&](std::uint64_t id) {
      const Transaction* other = transactions_.find(id);
      return other != nullptr && other->born > transaction.born;
    };
    held_.insert(transaction.retries > 0 ? std::ranges::find_if(held_, younger) : held_.end(),
                 transaction.id());
  }
  transaction.timeline.enter(Timeline::Stage::room, now);
  transaction.held_parts.push_back(request);
}

void LargeCommitQueue::release(Transaction& transaction, Time now) {
  transaction.next_part_due = std::max(transaction.next_part_due, now + settings_.part_pace);
  if (!transaction.held_parts.empty()) transaction.timeline.enter(Timeline::Stage::none, now);
  for (const MessageNumber request : std::exchange(transaction.held_parts, {})) {
    let_send(transaction, request);
  }
}

void LargeCommitQueue::let_send(Transaction& transaction, MessageNumber request) {
  if (transaction.redo_bytes == 0) transactions_.set_invited(transaction, limits::small_commit);
  sessions_.reply({transaction.session, request}, protocol::Done{});
}

bool LargeCommitQueue::is_crowded() const {
  return transactions_.redo_bytes() + transactions_.invited_bytes() > settings_.large_commit_room;
}

bool LargeCommitQueue::turn_is_over(Time now) const {
  if (store_.full_of_large_commits()) return false;
  const Transaction* leader = leader_ ? transactions_.find(*leader_) : nullptr;
  return leader == nullptr ||
         (now > leader_due_ && !leader->throttled && leader->phase != Transaction::Phase::logged);
}

void LargeCommitQueue::on_timer(Time now) {
  if (now < next_timer()) return;
  next_look_ = now + look_interval;
  const bool crowded = is_crowded();
  if (crowded && !turn_is_over(now)) return;
  const bool overtaken = crowded && leader_ && transactions_.find(*leader_) != nullptr;
  const std::size_t fitting =
      std::max<std::size_t>(1, settings_.large_commit_room / largest_commit);
  per_turn_ = overtaken ? std::min(2 * per_turn_, held_.size()) : fitting;
  for (std::size_t turns = 0; !held_.empty() && turns < per_turn_; held_.pop_front()) {
    Transaction* next = transactions_.find(held_.front());
    if (next == nullptr || next->held_parts.empty()) continue;
    if (!crowded && is_crowded()) return;
    check(!next->had_turn, "a commit that has had its turn is never held again");
    release(*next, now);
    if (!crowded) continue;
    ++turns;
    next->had_turn = true;
    leader_ = next->id();
    leader_due_ = now + longest_pause;
  }
}

}  // namespace strake::core
