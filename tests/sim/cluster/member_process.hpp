#pragma once
#include "cluster/member.hpp"
#include "sim/cluster/etcd.hpp"
#include "sim/cluster/member_store.hpp"

namespace strake::sim {

class Node;

// One run of a cluster's server: the real member, on a thread of its own, and its host.
class MemberProcess final : public cluster::Host,
                            public std::enable_shared_from_this<MemberProcess> {
 public:
  using Call = std::function<void(cluster::Member&, Time now)>;

  explicit MemberProcess(Node& node);

  void start();
  // Nothing more is sent or written. With `tell`, clients see their connections close.
  void end(const std::string& reason, bool tell);
  // Once it has ended and its threads have too: frees the store, and with it the disk.
  void bury();
  [[nodiscard]] bool ended() const { return ended_; }
  [[nodiscard]] bool has_threads() const;

  void accept(Connection& connection, int tries_left = 50);
  // For the member's thread.
  void post(Call call);
  // The last that it has sent.
  [[nodiscard]] const cluster::Report& report() const { return report_; }
  [[nodiscard]] bool serving() const { return serving_; }
  void crash_voter() { etcd_->crash(); }
  [[nodiscard]] MemberStore* store() const {
    return store_ && store_->is_open() ? &*store_ : nullptr;
  }
  // Tells the referee if the member could have granted a read lease that still lasts.
  void disclose_lease();

  // For its store.
  [[nodiscard]] Machine& machine();
  [[nodiscard]] const ServerOptions& options() const { return options_; }
  [[nodiscard]] bool may_serve();
  void on_admitted(const Connection& connection, bool goodbye);
  void on_opened(Store& store);
  void on_no_store(const std::exception_ptr& error);
  void on_leases_returned(Time last_lost);
  void on_replaced(const std::string& reason);
  // One that the service cannot judge yet.
  void hear(const protocol::Hello& hello);

 private:
  std::uint64_t random() override;
  void note(const std::string& event) override;
  void set_members(const std::vector<cluster::Address>& members) override {
    etcd_->members = members;
  }
  void post(Event event) override;
  void save(const cluster::Membership& membership) override;
  bool remember_unchecked_copy() override { return true; }  // Only real processes test that file.
  void wake_log() override { store_->flush(); }
  void send(const cluster::Name& to, const cluster::Message& message) override;
  void defer(std::function<void()> job, std::function<void(Time)> done) override;
  void open_store(AsMember how) override;
  void close_store() override;
  void start_serving() override;
  void end_service() override;
  void resume_serving() override { store_->admit(); }
  void warn_clients(const cluster::Address& heir) override;
  void stop_serving(const std::optional<cluster::Address>& successor) override;
  std::optional<CommitNumber> visible_commit() override { return store_->visible_commit(); }
  void admit_readers() override;
  void confirm(const Confirmation& confirmation) override { store_->confirm(confirmation); }
  void dismiss_readers() override;
  void give_way_to(const Evidence& quorum) override;

  void take_hello_of_reader(Connection& connection, const Packet& hello);
  // It is kept waiting for 3 s, unless it hangs up.
  void hold_reader(Connection& connection, const Packet& hello, Time arrived,
                   const std::shared_ptr<bool>& gone);
  void report_readers_gone();
  void thread(Action body);
  void run();

  Node& node_;
  Scheduler& scheduler_;
  ServerOptions options_;
  std::shared_ptr<MemberStore> store_;
  std::optional<Etcd::Client> etcd_;
  std::optional<cluster::Member> member_;
  std::deque<Call> events_;
  Signal posted_;
  cluster::Report report_{.role = cluster::Role::recovering};
  bool serving_ = false;
  bool dismissing_readers_ = false;
  Term served_term_;
  unsigned threads_ = 0;
  bool ended_ = false;
};

}  // namespace strake::sim
