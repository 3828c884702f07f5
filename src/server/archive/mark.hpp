#pragma once
#include "archive/format.hpp"

namespace strake {

// How far a database has gone without waiting for its archive. It is a fact about the database, so
// it needs no writer and no lock, and is never cleared: the archive is behind while it ends sooner.
struct ArchiveMark {
  // It sorts before the end, so a copy in that order is not taken for behind.
  static constexpr const char* file_name = "00000000000000000000.ahead";

  CommitNumber commit = 0;
  std::uint64_t revision = 0;  // Of the accounts. A command marks it before it makes it.
  CommitNumber feared = 0;     // One that may have been confirmed.

  bool operator==(const ArchiveMark&) const = default;

  void raise(const ArchiveMark& to);
  [[nodiscard]] bool covers(const ArchiveMark& other) const {
    return commit >= other.commit && revision >= other.revision && feared >= other.feared;
  }

  // Blank if the history's folder has none. Throws Corrupt or DiskError.
  [[nodiscard]] static ArchiveMark read(const Directory& folder);
  // Raises the one that is there. Only the first needs room. Throws DiskError.
  void write(const Directory& folder) const;
};

}  // namespace strake
