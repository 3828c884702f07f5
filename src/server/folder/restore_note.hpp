#pragma once
#include "model/lineage.hpp"
#include "store/disk/directory.hpp"

namespace strake {

// How far the witnesses had seen the database go when a restore looked. Its lineage replaces those
// histories only up to there: if one goes on, the restore lacks work that nobody was told of.
struct RestoreNote {
  static constexpr const char* file_name = "restored";

  std::uint64_t history = 0;  // The restored database's,
  CommitNumber commit = 0;    // and its last commit then.
  std::vector<Position> in_archive;
  std::vector<Position> in_anchors;

  // Nothing once the database has a commit or a history of its own. A damaged one proves nothing.
  [[nodiscard]] static std::optional<RestoreNote> read(const Directory& database,
                                                       std::uint64_t history, CommitNumber commit);
  // Durably. Throws DiskError.
  void write(const Directory& database) const;
};

// Adds a position, or moves that of its history forward.
void note_position(std::vector<Position>& all, const Position& seen);
// Whether `all` has that history, and not so far.
[[nodiscard]] bool has_gone_on(std::span<const Position> all, const Position& seen);

}  // namespace strake
