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
  [[nodiscard]] std::optional<CommitNumber> visible_commit();

  // For a standby, as in cluster::Host.
  void admit_readers();
  void confirm(const Confirmation& confirmation);
  void dismiss_readers(Action done);
  // Takes a Hello that arrived at that time, if the primary has confirmed its state since.
  [[nodiscard]] bool take_reader(Connection& connection, const Packet& hello, Time arrived);
  [[nodiscard]] bool has_readers() const { return readers_ == Readers::served; }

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

  enum class Readers : std::uint8_t { none, starting, served, leaving };

  void on_followed() override;
  void ask_primary() override;
  void recover(Disk& disk) override;
  void halt(const std::string& reason) override;
  void on_replaced(const std::string& reason) override;
  void admit(Client& client);
  // Notes a Goodbye, or a close without one.
  void note_departure(Client& client, const Packet& packet);
  void report_if_all_gone();
  void hang_up_on_readers();

  MemberProcess& owner_;
  const AsMember how_;
  std::deque<Client> clients_;
  Readers readers_ = Readers::none;
  std::shared_ptr<void> readers_open_ = std::make_shared<bool>();
  bool catching_up_ = false;
  bool has_followed_ = false;  // Since it last began to catch up.
  bool opened_ = false;
  bool served_ = false;
  bool stopped_ = false;
  bool recalling_ = false;
  Time last_lost_ = Time::min();
};

}  // namespace strake::sim
