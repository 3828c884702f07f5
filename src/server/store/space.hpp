#pragma once
#include "store/contents.hpp"
#include "store/log/writer.hpp"

namespace strake::storage {

// Reserves disk space before a transaction enters the log: room in the log's files for its
// records, and room for the cleaner to write what it adds to the pages. Thread-safe.
class Space {
 public:
  Space(Disk& disk, const Identity& identity, const Contents& contents, const Segments& segments,
        const LogWriter& log);

  // `later` if maintenance can still make the room. Never waits for the disk.
  [[nodiscard]] Admission check(std::uint64_t log_bytes, std::uint64_t growth);

  // For a primary's groups. Unlike a commit's, their refusal is not remembered by full(), since
  // they are offered again until they fit.
  [[nodiscard]] Admission check_groups(std::uint64_t bytes) {
    return check_log(bytes + block_size);
  }
  // For a record with no redo, whose sender cannot wait. It may use some of the restart reserve.
  [[nodiscard]] Admission check_small_record();

  // The rest is for maintenance. This asks the disk what is free. `expendable` is what
  // expiring snapshots and giving up held log would add.
  void survey(const Root& root, std::uint64_t expendable = 0);
  // How far the log's files should reach, and how much of that is to be in hand.
  [[nodiscard]] std::uint64_t wanted_spare() const;
  [[nodiscard]] std::uint64_t wanted_log_end() const;
  [[nodiscard]] bool log_may_grow() const { return log_can_grow_by(contents_.backlog.growth()); }
  // Spare segments included.
  [[nodiscard]] std::uint64_t free_for_log() const { return free_for_log_; }
  // Whether a backlog of this size would fit, in the log and then in the pages.
  [[nodiscard]] bool has_room_for(std::uint64_t backlog) const;
  // Whether commits would wait for room once `bytes` more were taken.
  [[nodiscard]] bool short_after(std::uint64_t bytes) const;
  // How much cleaned log may be kept for other members, given that `held` is: half of the room that
  // nothing else needs. A commit that waits for room counts in one answer.
  [[nodiscard]] std::uint64_t room_to_hold(std::uint64_t held);
  // Whether commits will soon wait for the log to grow.
  [[nodiscard]] bool log_nearly_full() const;
  // Whether there is no room for a page, or was none for the last commit and is little more now.
  [[nodiscard]] bool full() const;
  // How much more the page file could be given to hold.
  [[nodiscard]] std::uint64_t unpromised() const;

  // Set when space is short, until there is room or all that can be reclaimed has been.
  std::atomic<bool> scarce = false;
  // Whether maintenance itself has run out of room.
  std::atomic<bool> stuck = false;

 private:
  [[nodiscard]] Admission check_log(std::uint64_t bytes);
  [[nodiscard]] Admission check_pages(std::uint64_t growth);
  [[nodiscard]] bool log_can_grow_by(std::uint64_t bytes) const;
  [[nodiscard]] std::uint64_t log_room() const;

  Disk& disk_;
  const Contents& contents_;
  const Segments& segments_;
  const LogWriter& log_;
  // The end of the log is kept for restarts, which take a block each even if the disk is full.
  const std::uint64_t restart_reserve_;
  // Lets the cleaner and a checkpoint write before they have freed anything.
  std::atomic<std::uint64_t> margin_ = 0;
  std::atomic<std::uint64_t> free_for_log_ = 0;
  std::atomic<std::uint64_t> free_for_pages_ = 0;
  std::atomic<std::uint64_t> reclaimable_ = 0;
  std::atomic<std::uint64_t> room_wanted_ = 0;
  std::atomic<std::uint64_t> largest_refused_ = 0;
  std::atomic<std::uint64_t> awaited_ = 0;  // By a commit, since room_to_hold() was last asked.
};

}  // namespace strake::storage
