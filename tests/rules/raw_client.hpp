#pragma once
#include "protocol/replies.hpp"
#include "sim/world.hpp"

namespace strake::sim {

// Speaks the protocol by hand, and so can break its rules. It answers no callback.
class RawClient final : private client::Link::Listener {
 public:
  // Waits for its welcome or refusal.
  RawClient(World& world, std::string name, std::string account = "engineer");

  // Renews the read lease too.
  void send(protocol::Request request, protocol::Disclosure disclosure = {});
  // Waits for the reply, or for the session to end.
  protocol::Reply ask(protocol::Request request, protocol::Disclosure disclosure = {});
  // Has a view fetch the page, and says how the server then regards the copy.
  protocol::Standing fetch(PageId page);
  // The views whose snapshots it has been told of.
  [[nodiscard]] std::size_t anchors() const { return anchors_; }
  [[nodiscard]] bool closed() const { return closed_; }

  Workstation& station;
  bool admits_horizon = true;

 private:
  void on_connected(client::Link::Attempt attempt) override;
  void on_frame(client::Link::Attempt attempt, Bytes bytes) override;
  void on_closed(client::Link::Attempt attempt, const protocol::Failure& why) override;
  void on_tick() override {}

  Scheduler& scheduler_;
  Link link_;
  std::string account_;
  protocol::MessageNumber sent_ = 0;
  protocol::Key last_view_ = 1000;
  CommitNumber horizon_ = 0;
  std::map<protocol::MessageNumber, protocol::Reply> replies_;
  std::size_t anchors_ = 0;
  bool welcomed_ = false;
  bool closed_ = false;
};

inline std::optional<protocol::Cause> cause_of(const protocol::Reply& reply) {
  const auto* failure = std::get_if<protocol::Failure>(&reply);
  return failure != nullptr ? std::optional(failure->cause) : std::nullopt;
}

}  // namespace strake::sim
