#pragma once
#include <optional>
#include <string>

#include "base/time.hpp"
#include "protocol/failure.hpp"

namespace strake::protocol {

inline constexpr std::uint32_t version = 4;

// The server's signed statement that it once had `commit`. Shown to a server that lacks that
// commit, it proves that the server runs on an old disk.
struct Witness {
  std::uint64_t history = 0;
  std::uint64_t epoch = 0;
  CommitNumber commit = 0;
  std::uint64_t signature = 0;
};

// The client's first frame. Its first field is the version in every version.
struct Hello {
  std::uint32_t protocol = version;
  std::string account;
  std::string secret;
  std::string label;
  std::optional<Witness> witness;
};

// Opens a session, which lasts as long as the connection at most.
struct Welcome {
  Witness state;
  std::uint64_t session = 0;
  Duration read_lease{};
  Duration session_lease{};
};

}  // namespace strake::protocol
