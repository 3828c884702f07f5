#pragma once
#include <optional>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "protocol/failure.hpp"

namespace strake::protocol {

inline constexpr std::uint32_t version = 5;

// What changes in a Witness during an epoch.
struct Attestation {
  CommitNumber commit = 0;
  std::uint64_t signature = 0;
};

// The server's signed statement that it once had `commit`. Shown to a server that lacks that
// commit, it proves that the server runs on an old disk.
struct Witness {
  std::uint64_t history = 0;
  std::uint64_t epoch = 0;  // Of the server that gave it. The signature does not cover this.
  CommitNumber commit = 0;
  std::uint64_t commit_epoch = 0;  // In which the commit was made.
  std::uint64_t signature = 0;

  void update(const Attestation& attested) {
    if (attested.commit != commit) commit_epoch = epoch;
    commit = attested.commit;
    signature = attested.signature;
  }
};

// The client's first frame. Its first field is the version in every version.
struct Hello {
  std::uint32_t protocol = version;
  std::string account;
  std::string secret;
  std::string label;
  std::optional<Witness> witness;
};

// From a member of a cluster, before it answers a Hello and whenever the list changes. A single
// server sends it, with no addresses, only if it has a generation.
struct Members {
  std::vector<std::string> addresses;  // As HOST:PORT.
  // Rises when a cluster is made or dissolved, and with each new history.
  std::uint64_t generation = 0;
};

// Opens a session, which lasts as long as the connection at most.
struct Welcome {
  Witness state;
  std::uint64_t session = 0;
  Duration read_lease{};
  Duration session_lease{};
};

}  // namespace strake::protocol
