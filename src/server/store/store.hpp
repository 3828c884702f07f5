#pragma once
#include <algorithm>
#include <cstdint>
#include <functional>
#include <limits>
#include <memory>
#include <optional>
#include <vector>

#include <strake/revision.hpp>

#include "base/time.hpp"
#include "model/aside.hpp"
#include "model/epoch.hpp"
#include "model/redo.hpp"
#include "model/revision.hpp"
#include "model/sequence.hpp"
#include "store/accounts.hpp"
#include "store/as_member.hpp"
#include "store/disk_state.hpp"
#include "store/history_changes.hpp"
#include "store/options.hpp"
#include "store/page_checks.hpp"
#include "store/reclaimer.hpp"

namespace strake {

class Handover;

class Disk;
class Replica;
namespace storage {
class LogPipeline;
class LogTail;
class PageOwners;
class Snapshots;
}  // namespace storage
namespace trail {
class Trail;
}

struct ExtentRecord {
  ExtentIndex index = 0;
  Extent extent;
};

// One committed state, readable for as long as any copy of this handle lives. Cheap to copy, and
// safe to drop on any thread.
class Snapshot {
 public:
  struct Pin;
  Snapshot() = default;
  Snapshot(CommitNumber commit, std::shared_ptr<Pin> pin) : commit_(commit), pin_(std::move(pin)) {}
  [[nodiscard]] CommitNumber commit() const { return commit_; }
  // Whether the store has given the state up to keep old versions within their limit.
  [[nodiscard]] bool expired() const;
  // The same state. While the result lives, it expires only if the disk runs short.
  [[nodiscard]] Snapshot for_backup() const;
  // The store's owner now regards this state as current. Only those before it may expire.
  void make_current() const;
  // Gives the states that each of the store's users views, ascending. Those of the user who
  // keeps the most old versions expire first.
  void note_viewers(std::vector<std::vector<CommitNumber>> users) const;

 private:
  friend storage::Snapshots;

  CommitNumber commit_ = 0;
  std::shared_ptr<Pin> pin_;
};

// While one lives, the store frees no memory that it has lent. Keep it briefly, and never while
// waiting for the disk, a client or a commit.
using ReadGuard = storage::Reclaimer::Guard;

struct OpenRevision {
  std::uint32_t id = 0;
  Snapshot state;  // It expires when the revision is dropped.
};

struct RevisionList {
  std::vector<RevisionInfo> all;  // Oldest first.
  std::uint64_t bytes = 0;        // Of all, counting each page that they share once.
  std::uint64_t limit = 0;        // StoreOptions::revision_bytes.
  std::vector<RevisionExpiry> expiries{};
};

// Counts the appends since the store was opened, from 1.
using LogPosition = std::uint64_t;

// Where one page's records lie in the last part of their commit. A size of zero stands for nowhere.
struct RedoPlace {
  std::uint32_t offset = 0;
  std::uint32_t size = 0;
};

struct Forced {
  LogPosition through = 0;
  Snapshot state;  // Holds exactly the commits up to `through`.
  // Those that are newly forced, in order. They lie in the store's memory, so the owner's can go.
  std::vector<Redo> leading_parts;
};

enum class Admission : std::uint8_t {
  granted,       // Room is reserved: append all of the parts.
  later,         // The log or the cleaner is behind.
  page_awaited,  // A page of its own must first be read or measured. Other commits need not wait.
  disk_full,
  page_too_large,  // A page might outgrow limits::spilled_page.
  disk_failing,    // A page of its own must first be read, and the whole disk fails to.
  page_damaged,    // What it writes could not be read.
};

// What a transaction's redo does not show.
struct Purpose {
  // It may never be of use, so it takes no room that the follower's log needs.
  bool provisional = false;
  bool drops_file = false;     // It may take the last room, even if it empties no page.
  std::size_t note_bytes = 0;  // Of the note that its commit will be appended with.
  bool moves =
      false;  // It erases about as much of a page as it puts there, so it counts as an erase.
};

struct StoreStatus {
  std::uint64_t log_bytes = 0;  // Not yet covered by a checkpoint.
  CommitNumber checkpoint = 0;
  std::uint64_t checkpoints = 0;
  std::uint64_t flushes = 0;
  std::uint64_t log_bytes_written = 0;
  std::uint64_t page_bytes_written = 0;
  std::uint64_t live_bytes = 0;
  std::uint64_t disk_bytes = 0;
  std::uint64_t old_version_bytes = 0;
  std::uint64_t backlog_bytes = 0;   // What the cleaner has yet to fold into pages.
  std::uint64_t backlog_limit = 0;   // Commits wait at this much.
  std::uint64_t kept_log_bytes = 0;  // For the follower.
  std::uint64_t kept_log_limit = 0;
  std::uint64_t scrubbed_pages = 0;
  bool disk_full = false;
  std::string damage;  // Says which pages and revisions have been found damaged, if any.
  std::uint64_t revisions = 0;
  std::uint64_t revision_bytes = 0;
  std::uint64_t revision_limit = 0;    // Or what the disk has room for, if that is less.
  std::uint64_t kept_image_bytes = 0;  // What they take of the page file so far.
  std::optional<RevisionInfo> largest_revision{};
  std::uint64_t trail_bytes = 0;
  std::string trail_begins{};
  std::string trail_damage{};
};

// Told how far a long job has come, in any unit.
using OnProgress = std::function<void(std::uint64_t done, std::uint64_t total)>;

// The storage engine: a write-ahead log of redo records, a file of page images, and checkpoints. A
// page's contents are its stored image (its *base*) plus the redo committed since.
//
// A commit is *admitted* (room is reserved for it), *appended* to the log, *forced* (synced) in a
// group with others, and then *indexed*, which makes it readable. Later the cleaner *folds* its
// redo into new page images, and a checkpoint frees its log. There is no undo, since uncommitted
// changes never reach the pages.
//
// The store has no thread and holds no mutex across a disk operation. Its owner may use a thread
// each for appending, force_group(), mark() and index(), and any number for maintain() and for
// reading. LogDriver makes the calls that move the log.
class Store {
 public:
  // Makes an empty database. Refuses a disk that holds one.
  static void create(Disk& disk, std::uint64_t history, const StoreOptions& options = {},
                     const std::optional<Accounts>& accounts = std::nullopt);
  // Recovers, forces what it found and durably begins `epoch`. Throws Corrupt, naming the place,
  // or CopiedFolder.
  Store(Disk& disk, const StoreOptions& options, std::uint64_t epoch);
  // Recovers what is known to be durable, and begins no epoch. Throws Corrupt, NotFound,
  // UnfinishedCopy, DoubtfulDisk, or CopiedFolder if it shares a part with another folder.
  Store(Disk& disk, const StoreOptions& options, AsMember member);
  // Only of such a store. It takes appends once it leads, and its opening record is visible.
  [[nodiscard]] Replica& replica();
  ~Store();
  // Lets a copy that is not open be served: as it is, or as the start of another history. Throws
  // CopiedFolder if it shares a part with another folder.
  static void adopt(Disk& disk, std::optional<std::uint64_t> new_history);
  // Records in one that is not open that the database has gone back to it from another history.
  static void note_return(Disk& disk);
  // Reads all of a database that is not open, changing nothing, and returns its newest commit.
  // Throws Corrupt, naming the place.
  static CommitNumber verify(Disk& disk, const OnProgress& progress, std::size_t threads = 1);

  // What recovery found. The last epoch is this one. Extents are by index, and include the two
  // that begin the system files.
  [[nodiscard]] std::uint64_t history() const;
  [[nodiscard]] const std::vector<Epoch>& epochs() const;
  [[nodiscard]] std::vector<Extent> recovered_extents() const;
  [[nodiscard]] std::chrono::system_clock::time_point time_of_day() const;
  // The newest forced state.
  [[nodiscard]] Snapshot newest() const;
  // The forced accounts: the newest, or those of a snapshot's state, with any changes before the
  // next commit. Nothing if the store has never been given any. From any thread.
  [[nodiscard]] std::optional<Accounts> accounts() const;
  [[nodiscard]] std::optional<Accounts> accounts_at(const Snapshot& state) const;
  // Those without such changes, unless the checkpoint of an earlier format has mixed them in.
  [[nodiscard]] std::optional<Accounts> accounts_of_commit(const Snapshot& state) const;

  // Whose each page is, as of the forced commits. From any thread.
  [[nodiscard]] const storage::PageOwners& owners() const;

  // Who changed what, as of the forced commits. For trail/search.hpp, from any thread.
  [[nodiscard]] trail::Trail& trail();
  [[nodiscard]] const HistoryChanges& history_changes() const;

  // The forced revisions: see model/revision.hpp. From any thread. No I/O.
  // Given a recent commit, the first lists those that there were then. The sizes are the present.
  [[nodiscard]] RevisionList revisions(std::optional<CommitNumber> at = {}) const;
  [[nodiscard]] std::optional<OpenRevision> open_revision(const Revision& wanted) const;

  // Appending never waits for the disk. A transaction is admitted whole, then appended as any
  // number of leading parts, between other records, and a last part that commits it. Its parts
  // change different pages. Commit numbers count up by one.
  // One that makes a revision also needs room for what it will keep of the pages of `overtaken`:
  // the redo that was admitted before it, and will commit after it.
  [[nodiscard]] Admission admit(std::span<const Redo> parts, Purpose purpose = {},
                                std::span<const Redo* const> overtaken = {});
  // Whether leading parts of this size make a transaction one that others are admitted past.
  [[nodiscard]] bool is_large(std::uint64_t leading_bytes) const;
  // Whether what the part writes could be read. It may have to read a page first, which it leaves
  // to read_for_commits(). So it is best asked early, and again before admit().
  [[nodiscard]] Admission check_readable(const Redo& part, PageChecks& page_checks);
  // The part's pages that admit() waits to have measured. Any commit to one begins that anew.
  [[nodiscard]] std::vector<PageId> unmeasured(const Redo& part);
  // As far as is known. No I/O.
  [[nodiscard]] bool is_damaged(PageId page) const;
  LogPosition append_part(const TransactionId& id, const Redo& part);
  // The note is a trail::Note. With none, the trail begins after this commit.
  LogPosition append_commit(const TransactionId& id, CommitNumber commit, const Redo& last_part,
                            Buffer note = {});
  // Needs an admit({}) that was granted. New extents come in the order of their indexes.
  LogPosition append_extent(ExtentIndex index, const Extent& extent);
  // A revocation, or the first accounts, may use the room that a full disk keeps for restarts.
  [[nodiscard]] Admission admit_accounts(const AccountRecord& record);
  // Needs that to have been granted. It sets the record's epoch, place and time.
  LogPosition append_accounts(AccountRecord record);
  // Both of those and, if it is admitted, flush(). Only while no other thread writes.
  [[nodiscard]] Admission write_accounts(AccountRecord record);

  // For a restore: writes whole pages straight to the page file, as part of the newest commit. Any
  // that have been written before are left as they are. Only while nobody reads, and once every
  // commit is indexed. The log lacks them, so they are durable only after checkpoint().
  [[nodiscard]] Admission import_pages(std::span<const std::pair<PageId, Page>> pages);
  [[nodiscard]] Admission checkpoint();

  // Forces one group of appended records, and says whether there were any. After this or any of the
  // next four throws, stop the server.
  bool force_group();
  // Records the log's end outside it, if a forced group needs that to be durable.
  void mark();
  // Both.
  bool force();
  // Makes readable the durable groups, up to a log address. Never waits for the disk.
  [[nodiscard]] std::optional<Forced> index(
      std::uint64_t through = std::numeric_limits<std::uint64_t>::max());
  [[nodiscard]] std::optional<Forced> flush() { return force() ? index() : std::nullopt; }
  // Says which of those have work.
  [[nodiscard]] const storage::LogPipeline& pipeline() const;
  // Follows the last group with an empty one, so that damage to it cannot pass for a torn write.
  // For the forcing thread, when it has been idle for a while and before it stops.
  void cap_log();
  // For a history that starts from old data: durably moves the ids that it will hand out away from
  // those of any other that has the same data. Only while no other thread writes.
  void draw_ids();
  // Caps the log and records where it ends. For a clean stop, once no other thread writes.
  void close();
  // If the log's files have been removed, as by a move to another disk, a copy of them may lack the
  // last commits. This then stores all in pages. Once no other thread writes, even after a failure.
  void outlive_log();
  [[nodiscard]] bool log_was_removed() const;
  // Does one bounded step of cleaning, compaction or checkpointing, and says whether it found
  // any. After it throws, stop the server.
  bool clean();
  // Likewise, makes room for commits in the log, the journal and memory. clean() does that too, but
  // every thread that calls it may be waiting for the pages' disk.
  bool make_room();
  // Likewise, makes some of the reads that commits wait for. These may be slow, so they are best
  // kept off the threads that clean, which every commit needs.
  bool read_for_commits();
  // `wake` is called when one more thread should call that, until it gives false. It must not call
  // the store. Null ends that.
  void listen_for_reads(std::function<void()> wake);
  // A step of each.
  bool maintain();
  // Maintenance suits the size and pace of its writes to this.
  void note_disk(DiskState state);
  // Between whoever appends and whoever forces.
  [[nodiscard]] Handover& handover();

  // The last commit in `state` that changed the page, or zero. Never waits for the disk.
  // If `state` has expired and the version is gone, it is later than any commit.
  [[nodiscard]] CommitNumber version(PageId page, const Snapshot& state) const;
  // The newest indexed commit to the page. It moves before a Forced holds that commit. No lock.
  [[nodiscard]] CommitNumber head(PageId page) const;
  // At least the serials that were written or erased after `since`, up to `state`. Nothing if that
  // is not known, as when the changes have been folded into the page. Never waits for the disk.
  [[nodiscard]] std::optional<ObjectSet> changed_since(PageId page, CommitNumber since,
                                                       const Snapshot& state) const;
  // Starts bringing the pages into the processor's cache, so that their memory misses overlap.
  void warm(std::span<const PageId> pages) const;
  [[nodiscard]] ReadGuard guard() const;
  // Some of what an indexed commit logged, in the store's memory. Empty unless the commit is recent
  // and unfolded. The caller holds a guard, for as long as it uses the bytes.
  [[nodiscard]] Bytes logged_redo(CommitNumber commit, RedoPlace place) const;
  [[nodiscard]] CommitNumber folded_through() const;
  // The size of the page's image at its head: zero if it has no objects, and a little too high if
  // it is not cached. Nothing if that takes building it, or it is damaged or set aside. No I/O.
  [[nodiscard]] std::optional<std::size_t> page_size(PageId page) const;
  // From any thread. A page that was never written is empty. A `bulk` read leaves the cache as it
  // is. A damaged page is not whole(). All throw Corrupt or SnapshotExpired; try_read gives nothing
  // where read would wait. PageReader is faster, since it need build no image.
  [[nodiscard]] std::vector<Page> read(std::span<const PageId> pages, const Snapshot& state,
                                       bool bulk);
  // How many of the pages, from the first, take about `bytes` to read. At least one. No I/O.
  [[nodiscard]] std::size_t fitting(std::span<const PageId> pages, const Snapshot& state,
                                    std::size_t bytes);
  [[nodiscard]] Page read(PageId page, const Snapshot& state, bool bulk) {
    return read({&page, 1}, state, bulk).front();
  }
  [[nodiscard]] std::optional<Page> try_read(PageId page, const Snapshot& state, bool bulk);
  // Reads the stored images of those pages that a read would find in memory. One that is damaged is
  // reported, and then written anew.
  void check_images(std::span<const PageId> pages);
  // All the pages that are set aside, or one page's with their objects. From any thread. Throws
  // DiskError if the whole disk fails.
  [[nodiscard]] AsidePages read_aside(std::optional<PageId> page);
  // Whether reads that can wait should leave the disk to the log.
  [[nodiscard]] bool gives_way() const;
  // Whether commits are about to wait for the cleaner while reads queue, so that it should have the
  // disk.
  [[nodiscard]] bool cleaner_behind() const;
  // Whether large commits alone fill the cleaner's backlog, which it is working off.
  [[nodiscard]] bool full_of_large_commits() const;
  // Whether `id` is among the forced commits. From any thread; may wait for the disk.
  [[nodiscard]] Verdict outcome(const TransactionId& id);
  // The key of a session of this epoch, and the check of any epoch's id. See model/sequence.hpp.
  [[nodiscard]] sequences::Key id_key(std::uint64_t session) const;
  [[nodiscard]] bool may_have_issued(const TransactionId& id) const;
  // For one follower of the log.
  [[nodiscard]] storage::LogTail& tail();
  [[nodiscard]] StoreStatus status() const;

 private:
  friend class PageReader;
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace strake
