#include "serving/service.hpp"

#include "coherence/warm.hpp"
#include "core/parts.hpp"
#include "serving/confirmations.hpp"
#include "serving/core_gate.hpp"
#include "serving/descent.hpp"

namespace strake::serving {
namespace {

void check_limits(const protocol::Fetch& fetch) {
  coherence::require(fetch.pages.size() <= limits::pages_per_fetch &&
                         fetch.upkeep.size() <= limits::upkeep_per_fetch &&
                         fetch.with_redo.size() <= limits::neighbourhoods_per_fetch,
                     "a fetch names too many pages");
  coherence::require(std::max(fetch.follow_bytes, fetch.reach_bytes) <= limits::follow_bytes &&
                         fetch.leads.size() + fetch.siblings.size() <= limits::leads_per_fetch &&
                         fetch.seeks.size() <= limits::seeks_per_fetch,
                     "a fetch follows too far");
  coherence::require(fetch.aims_at_leaf()
                         ? fetch.pages.size() == 2 * fetch.descent.value().count()
                         : !fetch.descent || fetch.descent->keys <= limits::excerpt_keys,
                     "a descent asks for too much or too little");
}

}  // namespace

class Service::State {
 public:
  State(const core::Settings& settings, Store& store, Host& host, core::HostServices* host_services)
      : copies_(store, settings.on_standby ? 0 : settings.tracked_runs,
                settings.neighbourhood_unrest),
        core_(settings, store, visible_, copies_, host.now()),
        gate_(core_, host, host_services),
        images_{settings.waiting_image_bytes},
        dependencies_{store,   host,    host_services, copies_, core_.traffic(), core_.page_limit(),
                      images_, packing_} {
    if (!settings.on_standby) return;
    confirmations_.emplace(
        visible_commit(), [&host] { host.ask_primary(); },
        [this](Snapshot state) { core_.show(std::move(state)); });
  }

  [[nodiscard]] const Dependencies& dependencies() const { return dependencies_; }
  // Null unless it is on a standby. That hears of no commit's pages, and so tracks no copies.
  [[nodiscard]] Confirmations* confirmations() {
    return confirmations_ ? &*confirmations_ : nullptr;
  }
  [[nodiscard]] CommitNumber visible_commit() const { return visible_.heading().commit; }
  [[nodiscard]] CoreGate& gate() { return gate_; }
  [[nodiscard]] core::CatalogueNames& names() const { return core_.names(); }

  void post_notices_ahead() { core_.notifier().post_ahead(dependencies_.host.now()); }
  // N1: this comes before the core makes the state visible.
  void post_notices(const Snapshot& durable) {
    core_.notifier().post_through(durable.commit(), dependencies_.host.now());
  }

  // N7: anchors, then the core, then evictions. Says whether it needs the core. Throws Violation.
  bool take(Session& session, protocol::ClientMessage& message, bool holds_view) {
    coherence::Holder& holder = session.holder();
    auto* fetch = std::get_if<protocol::Fetch>(&message.request);
    if (fetch != nullptr) check_limits(*fetch);
    auto arrival = holder.mailbox.arrive(message, dependencies_.host.now());
    if (!arrival) return false;
    if (fetch != nullptr && fetch->aims_at_leaf()) {
      const Snapshot state = visible_.pin();
      const auto rights = holder.mailbox.rights();
      PageSource source(dependencies_.store, rights.get(), state, false, nullptr);
      aim_at_leaf(source, *fetch);
    }
    if (auto& view = arrival->view; view && (holds_view || !arrival->for_core)) {
      coherence::PendingReply reply{arrival->number,
                                    std::move(*view).gathering_for(std::move(*fetch))};
      holds_view ? session.hold_view(std::move(reply)) : holder.mailbox.post(std::move(reply));
      message.request = std::monostate();
    }
    const bool is_ping = std::holds_alternative<protocol::Ping>(message.request);
    const bool is_bare = std::holds_alternative<std::monostate>(message.request);
    if (arrival->for_core || !(is_ping || is_bare)) {
      gate_.submit(session, arrival->number, std::move(message));
      return true;
    }
    if (is_ping) holder.mailbox.post(arrival->number, protocol::Done{});
    session.finish_message(arrival->number, message.disclosure);
    return false;
  }

 private:
  coherence::VisibleState visible_;
  coherence::CopyTable copies_;
  core::Core core_;
  CoreGate gate_;
  ImageRoom images_;
  PackingBudget packing_;
  alignas(64) const Dependencies dependencies_;
  std::optional<Confirmations> confirmations_;
};

Service::Service(core::Settings settings, Store& store, Host& host,
                 core::HostServices* host_services)
    : state_(std::make_unique<State>(settings, store, host, host_services)) {}

Service::~Service() = default;

std::shared_ptr<Session> Service::on_open(std::shared_ptr<Transport> transport, core::Peer peer,
                                          const protocol::Hello& hello, std::size_t seats) {
  auto session = std::make_shared<Session>(state_->dependencies(), transport);
  std::variant<core::Core::Admitted, protocol::Failure> decision;
  state_->gate().visit(
      [&](core::Core& core, Time now) {
        decision = core.on_open(std::move(peer), hello, session, now, seats);
      },
      session.get());
  if (const auto* failure = std::get_if<protocol::Failure>(&decision)) {
    transport->send(*failure);
    transport->close();
    return nullptr;
  }
  auto& [welcome, holder] = std::get<core::Core::Admitted>(decision);
  session->welcome(std::move(holder), welcome);
  session->respond();  // It may have been ended already.
  return session;
}

void Service::on_message(Session& session, protocol::ClientMessage message, bool holds_view) {
  state_->dependencies().traffic.messages_received.fetch_add(1, std::memory_order_relaxed);
  if (const Confirmations* confirmations = state_->confirmations()) {
    check(confirmations->cover(std::exchange(session.next_arrived(), never)),
          "a standby acts on a message only once the primary has confirmed its state");
  }
  bool for_core = false;
  try {
    for_core = state_->take(session, message, holds_view);
  } catch (const coherence::Violation& violation) {
    state_->gate().visit(
        [&](core::Core& core, Time now) { core.on_violation(session.holder().id, violation, now); },
        &session);
  }
  session.respond();
  for_core ? state_->post_notices_ahead() : state_->gate().help();
}

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): a session is opaque to the host.
void Service::respond(Session& session) { session.respond(); }

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): likewise.
bool Service::start_held_view(Session& session) { return session.start_held_view(); }

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): likewise.
void Service::show_life(Session& session) { session.show_life(); }

void Service::warm(const Session& session) {
  coherence::warm_to_write(coherence::hint_of(&session), sizeof session);
  coherence::warm_to_write(coherence::hint_of(&session.holder()), sizeof session.holder());
}

void Service::on_close(Session& session) {
  state_->gate().visit([&](core::Core& core, Time now) { core.on_close(session.holder().id, now); },
                       &session);
  session.respond();
}

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): likewise.
bool Service::is_ready_for(Session& session) { return session.is_ready(); }

bool Service::may_act_on_next(Session& session) {
  Confirmations* const confirmations = state_->confirmations();
  if (confirmations == nullptr) return true;
  Time& arrived = session.next_arrived();
  if (arrived == never) {
    arrived = state_->dependencies().host.now();
    confirmations->await(arrived, [waiting = session.shared_from_this()] { waiting->resume(); });
  }
  return confirmations->cover(arrived);
}

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): likewise.
void Service::on_heartbeat(Session& session, Time heard) {
  session.holder().mailbox.note_heartbeat(heard);
}

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): likewise.
std::size_t Service::waiting_bytes(Session& session) {
  return session.holder().mailbox.waiting_bytes() + session.held_bytes();
}

bool Service::has_read_lease(Session& session, Time now) {
  return now < session.holder().mailbox.summary().read_lease_end;
}

void Service::on_forced(Forced forced) {
  state_->post_notices(forced.state);
  if (forced.leading_parts.empty()) return state_->gate().submit(std::move(forced));
  // A log that is being flushed must find the next parts there when this returns.
  state_->gate().visit([&](core::Core& core, Time now) { core.on_forced(std::move(forced), now); });
}

void Service::change_accounts(AccountRecord record, std::function<void(Admission)> done) {
  state_->gate().visit([&](core::Core& core, Time now) {
    core.change_accounts(std::move(record), std::move(done), now);
  });
}

void Service::on_followed(Followed followed) {
  if (!followed.extents.empty() || !followed.accounts.empty()) {
    state_->gate().visit([&](core::Core& core, Time now) { core.on_followed(followed, now); });
  }
  confirmations().on_followed(std::move(followed.states), followed.log_end);
}

Confirmations& Service::confirmations() {
  check(state_->confirmations() != nullptr, "only a standby's service awaits confirmations");
  return *state_->confirmations();
}

CommitNumber Service::visible_commit() const { return state_->visible_commit(); }

core::CatalogueNames& Service::names() { return state_->names(); }

Time Service::on_timer() {
  return state_->gate().visit([](core::Core& core, Time now) { core.on_timer(now); });
}

std::shared_ptr<const core::Report> Service::report() {
  std::shared_ptr<const core::Report> report;
  state_->gate().visit([&](core::Core& core, Time now) { report = core.report(now); });
  return report;
}

}  // namespace strake::serving
