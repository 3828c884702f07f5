#pragma once
#include "base/mutex.hpp"
#include "etcd/keeper.hpp"
#include "folder/first_start.hpp"
#include "runtime/archive/left_archives.hpp"
#include "runtime/cluster/archive_lookout.hpp"
#include "runtime/cluster/disk_pulse.hpp"
#include "runtime/cluster/links.hpp"
#include "runtime/cluster/member_port.hpp"
#include "runtime/cluster/store_host.hpp"

namespace strake::server {

// Runs a cluster::Member, its links and its commands on one thread, which never waits for the disk
// or for a client.
class MemberHost final : private cluster::Host, private StoreHost::Owner {
 public:
  // `leave` stops the server. Throws CannotListen.
  MemberHost(const MemberResources& resources, MemberFile file, Routing& routing,
             Listener& listener, std::function<void()> leave);
  MemberHost(const MemberHost&) = delete;
  MemberHost& operator=(const MemberHost&) = delete;
  // NOLINTNEXTLINE(bugprone-exception-escape): failing here is a crash, which recovery handles.
  ~MemberHost() override { stop(); }

  void start(std::string metrics_address);
  // As `strake status --json`, with the cluster's status under "cluster".
  [[nodiscard]] std::optional<std::string> status_json();
  // For the anchor's thread. Nothing until it has first served, or followed a primary that does.
  [[nodiscard]] std::optional<DurablePosition> position_to_anchor();
  // If it is the primary and a standby can take over, waits briefly for that.
  void hand_over();
  // Ends all of its threads.
  void stop();
  // After that, records that the stop was clean.
  void finish();

 private:
  using Event = cluster::Host::Event;
  struct Heard {
    Time time;
    Reach reach{.reached = true};
  };
  // What this primary last asked its standbys to do in the archive.
  template <class Subject>
  struct Asked {
    Subject subject;
    cluster::Names awaited;
    std::shared_ptr<std::promise<void>> done;
  };

  std::uint64_t random() override;
  void note(const std::string& event) override;
  void set_members(const std::vector<cluster::Address>& members) override;
  void send(const cluster::Name& to, const cluster::Message& message) override {
    port_.send(to, message);
  }
  void post(Event event) override;
  void defer(std::function<void()> job, Event done) override;
  void save(const cluster::Membership& membership) override;
  [[nodiscard]] bool remember_unchecked_copy() override;
  void open_store(AsMember how) override;
  void close_store() override { store_.close(); }
  void wake_log() override { store_.wake_log(); }
  void start_serving() override;
  void end_service() override { store_.end_service(); }
  void resume_serving() override { store_.resume_serving(); }
  void warn_clients(const cluster::Address& heir) override { store_.warn_clients(heir); }
  void stop_serving(const std::optional<cluster::Address>& successor) override {
    store_.stop_serving(successor);
  }
  std::optional<CommitNumber> visible_commit() override { return store_.visible_commit(); }
  void admit_readers() override { store_.admit_readers(); }
  void confirm(const Confirmation& confirmation) override { store_.confirm(confirmation); }
  void dismiss_readers() override { store_.dismiss_readers(); }
  void give_way_to(const Evidence& quorum) override;

  [[nodiscard]] bool holds() const override { return member_->may_serve(LeaseClock::now()); }
  void on_lost_commit(const std::string& reason) override;
  void on_replaced(const std::string& reason) override;
  [[nodiscard]] bool needs_a_standby() const override { return member_->needs_a_standby(); }
  void tell(StoreHost::Event event) override;
  void add_to(core::HostReport& report) override;

  // Every event of the member goes through this.
  template <class Call>
  void deliver(Call call);
  void on_post(const cluster::Name& from, Post post);
  void set_timer();
  [[nodiscard]] cluster::Status status_at(Time now);
  void look_round(Time now);
  void forget_checked_copy(const cluster::Status& status);
  void use_first_start(const cluster::Status& status, Time now);
  void consult_archive(const cluster::Status& status, Time now);
  void use_deferred_vouch(const cluster::Status& status, Time now);
  void direct_clients(const cluster::Status& status, Time now);
  void judge_reach(Time now);
  void log_obstacle(const cluster::Status& status, Time now);
  void share_archive_state();
  void share_client_sent_on();
  void take_archive_state(const cluster::Name& from, const ArchiveState& state);

  // These are in archive_sharing.cpp. The first two are for other threads.
  template <class Subject>
  [[nodiscard]] std::future<void> ask_standbys(Post question, Subject subject,
                                               std::optional<Asked<Subject>>& asked);
  void share_written_archive();
  // Says whether the post was one of archive_posts.hpp.
  bool take_archive_post(const cluster::Name& from, const Post& post);
  void answer_archive_posts();

  // These are in witnessing.cpp. The first two are for the listener's thread.
  void hear(protocol::Hello hello);
  void on_admitted(const ActiveAccounts& accounts, const std::string& name,
                   const std::string& secret);
  void keep(const OldLogin& login);
  void share_old_logins();
  void on_other_generation(const protocol::Members& answer);

  // These are in commands.cpp.
  void on_command(const Greeting& greeting, const MemberPort::Reply& reply);
  void attend(const Greeting& greeting, const MemberPort::Reply& reply);
  [[nodiscard]] cluster::Member::Refusal vouch(Time now);
  [[nodiscard]] cluster::Member::Refusal carry_out(const Greeting::Request& request, Time now);

  // These three are for any thread. The last waits for the disk.
  [[nodiscard]] cluster::Status status() const;
  [[nodiscard]] MemberFile file() const;
  void change_file(const std::function<void(MemberFile&)>& change);

  const MemberResources& resources_;
  const cluster::Address self_;
  const std::string secret_;
  const std::uint64_t process_;
  const std::function<void()> leave_;
  const Listener& listener_;
  StrayClients& strays_;
  std::string metrics_address_;
  StoreHost store_;  // It outlives the events that are never run.

  Mutex changing_file_;
  mutable Mutex mutex_;
  MemberFile file_ STRAKE_GUARDED_BY(mutex_);
  // As of the last heartbeat.
  cluster::Status status_ STRAKE_GUARDED_BY(mutex_);

  net::asio::io_context context_{1};
  net::asio::steady_timer timer_{context_};
  Time timer_due_ = never;
  MemberPort port_;
  Links links_;
  etcd::Keeper keeper_;
  std::unique_ptr<cluster::Member> member_;
  bool has_taken_part_ = false;  // For position_to_anchor().
  bool dissolved_ = false;
  Time granted_elsewhere_until_;
  std::optional<FirstStart> first_start_;  // Until its store has first been opened.
  std::map<cluster::Name, Heard> heard_;
  std::optional<std::string> lost_commit_;                // Found since the store was opened.
  std::vector<OldLogin> old_logins_ = file().old_logins;  // Its file may have yet to get some.
  ArchiveLookout lookout_{resources_.archive, resources_.folder};
  std::optional<Asked<Term>> checks_;
  std::optional<Asked<ArchiveMark>> marks_;
  bool vouch_deferred_ = false;
  bool unchecked_copy_ = false;
  bool unreachable_ = false;
  bool in_serving_quorum_ = false;
  std::atomic<bool> checks_a_list_ = false;
  std::atomic<bool> replaced_ = false;
  std::string rejection_;
  std::string logged_obstacle_;
  Time quiet_until_;  // About an obstacle.
  Time share_at_;

  LeftArchives left_archives_{resources_.archive, resources_.folder.directory(),
                              [this] { return store_.newest_commit(); }};
  DiskPulse pulse_{resources_.folder.directory()};
  JobPool jobs_;
  JobPool background_jobs_{{"strake-chores"}};
  JobPool commands_{{"strake-commands"}};
  std::jthread thread_;
};

}  // namespace strake::server
