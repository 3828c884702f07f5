#pragma once
#include "base/containers.hpp"
#include "base/mutex.hpp"
#include "model/revision.hpp"
#include "store/pages/snapshots.hpp"

namespace strake::storage {

// What a checkpoint keeps of the table. The sizes are worked out again from the pages' versions.
struct SavedRevisions {
  struct One {
    CommitNumber commit = 0;
    RevisionRecord record;
  };
  CommitNumber through = 0;  // The last commit that made or dropped one.
  std::vector<One> revisions;
};

// The revisions, and how much they keep. No I/O. Thread-safe, and it takes no other mutex.
// A revision enters the table before any later commit is indexed.
class RevisionTable {
 public:
  // Whether a revision sees a page's newest version, which `head` made. It takes no mutex.
  [[nodiscard]] bool sees_head(CommitNumber head) const { return head != 0 && head <= newest_; }
  [[nodiscard]] bool empty() const { return newest_ == 0; }
  [[nodiscard]] std::optional<CommitNumber> oldest_from(CommitNumber commit) const;
  // Whether one sees the version that commit `from` made, and commit `until` replaced.
  [[nodiscard]] bool sees(CommitNumber from, CommitNumber until) const {
    return oldest_from(from).value_or(until) < until;
  }

  // An order that the table already has is ignored.
  void obey(const RevisionOrder& order, CommitNumber commit);
  // Whether one has been dropped since forget_drops(). Its readers have expired by then.
  [[nodiscard]] bool has_drops() const { return dropped_; }
  void forget_drops() { dropped_ = false; }

  // Commits that make this many have been admitted. They are expected until they are obeyed.
  void expect(unsigned count);
  // Ask this before empty() or sees_head(), or one that is just being obeyed may show in neither.
  [[nodiscard]] bool expects_more() const { return expected_ > 0; }
  // A commit has been admitted that will leave about `bytes` of the page behind.
  void promise(PageId page, std::uint64_t bytes);
  // The page's version that `from` made, of about `bytes`, was replaced by commit `until`. Says
  // whether a revision sees it.
  bool note_change(PageId page, CommitNumber from, CommitNumber until, std::uint64_t bytes);
  // What has been promised, and not yet noted.
  [[nodiscard]] std::uint64_t promised_bytes() const { return promised_bytes_; }
  // Withdraws all that is promised or expected.
  void forget_promises();

  // These two are as in Store.
  [[nodiscard]] RevisionList list(std::optional<CommitNumber> at = {}) const;
  [[nodiscard]] std::optional<OpenRevision> open(const Revision& wanted) const;

  [[nodiscard]] SavedRevisions save() const;
  void restore(SavedRevisions saved);  // During recovery, before any change is noted.
  // A checkpoint has these after the revisions themselves.
  [[nodiscard]] std::vector<RevisionExpiry> expiries() const;
  void restore(std::vector<RevisionExpiry> expiries);
  // What it takes in a checkpoint, with a row for each version that is kept or is yet to be.
  [[nodiscard]] std::uint64_t encoded_bytes() const;
  static constexpr std::uint64_t row_bytes = 24;

 private:
  struct Entry {
    RevisionRecord record;
    Snapshot state;
  };
  // The first and the last revision that see a version.
  using Sharers = std::pair<CommitNumber, CommitNumber>;
  struct Share {
    std::uint64_t bytes = 0;
    std::uint64_t versions = 0;
  };

  // These need the mutex.
  void add(CommitNumber commit, RevisionRecord record) STRAKE_REQUIRES(mutex_);
  void drop(std::uint32_t id) STRAKE_REQUIRES(mutex_);
  bool add_share(CommitNumber from, CommitNumber until, Share share) STRAKE_REQUIRES(mutex_);

  mutable Mutex mutex_;
  std::map<CommitNumber, Entry> entries_ STRAKE_GUARDED_BY(mutex_);
  // The last few that were dropped, by the commit that did so.
  std::map<CommitNumber, RevisionInfo> lately_dropped_ STRAKE_GUARDED_BY(mutex_);
  std::vector<RevisionExpiry> expiries_ STRAKE_GUARDED_BY(mutex_);
  std::map<Sharers, Share> shares_ STRAKE_GUARDED_BY(mutex_);
  HashMap<PageId, std::uint64_t> promised_ STRAKE_GUARDED_BY(mutex_);
  std::uint64_t encoded_bytes_ STRAKE_GUARDED_BY(mutex_) = 0;
  CommitNumber through_ STRAKE_GUARDED_BY(mutex_) = 0;
  std::atomic<CommitNumber> newest_ = 0;
  std::atomic<std::uint64_t> promised_bytes_ = 0;
  std::atomic<unsigned> expected_ = 0;
  std::atomic<bool> dropped_ = false;
};

}  // namespace strake::storage
