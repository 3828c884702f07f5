#include "cluster/status.hpp"

namespace strake::cluster {

std::string_view describe(Role role) {
  switch (role) {
    case Role::unknown: break;
    case Role::recovering: return "recovering";
    case Role::empty: return "empty";
    case Role::copying: return "copying";
    case Role::standby: return "standby";
    case Role::candidate: return "candidate";
    case Role::opening: return "opening";
    case Role::primary: return "primary";
    case Role::leaving: return "leaving";
  }
  return "unknown";
}

std::string_view describe(Trouble trouble) {
  switch (trouble) {
    case Trouble::none: return "";
    case Trouble::silent: return "it does not answer";
    case Trouble::no_store: return "its database is not open";
    case Trouble::behind: return "it is behind";
    case Trouble::disk_slow: return "its disk is slow";
    case Trouble::disk_frozen: return "its disk is frozen";
    case Trouble::disk_full: return "its disk is full";
    case Trouble::other_history: return "it holds another database. Empty its folder to rejoin";
    case Trouble::diverged: return "it has commits that the primary lacks";
    case Trouble::not_a_member: return "it has been removed from the cluster";
    case Trouble::slow: return "it is far slower than the other standby";
    case Trouble::unsteady: return "it keeps falling out of sync";
    case Trouble::log_damaged: return "its log is damaged";
    case Trouble::no_voter: return "its etcd has not joined";
    case Trouble::unreachable: return "clients cannot reach it";
    case Trouble::disk_failed:
      return "its disk cannot be read. Mend it, or see `strake cluster replace`";
    case Trouble::gets_no_log:
      return "heartbeats reach it, but the log does not. Check the network's MTU";
  }
  return "unknown";
}

}  // namespace strake::cluster
