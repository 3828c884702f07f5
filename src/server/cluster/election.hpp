#pragma once
#include "cluster/parts.hpp"

namespace strake::cluster {

// Decides when a standby becomes the primary. A term is won by a compare-and-swap of the register
// in etcd. The rules below make that safe. The rest of the logic only keeps a member that is cut
// off from unseating a good primary.
//
// 1. Only a trusted member of the in-sync set that its swap replaces stands, or else a founder.
// 2. A term is won by this process's own swap, never by an earlier one's.
class Election {
 public:
  struct Victory {
    std::uint64_t epoch = 0;
    // The primary of the term just before has vouched that no read lease is left.
    bool leases_ended = false;
    // No other member has helped an earlier primary to a lease since.
    Time others_quiet_since = Time::min();
  };

  Election(Parts& parts, Time now);

  void on_register(Time now);
  void on_new_term(Time now);
  void on_handover(const Handover& handover, Time now);
  // For a founder whom all have confirmed: creates the register with its first term.
  void create_register(Configuration first, Time now);
  // `self` is what this member would report. It calls this while it has a store, and does not lead.
  [[nodiscard]] std::optional<Victory> advance(const Report& self, Time now);
  // Forgets a term that it has won, or has asked for.
  void end();

  [[nodiscard]] bool wants_primary(Time now) const;
  [[nodiscard]] bool is_founder() const { return confirmed_.has_value(); }
  [[nodiscard]] bool has_won() const { return win_.has_value(); }

 private:
  struct Win {
    std::uint64_t epoch = 0;
    Time at;
  };

  [[nodiscard]] bool may_stand(const Report& self, Time now) const;
  [[nodiscard]] bool is_successor() const;
  [[nodiscard]] std::optional<Victory> judge_win(const Report& self, Time now);

  Parts& parts_;
  Time patient_until_;  // Somebody may be about to lead.
  std::optional<Time> willing_since_;
  std::optional<Handover> handover_;
  std::optional<Time> confirmed_;  // For a founder.
  std::optional<Swap> claim_;
  std::optional<Win> win_;
};

}  // namespace strake::cluster
