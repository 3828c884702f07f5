#pragma once
#include <variant>

#include "archive/state.hpp"
#include "cluster/messages.hpp"
#include "folder/folder.hpp"
#include "folder/generation.hpp"
#include "folder/member_file.hpp"
#include "protocol/failure.hpp"
#include "runtime/cluster/archive_posts.hpp"
#include "runtime/listener/stray_clients.hpp"

// What is said on a member's port for other members. The listener proves the database's key by TLS,
// and the caller then sends one Greeting.
namespace strake::server {

// From another member, which asks to hear the listener. Each frame that comes back is a Post.
struct OpenLink {
  cluster::Address from;
  cluster::Name to;
  cluster::Lane lane = cluster::Lane::prompt;
  std::uint64_t process = 0;  // As in Idle.
};

// What the sender has found of the other members' ports.
struct Reach {
  struct Target {
    cluster::Name member;
    Port port = Port::clients;
    bool operator==(const Target&) const = default;
  };
  bool reached = false;         // It has no proof yet that the receiver's port for clients fails.
  std::vector<Target> working;  // Those that it has lately reached.

  bool operator==(const Reach&) const = default;
};

// Shows that a lane with nothing to carry still works.
struct Idle {
  std::uint64_t process = 0;  // Drawn by the sender at its start.
  std::string ballast;  // Now and then, since a path with a wrong MTU carries only small packets.
};

// How a post of a later release is read. It counts as lost, as any may be.
struct UnknownPost {
  static constexpr bool stands_in = true;
  [[nodiscard]] static UnknownPost in_place_of(const auto& /*known*/) { return {}; }
};

// A Failure refuses the link. Each sends its ArchiveState, which a successor will need.
using Post = std::variant<protocol::Failure, cluster::Message, Reach, Idle, ArchiveState, SentOn,
                          OldLogin, ArchiveWritten, ArchiveClaimed, ArchiveChecked, ArchiveLacks,
                          ArchiveMarked, UnknownPost>;

// The rest are from commands. Each gets one MembersReply. rights.hpp says who may give which.
struct AskOverview {};
struct AskBootstrap {};
struct Vouch {};
// Vouch is refused with this for a few seconds at most.
inline constexpr std::string_view still_reading_archive = "it is still reading the archive";

struct SwitchOver {
  cluster::Name successor;  // Or empty, for the best standby.
};

struct AddMember {
  cluster::Address added;
  cluster::Name replaced;  // Or empty.
};

// As Member::check_store().
struct CheckStore {
  std::uint64_t request = 0;
};

// The member takes no more part, answers and stops for good.
struct Dissolve {};

// How a command of a later release is read. It is refused.
struct UnknownCommand {
  static constexpr bool stands_in = true;
  [[nodiscard]] static UnknownCommand in_place_of(const auto& /*known*/) { return {}; }
};

// In every version, a member's refusal of another version has these words.
inline constexpr std::string_view of_the_members_protocol = "of the members' protocol";

struct Greeting {
  static constexpr bool extensible = true;
  using Request = std::variant<OpenLink, AskOverview, AskBootstrap, Vouch, SwitchOver, AddMember,
                               Dissolve, CheckStore, UnknownCommand>;

  std::uint32_t protocol = cluster::protocol_version;
  std::string account;  // An administrator's, or empty.
  std::string secret;   // The account's, an invitation's proof, or else the cluster's.
  Request request;
  std::optional<std::uint32_t> invited;  // When that invitation was issued.
};

// All that a new member's folder needs.
struct Bootstrap {
  Keys keys;
  MemberFile sender;
  Lineage lineage;

  [[nodiscard]] static Bootstrap from(const Folder& folder, const MemberFile& file) {
    return {folder.keys(), file, lineage_of(folder.directory())};
  }
};

struct Overview {
  static constexpr bool extensible = true;
  cluster::Name name;  // Of the member that gives it.
  cluster::Status status;
  std::vector<std::string> own_problems;  // Such as a single server could have.
  std::optional<Bootstrap> bootstrap;     // If it was asked for.
  std::vector<std::string> notes;         // As in core::HostReport.
};

// A Failure is encoded as in a Post, and the same in every version.
using MembersReply = std::variant<protocol::Failure, Overview>;

inline constexpr std::size_t most_greeting_bytes = 4 * limits::kib;
inline constexpr std::size_t most_reply_bytes = limits::mib;

}  // namespace strake::server
