#pragma once
#include "cluster/parts.hpp"

namespace strake::cluster {

// When a standby takes over. The register decides who wins a term, and the rules below whether the
// winner may lead. The rest only keeps a member that is cut off from unseating a good primary.
//
// 1. Only a member of the in-sync set that its swap replaces stands.
// 2. A term is won by this process's own swap, never by an earlier one's.
// 3. A winner that is not trusted may have an old disk. It leads only once another member of the
//    set has reported in its term, and if no such member has a better log.
class Election {
 public:
  enum class Verdict : std::uint8_t { wait, lead, give_way };

  Election(Parts& parts, Time now);

  void on_register(Time now);
  void on_new_term(Time now);
  void on_handover(const Handover& handover, Time now);
  // `self` is what this member would report. It calls this while it has a store, and does not lead.
  [[nodiscard]] Verdict advance(const Report& self, Time now);
  // Forgets a term that it has won.
  void end();

  [[nodiscard]] bool wants_primary(Time now) const;
  // The epoch of the current term, if it has won that.
  [[nodiscard]] std::optional<std::uint64_t> won() const;
  // Whether the primary of the term just before has vouched that no read lease is left.
  [[nodiscard]] bool leases_ended() const;

 private:
  struct Win {
    std::uint64_t epoch = 0;
    Time at;
  };

  [[nodiscard]] bool may_stand(const Report& self, Time now) const;
  [[nodiscard]] bool is_successor() const;
  [[nodiscard]] bool can_vouch(const Name& name, const Report& report) const;
  [[nodiscard]] Verdict judge_win(const Report& self, Time now) const;

  Parts& parts_;
  Time patient_until_;  // Somebody may be about to lead.
  std::optional<Time> willing_since_;
  std::optional<Handover> handover_;
  std::optional<Swap> claim_;
  std::optional<Win> win_;
};

}  // namespace strake::cluster
