#pragma once
#include "store/contents.hpp"
#include "store/log/pipeline.hpp"
#include "store/state/checkpoints.hpp"

namespace strake::storage {

// Brings a store's empty parts to the state of its disk.
struct Recovery {
  Disk& disk;
  const Root& root;
  Segments& segments;
  LogEndFile& end_file;
  Pipeline& pipeline;
  Contents& contents;
  Checkpoints& checkpoints;

  // Loads the checkpoint and scans the log, changing nothing. Groups that are not known to be
  // durable stay in the pipeline. Throws Corrupt.
  void inspect() const {
    replay([] {});
  }
  // The same. Then it migrates, and removes what a crash left behind. If the log's changes are too
  // many for memory, it folds some on the way, into slabs that no checkpoint names. Throws
  // StorageFull.
  void recover(const StoreOptions& options) const;

 private:
  void replay(const std::function<void()>& after_each_group) const;
  // Before anything is written.
  void confirm() const;
  void tidy() const;
};

[[noreturn]] void report_no_room(const Disk& disk, const char* folder);

}  // namespace strake::storage
