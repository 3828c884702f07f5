#pragma once
#include <cstdint>
#include <string>
#include <vector>

// The rules that the labels name, and what the model leaves out, are in
// journal/33-old-disks-and-the-register.md.
namespace failover {

// Each can be switched off, to show that it is needed.
struct Rules {
  // F2. A member follows nobody before it has read the register.
  bool read_register = true;
  // F5. Only a member that has caught up since its start takes over.
  bool trust = true;
  // F15. A founding needs all three, or an operator.
  bool all_accept = true;
  // F15. Nobody accepts a founder whose log is worse.
  bool best_log = true;
  // F15. A founding's number is on disk before it is accepted.
  bool force_number = true;
  // F15. After all have accepted, each confirms.
  bool confirm = true;
  // F15. One survivor of several is never enough.
  bool vouch_for_two = true;
  // F15. The operator's word ends with the process.
  bool vouch_in_memory = true;
  // F15. Members of different histories ignore each other.
  bool own_history = true;
  // F16. A set of one that starts again needs an operator.
  bool alone_waits = true;
  // F16. No file grants a first start.
  bool init_in_memory = true;
  // F16. Every start uses up the grant.
  bool grant_once = true;
  // F16. The grant is for one log, to its very end.
  bool grant_names_log = true;
  // F16. Until two have held the log, only the first can speak for it.
  bool formed = true;
  // F16. Members that meet record how far the cluster has grown.
  bool share_stage = true;
  // F16. S does not grow while etcd has one seat.
  bool seat_first = true;
  // F17. Only a member that lacks a durable record gives up its store.
  bool copy_if_behind = true;
  // F18. A start discards etcd's data.
  bool discard_voter = true;
  // F18. An empty voter never takes its old place.
  bool new_seat = true;
  // F18. A voter that loses its files founds nothing.
  bool never_found_alone = true;
  // F18. A member keeps its voter while the cluster can go on.
  bool keep_voter = true;
  // F19. The survivor stops before any standby.
  bool survivor_first = true;
  // F19. It cannot start as a member again.
  bool survivor_stays_down = true;
  // F19. Each that stops is in the very epoch that the survivor served.
  bool same_epoch = true;
};

enum class Start : std::uint8_t {
  three,   // All are in sync.
  init,    // One serves, and the others have yet to join.
  forced,  // The same after `force`, so the others hold the history that it discarded.
};

struct Options {
  Rules rules;
  Start start = Start::three;
  int records = 2;    // Written after the start. Each reign opens with one.
  int takeovers = 1;  // In each founding.
  int foundings = 1;  // After the start.
  bool any_two = false;
  bool dissolve = false;
  bool two_bad_disks = false;  // If the third has all that was acknowledged, in the last founding.
  // Whether a write may miss the third voter. That shows only if voters can go back, and it
  // multiplies the states.
  bool lagging_voters = false;
  bool progress = false;
  std::vector<std::string> omitted;  // Steps whose text has one of these are never taken.
};

}  // namespace failover
