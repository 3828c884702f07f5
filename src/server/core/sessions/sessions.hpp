#pragma once
#include <algorithm>
#include <map>
#include <memory>
#include <vector>

#include "core/host/settings.hpp"
#include "core/sessions/session.hpp"

namespace strake::core {

// The sessions, and which of them have something to send.
class Sessions {
 public:
  using Woken = SmallVector<std::weak_ptr<Responder>, 4>;

  Sessions(const Settings& settings, const coherence::VisibleState& visible)
      : visible_(visible),
        limits_{.read_lease = settings.read_lease_with_margin(),
                .views = limits::unfinished_transactions,
                .waiting_requests = settings.waiting_requests,
                .unseen_changes = settings.unseen_changes} {}

  Session& open(Peer peer, const protocol::Hello& hello, std::weak_ptr<Responder> responder,
                Time now);
  // Nothing more is sent to it, and its connection waits for hang_up(). find() still finds it.
  void close(Session& session);
  // Closes the connection of a closed session, which may have been forgotten since.
  void hang_up(Mailbox& mailbox, std::weak_ptr<Responder> responder,
               std::optional<Failure> farewell);
  void erase(SessionId id);
  // Notes whose session it is. If that client has another, gives the earlier of the two.
  [[nodiscard]] Session* identify(Session& session, std::uint64_t secret);

  [[nodiscard]] Session* find(SessionId id) const;
  // As describe(), for one that may have been forgotten.
  [[nodiscard]] std::string name(SessionId id, const std::string& label = {}) const;
  [[nodiscard]] bool ever_opened(SessionId id) const { return id != 0 && id <= last_id_; }
  [[nodiscard]] const HashMap<SessionId, Session*>& connected() const { return connected_; }

  using Account = std::pair<Role, std::string>;
  [[nodiscard]] const std::map<Account, HashSet<Session*>>& by_account() const {
    return by_account_;
  }

  void reply(Requester requester, protocol::Reply reply);
  // Leaves the reply to be made outside the core.
  void reply_with(Requester requester, coherence::Gathering gathering);
  // Likewise. `weight` is about how many bytes the maker keeps, besides a few words.
  void reply_with(Requester requester, coherence::ReplyMaker reply_maker, std::size_t weight);
  // Likewise, for one that may read much, and so gives way as a scan does.
  void reply_in_bulk(Requester requester, coherence::ReplyMaker reply_maker, std::size_t weight);
  // Likewise, for a question that must be answered however busy the disk is with pages.
  void reply_to_inquiry(Requester requester, coherence::ReplyMaker reply_maker, std::size_t weight);
  // Has the session respond once the present event is over.
  void wake(const Session& session);
  // Those that `event` wakes go before those that have been woken already.
  template <class Event>
  void wake_first(Event event) {
    const std::ptrdiff_t earlier = std::ssize(woken_);
    event();
    std::ranges::rotate(woken_, woken_.begin() + earlier);
  }
  [[nodiscard]] Woken take_woken();

 private:
  void post(SessionId id, coherence::PendingReply pending_reply);

  const coherence::VisibleState& visible_;
  const coherence::MailboxLimits limits_;
  HashMap<SessionId, std::unique_ptr<Session>> sessions_;
  HashMap<SessionId, Session*> connected_;
  std::map<std::pair<std::uint64_t, std::string>, Session*> identified_;  // By secret and account.
  std::map<Account, HashSet<Session*>> by_account_;                       // The open ones.
  SessionId last_id_ = 0;
  Woken woken_;
  SessionId last_woken_ = 0;
};

}  // namespace strake::core
