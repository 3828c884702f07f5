#include "core/core.hpp"

#include <algorithm>
#include <deque>
#include <limits>
#include <ranges>

#include <fmt/format.h>

#include "base/probe.hpp"
#include "core/dispatch.hpp"
#include "core/runner.hpp"
#include "core/shares.hpp"
#include "core/status.hpp"

namespace strake::core {
namespace {

// Sessions that have left are forgotten in steps this small and this close together.
constexpr std::size_t runs_per_sweep = 512;
constexpr Duration sweep_interval = 1ms;
constexpr Duration census_interval = 1s;

constexpr std::size_t entry_weight = 64;
constexpr std::size_t record_weight = 2048;

// After a long report, requests for the status wait for one that they share.
constexpr std::size_t report_bytes_per_millisecond = 32 * limits::kib;

}  // namespace

Failure server_full(bool of_files) {
  return {Cause::unavailable, of_files ? "the server has as many clients as its limit on open "
                                         "files allows; try again later, or raise that limit"
                                       : "the server has all the connections it can take"};
}

// The lives of sessions, from their Hello until they are forgotten.
struct Core::State : Parts {
  State(Settings chosen, Store& opened, Host& effects, Time now)
      : Parts(std::move(chosen), opened, effects, now) {
    sessions.set_visible(caches.visible().commit());
    sessions.set_witness(notary.attest(caches.visible().commit()));
  }

  std::optional<Failure> refusal(const protocol::Hello& hello) {
    if (hello.label.size() > limits::label) {
      return Failure{Cause::limit_exceeded,
                     fmt::format("a label may be {} bytes long", limits::label)};
    }
    if (!hello.witness) return std::nullopt;
    const Notary::Finding finding = notary.judge(*hello.witness, caches.visible().commit());
    if (finding == Notary::Finding::consistent) return std::nullopt;
    if (finding == Notary::Finding::forged)
      return Failure{Cause::denied, "the client's record of this server is forged"};
    probe<"old disk found out">();
    halted = true;
    host.halt(fmt::format(
        "a client has seen commit {} of epoch {:016x}, which this database lacks: it is on an "
        "old disk. Serve the current one, or restore a backup to start a new history",
        hello.witness->commit, hello.witness->epoch));
    return Failure{Cause::unavailable, "the server is on an old disk and has stopped"};
  }

  // Says whether there is a seat for the newcomer, which a greedier account may have to give up.
  bool make_seat(const Peer& peer, std::size_t seats, Time now) {
    if (sessions.connected().size() < std::min(seats, settings.sessions)) return true;
    const auto ousted =
        who_gives_way(sessions, {&peer, 1, 1, 1, [](const Session&) { return std::size_t{1}; }});
    for (Session* session : ousted) {
      oust(*session,
           "the server is full, and this account has more than its share of the connections", now);
    }
    return !ousted.empty();
  }

  void refuse(ConnectionId connection, Failure failure) {
    host.send(connection, {.frame = std::move(failure)});
    host.close(connection);
  }

  void expel(Session& session, Failure failure, Time now) {
    end(session, now);
    refuse(session.connection, std::move(failure));
  }

  void oust(Session& session, std::string reason, Time now) {
    host.note_ousted(session.peer, reason);
    expel(session, {Cause::unavailable, std::move(reason)}, now);
  }

  // P4. Its retained locks and claims stay until its read lease ends (C12), and what is in the log
  // commits.
  void end(Session& session, Time now) {
    sessions.close(session);
    set_weight(session, 0);
    for (const auto& [account, count] : session.others_fences) fences.at(account) -= count;
    session.fenced = {};
    Adoptions::on_answer(session, std::numeric_limits<MessageNumber>::max());
    session.notices.adopted = std::vector<protocol::PageObjects>();
    for (const auto& [key, transaction] : std::exchange(session.transactions, {})) {
      if (transaction->phase != Transaction::Phase::logged) transactions.withdraw(*transaction, {});
    }
    session.readers.clear();
    claims.abandon(session.id, session.read_lease_end, now);
    watches.remove_all(session.id);
    departed.push_back(session.id);
  }

  void set_weight(Session& session, std::size_t bytes) {
    const std::size_t beyond = bytes - std::min(bytes, settings.session_share);
    weight += bytes - std::exchange(session.weight, bytes);
    drawn += beyond - std::exchange(session.drawn, beyond);
  }

  // The part that does not pass when its transactions end. The sizes are estimates.
  [[nodiscard]] std::size_t lasting_weight_of(const Session& session) const {
    const std::size_t entries =
        claims.ranges_of(session.id) + session.own_fences + session.logged.iterative_size();
    return entries * entry_weight;
  }

  [[nodiscard]] std::size_t weight_of(const Session& session) const {
    const std::size_t records =
        session.transactions.size() + session.readers.size() + session.unanswered;
    return lasting_weight_of(session) + session.lock_weight + records * record_weight;
  }

  [[nodiscard]] std::size_t room_alone() const {
    return settings.session_share + settings.session_pool;
  }

  // Brings a session within `room` if aborts can, as its end would leave its commits in doubt. The
  // oldest transactions stay, so that reruns cannot keep aborting each other.
  void abort_what_cannot_fit(const Session& session, std::size_t room) {
    std::size_t kept = weight_of(session);
    if (kept <= room) return;
    // A transaction has one record for itself, and one for its request.
    const std::size_t least = lasting_weight_of(session) + 2 * record_weight;
    std::vector<Transaction*> unlogged;
    for (const auto& [key, transaction] : session.transactions) {
      if (transaction->phase == Transaction::Phase::logged) continue;
      // Only a commit can fail for good with LimitExceeded, so this ends the session.
      if (transaction->commit_request == 0 && least + transaction->counted.weight > room_alone()) {
        return;
      }
      unlogged.push_back(transaction);
      kept -= transaction->counted.weight;
    }
    if (kept > room) return;
    std::ranges::sort(unlogged, {}, [](const Transaction* transaction) {
      return std::pair(transaction->born, transaction->id());
    });
    for (Transaction* transaction : unlogged) {
      const std::size_t bytes = transaction->counted.weight;
      if (kept + bytes <= room) {
        kept += bytes;
      } else if (least + bytes > room_alone()) {
        transactions.abort(*transaction, {Cause::limit_exceeded,
                                          "the server has no room for so many locks; split the "
                                          "transaction, or give the server more --memory"});
      } else {
        transactions.abort(*transaction, {Cause::unavailable,
                                          "other transactions or claims have taken the "
                                          "server's room for locks; run this one again"});
      }
    }
  }

  // S6: the limits on one session would add up to too much.
  void weigh(Session& session, Time now) {
    if (!session.open) return;
    // No other session's end would make more room than this.
    abort_what_cannot_fit(session, room_alone());
    set_weight(session, weight_of(session));
    if (drawn > settings.session_pool || weight > 2 * settings.session_pool) {
      // The others were weighed at their last messages, and their transactions may have ended.
      for (const auto& [connection, other] : sessions.connected()) {
        set_weight(*other, std::min(other->weight, weight_of(*other)));
      }
    }
    keep_within(session, drawn, settings.session_pool, &Session::drawn, now);
    // Nor may the shares add up to more than a second pool.
    keep_within(session, weight, 2 * settings.session_pool, &Session::weight, now);
  }

  void keep_within(Session& asker, std::size_t total, std::size_t limit, std::size_t Session::* use,
                   Time now) {
    if (total <= limit || !asker.open) return;
    std::size_t lacking = total - limit;
    auto chosen = who_gives_way(sessions, {&asker.peer, asker.*use, 0, lacking, use});
    if (chosen.empty()) chosen.push_back(&asker);
    for (Session* session : std::views::reverse(chosen)) {  // The greediest first.
      const std::size_t part = std::min(lacking, session->*use);
      const std::size_t room = session->weight - part;
      lacking -= part;
      abort_what_cannot_fit(*session, room);
      set_weight(*session, weight_of(*session));
      if (session->weight <= room) continue;
      oust(*session,
           "the server has no room for more locks, claims or requests; hold fewer at once", now);
    }
  }

  // So that one account's many views do not have another's expire.
  void tell_store_of_views(Time now) {
    if (now < next_census) return;
    next_census = now + census_interval;
    caches.visible().note_viewers(states_by_viewer(sessions));
  }

  void answer_status(Time now) {
    if (status_askers.empty() || now < next_report) return;
    const auto report = std::make_shared<const Report>(*this, now);
    const std::size_t bytes = report->weight();
    next_report = now + 1ms * static_cast<std::int64_t>(bytes / report_bytes_per_millisecond);
    for (const Asker asker : std::exchange(status_askers, {})) {
      sessions.reply(asker, protocol::Status{},
                     {.status = std::bind_front(&Report::to_json, report), .status_bytes = bytes});
    }
  }

  // C12: the client has stopped trusting its cache, so nobody need wait for it.
  void say_goodbye(Session& session, Time now) {
    session.read_lease_end = now;
    callbacks.on_answer(session, std::numeric_limits<MessageNumber>::max(), now);
    end(session, now);
    host.close(session.connection);
  }

  template <class Predicate>
  void expel_if(Predicate predicate, const Failure& failure, Time now) {
    std::vector<Session*> chosen;
    for (const auto& [connection, session] : sessions.connected()) {
      if (predicate(*session)) chosen.push_back(session);
    }
    for (Session* session : chosen) expel(*session, failure, now);
  }

  void expire_sessions(Time now) {
    Time oldest = now;
    const auto lapsed = [&](const Session& session) {
      if (now - session.heard >= settings.session_lease) return true;
      oldest = std::min(oldest, session.heard);
      return false;
    };
    expel_if(lapsed, {Cause::unavailable, "the session's lease ran out"}, now);
    next_expiry = std::max(oldest + settings.session_lease, now + settings.session_lease / 64);
  }

  void sweep(Time now) {
    next_sweep = now + sweep_interval;
    for (std::size_t budget = runs_per_sweep; !departed.empty(); departed.pop_front()) {
      const Session& session = *sessions.find(departed.front());
      next_sweep = std::max(next_sweep, session.read_lease_end);
      if (now < session.read_lease_end || !session.callbacks.empty() ||
          !copies.forget(session.id, budget))
        return;
      sessions.erase(departed.front());
    }
  }

  void settle(Time now) {
    run_transactions(*this, now);
    answer_status(now);
    sessions.send_urgent();
  }

  std::size_t weight = 0;  // The sums over the open sessions.
  std::size_t drawn = 0;
  Time next_report;
  Time next_census;
  bool halted = false;
  std::deque<SessionId> departed;
  Time next_expiry;
  Time next_sweep;
};

Core::Core(Settings settings, Store& store, Host& host, Time now)
    : state_(std::make_unique<State>(std::move(settings), store, host, now)) {}

Core::~Core() = default;

void Core::on_open(ConnectionId connection, Peer peer, const protocol::Hello& hello, Time now,
                   std::size_t seats) {
  State& core = *state_;
  if (core.halted) return core.host.close(connection);
  if (auto failure = core.refusal(hello)) return core.refuse(connection, std::move(*failure));
  if (!core.make_seat(peer, seats, now)) {
    return core.refuse(connection, server_full(seats < core.settings.sessions));
  }
  Session& session = core.sessions.open(connection, std::move(peer), hello.label, now);
  core.host.send(connection, {.frame = protocol::Welcome{core.sessions.witness(), session.id,
                                                         core.settings.read_lease,
                                                         core.settings.session_lease}});
  core.settle(now);
}

void Core::on_message(ConnectionId connection, protocol::ClientMessage message, Time now) {
  State& core = *state_;
  Session* session = core.sessions.on(connection);
  if (session == nullptr || core.halted) return;
  try {
    if (std::holds_alternative<protocol::Goodbye>(message.request)) {
      core.say_goodbye(*session, now);
    } else {
      dispatch(core, *session, std::move(message), now,
               [&core](Session& asker, Time at) { core.weigh(asker, at); });
      core.weigh(*session, now);
    }
  } catch (const Violation& violation) {
    core.expel(*session,
               {Cause::misuse, fmt::format("the client broke the protocol: {}", violation.what())},
               now);
  }
  if (const auto dismissal = std::exchange(core.dismissal, std::nullopt);
      dismissal && dismissal->session->open) {
    core.expel(*dismissal->session, {Cause::unavailable, dismissal->why}, now);
  }
  core.settle(now);
}

void Core::anticipate(ConnectionId connection, const protocol::ClientMessage& message) const {
  if (const Session* session = state_->sessions.on(connection)) warm_one(*session);
  warm_all(message.disclosure.anchored);
  warm_all(message.disclosure.ended);
  warm_all(message.disclosure.begun);
  if (const auto* fetch = std::get_if<protocol::Fetch>(&message.request)) warm_all(fetch->pages);
  if (const auto* commit = std::get_if<protocol::Commit>(&message.request)) {
    warm_all(commit->last_part.pages());
  }
  if (!message.disclosure.progress.empty()) warm_all(message.disclosure.progress.front().read);
}

void Core::on_heartbeat(ConnectionId connection, Time heard) {
  Session* session = state_->sessions.on(connection);
  if (session == nullptr) return;
  session->beating = true;
  session->heard = std::max(session->heard, heard);
}

void Core::on_close(ConnectionId connection, Time now) {
  Session* session = state_->sessions.on(connection);
  if (session == nullptr || state_->halted) return;
  state_->end(*session, now);
  state_->settle(now);
}

void Core::on_forced(Forced forced, Time now) {
  State& core = *state_;
  if (core.halted) return;
  core.sessions.set_witness(core.notary.attest(forced.state.commit()));
  const LogPosition through = forced.through;
  core.committer.on_forced(std::move(forced), now);
  core.account_changer.on_forced(through);
  core.tell_store_of_views(now);
  core.settle(now);
}

void Core::change_accounts(AccountRecord record, std::function<void(Admission)> done, Time now) {
  State& core = *state_;
  if (core.halted) return;
  const Admission admission = core.store.admit_accounts(record);
  if (admission != Admission::granted) return done(admission);
  std::vector<ConnectionId> ended;
  if (const auto* revoked = std::get_if<AccountRevoked>(&record.change)) {
    for (const auto& [connection, session] : core.sessions.connected()) {
      if (session->peer.account == revoked->name) ended.push_back(connection);
    }
  }
  for (const ConnectionId connection : ended) core.end(*core.sessions.on(connection), now);
  core.account_changer.begin(std::move(record), std::move(ended), std::move(done));
  core.settle(now);
}

void Core::on_timer(Time now) {
  State& core = *state_;
  if (core.halted) return;
  core.callbacks.on_timer(now);
  core.claims.on_timer(now);
  core.transactions.on_timer(now);
  if (now >= core.next_expiry) core.expire_sessions(now);
  if (now >= core.next_sweep) core.sweep(now);
  core.committer.on_timer(now);
  core.uploads.on_timer(now);
  core.watches.on_timer(now);
  core.settle(now);
}

std::shared_ptr<const Report> Core::report(Time now) const {
  return std::make_shared<Report>(*state_, now);
}

Time Core::next_timer() const {
  const State& core = *state_;
  if (core.halted) return never;
  return std::min({core.callbacks.next_timer(), core.transactions.next_timer(),
                   core.committer.next_timer(), core.uploads.next_timer(),
                   core.watches.next_timer(), core.claims.next_timer(),
                   core.status_askers.empty() ? never : core.next_report, core.next_expiry,
                   core.departed.empty() ? never : core.next_sweep});
}

}  // namespace strake::core
