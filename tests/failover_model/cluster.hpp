#pragma once
#include "options.hpp"
#include "voters.hpp"

namespace failover {

// The protocol, as guarded steps on one state. A step that is not enabled returns false, and may
// leave the state half changed. A pause, a cut link or a lost message is a step that is not taken.
class Cluster {
 public:
  // In the state that `options.start` names.
  explicit Cluster(const Options& options);

  [[nodiscard]] const State& state() const { return state_; }
  [[nodiscard]] const Options& options() const { return *options_; }
  void set_options(const Options& options) { options_ = &options; }
  // Whether a's log is better than b's: by last epoch, then by length.
  [[nodiscard]] bool has_better_log(int a, int b) const;

  // Faults. To give up its reign and its voter for a founding, a member does just as at a restart.
  bool restart(int i);
  // It starts on the log that ends with `record`, or on none if that is negative.
  bool put_back(int i, int record, Stage stage);
  // These two are enabled only without `never_found_alone` and `keep_voter`.
  bool found_etcd_alone(int i);
  bool leave_needlessly(int i);

  // The log.
  bool append(int i);
  // It cuts what the primary lacks, forces one more record, and acknowledges.
  bool follow(int i, int primary);
  bool give_up_store(int i, int primary);
  bool join(int i, int primary);

  // The register. Unless a swap is `whole`, it reaches one voter and gets no reply.
  bool read_register(int i, Quorum quorum);
  bool rejoin_etcd(int i, Quorum quorum);
  bool take_over(int i, Quorum quorum, bool whole);
  bool seal(int i, int other);
  bool change_set(int i, Set next, Quorum quorum, bool whole);

  // Founding a new etcd cluster and its register.
  bool propose(int i, int number, Set invited, bool vouched);
  bool accept(int i, int founder);
  bool confirm(int i, int founder);
  // A member that has met no other stops cleanly, and grants its next start.
  bool stop_alone(int i);

  // Going back to one server. If that fails, the operator lets the members start again.
  bool begin_dissolving(int i);
  bool retire_survivor(int i);
  bool retire_standby(int i, int survivor);
  bool serve_singly(int i);
  bool give_up_dissolving(int i);

 private:
  [[nodiscard]] const Rules& rules() const { return options_->rules; }
  [[nodiscard]] Epoch last_epoch(Log log) const;
  [[nodiscard]] bool has_records_left() const;
  [[nodiscard]] bool takes_part(int i) const;
  [[nodiscard]] bool may_follow(int i, int primary) const;
  [[nodiscard]] bool may_go_bad(int i) const;
  [[nodiscard]] bool was_at_stage(int i, Stage stage, bool empty) const;
  [[nodiscard]] bool may_found(int i, int number, bool vouched) const;
  [[nodiscard]] bool is_durable(const Member& primary, Log log) const;
  [[nodiscard]] bool may_found_alone(const Member& founder, bool vouched) const;
  bool stops_in(int i, Epoch epoch);
  void use_up_grant(int i);
  void stand_by(int i);
  void learn(int i, Epoch epoch);
  void share_stage(int a, int b);
  void enter_founding(int i, int founder, int number);
  bool open_if_ready(int founder);
  bool lead_if_ready(int i);
  bool lead(int i);
  void acknowledge(int primary);

  const Options* options_;
  State state_;
};

}  // namespace failover
