#include "base/probe.hpp"
#include "core/requests/requests.hpp"

namespace strake::core {

void answer(const Exchange& exchange, protocol::Ping /*ping*/) { exchange.reply(protocol::Done{}); }

void answer(const Exchange& exchange, protocol::Identify identify) {
  const auto& [core, session, requester, now] = exchange;
  require(!session.identity, "it names itself twice");
  if (Session* superseded = core.sessions.identify(session, identify.secret)) {
    core.claims.release_all(superseded->id);
    core.dismissal = {superseded, "its client has connected again"};
  }
  exchange.reply(protocol::Done{});
}

void answer(const Exchange& exchange, const protocol::JoinSnapshot& join) {
  const auto& [core, session, requester, now] = exchange;
  exchange.require_new(join.key);
  if (join.name.history != core.store.history()) {
    return exchange.reply(Failure{Cause::history_discarded,
                                  "that snapshot token is from another database, or from before a "
                                  "restore; connect to the server that it came from"});
  }
  const Session* owner = join.name.epoch == core.store.epochs().back().id
                             ? core.sessions.find(join.name.session)
                             : nullptr;
  const auto state = owner != nullptr ? owner->mailbox().view(join.name.view) : std::nullopt;
  if (!state || state->commit() != join.name.commit || state->expired()) {
    return exchange.reply(
        Failure{Cause::snapshot_expired,
                "the view that shared this snapshot has ended or expired; share a new "
                "one, and keep it open while others use its token"});
  }
  probe<"snapshot joined">();
  session.mailbox().open_view(join.key, {*state, now, session.rights});
  exchange.reply(protocol::Done{});
}

void answer(const Exchange& exchange, protocol::AskStatus /*ask*/) {
  const auto& [core, session, requester, now] = exchange;
  core.status_requesters.push_back(requester);
}

void answer(const Exchange& exchange, protocol::End end) {
  const auto& [core, session, requester, now] = exchange;
  if (!exchange.is_administrator()) return exchange.reply(only_administrators());
  Session* target = core.sessions.find(end.session);
  if (target == nullptr || !target->open || target == &session ||
      (end.snapshot && !target->mailbox().close_view(*end.snapshot))) {
    return exchange.reply(
        Failure{Cause::not_found, "it is not open; `strake status` shows those that are"});
  }
  if (end.snapshot) {
    target->mailbox().post(protocol::Loss{
        *end.snapshot, {Cause::snapshot_expired, "an administrator ended the view's snapshot"}});
    core.sessions.wake(*target);
  } else {
    const char* const why = "an administrator ended the session";
    target->mailbox().end_views_of_revisions({Cause::snapshot_expired, why});
    core.dismissal = {target, why};
  }
  exchange.reply(protocol::Done{});
}

}  // namespace strake::core
