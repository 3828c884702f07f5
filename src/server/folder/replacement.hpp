#pragma once
#include "folder/folder.hpp"
#include "model/lineage.hpp"

// A restore is real unless it is a trial, so a rehearsal that lacks `--trial` could take the place
// of a stopped server. A replacement is first served at the original's address, or on another
// machine once the original has stopped. Any other restore takes neither that address nor the
// archive without an operator's word: `--replaces`, `archive set`, or a command that draws a
// generation.
namespace strake {

// A restored folder has this until it has taken the original's place.
struct PendingReplacement {
  static constexpr const char* file_name = "pending-replacement";

  Generation generation = 0;
  CommitNumber commit = 0;    // Its last, when it was restored.
  bool original_ran = false;  // Then.

  // Both are durable, and throw DiskError.
  void write(const Directory& database) const;
  static void remove(const Directory& database);
};

// A single server that is about to serve.
struct Arrival {
  std::uint64_t history = 0;
  CommitNumber commit = 0;
  net::Address address;        // As its anchor has it.
  bool takes_archive = false;  // It names the one that the original had.
};

// Says why it may not. If it may, and so takes the original's place, that is no longer pending.
[[nodiscard]] std::optional<std::string> settle_replacement(const Folder& folder,
                                                            const Arrival& arrival);

}  // namespace strake
