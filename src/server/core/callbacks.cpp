#include "core/callbacks.hpp"

#include "base/probe.hpp"
#include "base/steps.hpp"

namespace strake::core {

void Callbacks::start(PageId page, SessionId writer, Time now) {
  Contested& contested = pages_[page];
  ++steps_taken;
  ++contested.certifiers;
  std::size_t called = 0;
  for (const SessionId id : copies_.contest(page, writer)) {
    ++steps_taken;
    Session& holder = *sessions_.find(id);
    const auto recall = holder.mailbox().post_recall(page, now);
    if (!recall) {
      probe<"lock broken after its lease">();
      continue;
    }
    // C13: a later renewal does not move the deadline.
    if (holder.callbacks.empty() || holder.callbacks.back().deadline != recall->lease_end) {
      deadlines_.emplace(recall->lease_end, id);
    }
    holder.callbacks.push_back({page, recall->sent_in, recall->lease_end, now});
    ++contested.unanswered;
    ++sent_;
    if (++called <= settings_.callback_burst) {
      sessions_.wake(holder);
    } else if (!recall->was_due) {
      probe<"callback paced">();
      if (paced_.empty()) next_burst_ = now + settings_.callback_interval;
      paced_.push_back(id);
    }
  }
}

void Callbacks::finish(PageId page) {
  Contested& contested = pages_.at(page);
  --contested.certifiers;
  settle_if_done(page, contested);
}

void Callbacks::settle_if_done(PageId page, const Contested& contested) {
  if (contested.certifiers > 0 || contested.unanswered > 0) return;
  copies_.settle(page);
  pages_.erase(page);
  shrink_if_sparse(pages_);
}

bool Callbacks::settled(PageId page, std::uint64_t transaction) {
  ++steps_taken;
  Contested& contested = pages_.at(page);
  if (contested.unanswered == 0) return true;
  auto& waiters = contested.waiters;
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
  Contested& contested = pages_.at(page);
  contested.last_to_answer = session.id;
  if (--contested.unanswered > 0) return;
  woken_.insert(woken_.end(), contested.waiters.begin(), contested.waiters.end());
  contested.waiters.clear();
  settle_if_done(page, contested);
}

}  // namespace strake::core
