#pragma once
#include "store/maintenance/maintenance.hpp"
#include "store/recovery/ownership.hpp"

namespace strake::storage {

// The parts of a store that its log pipeline and its replica work with.
struct StoreParts {
  Disk& disk;
  const StoreOptions& options;
  Segments& segments;
  Contents& contents;
  Checkpoints& checkpoints;
  TailMemory& tail_memory;
  LogWriter& writer;
  EndMark& end_mark;
  Space& space;
  LogTail& tail;
  Maintenance& maintenance;
  // Whether the cleaner lets a small commit in. It needs `space.admitting`.
  std::function<Admission(std::uint64_t redo_bytes, Effect)> throttle;
  // Brings Store::epochs() up to date, before a member serves anybody.
  std::function<void()> adopt_epochs;

  const Identity identity = checkpoints.root().identity;
};

}  // namespace strake::storage
