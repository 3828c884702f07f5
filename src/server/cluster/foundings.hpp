#pragma once
#include "cluster/election.hpp"

namespace strake::cluster {

// Keeps this member's etcd node (its *voter*) in a working etcd cluster. etcd's data is disposable:
// if it loses its quorum for good, the members start a new etcd cluster, which is a *founding*.
// journal/33 has the reasons, and tests/failover_model checks these rules.
//
// 1. A member keeps its voter while the cluster can go on.
// 2. To take part in a founding, it first does all that a restart would.
// 3. It accepts only a number above its own, and a founder whose log is no worse than its own. The
//    number is on its disk before it starts a voter, or says so.
// 4. All three must accept. Fewer suffice if an operator has vouched for each of their processes,
//    but one only if it has never met another, except for joiners that await their first copy.
// 5. Once all have accepted, each confirms that it is still in this founding.
// 6. Until the cluster is formed, a founding needs both an operator and the first member.
// 7. After a cold start, one member must have read the archive, and found its log no older.
class Foundings {
 public:
  // `forget` makes the member stop leading and following, and forget its trust and the register.
  using Forget = std::function<void(const std::string& reason, Time now)>;
  Foundings(Parts& parts, Election& election, Forget forget)
      : parts_(parts), election_(election), forget_(std::move(forget)) {}

  // `self` is what this member would report.
  void advance(const Report& self, Time now);
  void vouch() { vouched_ = true; }

  [[nodiscard]] std::uint64_t failures() const { return failures_; }
  [[nodiscard]] bool vouched() const { return vouched_; }
  [[nodiscard]] const std::optional<Proposal>& proposal() const { return proposal_; }

  // Whether a first member is replacing its etcd. It counts no joiner meanwhile.
  [[nodiscard]] bool founds_alone() const { return founds_alone_; }

 private:
  using Reports = std::vector<const Report*>;

  [[nodiscard]] Reports reports_of(const Names& names, const Report& self) const;
  [[nodiscard]] Names with_self(Names others) const;
  [[nodiscard]] bool cannot_go_on(const Reports& all, Time now);
  [[nodiscard]] bool has_lost_first_etcd(const Report& self, Time now);
  // Whom a founding would have to invite just now, and whether that rests on an operator's word.
  [[nodiscard]] std::optional<Proposal> called_for(const Report& self, Time now);
  [[nodiscard]] bool is_alive(const Proposal& proposal, const std::optional<Proposal>& wanted,
                              Time now) const;
  bool accept_any(const Report& self, Time now);
  void propose(Proposal proposal, const Report& self, Time now);
  void enter(const Founding& founding, Proposal proposal, Time now);
  void carry_on(const Report& self, Time now);
  void join_one_that_works(Time now);
  void withdraw(const std::string& reason, Time now);

  Parts& parts_;
  Election& election_;
  const Forget forget_;
  bool vouched_ = false;
  std::optional<Time> first_etcd_lost_;
  bool founds_alone_ = false;
  std::optional<Time> stalled_since_;
  std::optional<Proposal> proposal_;  // Of `parts_.founding`, until its register has been read.
  std::uint64_t failures_ = 0;
  Founding left_;
  Time entered_;
  bool voter_started_ = false;
};

// Whether one of these members leads, or could take over if the register worked.
[[nodiscard]] bool could_lead(const std::vector<const Report*>& reports);
// Whether even the best of these members' logs lacks something that the archive has.
[[nodiscard]] bool are_behind_archive(const std::vector<const Report*>& reports);
// Whether these members have all just started, and none has been let go on by the archive.
[[nodiscard]] bool await_archive(const std::vector<const Report*>& reports);
// Whether the disks of these members allow a founding among them.
[[nodiscard]] bool may_found(const std::vector<const Report*>& reports, bool vouched);
[[nodiscard]] bool may_found_once_vouched_for(std::vector<const Report*> reports);

}  // namespace strake::cluster
