#include "core/locks/callbacks.hpp"

#include "base/probe.hpp"
#include "base/steps.hpp"

namespace strake::core {

std::size_t Callbacks::start(std::span<const PageId> pages, std::span<const Redo> parts,
                             SessionId writer, Time now) {
  const auto contest = copies_.contest(pages, parts, writer, settings_.steps_per_turn);
  steps_taken += contest.pages + contest.demoted.size();
  std::size_t called = 0;
  for (PageId previous = 0; const auto& [page, holder, redo] : contest.demoted) {
    if (std::exchange(previous, page) != page) called = 0;
    if (call(*sessions_.find(holder), page, redo, called < settings_.callback_burst, now)) ++called;
  }
  return contest.pages;
}

bool Callbacks::call(Session& holder, PageId page, const PageRedo* redo, bool at_once, Time now) {
  const auto recall = holder.mailbox().post_recall(page, redo, now);
  if (!recall) {
    probe<"lock broken after its lease">();
    return false;
  }
  // C13: a later renewal does not move the deadline.
  if (holder.callbacks.empty() || holder.callbacks.back().deadline != recall->lease_end) {
    deadlines_.emplace(recall->lease_end, holder.id);
  }
  holder.callbacks.push_back({page, recall->sent_in, recall->lease_end, now});
  Called& called = pages_[page];
  if (called.unanswered++ == 0) {
    called.progressed = now;
    copies_.prolong_contest(page);
  }
  if (holder.round_trip >= settings_.far) {  // Or not known yet.
    const Duration travel = std::min(holder.round_trip, holder.mailbox().summary().round_trip);
    if (travel >= settings_.far) called.progressed = std::max(called.progressed, now + travel);
  }
  ++sent_;
  if (at_once) {
    sessions_.wake(holder);
  } else if (!recall->was_due) {
    probe<"callback paced">();
    if (paced_.empty()) next_burst_ = now + settings_.callback_interval;
    paced_.push_back(holder.id);
  }
  return true;
}

void Callbacks::finish(std::span<const PageId> pages) {
  copies_.settle(pages);
  if (pages_.empty()) return;
  for (const PageId page : pages) {
    if (pages_.contains(page) && !copies_.is_contested(page)) pages_.erase(page);
  }
  shrink_if_sparse(pages_);
}

bool Callbacks::settled(PageId page, std::uint64_t transaction) {
  ++steps_taken;
  Called* called = pages_.empty() ? nullptr : find_in(pages_, page);
  if (called == nullptr || called->unanswered == 0) return true;
  auto& waiters = called->waiters;
  if (std::ranges::find(waiters, transaction) == waiters.end()) waiters.push_back(transaction);
  return false;
}

void Callbacks::on_answer(Session& session, MessageNumber seen, Time now) {
  while (!session.callbacks.empty() && session.callbacks.front().sent_in <= seen) {
    settle_oldest(session, now);
  }
}

void Callbacks::on_timer(Time now) {
  for (; !deadlines_.empty() && deadlines_.top().first <= now; deadlines_.pop()) {
    Session* holder = sessions_.find(deadlines_.top().second);
    while (holder != nullptr && !holder->callbacks.empty() &&
           holder->callbacks.front().deadline <= now) {
      probe<"callback outwaited">();
      settle_oldest(*holder, now);
    }
  }
  if (paced_.empty() || now < next_burst_) return;
  next_burst_ = now + settings_.callback_interval;
  for (std::size_t burst = 0; burst < settings_.callback_burst && !paced_.empty();
       paced_.pop_front()) {
    const Session* holder = sessions_.find(paced_.front());
    if (holder == nullptr || !holder->mailbox().has_unsent_recall()) continue;
    sessions_.wake(*holder);
    ++burst;
  }
}

Time Callbacks::next_timer() const {
  return std::min(deadlines_.empty() ? never : deadlines_.top().first,
                  paced_.empty() ? never : next_burst_);
}

void Callbacks::settle_oldest(Session& session, Time now) {
  const PageId page = session.callbacks.front().page;
  const Duration delay = now - session.callbacks.front().called;
  delays_.add(delay);
  if (!session.slow_callback.recent(now) || delay >= session.slow_callback.delay) {
    session.slow_callback = {page, delay, now};
  }
  // S6: a holder that is slow to answer would hold up each write.
  session.round_trip = std::min(session.round_trip, session.mailbox().summary().round_trip);
  if (delay >= settings_.slow_answer || std::min(delay, session.round_trip) >= settings_.far)
    session.holder->distrust(page, now + Session::SlowCallback::memory);
  session.callbacks.pop_front();
  Called& called = pages_.at(page);
  called.last_to_answer = session.id;
  called.progressed = std::max(called.progressed, now);
  if (--called.unanswered > 0) return;
  woken_.insert(woken_.end(), called.waiters.begin(), called.waiters.end());
  called.waiters.clear();
  for (const auto& action : std::exchange(called.actions, {})) action();
  finish({&page, 1});
}

}  // namespace strake::core
