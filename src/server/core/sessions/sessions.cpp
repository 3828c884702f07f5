#include "core/sessions/sessions.hpp"

#include <fmt/format.h>

namespace strake::core {

std::string describe(const Session& session, const std::string& label) {
  const std::string& shown = label.empty() ? session.label : label;
  if (shown.empty()) return session.peer.account;
  return fmt::format("{} ({:?})", session.peer.account, shown);
}

Session& Sessions::open(Peer peer, const protocol::Hello& hello, std::weak_ptr<Responder> responder,
                        Time now) {
  auto& session = sessions_[++last_id_];
  auto holder = std::make_shared<coherence::Holder>(last_id_, peer.role, visible_, limits_, now);
  session = std::make_unique<Session>(Session{.id = last_id_,
                                              .peer = std::move(peer),
                                              .label = hello.label,
                                              .release = hello.release,
                                              .holder = std::move(holder),
                                              .responder = std::move(responder),
                                              .only_reads = hello.prefers_standby});
  connected_[last_id_] = session.get();
  by_account_[{session->peer.role, session->peer.account}].insert(session.get());
  return *session;
}

void Sessions::close(Session& session) {
  session.open = false;
  session.mailbox().silence();
  connected_.erase(session.id);
  const auto account = by_account_.find({session.peer.role, session.peer.account});
  account->second.erase(&session);
  if (account->second.empty()) by_account_.erase(account);
}

void Sessions::hang_up(Mailbox& mailbox, std::weak_ptr<Responder> responder,
                       std::optional<Failure> farewell) {
  mailbox.close(std::move(farewell));
  woken_.push_back(std::move(responder));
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

std::string Sessions::name(SessionId id, const std::string& label) const {
  const Session* session = find(id);
  return session != nullptr ? describe(*session, label) : "a client that has left";
}

void Sessions::reply(Requester requester, protocol::Reply reply) {
  if (const Session* session = find(requester.session)) {
    session->mailbox().post(requester.request, std::move(reply));
    wake(*session);
  }
}

void Sessions::reply_with(Requester requester, coherence::Gathering gathering) {
  post(requester.session, {.request = requester.request, .work = std::move(gathering)});
}

void Sessions::reply_with(Requester requester, coherence::ReplyMaker reply_maker,
                          std::size_t weight) {
  post(requester.session,
       {.request = requester.request, .work = std::move(reply_maker), .weight = weight});
}

void Sessions::reply_in_bulk(Requester requester, coherence::ReplyMaker reply_maker,
                             std::size_t weight) {
  post(requester.session, {.request = requester.request,
                           .work = std::move(reply_maker),
                           .bulk = true,
                           .weight = weight});
}

void Sessions::reply_to_inquiry(Requester requester, coherence::ReplyMaker reply_maker,
                                std::size_t weight) {
  post(requester.session, {.request = requester.request,
                           .work = std::move(reply_maker),
                           .inquiry = true,
                           .weight = weight});
}

void Sessions::post(SessionId id, coherence::PendingReply pending_reply) {
  if (const Session* session = find(id)) {
    session->mailbox().post(std::move(pending_reply));
    wake(*session);
  }
}

void Sessions::wake(const Session& session) {
  if (session.open && std::exchange(last_woken_, session.id) != session.id) {
    woken_.push_back(session.responder);
  }
}

Sessions::Woken Sessions::take_woken() {
  last_woken_ = 0;
  return std::exchange(woken_, {});
}

}  // namespace strake::core
