#pragma once
#include <variant>

#include "cluster/messages.hpp"
#include "protocol/handshake.hpp"
#include "protocol/replies.hpp"

// What is said on a member's port for other members. The listener proves the database's key by TLS,
// and the caller then sends one Greeting.
namespace strake::server {

// From another member. Each later frame is a cluster::Message, and nothing comes back.
struct OpenLink {
  cluster::Name from;
  cluster::Name to;
};

// The rest are from commands. Each gets one Answer.
struct AskStatus {};

struct SwitchOver {
  cluster::Name successor;  // Or empty, for the best standby.
};

struct AskCredentials {
  std::string accounts;  // Unless it is empty, the member first merges it with its own.
};

// Any member may be the one that writes the archive, and a backup closes a gap in that.
struct NoteBackup {
  CommitNumber commit = 0;
};

struct Greeting {
  std::uint32_t protocol = protocol::version;
  std::string account;  // An administrator's, or empty if `secret` is the cluster's.
  std::string secret;
  std::variant<AskStatus, SwitchOver, AskCredentials, NoteBackup, OpenLink> request;
};

struct Answer {
  std::optional<protocol::Failure> failure;  // If there is one, the rest is empty.
  cluster::Status status;
  std::vector<std::string> own_problems;  // Each begins with the member's name.
  std::string cluster;
  protocol::Credentials credentials;  // If they were asked for.
};

// Neither a Greeting nor an Answer is larger.
inline constexpr std::size_t most_greeting_bytes = 8 * limits::mib;

}  // namespace strake::server
