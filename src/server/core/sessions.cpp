#include "core/sessions.hpp"

#include <fmt/format.h>

#include "model/limits.hpp"

namespace strake::core {

std::string describe(const Session& session, const std::string& label) {
  const std::string& shown = label.empty() ? session.label : label;
  if (shown.empty()) return session.peer.account;
  return fmt::format("{} ({:?})", session.peer.account, shown);
}

Session& Sessions::open(ConnectionId connection, Peer peer, std::string label, Time now) {
  auto& session = sessions_[++last_id_];
  session = std::make_unique<Session>(Session{.id = last_id_,
                                              .connection = connection,
                                              .peer = std::move(peer),
                                              .label = std::move(label),
                                              .heard = now,
                                              .read_lease_end = now});
  session->round_trip = RoundTrip(now);
  connected_[connection] = session.get();
  by_account_[{session->peer.role, session->peer.account}].insert(session.get());
  return *session;
}

void Sessions::close(Session& session) {
  session.open = false;
  connected_.erase(session.connection);
  const auto account = by_account_.find({session.peer.role, session.peer.account});
  account->second.erase(&session);
  if (account->second.empty()) by_account_.erase(account);
}

Session* Sessions::identify(Session& session, std::uint64_t secret) {
  session.identity = secret;
  Session*& newest = identified_[{secret, session.peer.account}];
  if (newest != nullptr && newest->id > session.id) return &session;
  return std::exchange(newest, &session);
}

void Sessions::erase(SessionId id) {
  if (const Session* session = find(id); session != nullptr && session->identity) {
    const auto entry = identified_.find({*session->identity, session->peer.account});
    if (entry != identified_.end() && entry->second == session) identified_.erase(entry);
  }
  sessions_.erase(id);
}

Session* Sessions::find(SessionId id) const {
  const auto* found = find_in(sessions_, id);
  return found != nullptr ? found->get() : nullptr;
}

Session* Sessions::on(ConnectionId connection) const {
  const auto* found = find_in(connected_, connection);
  return found != nullptr ? *found : nullptr;
}

void Sessions::reply(Asker asker, protocol::Reply reply, Outgoing&& rest) {
  Session* session = find(asker.session);
  if (session == nullptr) return;
  --session->unanswered;
  send(*session, asker.request, std::move(reply), std::move(rest));
}

void Sessions::send_urgent() {
  for (const SessionId id : urgent_) {
    Session* session = find(id);
    if (session != nullptr && (session->notices.answer || !session->notices.losses.empty())) {
      notify(*session);
    }
  }
  urgent_.clear();
}

void Sessions::send(Session& session, MessageNumber reply_to, protocol::Reply reply,
                    Outgoing&& rest) {
  if (!session.open) return;
  if (session.has_news) collect_(session);
  ++session.sent;
  ++messages_sent_;
  rest.room = limits::reply_bytes;
  rest.frame = protocol::ServerMessage{.seen = session.received,
                                       .visible = visible_,
                                       .witness = witness_,
                                       .renewed = session.renewed,
                                       .notices = std::exchange(session.notices, {}),
                                       .reply_to = reply_to,
                                       .reply = std::move(reply)};
  host_.send(session.connection, std::move(rest));
}

}  // namespace strake::core
