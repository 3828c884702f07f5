#pragma once
#include "base/mutex.hpp"
#include "store/commit/handover.hpp"
#include "store/commit/write_throttle.hpp"
#include "store/maintenance/maintenance.hpp"
#include "store/recovery/ownership.hpp"
#include "store/recovery/recovery.hpp"
#include "store/replica/replica.hpp"
#include "store/store.hpp"

namespace strake {

// Throws StorageFull.
[[noreturn]] void report_no_room(const Disk& disk, const char* folder);

// The parts of an open store. Only the files that implement Store include this:
//
//   store.cpp            opening, closing, background work and status
//   store_admission.cpp  whether there is room for a commit, on the disk and in memory
//   store_logging.cpp    appending records, forcing them and making them readable
//   store_reads.cpp      reading committed states
//   store_folder.cpp     creating, adopting and verifying a database that is not open
struct Store::State {
  State(Disk& the_disk, const StoreOptions& the_options, const storage::Root& root,
        std::uint64_t epoch, std::optional<AsMember> member = {});

  // Applies the log that memory had no room for, as fast as the cleaner makes room. To the cleaner
  // it is like any log that is forced but not yet indexed. If the pages lack room, memory has to
  // do.
  void replay_rest(const storage::Identity& identity);
  // Logs and indexes records that have no redo, while no other thread writes. Fails for no room.
  [[nodiscard]] bool try_write_alone(std::vector<storage::LogRecord> records);
  void write_alone(std::vector<storage::LogRecord> records);
  void begin_epoch(std::uint64_t epoch);
  void become_replica();
  void adopt_epoch();
  void reserve_room();
  // Holds commits back while the log's disk or the cleaner is behind. A large transaction takes
  // a while to log and to fold, so it counts against another, but hardly against a small one.
  [[nodiscard]] Admission throttle(bool large, std::uint64_t bytes, storage::Effect effect)
      STRAKE_REQUIRES(space.admitting);
  // If the cleaner is out of room, only erasing can help it. That has an allowance on top of what
  // was `held` before it, which a restart, a large commit or a fall of the limit may have left far
  // above the limit. Small erases cannot use up what is allowed for dropping.
  [[nodiscard]] bool may_erase_beyond(std::uint64_t held, storage::Effect effect)
      STRAKE_REQUIRES(space.admitting);

  // After a failure nothing says what is on disk, so only recovery may go on (S4). Later calls
  // repeat the reason, since any thread may be the first to report it.
  template <class Work>
  std::invoke_result_t<Work> unless_failed(Work work) {
    if (failed) throw DiskError(failure);
    try {
      return work();
    } catch (const std::exception& error) {
      fail(error.what());
      throw;
    } catch (...) {
      fail("an earlier write failed. Restart the server");
      throw;
    }
  }
  void fail(const char* reason);

  Disk& disk;
  const StoreOptions options;
  const std::uint64_t history;
  HistoryChanges history_changes;
  storage::Segments segments;
  storage::Contents contents;
  storage::Checkpoints checkpoints;
  storage::Replayed replayed;
  storage::TailMemory tail_memory{std::min(options.group_bytes, options.memory_bytes / 16)};
  storage::LogWriter log;
  storage::EndMark end_mark;
  storage::Space space;
  storage::LogTail tail;
  storage::Maintenance maintenance;
  const storage::StoreParts parts;
  std::optional<storage::LogPipeline> pipeline;  // From the end of recovery.

  const std::uint64_t log_begin;
  std::vector<Epoch> epochs;
  CommitNumber appended_commit = 0;
  std::optional<std::uint64_t> erasing_from STRAKE_GUARDED_BY(space.admitting);
  storage::WriteThrottle write_throttle STRAKE_GUARDED_BY(space.admitting){options.braking_time};
  std::uint64_t capped_at = 0;  // The number of flushes.
  Mutex indexing;               // Held while groups are applied.
  Mutex mutex;                  // Guards the setting of `failure`.
  std::atomic<std::uint64_t> flushes = 0;
  std::atomic<bool> failed = false;
  std::string failure;
  Handover handover;
  std::optional<Replica> replica;
};

}  // namespace strake
