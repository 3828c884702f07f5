#include "core/core.hpp"

#include <algorithm>
#include <atomic>
#include <deque>
#include <limits>
#include <ranges>

#include <fmt/format.h>

#include "base/probe.hpp"
#include "core/dispatch.hpp"
#include "core/requests/requests.hpp"
#include "core/rights/change_of_rights.hpp"
#include "core/runner.hpp"
#include "core/sessions/proofs.hpp"
#include "core/sessions/shares.hpp"
#include "core/status.hpp"
#include "store/commit/log_tail.hpp"
#include "store/replica/followed_log.hpp"

namespace strake::core {
namespace {

// The core replaces it while other threads format it. GCC 12's atomic shared_ptr unlocks a load
// with no ordering, which is a data race.
class NewestReport {
 public:
  void store(std::shared_ptr<const Report> report) {
    const Latched latched(latch_);
    report_.swap(report);
  }
  [[nodiscard]] std::shared_ptr<const Report> load() {
    const Latched latched(latch_);
    return report_;
  }

 private:
  Latch latch_;
  std::shared_ptr<const Report> report_ STRAKE_GUARDED_BY(latch_);
};

// Sessions that have left are forgotten in steps this small and this close together.
constexpr std::size_t runs_per_sweep = 512;
constexpr Duration sweep_interval = 1ms;
constexpr Duration census_interval = 1s;

constexpr std::size_t entry_weight = 64;
constexpr std::size_t record_weight = 2048;

// After a long report, requests for the status wait for one that they share.
constexpr std::size_t report_bytes_per_millisecond = 32 * limits::kib;

Failure old_disk() { return {Cause::unavailable, "the server is on an old disk and has stopped"}; }

}  // namespace

Failure server_full(bool of_files) {
  return {Cause::unavailable, of_files ? "the server has as many clients as its limit on open "
                                         "files allows; try again later, or raise that limit"
                                       : "the server has all the connections it can take"};
}

// The lives of sessions, from their Hello until they are forgotten.
struct Core::State : Parts {
  using Parts::Parts;

  std::optional<Failure> refusal(const protocol::Hello& hello, Time now) {
    if (hello.label.size() > limits::label) {
      return Failure{Cause::limit_exceeded,
                     fmt::format("a label may be {} bytes long", limits::label)};
    }
    if (!hello.witness) return std::nullopt;
    const std::optional<Currency> verdict = publisher.judge(hello);
    if (!verdict) return Failure{Cause::denied, "the client's record of this server is forged"};
    // A client passes over an unrelated server by itself.
    if (verdict == Currency::current || verdict == Currency::unrelated) return std::nullopt;
    if (settings.on_standby) {  // The client goes on to the primary, which judges for itself.
      return Failure{Cause::unavailable, "this standby lacks a commit that the client has seen"};
    }
    probe<"old disk found out">();
    halted = true;
    replaced = verdict == Currency::replaced;
    const protocol::SignedLineage& seen = hello.lineage;
    halt = replaced
               ? why_replaced(settings.lineage, {seen.lineage, {}, seen.from_serving_quorum})
               : fmt::format(
                     "a client has seen commit {} of epoch {:016x}, which this database lacks: it "
                     "is on an "
                     "old disk. Serve the current one, or restore a backup to start a new history",
                     hello.witness->commit, hello.witness->commit_epoch);
    expel_if([](const Session& /*any*/) { return true; }, old_disk(), now);
    return old_disk();
  }

  // Says whether there is a seat for the newcomer, which a greedier account may have to give up.
  bool make_seat(const Peer& peer, std::size_t seats, Time now) {
    if (sessions.connected().size() < std::min(seats, settings.sessions)) return true;
    const auto chosen =
        who_gives_way(sessions, {&peer, 1, 1, 1, [](const Session&) { return std::size_t{1}; }});
    for (Session* session : chosen) {
      oust(*session,
           "the server is full, and this account has more than its share of the connections", now);
    }
    return !chosen.empty();
  }

  void expel(Session& session, std::optional<Failure> farewell, Time now) {
    end(session, now);
    sessions.hang_up(session.mailbox(), session.responder, std::move(farewell));
  }

  void oust(Session& session, std::string reason, Time now) {
    ousted.push_back({session.peer, reason});
    expel(session, Failure{Cause::unavailable, std::move(reason)}, now);
  }

  // A session must hear of its commit before any later news, so the reply cannot be held back.
  void leave_in_doubt_what_the_archive_lacks(const Forced& forced, Time now) {
    const CommitNumber confirmable = store.tail().last_confirmable();
    if (forced.state.commit() <= confirmable) return;
    for (const SessionId id : committer.authors(confirmable, forced)) {
      if (Session* author = open_session(id)) {
        expel(*author, Failure{Cause::unavailable, "the archive has not taken its commit"}, now);
      }
    }
  }

  // P4. Its retained locks and claims stay until its read lease ends (C12), and what is in the log
  // commits.
  void end(Session& session, Time now) {
    sessions.close(session);
    set_weight(session, 0);
    for (const auto& [account, count] : session.others_fences) fences.at(account) -= count;
    session.fenced = {};
    Adoptions::on_answer(session, std::numeric_limits<MessageNumber>::max());
    bool committing = false;
    for (const auto& [key, transaction] : std::exchange(session.transactions, {})) {
      if (transaction->phase == Transaction::Phase::logged) {
        committing = true;
      } else {
        transactions.withdraw(*transaction, {});
      }
    }
    claims.abandon(session.id, session.mailbox().summary().read_lease_end, now);
    watches.remove_all(session.id);
    occupancy.on_session_end(session.id);
    if (!committing) return departed.push_back(session.id);
    // Watchers are yet to be told whose the commit was.
    committer.when_forced([this, id = session.id] { departed.push_back(id); },
                          [&](const Transaction& writer) { return writer.session == session.id; });
  }

  void set_weight(Session& session, std::size_t bytes) {
    const std::size_t beyond = bytes - std::min(bytes, settings.session_share);
    weight += bytes - std::exchange(session.weight, bytes);
    drawn += beyond - std::exchange(session.drawn, beyond);
  }

  // The part that does not pass when its transactions end. The sizes are estimates.
  [[nodiscard]] std::size_t lasting_weight_of(const Session& session) const {
    const std::size_t entries =
        claims.ranges_of(session.id) + session.own_fences + session.logged.runs();
    return entries * entry_weight;
  }

  [[nodiscard]] std::size_t weight_of(const Session& session) const {
    const std::size_t records = session.transactions.size() + session.mailbox().summary().records;
    return lasting_weight_of(session) + session.lock_weight + records * record_weight;
  }

  [[nodiscard]] static std::size_t abortable_weight_of(const Session& session) {
    std::size_t sum = 0;
    for (const auto& [key, transaction] : session.transactions) {
      if (transaction->phase != Transaction::Phase::logged) sum += transaction->counted.weight;
    }
    return sum;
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
    std::size_t bytes = weight_of(session);
    if (bytes > room_alone()) {  // No other session's end would make more room than this.
      abort_what_cannot_fit(session, room_alone());
      bytes = weight_of(session);
    }
    set_weight(session, bytes);
    if (drawn <= settings.session_pool && weight <= 2 * settings.session_pool) return;
    // The others were weighed at their last messages, and their transactions may have ended.
    for (const auto& [id, other] : sessions.connected()) {
      set_weight(*other, std::min(other->weight, weight_of(*other)));
    }
    keep_within(session, drawn, settings.session_pool, &Session::drawn, now);
    // Nor may the shares add up to more than a second pool.
    keep_within(session, weight, 2 * settings.session_pool, &Session::weight, now);
  }

  void keep_within(Session& requester, std::size_t total, std::size_t limit,
                   std::size_t Session::* use, Time now) {
    if (total <= limit || !requester.open) return;
    std::size_t lacking = total - limit;
    Shortage shortage{&requester.peer, requester.*use, 0, lacking, use};
    shortage.frees = [use](const Session& one) {
      return std::min(one.*use, abortable_weight_of(one));
    };
    auto chosen = who_gives_way(sessions, shortage);
    if (chosen.empty()) {  // Aborts alone will not do.
      shortage.frees = use;
      chosen = who_gives_way(sessions, shortage);
    }
    if (chosen.empty()) chosen.push_back(&requester);
    for (Session* session : std::views::reverse(chosen)) {  // The greediest first.
      const std::size_t part = std::min(lacking, shortage.frees(*session));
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
    visible.pin().note_viewers(states_by_viewer(sessions));
  }

  void answer_status(Time now) {
    if (status_requesters.empty() || now < next_report) return;
    auto report = std::make_shared<const Report>(*this, now);
    next_report =
        now + 1ms * static_cast<std::int64_t>(report->weight() / report_bytes_per_millisecond);
    // Earlier requesters who are yet to be answered get this one too, so unread reports do not pile
    // up.
    auto newest = newest_report.lock();
    if (!newest) newest_report = newest = std::make_shared<NewestReport>();
    newest->store(std::move(report));
    for (const Requester requester : std::exchange(status_requesters, {})) {
      sessions.reply_to_inquiry(
          requester,
          [newest](Store& store, HostServices* host_services) {
            const HostReport host =
                host_services != nullptr ? host_services->report() : HostReport{};
            return protocol::Status{newest->load()->to_json(store.status(), host)};
          },
          /*weight=*/0);
    }
  }

  // C12: the client has stopped trusting its cache, so nobody need wait for it.
  void say_goodbye(Session& session, Time now) {
    session.mailbox().end_read_lease(now);
    callbacks.on_answer(session, std::numeric_limits<MessageNumber>::max(), now);
    expel(session, std::nullopt, now);
  }

  template <class Predicate>
  void expel_if(Predicate predicate, const Failure& failure, Time now) {
    std::vector<Session*> chosen;
    for (const auto& [id, session] : sessions.connected()) {
      if (predicate(*session)) chosen.push_back(session);
    }
    for (Session* session : chosen) expel(*session, failure, now);
  }

  void expire_sessions(Time now) {
    Time oldest = now;
    const auto lapsed = [&](const Session& session) {
      const Time heard = session.mailbox().summary().heard;
      if (now - heard >= settings.session_lease) return true;
      oldest = std::min(oldest, heard);
      return false;
    };
    expel_if(lapsed, {Cause::unavailable, "the session's lease ran out"}, now);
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

  void settle(Time now) {
    run_transactions(*this, now);
    answer_status(now);
    if (settings.inspect) settings.inspect(*this, now);
  }

  [[nodiscard]] Session* open_session(SessionId id) const {
    Session* const* found = find_in(sessions.connected(), id);
    return found != nullptr ? *found : nullptr;
  }

  [[nodiscard]] Time next_timer() const {
    if (halted) return never;
    return std::min({callbacks.next_timer(), transactions.next_timer(), committer.next_timer(),
                     admission.next_timer(), watches.next_timer(), claims.next_timer(),
                     verdicts.next_timer(), status_requesters.empty() ? never : next_report,
                     next_expiry, departed.empty() ? never : next_sweep});
  }

  std::size_t weight = 0;  // The sums over the open sessions.
  std::size_t drawn = 0;
  std::weak_ptr<NewestReport> newest_report;  // Kept by the replies that are yet to be made.
  Time next_report;
  Time next_census;
  bool halted = false;
  bool replaced = false;
  std::optional<std::string> halt;  // Until the host is told.
  std::vector<Ousted> ousted;       // Likewise.
  std::deque<SessionId> departed;
  Time next_expiry;
  Time next_sweep;
};

Core::Core(Settings settings, Store& store, coherence::VisibleState& visible,
           coherence::CopyTable& copies, Time now)
    : state_(std::make_unique<State>(std::move(settings), store, visible, copies, now)) {}

Core::~Core() = default;

std::variant<Core::Admitted, Failure> Core::on_open(Peer peer, const protocol::Hello& hello,
                                                    std::weak_ptr<Responder> responder, Time now,
                                                    std::size_t seats) {
  State& core = *state_;
  if (core.halted) return old_disk();
  if (core.settings.on_standby) {
    check(hello.prefers_standby, "a standby opens only sessions that only read");
    core.publisher.catch_up();
  }
  if (auto failure = core.refusal(hello, now)) return std::move(*failure);
  if (!core.make_seat(peer, seats, now)) return server_full(seats < core.settings.sessions);
  Session& session = core.sessions.open(std::move(peer), hello, std::move(responder), now);
  std::optional<std::uint64_t> limited_tag;
  if (!reads_everything(session.peer.role)) {
    session.rights = core.authority.rights_of(session.peer.account);
    session.mailbox().set_rights(session.rights);
    limited_tag = session.rights->tag();
  }
  core.settle(now);
  // A standby numbers its sessions by itself, so their keys would be those of the primary's.
  const sequences::Key id_key =
      session.only_reads ? sequences::Key() : core.store.id_key(session.id);
  // An old disk that is served again gives its commits' numbers to others, in another epoch.
  const auto& cached = hello.cached;
  const bool has_cached_state =
      cached && cached->history == core.store.history() &&
      cached->commit <= core.publisher.witness().commit &&
      cached->commit_epoch == epoch_of(cached->commit, core.store.epochs());
  return Admitted{
      {core.publisher.witness(), session.id, core.settings.read_lease, core.settings.session_lease,
       id_key, protocol::Release::own(), limited_tag, core.settings.on_standby, has_cached_state},
      session.holder};
}

void Core::on_message(SessionId id, MessageNumber number, protocol::ClientMessage& message,
                      Time now) {
  State& core = *state_;
  Session* session = core.open_session(id);
  if (session == nullptr) return;
  session->summary = session->mailbox().summary();
  if (std::holds_alternative<protocol::Goodbye>(message.request)) {
    core.say_goodbye(*session, now);
  } else {
    dispatch(core, *session, number, message, now,
             [&core](Session& requester, Time at) { core.weigh(requester, at); });
    core.watches.send_news(id);
    core.weigh(*session, now);
  }
  if (const auto dismissal = std::exchange(core.dismissal, std::nullopt);
      dismissal && dismissal->session->open) {
    core.expel(*dismissal->session, Failure{Cause::unavailable, dismissal->why}, now);
  }
  core.settle(now);
}

void Core::note_queueing(Duration waited) {
  state_->traffic.core_waits.add(waited);
  state_->admission.seats.note_queueing(waited);
}

void Core::on_violation(SessionId id, const Violation& violation, Time now) {
  Session* session = state_->open_session(id);
  if (session == nullptr) return;
  state_->expel(
      *session,
      Failure{Cause::misuse, fmt::format("the client broke the protocol: {}", violation.what())},
      now);
  state_->settle(now);
}

void Core::on_close(SessionId id, Time now) {
  Session* session = state_->open_session(id);
  if (session == nullptr) return;
  state_->expel(*session, std::nullopt, now);
  state_->settle(now);
}

void Core::on_forced(Forced forced, Time now) {
  State& core = *state_;
  if (core.halted) return;
  const LogPosition through = forced.through;
  core.leave_in_doubt_what_the_archive_lacks(forced, now);
  core.committer.on_forced(std::move(forced), now);
  core.account_changer.on_forced(through);
  core.tell_store_of_views(now);
  // Those that now get the freed locks may have queues behind them, so their replies go first.
  core.sessions.wake_first([&] { core.settle(now); });
}

void Core::change_accounts(AccountRecord record, std::function<void(Admission)> done, Time now) {
  State& core = *state_;
  if (core.halted) return;
  const Admission admission = core.store.admit_accounts(record);
  if (admission != Admission::granted) return done(admission);
  auto [losers, ended] = change_rights(core, record, now);
  for (Session* session : ended) core.end(*session, now);
  core.account_changer.begin(std::move(record), std::move(losers), ended, std::move(done));
  core.settle(now);
}

void Core::on_followed(const Followed& followed, Time now) {
  State& core = *state_;
  for (const auto& [index, extent] : followed.extents) core.space.follow(index, extent);
  for (const AccountRecord& record : followed.accounts) {
    if (core.authority.has_taken(record)) continue;
    for (Session* session : change_rights(core, record, now).sessions)
      core.expel(*session, farewell_for(record), now);
  }
  core.settle(now);
}

void Core::show(Snapshot state) const { state_->publisher.show(std::move(state)); }

void Core::on_timer(Time now) {
  State& core = *state_;
  if (core.halted) return;
  core.callbacks.on_timer(now);
  core.claims.on_timer(now);
  core.transactions.on_timer(now);
  if (now >= core.next_expiry) core.expire_sessions(now);
  if (now >= core.next_sweep) core.sweep(now);
  core.committer.on_timer(now);
  core.verdicts.on_timer(now);
  core.admission.arrival.on_timer(now);
  core.watches.on_timer(now);
  if (core.settings.on_standby) core.tell_store_of_views(now);
  if (Session* dropper = drop_expired_revision(core, now)) core.expel(*dropper, std::nullopt, now);
  core.settle(now);
}

std::shared_ptr<const Report> Core::report(Time now) const {
  return std::make_shared<Report>(*state_, now, Report::Detail::totals);
}

Core::Effects Core::take_effects() {
  State& core = *state_;
  return {.woken = core.sessions.take_woken(),
          .flush = core.committer.take_appended(),
          .halt = std::exchange(core.halt, std::nullopt),
          .replaced = core.replaced,
          .timer = core.next_timer(),
          .slow_commit = core.committer.take_slow_commit(),
          .ousted = std::exchange(core.ousted, {}),
          .spent = core.transactions.take_spent()};
}

const std::atomic<PageId>& Core::page_limit() const { return state_->space.page_limit(); }

Notifier& Core::notifier() const { return state_->publisher.notifier(); }

CatalogueNames& Core::names() const { return state_->authority.names(); }

Traffic& Core::traffic() const { return state_->traffic; }

}  // namespace strake::core
