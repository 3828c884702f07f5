#include "core/admission/arrival_line.hpp"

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
constexpr std::size_t largest_commit = limits::commit_redo;

}  // namespace

bool ArrivalLine::take(Transaction& transaction, std::size_t bytes, Time now, const Abort& abort) {
  const std::size_t room = settings_.waiting_redo_bytes;
  const std::size_t leading = transaction.leading_bytes_with(bytes);
  // Large commits begin like small ones, so half of the reserve is only for those of one part.
  const std::size_t reserve = leading == 0 ? room / 16 : room / 32;
  const std::size_t limit = store_.is_large(leading) ? room : room + reserve;
  if (redo_bytes_ + bytes > limit && !make_room(transaction, bytes, limit, now, abort))
    return false;
  redo_bytes_ += bytes;
  Transaction::Admitting& admission = transaction.admission;
  set_invited(transaction, admission.invited_bytes - std::min(admission.invited_bytes, bytes));
  if (transaction.phase != Transaction::Phase::running) return true;
  if (bytes > 0 && transaction.parts.empty()) senders_.join(transaction, now);
  const Duration earned = settings_.part_pace *
                          static_cast<std::int64_t>(std::min(bytes, limits::redo_part)) /
                          static_cast<std::int64_t>(limits::redo_part);
  admission.next_part_due =
      std::min(std::max(admission.next_part_due, now) + earned, now + settings_.part_pace);
  return true;
}

// Room is taken back from large commits that have stalled, and from a session whose several have
// more than a quarter of it. Others keep theirs, or large commits would keep aborting each other.
bool ArrivalLine::make_room(const Transaction& transaction, std::size_t bytes, std::size_t limit,
                            Time now, const Abort& abort) {
  std::vector<Transaction*> others;
  HashMap<SessionId, std::size_t> received{{transaction.session, bytes}};
  for (const auto& [sender, since] : senders_.members()) {
    if (sender->phase != Transaction::Phase::running) continue;
    received[sender->session] += sender->redo_bytes;
    if (sender != &transaction) others.push_back(sender);
  }
  std::ranges::sort(others, std::greater(), &Transaction::redo_bytes);
  const std::size_t share =
      std::max(settings_.waiting_redo_bytes / 4, received.at(transaction.session));
  for (Transaction* sender : others) {
    std::size_t& total = received.at(sender->session);
    if (now <= sender->admission.next_part_due && total <= std::max(share, sender->redo_bytes))
      continue;
    total -= sender->redo_bytes;
    abort(*sender, {Cause::unavailable,
                    "the server needed the room of this commit, which was slow to "
                    "arrive or one of many large ones; try again"});
    if (redo_bytes_ + bytes <= limit) return true;
  }
  return false;
}

void ArrivalLine::on_end(Transaction& transaction) {
  redo_bytes_ -= transaction.redo_bytes;
  set_invited(transaction, 0);
  held_.leave(transaction);
  senders_.leave(transaction);
  if (leader_ == &transaction) leader_ = nullptr;
}

void ArrivalLine::answer(Transaction& transaction, MessageNumber request, std::size_t bytes,
                         Time now) {
  if (leader_ == &transaction) {
    leader_due_ = std::min(leader_due_ + time_per_byte * static_cast<std::int64_t>(bytes),
                           now + longest_pause);
  }
  const bool small =
      bytes > 0 && transaction.redo_bytes <=
                       std::min(limits::small_commit, settings_.large_commit_room / small_share);
  if (small || transaction.admission.had_turn || !is_crowded())
    return let_send(transaction, request);
  probe<"upload held">();
  if (!held_.has(transaction)) {
    // A rerun may have lost its locks while it waited, and from the back it would do so again.
    const auto is_younger = [&](const Transaction& other) { return other.born > transaction.born; };
    transaction.retries > 0 ? held_.join_ahead(transaction, now, is_younger)
                            : held_.join(transaction, now);
  }
  transaction.timeline.enter(Timeline::Stage::room, now);
  transaction.admission.held_parts.push_back(request);
}

void ArrivalLine::release(Transaction& transaction, Time now) {
  transaction.admission.next_part_due =
      std::max(transaction.admission.next_part_due, now + settings_.part_pace);
  if (!held_.leave(transaction)) return;
  transaction.timeline.enter(Timeline::Stage::none, now);
  for (const MessageNumber request : std::exchange(transaction.admission.held_parts, {})) {
    let_send(transaction, request);
  }
}

void ArrivalLine::let_send(Transaction& transaction, MessageNumber request) {
  if (transaction.redo_bytes == 0) set_invited(transaction, limits::small_commit);
  sessions_.reply({transaction.session, request}, protocol::Done{});
}

bool ArrivalLine::is_crowded() const {
  return redo_bytes_ + invited_bytes_ > settings_.large_commit_room;
}

bool ArrivalLine::turn_is_over(Time now) const {
  if (store_.full_of_large_commits()) return false;
  return leader_ == nullptr || (now > leader_due_ && !leader_->admission.awaits_log &&
                                leader_->phase != Transaction::Phase::logged);
}

void ArrivalLine::on_timer(Time now) {
  if (now < next_timer()) return;
  next_look_ = now + look_interval;
  const bool crowded = is_crowded();
  if (crowded && !turn_is_over(now)) return;
  const bool overtaken = crowded && leader_ != nullptr;
  const std::size_t fitting =
      std::max<std::size_t>(1, settings_.large_commit_room / largest_commit);
  per_turn_ = overtaken ? std::min(2 * per_turn_, held_.members().size()) : fitting;
  for (std::size_t turns = 0; !held_.empty() && turns < per_turn_;) {
    Transaction* next = held_.first().transaction;
    if (!crowded && is_crowded()) return;
    check(!next->admission.had_turn, "a commit that has had its turn is never held again");
    release(*next, now);
    if (!crowded) continue;
    ++turns;
    next->admission.had_turn = true;
    leader_ = next;
    leader_due_ = now + longest_pause;
  }
}

}  // namespace strake::core
