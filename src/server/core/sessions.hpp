#pragma once
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "core/session.hpp"

namespace strake::core {

// The sessions, and the only way to send to them: so every message carries all that has been
// noted for its client, and messages leave in the order that they were decided (C10).
class Sessions {
 public:
  explicit Sessions(Host& host) : host_(host) {}

  Session& open(ConnectionId connection, Peer peer, std::string label, Time now);
  // Stops sending to it. find() still finds it.
  void close(Session& session);
  void erase(SessionId id);
  // Notes whose session it is. If that client has another, gives the earlier of the two.
  [[nodiscard]] Session* identify(Session& session, std::uint64_t secret);

  [[nodiscard]] Session* find(SessionId id) const;
  [[nodiscard]] Session* on(ConnectionId connection) const;
  [[nodiscard]] bool ever_opened(SessionId id) const { return id != 0 && id <= last_id_; }
  [[nodiscard]] const HashMap<ConnectionId, Session*>& connected() const { return connected_; }

  using Account = std::pair<Role, std::string>;
  [[nodiscard]] const std::map<Account, HashSet<Session*>>& by_account() const {
    return by_account_;
  }

  // What messages say from now on. Note a commit's changes before making it visible.
  void set_visible(CommitNumber commit) { visible_ = commit; }
  void set_witness(const protocol::Witness& witness) { witness_ = witness; }
  [[nodiscard]] const protocol::Witness& witness() const { return witness_; }

  // `rest` says what is to be filled in afterwards.
  void reply(Asker asker, protocol::Reply reply, Outgoing&& rest = {});
  // Has send_urgent() send the session's notices, unless a reply takes them first.
  void hurry(const Session& session) { urgent_.push_back(session.id); }
  void send_urgent();
  // `collect` adds to the notices of a session that has news, just before they are sent.
  void collect_news_with(std::function<void(Session&)> collect) { collect_ = std::move(collect); }
  // Sends the session's notices now.
  void notify(Session& session) { send(session, 0, protocol::Done{}, {}); }

  [[nodiscard]] std::uint64_t messages_sent() const { return messages_sent_; }

 private:
  void send(Session& session, MessageNumber reply_to, protocol::Reply reply, Outgoing&& rest);

  Host& host_;
  std::function<void(Session&)> collect_;
  HashMap<SessionId, std::unique_ptr<Session>> sessions_;
  HashMap<ConnectionId, Session*> connected_;
  std::map<std::pair<std::uint64_t, std::string>, Session*> identified_;  // By secret and account.
  std::map<Account, HashSet<Session*>> by_account_;                       // The open ones.
  SessionId last_id_ = 0;
  std::vector<SessionId> urgent_;
  CommitNumber visible_ = 0;
  protocol::Witness witness_;
  std::uint64_t messages_sent_ = 0;
};

}  // namespace strake::core
