#pragma once
#include "base/mutex.hpp"
#include "store/state/checkpoints.hpp"
#include "store/state/contents.hpp"

namespace strake::storage {

// The largest amount that has been asked for lately. Whoever waits for it keeps asking.
class RecentDemand {
 public:
  void note(std::uint64_t amount) { newer_ = std::max(newer_.load(), amount); }
  // Forgets what has not been asked for since the call before this one.
  void age() { older_ = newer_.exchange(0); }
  [[nodiscard]] std::uint64_t largest() const { return std::max(older_.load(), newer_.load()); }

 private:
  std::atomic<std::uint64_t> older_ = 0;
  std::atomic<std::uint64_t> newer_ = 0;
};

// What a transaction does to the pages. Each must leave the room that is kept for the next.
enum class Effect : std::uint8_t {
  grows,
  erases,  // It adds no bytes, but may log more than it frees.
  drops,   // It adds none, and empties whole pages or drops a file.
};

// What a store can take inside its own files. The lists are by Effect.
struct Room {
  std::vector<std::uint64_t> log_end;  // The address that its log may reach.
  std::vector<std::uint64_t> state;
  std::uint64_t pages = 0;
};

// Reserves disk space before a transaction enters the log. Thread-safe.
//
// All that has been admitted can be folded and checkpointed, and its log reused, in room that lies
// inside the store's files, where no other program can take it:
//
// 1. The page file holds the live pages, all that admitted redo may add, and its reserve of slabs.
// 2. The journal and the spare each hold a whole checkpoint.
// 3. The log reaches past the end of its first segment, by the room for erasing and for restarts.
//
// So erasing, which adds nothing to 1, can go round the log for as long as 2 holds. What it adds to
// 2 comes from the log, if need be (see state/relocation.hpp). Its entries in the trail keep their
// log until they are saved, in room that the page file or the log gives up. A database that an
// older release left on a full disk lacks this room, and gets it as erasing frees some.
class Space {
 public:
  Space(Disk& disk, const StoreOptions& options, const Contents& contents, const Segments& segments,
        const LogWriter& log, const Checkpoints& checkpoints);

  // What a transaction takes, at most.
  struct Demand {
    std::uint64_t log = 0;
    std::uint64_t pages = 0;
    std::uint64_t new_extents = 0;  // That the page table has no rows for.
    bool empties = false;
    std::uint64_t accounts = 0;     // What it adds to those in a checkpoint.
    bool provisional = false;       // It is not worth the log that is kept for the follower.
    std::uint64_t kept_images = 0;  // That it leaves behind for revisions. `pages` has their bytes.

    [[nodiscard]] Effect effect() const {
      if (pages > 0) return Effect::grows;
      return empties ? Effect::drops : Effect::erases;
    }
  };
  // `later` if maintenance can still make the room. Never waits for the disk.
  [[nodiscard]] Admission check(const Demand& demand);
  void admit(const Demand& demand) { state_admitted_ += state_bytes(demand); }

  // What could be admitted with no file growing.
  [[nodiscard]] Room room() const;
  // Whether it would fit another store's room, after log up to `log_end` and `pages_taken` of
  // growth.
  [[nodiscard]] static bool fits(const Demand& demand, const Room& room, std::uint64_t log_end,
                                 std::uint64_t pages_taken);

  // For a record with no redo, whose sender cannot wait. It may use some of the restart reserve.
  [[nodiscard]] Admission check_small_record();

  // The rest is for maintenance. This asks the disk what is free. `expendable` is what
  // expiring snapshots would add. `alone` says whether no other thread is moving room: that
  // room counts nowhere, so no commit is refused on such figures.
  void survey(
      std::uint64_t expendable = 0, const std::function<bool()>& alone = [] { return true; });
  // Compaction has done what it can, so commits wait no longer for the room that backups left.
  void note_compacted() { left_by_backups_ = 0; }
  // The log has to grow, and its disk has no room for that.
  void note_log_lacks_room();
  // Whether the follower has yet to read a file that the log has filled.
  void note_follower(bool keeps_log);
  // No log from this address on will be reused, whatever maintenance does.
  void note_pinned_log(std::optional<std::uint64_t> from) {
    pinned_from_ = from.value_or(UINT64_MAX);
  }
  // Whether maintenance should make all the room that it can.
  [[nodiscard]] bool wants_room() const { return scarce || futile_.largest() > 0; }
  // Whether room is short on the log's disk, so that a shorter log could help.
  [[nodiscard]] bool log_in_the_way() const;
  // Call it now and then, so that no room is kept for a commit that has given up.
  void age_refusals();
  // How far the log's files should reach, and how much of that is to be in hand.
  [[nodiscard]] std::uint64_t wanted_spare() const;
  [[nodiscard]] std::uint64_t wanted_log_end() const;
  // With room for what has been promised, and for a few restarts.
  [[nodiscard]] std::uint64_t least_log_end() const {
    return log_.promised() + restart_reserve_ / 2;
  }
  [[nodiscard]] bool log_may_grow() const { return log_can_grow_by(0, contents_.backlog.growth()); }
  // How far the page file should grow, and how far it may shrink.
  [[nodiscard]] std::uint64_t wanted_page_file(std::uint64_t backlog_limit) const;
  // The part of that which is for what commits may add. Zero if the disk is short of room.
  [[nodiscard]] std::uint64_t reserved_in_page_file(std::uint64_t backlog_limit) const;
  [[nodiscard]] std::uint64_t least_page_file(std::uint64_t backlog_limit) const {
    return page_file_with(true, backlog_limit);
  }
  // How large the journal's files should be.
  [[nodiscard]] std::uint64_t wanted_state_room() const;
  // What they grow to, when they do.
  [[nodiscard]] std::uint64_t ample_state_room() const;
  // Whether commits wait for them to grow.
  [[nodiscard]] bool state_short() const;
  // Below this size erasing will soon wait too. They then grow to the second, if not to the full.
  [[nodiscard]] std::uint64_t least_state_room() const {
    return state_needed(Effect::erases) + state_reserve_ / 8;
  }
  [[nodiscard]] std::uint64_t modest_state_room() const {
    return round_up(least_state_room() + state_reserve_ / 4);
  }
  [[nodiscard]] bool state_starved() const { return checkpoints_.room() < least_state_room(); }
  // Whether commits that add bytes are refused for want of room for pages.
  [[nodiscard]] bool pages_short() const;
  // Whether a backlog of this size would fit, in the log and then in the pages.
  [[nodiscard]] bool has_room_for(std::uint64_t backlog) const;
  // Whether commits would wait for room once `bytes` more were taken.
  [[nodiscard]] bool short_after(std::uint64_t bytes) const;
  // Whether commits will soon wait for the log to grow.
  [[nodiscard]] bool log_nearly_full() const;
  // Whether the trail lacks room, and so keeps a file of the log or too much memory.
  [[nodiscard]] bool trail_in_the_way() const;
  // Whether that stops erasing, or soon will.
  [[nodiscard]] bool trail_stops_erasing() const;
  // Whether the log has less than half of its room for erasing.
  [[nodiscard]] bool erasing_short() const;
  // Whether the journal's files have yet to get their room, as after an upgrade on a full disk.
  [[nodiscard]] bool state_unreserved() const;
  // Whether that is so, and the checkpoints that could make the room will soon have none.
  [[nodiscard]] bool journal_running_out() const;
  // If commits wait for the log, the journal or the trail, and those for the disk: how many free
  // slabs the pages need themselves.
  [[nodiscard]] std::optional<std::size_t> slabs_to_keep() const;
  // About how much more the pages' disk could take.
  [[nodiscard]] std::uint64_t room_for_pages() const {
    return excess(attainable(), page_room_needed(0));
  }
  // Whether there is no room for a page, or was none for the last commit and is little more now.
  [[nodiscard]] bool full() const;

  // Held from a check until its room is reserved, and by whoever shortens the log.
  Mutex admitting;
  // Set when space is short, until there is room or all that can be reclaimed has been.
  std::atomic<bool> scarce = false;
  // Set for a commit that would be refused, but for the room that a backup can give up.
  std::atomic<bool> backup_in_the_way = false;
  // Whether maintenance itself has run out of room.
  std::atomic<bool> stuck = false;
  // Whether the last attempt to grow the journal's files failed.
  std::atomic<bool> state_full = false;
  // Whether the trail is in the way, though the other files have given up all but their reserves.
  std::atomic<bool> trail_full = false;

 private:
  [[nodiscard]] static std::uint64_t state_bytes(const Demand& demand);
  // The answer to a demand that might not fit even without the log that is kept for the follower.
  [[nodiscard]] std::optional<Admission> check_with_log_gone(const Demand& demand) const;
  void note_refusal() { room_wanted_ = free_for_log_ + free_for_pages_ + margin_; }
  [[nodiscard]] Admission check_log(std::uint64_t bytes, Effect effect, std::uint64_t growth);
  // Whether the log could grow by so much if the page file shrank, and kept room for `growth`.
  [[nodiscard]] bool pages_can_give(std::uint64_t log_bytes, std::uint64_t growth) const;
  [[nodiscard]] Admission check_state(std::uint64_t bytes, Effect effect);
  [[nodiscard]] Admission check_trail(Effect effect);
  [[nodiscard]] bool trail_stops(Effect effect) const;
  [[nodiscard]] Admission check_pages(std::uint64_t growth);
  // Whether the room that the disk has for pages is in their file yet.
  [[nodiscard]] Admission check_page_file(std::uint64_t growth);
  [[nodiscard]] bool backup_may_yield(const Demand& demand) const;
  // The room for pages that there is, or that maintenance is about to make.
  [[nodiscard]] std::uint64_t attainable() const {
    return free_for_pages_ + reclaimable_ + left_by_backups_;
  }
  // By a segment and `log_bytes`, with room left for `page_bytes` if they share its disk.
  [[nodiscard]] bool log_can_grow_by(std::uint64_t log_bytes, std::uint64_t page_bytes) const;
  [[nodiscard]] bool log_short() const;
  // Whether the log, the journal and the trail come before the page file's reserve of slabs.
  [[nodiscard]] bool reserve_yields() const;
  // It keeps more in hand so that commits need not wait, unless the others are short.
  [[nodiscard]] std::uint64_t page_file_with(bool more_in_hand, std::uint64_t backlog_limit) const;
  // How far the log's writable files must reach for a transaction of `bytes`.
  [[nodiscard]] std::uint64_t log_end_needed(std::uint64_t bytes, Effect effect) const;
  [[nodiscard]] std::uint64_t log_room(Effect effect) const;
  // For all that is promised, and `growth` more.
  [[nodiscard]] std::uint64_t page_room_needed(std::uint64_t growth) const;
  [[nodiscard]] std::uint64_t state_needed(Effect effect) const;
  [[nodiscard]] std::uint64_t state_in_hand(std::uint64_t needed) const;

  Disk& disk_;
  const Contents& contents_;
  const Segments& segments_;
  const LogWriter& log_;
  const Checkpoints& checkpoints_;
  const std::uint64_t most_erase_reserve_;
  const std::uint64_t state_reserve_;
  // The end of the log is kept for restarts, which take a block each even if the disk is full.
  const std::uint64_t restart_reserve_;
  // The page file's reserve of slabs, and a little for those that are open.
  const std::uint64_t margin_;
  std::atomic<std::uint64_t> surveys_ = 0;
  std::atomic<std::uint64_t> exact_survey_ = 0;   // Its number, or zero if the last was not exact.
  std::atomic<std::uint64_t> erase_reserve_ = 0;  // Of the log.
  // The size of a whole checkpoint is the sum of these, which wraps around.
  std::atomic<std::uint64_t> state_admitted_ = 0;
  std::atomic<std::uint64_t> state_offset_ = 0;
  std::atomic<std::uint64_t> free_slab_bytes_ = 0;
  std::atomic<std::uint64_t> free_for_log_ = 0;
  std::atomic<std::uint64_t> surveyed_log_begin_ = 0;
  std::atomic<std::uint64_t> free_for_pages_ = 0;
  std::atomic<std::uint64_t> reclaimable_ = 0;
  // What there would be with nothing kept for the follower or for snapshots. The second is for a
  // disk that they share.
  std::atomic<std::uint64_t> most_for_log_ = 0;
  std::atomic<std::uint64_t> most_for_log_and_pages_ = 0;
  std::atomic<std::uint64_t> kept_for_backups_ = 0;
  std::atomic<std::uint64_t> packed_ = 0;  // At the last survey.
  // What has left the packed versions, but still lies among live images.
  std::atomic<std::uint64_t> left_by_backups_ = 0;
  // Whether the log's disk and the pages' have such different room that they cannot be one.
  std::atomic<bool> log_apart_ = false;
  // The segments on the pages' disk that the log has done with, or will have once they are folded.
  std::atomic<std::uint64_t> left_by_log_ = 0;
  std::atomic<std::uint64_t> room_wanted_ = 0;
  std::atomic<std::uint64_t> pinned_from_ = UINT64_MAX;
  std::atomic<Time> follower_keeps_log_since_ = never;
  RecentDemand futile_;  // Not zero if check_with_log_gone() has lately answered.
  RecentDemand log_refused_;
  RecentDemand log_lacked_;       // Not zero if its disk has lately had too little room.
  RecentDemand log_end_awaited_;  // By commits whose log needs the room of free slabs.
  RecentDemand state_refused_;
  RecentDemand growth_refused_;
  RecentDemand growth_awaited_;  // By commits that the disk has room for.
};

}  // namespace strake::storage
