#include "core/core.hpp"

#include <algorithm>
#include <deque>
#include <limits>

#include <fmt/format.h>

#include "base/probe.hpp"
#include "core/dispatch.hpp"
#include "core/exchange.hpp"
#include "core/runner.hpp"
#include "core/shares.hpp"
#include "core/status.hpp"
#include "core/view_holders.hpp"

namespace strake::core {
namespace {

// Sessions that have left are forgotten in steps this small and this close together.
constexpr std::size_t runs_per_sweep = 512;
constexpr Duration sweep_interval = 1ms;

Failure old_disk() { return {Cause::unavailable, "the server is on an old disk and has stopped"}; }

Failure no_seat() {
  return {Cause::unavailable,
          "the server has as many clients as its memory and its limit on open files allow, and "
          "this account has its share of them; try again later, or raise those limits"};
}

}  // namespace

// The lives of sessions, from their Hello until they are forgotten.
struct Core::State : Parts {
  using Parts::Parts;

  std::optional<Failure> refusal(const protocol::Hello& hello) {
    if (hello.label.size() > limits::label) {
      return Failure{Cause::limit_exceeded,
                     fmt::format("a label may be {} bytes long", limits::label)};
    }
    if (!hello.witness) return std::nullopt;
    const Notary::Finding finding = publisher.judge(*hello.witness);
    if (finding == Notary::Finding::consistent) return std::nullopt;
    if (finding == Notary::Finding::forged)
      return Failure{Cause::denied, "the client's record of this server is forged"};
    probe<"old disk found out">();
    halt = fmt::format(
        "a client has seen commit {} of epoch {:016x}, which this database lacks: it is on an "
        "old disk. Serve the current one, or start a new history with `strake adopt`",
        hello.witness->commit, hello.witness->commit_epoch);
    expel_if([](const Session& /*any*/) { return true; }, old_disk());
    halted = true;
    return old_disk();
  }

  // P4. Its retained locks and claims stay until its read lease ends (C12), since its client trusts
  // them until then. What is in the log commits.
  void end(Session& session, std::optional<Failure> farewell = {}) {
    sessions.close(session, std::move(farewell));
    seats.remove(session.id);
    pool.remove(session.id);
    bool committing = false;
    for (const auto& [key, transaction] : std::exchange(session.transactions, {})) {
      if (transaction->phase == Transaction::Phase::logged) {
        committing = true;
      } else {
        transactions.withdraw(*transaction, {});
      }
    }
    const Mailbox::Summary last = session.mailbox().summary();
    agenda.at(last.read_lease_end, last.heard, [this, id = session.id] { claims.release_all(id); });
    watches.remove_all(session.id);
    occupancy.on_session_end(session.id);
    if (!committing) return departed.push_back(session.id);
    // Watchers are yet to be told whose the commit was.
    committer.when_forced([this, id = session.id] { departed.push_back(id); },
                          [&](const Transaction& writer) { return writer.session == session.id; });
  }

  // Says whether the new session may stay, if need be in the place of a greedier account's.
  bool seat(Session& session) {
    seats.set(session.id, session.peer, 1);
    if (const auto loser = seats.must_give_way(session.id)) {
      end(*sessions.find(*loser), no_seat());
    }
    return session.open;
  }

  // S6: the limits on one session would add up to too much.
  void share_memory(Session& session) {
    pool.set(session.id, session.peer, weigh(session));
    while (const auto id = session.open ? pool.must_give_way(session.id) : std::nullopt) {
      Session& loser = *sessions.find(*id);
      pool.set(loser.id, loser.peer, weigh(loser));  // It may have shrunk since its last message.
      if (pool.must_give_way(session.id) != id) continue;
      end(loser,
          Failure{Cause::dismissed,
                  "the server has no room for more locks, claims or requests; hold fewer at once"});
    }
  }

  // The sizes are estimates.
  [[nodiscard]] std::size_t weigh(const Session& session) const {
    const std::size_t entries =
        session.locked_ranges + claims.ranges_of(session.id) + session.adoptions.size();
    const std::size_t records = session.transactions.size() + session.mailbox().summary().records;
    return entries * 64 + records * 2048;
  }

  // C12: the client has stopped trusting its cache, so nobody need wait for it.
  void say_goodbye(Session& session, Time now) {
    session.mailbox().end_read_lease(now);
    callbacks.on_answer(session, std::numeric_limits<MessageNumber>::max(), now);
    end(session);
  }

  template <class Predicate>
  void expel_if(Predicate predicate, const Failure& failure) {
    std::vector<Session*> chosen;
    for (const auto& [id, session] : sessions.connected()) {
      if (predicate(*session)) chosen.push_back(session);
    }
    for (Session* session : chosen) end(*session, failure);
  }

  void expire_sessions(Time now) {
    Time oldest = now;
    const auto lapsed = [&](const Session& session) {
      const Time heard = session.mailbox().summary().heard;
      if (now - heard >= settings.session_lease) return true;
      oldest = std::min(oldest, heard);
      return false;
    };
    expel_if(lapsed, {Cause::unavailable, "the session's lease ran out"});
    next_expiry = std::max(oldest + settings.session_lease, now + settings.session_lease / 64);
  }

  void sweep(Time now) {
    next_sweep = now + sweep_interval;
    for (std::size_t budget = runs_per_sweep; !departed.empty(); departed.pop_front()) {
      const Session& session = *sessions.find(departed.front());
      const Time lease_end = session.mailbox().summary().read_lease_end;
      next_sweep = std::max(next_sweep, lease_end);
      if (now < lease_end || !session.callbacks.empty() || !copies.forget(*session.holder, budget))
        return;
      sessions.erase(departed.front());
    }
  }

  [[nodiscard]] Session* open_session(SessionId id) const {
    Session* const* found = find_in(sessions.connected(), id);
    return found != nullptr ? *found : nullptr;
  }

  [[nodiscard]] Time next_timer() const {
    if (halted) return never;
    return std::min({agenda.next_timer(), callbacks.next_timer(), transactions.next_timer(),
                     committer.next_timer(), watches.next_timer(), next_expiry,
                     departed.empty() ? never : next_sweep});
  }

  ViewHolders view_holders{store, sessions};
  Shares seats{settings.sessions};
  Shares pool{settings.session_pool};
  bool halted = false;
  std::optional<std::string> halt;  // Until the host is told.
  std::deque<SessionId> departed;
  Time next_expiry;
  Time next_sweep;
};

Core::Core(Settings settings, Store& store, coherence::VisibleState& visible,
           coherence::CopyTable& copies, Time now)
    : state_(std::make_unique<State>(std::move(settings), store, visible, copies, now)) {}

Core::~Core() = default;

std::variant<Core::Admitted, Failure> Core::on_open(Peer peer, const protocol::Hello& hello,
                                                    std::weak_ptr<Responder> responder, Time now) {
  State& core = *state_;
  if (core.halted) return old_disk();
  if (auto failure = core.refusal(hello)) return std::move(*failure);
  Session& session = core.sessions.open(std::move(peer), hello.label, std::move(responder), now);
  if (!core.seat(session)) return no_seat();
  run_transactions(core, now);
  return Admitted{
      {core.publisher.witness(), session.id, core.settings.read_lease, core.settings.session_lease,
       id_origin(core.space.all()),
       hello.wants_epochs ? core.publisher.notary().epochs() : std::vector<protocol::EpochStart>()},
      session.holder};
}

void Core::on_message(SessionId id, MessageNumber number, protocol::ClientMessage& message,
                      Time now) {
  State& core = *state_;
  Session* session = core.open_session(id);
  if (session == nullptr) return;
  if (std::holds_alternative<protocol::Goodbye>(message.request)) {
    core.say_goodbye(*session, now);
  } else {
    dispatch(core, *session, number, message, now);
    core.watches.send_news(id);
    core.share_memory(*session);
  }
  if (Session* dismissed = std::exchange(core.dismissed, nullptr); dismissed && dismissed->open) {
    core.end(*dismissed, Failure{Cause::dismissed, "an administrator ended the session"});
  }
  run_transactions(core, now);
}

void Core::on_violation(SessionId id, const Violation& violation, Time now) {
  Session* session = state_->open_session(id);
  if (session == nullptr) return;
  state_->end(*session, Failure{Cause::misuse, fmt::format("the client broke the protocol: {}",
                                                           violation.what())});
  run_transactions(*state_, now);
}

void Core::on_close(SessionId id, Time now) {
  Session* session = state_->open_session(id);
  if (session == nullptr) return;
  state_->end(*session);
  run_transactions(*state_, now);
}

void Core::on_forced(Forced forced, Time now) {
  if (state_->halted) return;
  state_->view_holders.on_commits(now);
  state_->committer.on_forced(std::move(forced), now);
  run_transactions(*state_, now);
}

void Core::on_revoked(std::string_view account, Time now) {
  state_->expel_if(
      [&](const Session& session) { return session.peer.account == account; },
      {Cause::denied, "the account has been revoked; ask the administrator for a new URL"});
  run_transactions(*state_, now);
}

void Core::on_timer(Time now) {
  State& core = *state_;
  if (core.halted) return;
  core.agenda.on_timer(now);
  core.callbacks.on_timer(now);
  core.transactions.on_timer(now);
  if (now >= core.next_expiry) core.expire_sessions(now);
  if (now >= core.next_sweep) core.sweep(now);
  core.committer.on_timer(now);
  core.watches.on_timer(now);
  run_transactions(core, now);
}

Core::Effects Core::take_effects() {
  State& core = *state_;
  return {core.sessions.take_woken(), core.committer.take_appended(),
          std::exchange(core.halt, std::nullopt), core.next_timer(),
          core.committer.take_slow_commit()};
}

std::shared_ptr<const Report> Core::report(Time now) const {
  return std::make_shared<Report>(*state_, now);
}

const std::atomic<PageId>& Core::page_limit() const { return state_->space.page_limit(); }

Notifier& Core::notifier() const { return state_->publisher.notifier(); }

Traffic& Core::traffic() const { return state_->traffic; }

}  // namespace strake::core
