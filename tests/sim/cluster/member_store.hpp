#pragma once
#include "sim/server_process.hpp"

namespace strake::sim {

class MemberProcess;

// Sends a client to another member.
void dismiss(Connection& connection, protocol::Cause cause, const std::string& address);

// One opening of a member's store, with its threads, and the service on it if it comes to lead.
class MemberStore final : public ServerProcess {
 public:
  MemberStore(Scheduler& scheduler, MemberProcess& owner, ServerOptions options, AsMember how,
              OnExit on_exit);

  using ServerProcess::flush;
  void start_serving();
  // Hands the service whatever clients have sent, if the member may serve.
  void admit();
  void warn(const std::string& heir);
  // Tells its clients to go to `successor`, and its owner once they all have.
  void recall(const std::string& successor);
  void hang_up();
  void end_service(Action done);
  // As bury(), and also lets go of the receivers that keep this alive.
  void dispose();
  // Takes a connection's first packet.
  void accept_client(Connection& connection);
  [[nodiscard]] bool is_open() const { return opened_ && !ended(); }

 private:
  struct Client {
    Connection* connection = nullptr;
    Connection::Receiver service;
    std::deque<Packet> inbox;
    bool in_session = false;
    bool is_over = false;  // Its service has ended.
  };

  void recover(Disk& disk) override;
  void halt(const std::string& reason) override;
  void on_replaced(const std::string& reason) override;
  void admit(Client& client);
  // Notes a Goodbye, or a close without one.
  void note_departure(Client& client, const Packet& packet);
  void report_if_all_gone();

  MemberProcess& owner_;
  const AsMember how_;
  std::deque<Client> clients_;
  bool opened_ = false;
  bool served_ = false;
  bool stopped_ = false;
  bool recalling_ = false;
  Time last_lost_ = Time::min();
};

}  // namespace strake::sim
