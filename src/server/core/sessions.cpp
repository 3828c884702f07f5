#include "core/sessions.hpp"

#include <fmt/format.h>

namespace strake::core {

std::string describe(const Session& session, const std::string& label) {
  const std::string& shown = label.empty() ? session.label : label;
  if (shown.empty()) return session.peer.account;
  return fmt::format("{} ({:?})", session.peer.account, shown);
}

Session& Sessions::open(Peer peer, std::string label, std::weak_ptr<Responder> responder,
                        Time now) {
  auto& session = sessions_[++last_id_];
  session = std::make_unique<Session>(
      Session{.id = last_id_,
              .peer = std::move(peer),
              .label = std::move(label),
              .holder = std::make_shared<coherence::Holder>(last_id_, visible_, limits_, now),
              .responder = std::move(responder)});
  connected_[last_id_] = session.get();
  return *session;
}

void Sessions::close(Session& session, std::optional<Failure> farewell) {
  session.mailbox().close(std::move(farewell));
  wake(session);
  session.open = false;
  connected_.erase(session.id);
  for (const auto& [account, count] : std::exchange(session.fenced_by, {})) {
    fences_.at(account) -= count;
    if (fences_.at(account) == 0) fences_.erase(account);
  }
}

bool Sessions::fence(Session& owner, std::uint64_t sequence, const std::string& account) {
  if (owner.fenced.contains(sequence)) return true;
  std::size_t& made = fences_[account];
  if (made >= most_fences_) return false;
  ++made;
  ++owner.fenced_by[account];
  owner.fenced.insert(sequence);
  return true;
}

Session* Sessions::find(SessionId id) const {
  const auto* found = find_in(sessions_, id);
  return found != nullptr ? found->get() : nullptr;
}

void Sessions::reply(Asker asker, protocol::Reply reply) {
  if (const Session* session = find(asker.session)) {
    session->mailbox().post(asker.request, std::move(reply));
    wake(*session);
  }
}

void Sessions::reply_with(Asker asker, decltype(coherence::Errand::work) work) {
  if (const Session* session = find(asker.session)) {
    session->mailbox().post({asker.request, std::move(work)});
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
