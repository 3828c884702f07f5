#pragma once
#include "base/mutex.hpp"
#include "store/recovery/recovery.hpp"
#include "store/replica/followed_log.hpp"
#include "store/replica/log_outline.hpp"
#include "store/store_parts.hpp"

namespace strake {

// How far a log has come.
struct LogProgress {
  LogPoint appended;  // Sealed here, or accepted from a primary.
  LogPoint forced;    // On this disk.
  // Forced, and recorded outside the log, so that its loss could not pass for a torn write.
  std::uint64_t marked = 0;
  LogPoint durable;  // Marked, or forced on enough other disks too, as the rules require.
  LogPoint visible;  // Readable.

  // Of all that is appended:
  Term term;
  CommitNumber commit = 0;

  [[nodiscard]] LogRank rank() const { return {term, appended.address}; }
};

struct DurableEnd {
  std::uint64_t address = 0;
  CommitNumber commit = 0;  // The last that will be published.
};

// What a standby's store made of one group. It skips those that it has, so any may be sent again.
struct Acceptance {
  enum class Result : std::uint8_t {
    accepted,
    later,  // Its disk or its cleaner is behind.
    disk_full,
    gap,       // It does not follow this log. Send again from the durable point.
    diverged,  // This log has another group there, which is durable.
  };
  Result result = Result::accepted;
  LogPoint shared;  // The two logs are the same up to here, at least.
};

// What one standby in sync has last said of its disk.
struct StandbyRoom {
  std::uint64_t taken = 0;  // It had accepted the log up to this address.
  storage::Room room;
  std::vector<storage::Space::Demand> refused;  // It cannot make room for these.
};

}  // namespace strake

namespace strake::storage {

// Null unless it is a part or a commit.
[[nodiscard]] const Redo* redo_in(const LogRecord& record);
// The most that it adds to the pages.
[[nodiscard]] std::uint64_t growth_in(const Redo& redo);

// The end of a store's log: the groups that are sealed but not yet readable. Each is *forced* to
// this disk, perhaps *marked* outside the log, and *indexed* once it is *durable*.
//
// A single server is a leader with no followers, and its groups are durable once they are marked.
// A cluster's member begins by following a primary (replica/following.cpp), and may be promoted
// (replica/leading.cpp). It can follow again only if it is settled, or else once it is reopened.
//
// 1. Only durable groups are applied, so the pages, checkpoints and root never need undoing.
// 2. Only groups that are not durable are cut, and the mark of `state` is lowered first.
// 3. It leads with its own log, and admits only what one standby in sync has room for too.
//
// force(), mark() and index() may run side by side, each on one thread at a time. The member makes
// its calls from one thread, and none of them waits for the disk.
class LogPipeline {
 public:
  // Called on the store's threads.
  struct Listener {
    // Before it is forced.
    std::function<void(const Buffer& group)> on_sealed = [](const Buffer& /*group*/) {};
    std::function<void()> on_forced = [] {};
    std::function<void()> on_marked = [] {};
    std::function<void()> on_room_wanted = [] {};  // For take_wanted(). It must not call the store.
    std::function<void()> on_opened = [] {};       // The opening record is visible.
  };
  struct Work {
    bool to_force = false;
    bool to_mark = false;
    bool to_index = false;
    bool awaits_mark = false;  // What has been forced is not durable without it.
  };

  LogPipeline(const StoreParts& parts, Replayed replayed, bool member);

  // For the member. This comes first. After any other, the writer may have work.
  void listen(Listener listener) { listener_ = std::move(listener); }
  // The `sole` standby in sync cannot be dropped, so it takes all that fits in its log's files. The
  // primary has admitted no more than it offered room for. Unless it `may_cut`, a group that would
  // take the place of others has diverged. Throws Malformed.
  [[nodiscard]] Acceptance accept(Bytes bytes, bool sole, bool may_cut = true);
  // A point that a primary knows to be durable. It is ignored unless this log has it. This and the
  // next say whether the indexer has work.
  bool note_durable(LogPoint point);
  // For a primary: up to where the others suffice once this disk has forced it, and once this disk
  // has marked it.
  bool note_replicated(std::uint64_t if_forced, std::uint64_t if_marked);
  // Whether each force is followed by a mark. Otherwise the mark goes to the durable point, when
  // the second of these asks for that.
  void mark_every_force(bool every);
  void request_mark();
  // Appends the opening record, and gives the groups from the durable point on. Nothing if it has
  // groups yet to force, or no room.
  [[nodiscard]] std::optional<std::vector<Buffer>> lead(std::uint64_t epoch, Term term);
  // Whether all that was admitted is durable and visible.
  [[nodiscard]] bool is_settled() const;
  // Goes back to following, if it is settled and has not halted. Nobody may admit or append any
  // more, and the archive has stopped reading it.
  [[nodiscard]] bool stop_leading();
  // Logs that nobody may serve this log. From now on index() gives nothing.
  void halt(const std::string& reason);
  // Empty if the primary is alone.
  void set_standby_rooms(std::vector<StandbyRoom> rooms);
  // What has waited for a standby's room since the last call.
  [[nodiscard]] std::vector<Space::Demand> take_wanted();
  // For a standby: has room made for those, and gives the ones that will not fit.
  [[nodiscard]] std::vector<Space::Demand> prepare_for(std::vector<Space::Demand> wanted);
  [[nodiscard]] LogTail& archives_tail() { return parts_.tail; }
  [[nodiscard]] FollowedLog& followed() { return followed_; }
  [[nodiscard]] Room room() const { return parts_.space.room(); }

  [[nodiscard]] LogProgress progress() const;
  // It may miss a group that is just being indexed.
  [[nodiscard]] LogOutline outline() const;
  [[nodiscard]] bool is_cramped() const {
    return parts_.space.short_after(parts_.maintenance.backlog_limit());
  }
  // Whether the opening record is visible.
  [[nodiscard]] bool opened() const { return opened_; }
  [[nodiscard]] const std::string& halted() const { return halted_; }

  // For the store. The first two are given what this disk alone would say.
  // `growth` is the demand's pages, less what it leaves behind for revisions.
  [[nodiscard]] Admission admit(const Space::Demand& demand, std::uint64_t growth, Admission own);
  [[nodiscard]] Admission admit_small(Admission own);
  [[nodiscard]] Work work() const;
  [[nodiscard]] bool has_full_group() const {
    return parts_.writer.queued_bytes() >= parts_.options.group_bytes;
  }
  // Whether a force or a mark is wanted or under way. Appends that await a group do not count.
  [[nodiscard]] bool has_work() const { return waits_for_force() || waits_for_mark(); }
  [[nodiscard]] bool waits_for_force() const;
  [[nodiscard]] bool waits_for_mark() const;
  // Forces one group, or a run of accepted ones, and says whether there was any.
  bool force();
  // Only for a single server, and in place of a call of force(). The room has been reserved.
  void force_unappended(std::vector<LogRecord> records);
  void mark();
  void mark_durable();
  [[nodiscard]] DurableEnd durable_end() const;
  // Applies the durable groups that begin before the address.
  [[nodiscard]] std::optional<Forced> index(
      std::uint64_t through = std::numeric_limits<std::uint64_t>::max());
  // For a single server that will acknowledge nothing more. Gives the end of what it has applied.
  [[nodiscard]] ReplayPoint index_all_forced();
  [[nodiscard]] bool is_members() const { return member_; }

 private:
  static constexpr std::uint64_t most_groups_waiting = 16;  // Of the largest size.

  // What the log amounts to, up to some point.
  struct Summary {
    LogPoint end;
    CommitNumber commit = 0;
    std::uint64_t epochs = 0;
    TermRecord term;
    std::uint64_t growth = 0;  // The most that its redo adds to the pages, from any start.

    void add(const Group& group);
  };
  enum class Origin : std::uint8_t { another, opening, appends, unappended };
  struct Pending {
    Group group;
    Origin origin = Origin::another;
    Summary after;
  };
  struct Credit {
    StandbyRoom standby;
    std::uint64_t growth = 0;  // Of the log that it had taken, as in Summary.
  };

  [[nodiscard]] const Summary& last() const STRAKE_REQUIRES(mutex_);
  // Of the last point that is not past `address`, or else of the first that is known.
  [[nodiscard]] const Summary& at(std::uint64_t address) const STRAKE_REQUIRES(mutex_);
  void push(Group group, Origin origin) STRAKE_REQUIRES(mutex_);
  bool advance_durable() STRAKE_REQUIRES(mutex_);
  void cut(LogPoint point) STRAKE_REQUIRES(mutex_);
  // Revisions then have room promised for what the pending groups leave behind, and no more.
  void renew_promises() STRAKE_REQUIRES(mutex_);
  [[nodiscard]] std::optional<Acceptance> judge_place(const Group& group) const
      STRAKE_REQUIRES(mutex_);
  // The address to which the mark should move, or zero.
  [[nodiscard]] std::uint64_t wanted_mark() const STRAKE_REQUIRES(mutex_);
  [[nodiscard]] Admission check_standbys(const Space::Demand& demand) STRAKE_REQUIRES(mutex_);

  [[nodiscard]] Admission reserve_for(const Group& group, const Space::Demand& demand, bool sole);
  [[nodiscard]] Admission unless_log_is_held(Admission admission);
  bool force_sealed();
  void force_own(std::vector<LogRecord> records, Origin origin);
  void note_forced(LogPoint end, bool needs_no_mark = false);
  void move_mark(std::uint64_t address);
  void apply_anothers(Group& group);

  const StoreParts& parts_;
  const bool member_;
  Listener listener_;
  std::atomic<bool> opened_ = false;
  std::atomic<bool> publishing_ = true;

  // The member's.
  std::string halted_;
  std::optional<Group> refused_;  // Kept, since it will be offered again.

  // The indexer's.
  LogPosition indexed_ = 0;
  std::map<TransactionId, std::uint64_t> unfinished_growth_;  // Of other servers' transactions.
  FollowedLog followed_;

  mutable Mutex mutex_;
  Summary first_ STRAKE_GUARDED_BY(mutex_);  // Of all before `pending_`.
  std::deque<Pending> pending_ STRAKE_GUARDED_BY(mutex_);
  LogPoint forced_ STRAKE_GUARDED_BY(mutex_);
  std::uint64_t marked_ STRAKE_GUARDED_BY(mutex_);
  LogPoint durable_ STRAKE_GUARDED_BY(mutex_);
  LogPoint visible_ STRAKE_GUARDED_BY(mutex_);
  std::uint64_t durable_if_forced_ STRAKE_GUARDED_BY(mutex_);
  std::uint64_t durable_if_marked_ STRAKE_GUARDED_BY(mutex_) = 0;
  bool leads_ STRAKE_GUARDED_BY(mutex_) = false;
  std::uint64_t opening_end_ STRAKE_GUARDED_BY(mutex_) = 0;
  bool writing_ STRAKE_GUARDED_BY(mutex_) = false;
  bool marking_ STRAKE_GUARDED_BY(mutex_) = false;
  bool cut_ STRAKE_GUARDED_BY(mutex_) = false;  // The writer has yet to go back to `forced_`.
  bool mark_every_force_ STRAKE_GUARDED_BY(mutex_) = false;
  bool mark_requested_ STRAKE_GUARDED_BY(mutex_) = false;
  // Nothing until the standbys have said.
  std::optional<std::vector<Credit>> credits_ STRAKE_GUARDED_BY(mutex_);
  std::uint64_t admitted_growth_ STRAKE_GUARDED_BY(mutex_) = 0;  // As in Summary.
  std::vector<Space::Demand> wanted_ STRAKE_GUARDED_BY(mutex_);
};

}  // namespace strake::storage
