#pragma once
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "model/redo.hpp"
#include "model/remnant.hpp"
#include "store/disk_state.hpp"
#include "store/log_excerpt.hpp"
#include "store/log_position.hpp"
#include "store/options.hpp"
#include "store/revision_list.hpp"
#include "store/scrub_step.hpp"
#include "store/store_copy.hpp"
#include "store/view_holder.hpp"

namespace strake {

class Disk;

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

 private:
  CommitNumber commit_ = 0;
  std::shared_ptr<Pin> pin_;
};

struct OpenRevision {
  Serial serial = 0;
  Snapshot state;  // If the revision is dropped, this lasts until the disk is short of room.
};

// One run of the server, or one reign of a primary. The id is random, so that two runs from one old
// disk differ.
struct Epoch {
  std::uint64_t id = 0;
  CommitNumber after = 0;  // The newest commit when it began.
};

struct Forced {
  LogPosition through = 0;
  Snapshot state;  // Holds exactly the commits up to `through`.
};

enum class Admission : std::uint8_t {
  granted,  // Room is reserved: append all of the parts.
  later,    // The log or the cleaner is behind.
  disk_full,
  page_too_large,  // A page might outgrow limits::spilled_page.
  page_damaged,    // A patch could not be read back.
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
  std::uint64_t revisions = 0;
  RevisionSpace revision_space;
  std::uint64_t kept_image_bytes = 0;  // What revisions have in the page file so far.
  std::uint64_t backlog_bytes = 0;     // What the cleaner has yet to fold into pages.
  std::uint64_t backlog_limit = 0;     // Commits wait at this much.
  std::uint64_t kept_log_bytes = 0;    // For read_log().
  std::uint64_t mended_groups = 0;     // Of the log, which the start found damaged and made good.
  std::uint64_t damaged_pages = 0;
  std::uint64_t mended_pages = 0;
  std::uint64_t damaged_files =
      0;  // That the scrub has found beside the pages, and done away with.
  std::uint64_t scrubbed_bytes = 0;
  bool damage_unsaved = false;  // No checkpoint has what was last found or mended.
  bool disk_full = false;
};

// Opens a store as a member of a cluster.
struct AsStandby {};

// Told how far a long job has come, in any unit.
using OnProgress = std::function<void(std::uint64_t done, std::uint64_t total)>;

// The durable database: a page is its base image plus the committed redo since.
//
// The store has no thread and holds no mutex across a disk operation. Its owner may use a thread
// each for appending or accept(), force() and index(), and any number for maintain() and for
// reading. LogDriver makes the calls that move the log.
class Store {
 public:
  // Makes an empty database. Refuses a disk that holds one.
  static void create(Disk& disk, std::uint64_t history, const StoreOptions& options = {});
  // Recovers, forces what it found and durably begins `epoch`, as a set of one: whatever it forces
  // is durable. Throws Corrupt, naming the place.
  Store(Disk& disk, const StoreOptions& options, std::uint64_t epoch);
  // Recovers and forces what it found, but begins no epoch, and applies only what it knows to be
  // durable. A primary that is deposed closes its store and opens it again this way.
  Store(Disk& disk, const StoreOptions& options, AsStandby /*tag*/);
  ~Store();
  // Reads all of a database that is not open, changing nothing, and returns its newest commit.
  // Throws Corrupt, naming the place.
  static CommitNumber verify(Disk& disk, const OnProgress& progress);

  // What recovery found. The last epoch is this one, once it is leading(). Extents are by index,
  // and include the two that begin the system files.
  [[nodiscard]] std::uint64_t history() const;
  [[nodiscard]] const std::vector<Epoch>& epochs() const;
  [[nodiscard]] std::vector<Extent> recovered_extents() const;
  // Those of the visible commits, which on a standby go on beyond epochs(). From any thread.
  [[nodiscard]] std::vector<Epoch> visible_epochs() const;
  // Empty if none were ever logged.
  [[nodiscard]] AccountsRecord accounts() const;
  // The whole table, as far as it is durable. From any thread.
  [[nodiscard]] EntriesRecord entries() const;
  // By the clock that dates the log.
  [[nodiscard]] std::chrono::system_clock::time_point time_of_day() const;
  // The newest visible state.
  [[nodiscard]] Snapshot newest() const;

  // Appending never waits for the disk. A transaction is admitted whole, then appended as any
  // number of leading parts, between other records, and a last part that commits it. Its parts
  // change different pages. Commit numbers count up by one.
  [[nodiscard]] Admission admit(std::span<const Redo> parts);
  LogPosition append_part(const TransactionId& id, Redo part);
  LogPosition append_commit(const TransactionId& id, CommitNumber commit, Redo last_part);
  // Needs an admit({}) that was granted. New extents come in the order of their indexes.
  LogPosition append_extent(ExtentIndex index, const Extent& extent);
  // Admits and numbers the record itself. One that fits a block is taken on a full disk too.
  [[nodiscard]] Admission append_entries(std::vector<StoredEntry> entries);
  // From any thread, once it is leading(). It admits the record itself.
  [[nodiscard]] Admission append_accounts(AccountsRecord accounts);
  [[nodiscard]] LogPosition appended() const;

  // Forces one group of appended records, or some accepted groups, and says whether there were any.
  // `send` gets a group of this store's before the disk does. After it throws, stop the server.
  bool force(const std::function<void(const Buffer&)>& send = {});
  [[nodiscard]] bool has_unforced() const;
  // Makes readable the groups that have become durable, if any. Never waits for the disk.
  [[nodiscard]] std::optional<Forced> index();
  [[nodiscard]] std::optional<Forced> flush() { return force() ? index() : std::nullopt; }
  // Notes outside the log how far it is durable, so that a start refuses a shorter one. Each call
  // writes one of two copies, and says whether that was out of date. One thread at a time.
  bool record_log_end();
  [[nodiscard]] LogProgress progress() const;

  // For a cluster. None of these waits for the disk, except read_groups().
  [[nodiscard]] LogRank rank() const;
  // Takes whole groups from the primary of `term`, for force(). A tail that they contradict is cut.
  // Throws Malformed, having taken those before the bad one. Not once an epoch has begun.
  [[nodiscard]] Acceptance accept(std::uint64_t term, Bytes groups);
  // Enough other members have forced the log up to `point`. Ignored if that is not on this log, or
  // lies before the end of this store's opening group.
  void note_replicated(LogPoint point);
  // Takes over with this log, in a term later than any in it. For the thread that called accept().
  // The store may be served once it is leading(): its opening group is then visible.
  [[nodiscard]] Admission begin_epoch(std::uint64_t epoch, std::uint64_t term);
  [[nodiscard]] bool leading() const;
  // The appended groups after `from`, up to about `most_bytes`. Nothing if this log does not have
  // that point any more, never had it, or is damaged there.
  [[nodiscard]] std::optional<std::vector<Buffer>> read_groups(LogPoint from,
                                                               std::uint64_t most_bytes) const;
  // Keeps the log from `address` on for read_groups(), within StoreOptions::held_log_bytes, while
  // the disk has room, and until the store is closed.
  void hold_log_from(std::uint64_t address);
  // Of the newest visible state, and whether that is or follows `state`.
  [[nodiscard]] Lineage lineage() const;
  [[nodiscard]] bool has_had(Lineage state) const;
  // For a member that read_groups() cannot bring up to date.
  [[nodiscard]] std::unique_ptr<CopySource> begin_copy(std::uint64_t piece_bytes);

  // Does one bounded step of cleaning, compaction or checkpointing, and says whether it found
  // any. After it throws, stop the server.
  bool maintain();
  // Only the part of that which never waits for the pages' disk: it brings cached pages up to date,
  // revises the plan, and extends a log that is nearly full. With a thread of its own, commits go
  // on while that disk stalls.
  bool absorb();
  // Maintenance suits the size and pace of its writes to this.
  void note_disk(DiskState state);

  // The owner has moved on to `state`, so those before it may expire. No other state ever does.
  void pass_to(const Snapshot& state);
  // Whether old versions are so many that one may soon have to. If so, the owner should say about
  // once a second whose views keep them. Otherwise the oldest is the one to expire.
  [[nodiscard]] bool expiry_is_near() const;
  void note_holders(std::vector<ViewHolder> holders);
  // The last commit in `state` that changed the page, or zero. Nothing if `state` has expired.
  // Never waits for the disk.
  [[nodiscard]] std::optional<CommitNumber> version(PageId page, const Snapshot& state) const;
  // The newest indexed commit to the page. It moves before a Forced holds that commit. No lock.
  [[nodiscard]] CommitNumber head(PageId page) const;
  // At least the serials that were written, created or erased after `since`, up to `state`. Nothing
  // if that is unknown. Never waits for the disk.
  [[nodiscard]] std::optional<ObjectSet> changed_since(PageId page, CommitNumber since,
                                                       const Snapshot& state) const;
  // The size of the page's image at its head, if that is known without building it. Zero if it has
  // no objects, and up to 100 bytes too high if it is not cached. Never waits for the disk.
  [[nodiscard]] std::optional<std::size_t> page_size(PageId page) const;
  // From any thread. A page that was never written is empty. A damaged one is a Remnant, if
  // anything is left of it. A `bulk` read leaves the cache as it is. All throw Corrupt or
  // SnapshotExpired; try_read gives nothing where read would wait.
  [[nodiscard]] std::vector<Page> read(std::span<const PageId> pages, const Snapshot& state,
                                       bool bulk);
  [[nodiscard]] Page read(PageId page, const Snapshot& state, bool bulk) {
    return read({&page, 1}, state, bulk).front();
  }
  [[nodiscard]] std::optional<Page> try_read(PageId page, const Snapshot& state, bool bulk);
  // Whether `id` is among the visible commits. From any thread; may wait for the disk.
  [[nodiscard]] Verdict outcome(const TransactionId& id);
  // The next stretch of the durable log, for one follower, which thereby says that it has made the
  // last one safe. After a restart it may repeat, and past `kept_log_bytes` it skips.
  [[nodiscard]] LogExcerpt read_log();
  [[nodiscard]] StoreStatus status() const;

  // Commits make and drop revisions, as model/revision.hpp says. These three tell of the indexed
  // ones, from any thread, and never wait for the disk.
  [[nodiscard]] RevisionList revisions() const;
  [[nodiscard]] std::optional<OpenRevision> open_revision(const RevisionName& name) const;
  // The lowest `most` pages from `first` on that changed after the revision at `from`, up to commit
  // `to`, and perhaps later unless a revision is there too. Nothing if the first has expired.
  [[nodiscard]] std::optional<std::vector<PageId>> changed_pages(CommitNumber from, CommitNumber to,
                                                                 PageId first,
                                                                 std::size_t most) const;

  // Checks up to `images` more of the stored images, and rewrites a damaged one if it is cached.
  // maintain() does this by itself, slowly, and must not run meanwhile.
  ScrubStep scrub(std::size_t images);
  // Those that the scrub, a read or the cleaner has met. A restart does not forget them.
  [[nodiscard]] std::vector<PageId> damaged_pages() const;
  // What is left of the page in the newest state, or nothing if it is whole.
  [[nodiscard]] std::optional<Remnant> remnant(PageId page);
  // Mends a page with a good `copy` of it as of commit `as_of` of this history, from anywhere.
  // Declines one that is older than what was lost, or newer than newest(). Maintenance soon makes
  // the result durable. From any thread. Throws StorageFull or LimitExceeded.
  [[nodiscard]] bool repair(PageId page, const Page& copy, CommitNumber as_of);

 private:
  friend class ResidentPages;
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace strake
