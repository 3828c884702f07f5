#pragma once
#include <memory>
#include <vector>

#include "core/session.hpp"
#include "core/settings.hpp"

namespace strake::core {

// The sessions, and which of them have something to send.
class Sessions {
 public:
  using Woken = SmallVector<std::weak_ptr<Responder>, 4>;

  Sessions(const Settings& settings, const coherence::VisibleState& visible,
           std::size_t earlier_epochs, Serial id_origin)
      : visible_(visible),
        // Commits that a client has stopped waiting for count as open too, so allow for them.
        limits_{.read_lease = settings.read_lease_with_margin(),
                .views = 4 * limits::open_transactions,
                .waiting_requests = settings.waiting_requests,
                .unseen_changes = settings.unseen_changes},
        most_fences_(settings.fences),
        id_base_(((is_drawn(id_origin) ? id_origin >> 8 : 0) + earlier_epochs) * ids_per_epoch) {}

  Session& open(Peer peer, std::string label, std::weak_ptr<Responder> responder, Time now);
  // Nothing more is sent to it but `farewell`. find() still finds it.
  void close(Session& session, std::optional<Failure> farewell);
  void erase(SessionId id) { sessions_.erase(id); }

  [[nodiscard]] Session* find(SessionId id) const;
  // As describe(), for one that may have been forgotten.
  [[nodiscard]] std::string name(SessionId id, const std::string& label = {}) const {
    const Session* session = find(id);
    return session != nullptr ? describe(*session, label) : "a client that has left";
  }
  [[nodiscard]] bool ever_opened(SessionId id) const { return id > id_base_ && id <= last_id_; }
  [[nodiscard]] const HashMap<SessionId, Session*>& connected() const { return connected_; }
  // S3: bars a sequence from the log, at the cost of the account that asks, unless that has
  // barred too many.
  [[nodiscard]] bool fence(Session& owner, std::uint64_t sequence, const std::string& account);

  void reply(Asker asker, protocol::Reply reply);
  // Leaves the reply to be made outside the core.
  void reply_with(Asker asker, decltype(coherence::Errand::work) work);
  // Has the session respond once the present event is over.
  void wake(const Session& session);
  [[nodiscard]] Woken take_woken();

 private:
  // So that a number which an administrator read before a restart names nobody after it. A history
  // that starts from old data counts its epochs from a drawn number, which keeps them below 2^53.
  static constexpr SessionId ids_per_epoch = 1'000'000'000;

  const coherence::VisibleState& visible_;
  const coherence::MailboxLimits limits_;
  const std::size_t most_fences_;
  const SessionId id_base_;
  HashMap<SessionId, std::unique_ptr<Session>> sessions_;
  HashMap<SessionId, Session*> connected_;
  SessionId last_id_ = id_base_;
  std::map<std::string, std::size_t> fences_;  // On open sessions, by the account that asked.
  Woken woken_;
  SessionId last_woken_ = 0;
};

}  // namespace strake::core
