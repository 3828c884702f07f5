#pragma once
#include <future>

#include "archive/timeline.hpp"
#include "base/time.hpp"

// A backup lets a writer pass a file that the disk will not give. No later file can then say what
// that one holds: it may have commits that the writer's database lacks. So servers and restores
// both look at it again.
namespace strake {

struct PassedFiles {
  struct File {
    Readable readable;
    CommitNumber next_start = 0;  // The commit after which the writer went on.
  };

  // Reads each header, and each passed file as far as it can.
  [[nodiscard]] static PassedFiles in(const Directory& folder, std::uint64_t history);

  std::vector<File> files;  // Ascending.
  bool complete = true;     // Whether the disk gave all that was asked.
};

// Reads the passed files until the disk has given them all. It does so on another thread, so that
// no commit waits for a bad sector.
class PassedFileWatch {
 public:
  explicit PassedFileWatch(std::launch policy) : policy_(policy) {}

  // Call it now and then. Throws ForeignArchive if they prove the database old, whose last change
  // to the accounts is `own`. It waits for a reading for no longer than `patience`.
  void look(const Directory& folder, std::uint64_t history, std::span<const Epoch> epochs,
            AccountsMark own, Duration patience = {});
  // Another file may have been passed.
  void renew() { wanted_ = true; }

 private:
  struct Reading {
    PassedFiles passed;
    Time retry;
  };

  std::launch policy_;
  bool wanted_ = true;
  Time due_;
  std::future<Reading> reading_;
};

}  // namespace strake
