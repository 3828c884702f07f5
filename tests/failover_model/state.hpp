#pragma once
#include <array>
#include <bit>
#include <cstdint>

// The state of three members and their etcd voters.
namespace failover {

constexpr int members = 3;

using Set = std::uint8_t;  // Of members.
constexpr Set everyone = 7;

// A set of records, one bit each, in the order of their writing. So a & b is the common prefix.
using Log = std::uint16_t;
constexpr int most_records = 12;
// Record 0 begins every log. Record 1 is the end of the history that `force` discarded.
constexpr int initial_records = 2;
constexpr Log discarded_log = 2;
// Stands for all that a single server commits, once the cluster has been dissolved.
constexpr Log single_servers_record = 1U << most_records;

// A founding's number, then the count of reigns in it. Zero is none.
using Epoch = std::uint8_t;
constexpr int epochs_per_founding = 16;
constexpr Epoch first_epoch(int number) { return (number * epochs_per_founding) + 1; }
constexpr std::uint8_t number_of(Epoch epoch) { return epoch / epochs_per_founding; }

constexpr unsigned bit(int index) { return 1U << index; }
constexpr bool covers(unsigned whole, unsigned part) { return (part & ~whole) == 0; }
constexpr bool has(unsigned set, int index) { return covers(set, bit(index)); }
constexpr int count(unsigned set) { return std::popcount(set); }

struct Register {
  Epoch epoch = 0;  // Zero if the key is absent.
  Set in_sync = 0;
  bool operator==(const Register&) const = default;
};

struct Voter {
  Set mates = 0;  // The running voters of its etcd cluster, itself included. None if it is not run.
  bool sole = false;           // That cluster has one seat. With two or three, a quorum is two.
  std::uint8_t freshness = 0;  // Stands for Raft's order of logs: last term, then length.
  Register value;
};

// What a member's disk says of how far the cluster has grown.
enum class Stage : std::uint8_t {
  outside,    // It has not joined.
  discarded,  // It belongs to the history before `force`.
  unstarted,  // Only without `init_in_memory`.
  alone,      // It is the first member, and has met no other.
  joined,     // It is a later member, or its disk was emptied.
  first,      // It is the first member, and has met another.
  formed,     // Two members have held every acknowledged record.
};

enum class Role : std::uint8_t { standby, founder, candidate, primary };

// How far `strake cluster dissolve` has come.
struct Dissolving {
  Epoch epoch = 0;         // In which it found the survivor serving.
  bool stopped = false;    // The survivor has.
  bool witnessed = false;  // A standby has too, or there is none.
};

struct Member {
  // On its disk.
  Log log = 0;
  std::uint8_t number = 0;  // Of the latest founding that it has accepted or followed.
  Stage stage = Stage::outside;
  bool stored_vouch = false;  // Only without `vouch_in_memory`.
  bool retired = false;       // It does not start as a member.
  Voter voter;

  // In its machine's memory.
  Log grant = 0;  // With this log, its next start may serve alone.
  Dissolving dissolving;

  // In its memory.
  Role role = Role::standby;
  Epoch epoch = 0;
  bool trusted = false;
  Set in_sync = 0;  // S. For a founder, those that it invited.
  Set next = 0;     // The set that it is changing S to.
  Set agreed = 0;   // Those that a candidate has sealed, or that have accepted a founder.
  Set confirmed = 0;
  bool vouched = false;
  Stage best_stage = Stage::outside;  // Among those that have accepted.
  std::array<Log, members> acks{};

  // The truth, which only faults, the operator and the checks may look at.
  bool bad_disk = false;  // It is old or empty, and has not caught up since.
  bool began_cluster = false;
  bool left_needlessly = false;  // Only without `keep_voter`.
};

struct State {
  std::array<Member, members> at;
  std::array<Log, most_records> log_to{};  // For each record, the log that it ends.
  std::array<Epoch, most_records> epoch_of{};
  std::uint8_t records = 0;
  bool lagging_voters = false;  // As in Options.
  Log acknowledged = 0;
  bool promised = false;  // All three have been `formed`, so one machine may be lost.
  bool forked = false;    // Two logs were acknowledged, of which neither extends the other.
};

}  // namespace failover
