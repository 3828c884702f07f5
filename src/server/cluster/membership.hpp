#pragma once
#include <algorithm>
#include <string>
#include <vector>

#include "store/log/log_position.hpp"

namespace strake::cluster {

inline constexpr std::size_t full_cluster = 3;  // Members.

// A member's name, such as "server-2". No two machines may ever run under one name at once.
using Name = std::string;
using Names = std::vector<Name>;  // Ascending.

[[nodiscard]] inline bool contains(const Names& names, const Name& name) {
  return std::ranges::find(names, name) != names.end();
}

struct Address {
  Name name;
  std::string for_clients;  // As host:port.
  std::string for_members;

  bool operator==(const Address&) const = default;
};

// Of two lists of members, the one with the greater version is the newer.
struct ListVersion {
  std::uint64_t founding = 0;
  std::uint64_t changes = 0;

  auto operator<=>(const ListVersion&) const = default;
};

// How far the cluster has grown, as one member's disk records it.
enum class Stage : std::uint8_t {
  alone,   // It is the first member, and has met no other.
  joined,  // It is a later member.
  first,   // It is the first member, and has met another.
  formed,  // Two members have held every acknowledged record.
};

// What a member keeps on its disk, beside its store. A command makes the first value: `init` and
// `force` with Stage::alone, and `join` and `replace` with Stage::joined.
struct Membership {
  std::uint64_t history = 0;  // Of the database. Members of different ones ignore each other.
  Name name;
  std::vector<Address> members;  // Itself among them, unless it has been removed.
  ListVersion version;
  std::uint64_t founding = 0;  // The number of the latest that it has accepted or followed.
  Stage stage = Stage::joined;
  // Why this disk is known to lack what it may once have had, until it has caught up. A command
  // sets it for an empty folder that takes a member's place.
  std::string doubt;

  bool operator==(const Membership&) const = default;
};

// No Membership::doubt is longer.
inline constexpr std::size_t most_doubt_bytes = 512;
// The doubt that `adopt --current` may clear.
inline constexpr std::string_view copied_folder_doubt = "its folder is a copy";
// Begins a doubt for as long as nothing has been given up because of it.
inline constexpr std::string_view unopened_doubt = "at its last start, ";

[[nodiscard]] inline bool is_lasting(const std::string& doubt) {
  return !doubt.empty() && !doubt.starts_with(unopened_doubt);
}

}  // namespace strake::cluster
