#pragma once
#include <map>

#include "base/mutex.hpp"
#include "model/sequence.hpp"
#include "store/state/account_history.hpp"
#include "store/state/packed_ranges.hpp"
#include "store/state/page_owners.hpp"
#include "store/state/root.hpp"

namespace strake::storage {

// The sequences of one session that committed.
struct SessionVerdicts {
  using Range = SequenceRange;
  std::vector<Range> ranges;  // Ascending, with gaps between them.
  CommitNumber first_commit = 0;
  CommitNumber last_commit = 0;

  void note(CommitNumber commit);
  void add(std::uint64_t sequence, CommitNumber commit);
  [[nodiscard]] bool contains(std::uint64_t sequence) const;
};

struct SessionRecord {
  SessionKey key;
  SessionVerdicts verdicts;
};

// The durable state other than pages: the server's runs (epochs), allocated extents, which
// transactions have committed (verdicts), and accounts. Adding any of the first three twice is
// harmless, so a checkpoint may be ahead of its replay point. Thread-safe.
class Ledger {
 public:
  Ledger(Disk& disk, std::uint64_t salt);

  void add(const Receipt& receipt);
  void add(const ExtentRecord& record);  // Throws Malformed if indexes skip.
  void add(const EpochRecord& record);
  void add(const LoggedTerm& term);
  void restore(SessionRecord record);  // Throws Malformed if it knows the session.

  [[nodiscard]] Verdict verdict(const TransactionId& id);
  // The salt is the one secret that all members share, and that outlasts a rekey.
  [[nodiscard]] sequences::Key id_key(SessionKey key) const {
    return sequences::session_key(salt_, key.epoch, key.session);
  }
  // False if no client was given that id. Those of a release before 0.5.0 cannot be checked.
  [[nodiscard]] bool may_have_issued(const TransactionId& id) const;
  [[nodiscard]] std::vector<Epoch> epochs() const;
  [[nodiscard]] LoggedTerm term() const;
  [[nodiscard]] std::vector<Extent> extents() const;
  [[nodiscard]] bool has_extent(ExtentIndex index) const;
  [[nodiscard]] std::optional<FileId> file_of(PageId page) const;
  [[nodiscard]] Receipts& receipts() { return receipts_; }
  [[nodiscard]] AccountHistory& accounts() { return accounts_; }
  [[nodiscard]] PageOwners& owners() { return owners_; }

  // What it takes in a whole checkpoint, but for the headers of lists.
  [[nodiscard]] std::uint64_t encoded_bytes() const;
  // For checkpoints. The extents that have changed since the last call:
  [[nodiscard]] std::map<ExtentIndex, Extent> take_changed_extents();
  // Some of the sessions after `key`, in order, or of all if there is no key:
  [[nodiscard]] std::vector<SessionRecord> sessions_after(std::optional<SessionKey> key) const;

 private:
  void pack_older(SessionKey key, SessionVerdicts& verdicts) STRAKE_REQUIRES(mutex_);

  const std::uint64_t salt_;
  mutable Mutex mutex_;
  std::vector<Epoch> epochs_ STRAKE_GUARDED_BY(mutex_);
  LoggedTerm term_ STRAKE_GUARDED_BY(mutex_);
  std::vector<Extent> extents_ STRAKE_GUARDED_BY(mutex_);
  std::map<ExtentIndex, Extent> changed_extents_ STRAKE_GUARDED_BY(mutex_);
  // With only the newest few of their ranges.
  std::map<SessionKey, SessionVerdicts> sessions_ STRAKE_GUARDED_BY(mutex_);
  PackedRanges packed_ STRAKE_GUARDED_BY(mutex_);  // The rest.
  // Shortcuts into `sessions_`, by the session's number. A search there takes a dozen memory
  // misses.
  using Session = std::pair<const SessionKey, SessionVerdicts>;
  std::vector<Session*> shortcuts_ STRAKE_GUARDED_BY(mutex_) = std::vector<Session*>(16384);
  // Of all sessions, in both.
  std::uint64_t ranges_ STRAKE_GUARDED_BY(mutex_) = 0;
  Receipts receipts_;
  AccountHistory accounts_;
  PageOwners owners_;
};

}  // namespace strake::storage
