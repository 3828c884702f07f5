#pragma once
#include "store/disk/frame.hpp"
#include "store/history_changes.hpp"
#include "store/identity.hpp"
#include "store/state/account_history.hpp"
#include "store/state/backlog.hpp"

namespace strake::storage {

inline constexpr const char* state_folder = "state";
inline constexpr const char* root_name = "state/root";

// A TermRecord, and the address at which its group ends.
struct LoggedTerm {
  TermRecord record;
  std::uint64_t end = 0;
};

// The page that the scrub reads next, and the time of day at which that is due, or zero.
struct ScrubPoint {
  PageId next = 0;
  std::chrono::system_clock::time_point due;
};

// Names the current checkpoint. Everything else on disk is found from here. A database of
// format 1 has the fields up to `log_end`, one of format 3 those up to `followed`, one of format 4
// those up to `term`, one of formats 5 and 6 those up to `scrub`, and each the defaults of the
// rest.
struct Root {
  Identity identity;
  std::uint64_t checkpoints = 0;
  std::uint64_t journal = 0;  // The number of the journal file, and how much of it counts.
  std::uint64_t journal_bytes = 0;
  ReplayPoint replay;
  // The log was durable up to here, so it may not end sooner. The checkpoint holds nothing later.
  std::uint64_t log_end = 0;
  bool log_has_parity = false;  // From `log_end` on.
  bool parts_marked = false;    // Whether each folder has its owner's mark. See ownership.hpp.
  bool must_draw_ids = false;   // The history is new, and has yet to draw its own ids.
  std::uint64_t followed = 0;   // The archive had made the log safe up to here.
  AccountFreeLog account_free;
  bool member = false;  // A cluster's member wrote last, so the log has a loose end.
  LoggedTerm term;      // The last that the checkpoint holds.
  ScrubPoint scrub;
  HistoryChanges history_changes;
};

// Throws NotFound if the disk holds no database, and Corrupt or DiskError if neither copy of the
// root can be used.
[[nodiscard]] Root read_root(Disk& disk);
// These two throw the same.
[[nodiscard]] std::uint32_t format_of(Disk& disk);
[[nodiscard]] inline bool predates_logged_accounts(Disk& disk) { return format_of(disk) < 4; }
// Writes two copies, one after the other, so that neither a crash nor damage to one loses it.
void write_root(File& file, const Root& root);
// Makes both copies durably equal to the root that was read, without risking a good one. This
// is also the store's whole migration, so it comes before anything of format 7 is written.
void repair_root(File& file, const Root& root);
inline constexpr std::uint64_t root_bytes = 2 * block_size;

}  // namespace strake::storage
