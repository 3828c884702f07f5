#pragma once
#include <optional>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "model/lineage.hpp"
#include "model/sequence.hpp"
#include "protocol/failure.hpp"
#include "protocol/release.hpp"

namespace strake::protocol {

inline constexpr std::uint32_t version = 6;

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

// A server's lineage, signed with the TLS key that all generations of a database share. Shown to a
// server that it lists, it proves that the database has gone on elsewhere.
struct SignedLineage {
  Lineage lineage;
  bool from_serving_quorum = false;  // As in Evidence. No client is given one that says so.
  std::string signature;
};

// The state of a cache that a client has on disk. Unlike a Witness, it never stops a server.
struct CachedState {
  std::uint64_t history = 0;
  CommitNumber commit = 0;
  std::uint64_t commit_epoch = 0;

  [[nodiscard]] static CachedState of(const Witness& witness) {
    return {witness.history, witness.commit, witness.commit_epoch};
  }
};

// The client's first frame. Its first field is the version in every version.
struct Hello {
  static constexpr bool extensible = true;
  std::uint32_t protocol = version;
  std::string account;
  std::string secret;
  std::string label;
  std::optional<Witness> witness;
  SignedLineage lineage{};  // Of the server that gave the witness.
  Release release = Release::own();
  bool prefers_standby = false;  // The session will only read, so a standby may give it.
  std::optional<CachedState> cached{};
};

// A Hello leaves out a lineage that lists more.
inline constexpr std::size_t most_listed_generations = 1024;
inline constexpr std::size_t most_hello_bytes = 1024 + sizeof(Generation) * most_listed_generations;

// From a member of a cluster, before it answers a Hello and whenever the list changes. A single
// server sends it, with no addresses, only if it has a generation.
struct Members {
  std::vector<std::string> addresses;  // As HOST:PORT.
  SignedLineage signed_lineage{};
  bool in_serving_quorum = false;  // For a primary of another generation, which may have to stop.
};

// Opens a session, which lasts as long as the connection at most.
struct Welcome {
  Witness state;
  std::uint64_t session = 0;
  Duration read_lease{};
  Duration session_lease{};
  sequences::Key id_key{};  // For this session's transaction ids.
  Release release = Release::own();
  std::optional<std::uint64_t> limited_tag{};  // Of a limited account: see Owner::Kind::upload.
  bool from_standby = false;
  bool has_cached_state = false;  // The Hello's is `state`, or an earlier one of its history.
};

}  // namespace strake::protocol
