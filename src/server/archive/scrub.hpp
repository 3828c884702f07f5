#pragma once
#include <future>
#include <map>

#include "archive/format.hpp"
#include "base/time.hpp"

namespace strake {

// Reads from the disk the files that a restore needs, to find rot while a backup can still make up
// for it. It reads one at a time, on another thread, so that no commit waits.
class ArchiveScrub {
 public:
  ArchiveScrub() = default;
  ArchiveScrub(const ArchiveScrub&) = delete;
  ArchiveScrub& operator=(const ArchiveScrub&) = delete;
  ~ArchiveScrub() { stopping_ = true; }

  struct Growing {
    CommitNumber file = 0;
    std::uint64_t forced = 0;
  };

  // Call it now and then. Throws Error if one of the files failed its last reading.
  void look(const Directory& folder, std::span<const ArchiveHeader::Previous> earlier,
            Growing newest);

 private:
  struct Reading {
    CommitNumber file = 0;
    std::optional<std::string> failure;
    Time next;  // Of any file.
    Time again;
  };

  [[nodiscard]] Reading read(const Directory& folder, CommitNumber file, std::uint64_t size,
                             bool grows) const;

  std::map<CommitNumber, Reading> readings_;
  Time next_;
  std::atomic<bool> stopping_ = false;
  std::future<Reading> reading_;  // Last, as it waits for a thread that uses the rest.
};

}  // namespace strake
