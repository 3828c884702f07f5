#pragma once
#include <deque>

#include "serving/service.hpp"
#include "sim/network.hpp"

namespace strake::sim {

struct Checkers;

// The server's end of one connection. As in a real server, one thread at a time reads it, and any
// may send.
class ClientSocket final : public serving::Transport,
                           public std::enable_shared_from_this<ClientSocket> {
 public:
  // A limited account's session.
  struct Limited {
    std::string account;
    Duration opened{};  // In true time.
  };

  // What it needs of its process.
  class Owner {
   public:
    virtual ~Owner() = default;
    [[nodiscard]] virtual serving::Service& service() = 0;
    [[nodiscard]] virtual bool ended() const = 0;
    [[nodiscard]] virtual const std::optional<protocol::Members>& members() = 0;
    [[nodiscard]] virtual Checkers* checkers() = 0;  // It may have none.
    [[nodiscard]] virtual Duration true_time() = 0;
    virtual void note_message(const Limited& to, const protocol::ServerMessage& message) = 0;
    // Runs `body` on another thread, after the time that it takes to wake one.
    virtual void hand_over(Action body) = 0;
    // Runs it now, and counts its steps.
    virtual void turn(const Action& of_service) = 0;
  };

  // It reports congestion `congestion` times in a hundred.
  ClientSocket(Owner& owner, Dice& dice, Connection& connection, unsigned congestion)
      : owner_(owner), dice_(dice), connection_(connection), congestion_(congestion) {}

  void receive(const Packet& packet);
  // Null once it is closed.
  [[nodiscard]] Connection* connection() const { return closed_ ? nullptr : &connection_; }
  void forget_session() { session_.reset(); }

  void send(const protocol::ServerFrame& frame) override;
  bool congested(unsigned under_way) override;
  bool puts_off_large_reply() override;
  void wake() override;
  void resume() override;
  void close() override;

 private:
  void take_all();
  void take(const Packet& packet);
  void respond();

  Owner& owner_;
  Dice& dice_;
  Connection& connection_;
  const unsigned congestion_;
  std::deque<Packet> inbox_;  // The first is being taken.
  std::shared_ptr<serving::Session> session_;
  std::uint64_t session_id_ = 0;
  std::optional<Limited> limited_;
  bool paused_ = false;  // Until the service is ready for the first.
  bool awaits_spare_time_ = false;
  bool has_spare_time_ = false;
  bool closed_ = false;
};

}  // namespace strake::sim
