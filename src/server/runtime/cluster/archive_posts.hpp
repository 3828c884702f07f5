#pragma once
#include "archive/mark.hpp"
#include "store/log/log_position.hpp"

// What members tell each other to find out whether they share one archive, and to mark it.
namespace strake::server {

// From the primary, four times a second.
struct ArchiveWritten {
  std::uint64_t identity = 0;  // Zero unless it is writing one, and so holds the lock of its end.
  CommitNumber commit = 0;     // Its newest.
  std::uint64_t revision = 0;  // Of its accounts.
};

// From a new primary that has had time to claim its archive, and has yet to confirm anything.
struct ArchiveClaimed {
  Term term;
  CommitNumber commit = 0;  // Its newest.
};

// The answer. If the sender's archive lacks that claim, it has been marked.
struct ArchiveChecked {
  Term term;
};

// From a primary that goes on without its archive: at first, and then four times a second for as
// long as it cannot mark that itself.
struct ArchiveLacks {
  ArchiveMark mark;
};

// The answer. The sender has raised the mark, unless it cannot either.
struct ArchiveMarked {
  ArchiveMark mark;
};

}  // namespace strake::server
