#pragma once
#include <optional>
#include <vector>

#include "engine/reading/page_stream.hpp"
#include "engine/writing/baseline.hpp"
#include "engine/writing/finger.hpp"
#include "engine/writing/routes.hpp"
#include "engine/writing/sought_keys.hpp"

namespace strake::client {

struct LastChange;

// What an update transaction inherits from its earlier attempts.
struct Inheritance {
  std::optional<TransactionId> id;  // Otherwise it takes a new one.
  std::string label;
  std::optional<Time> born;
  std::uint32_t retries = 0;
  ObjectId last_loss{};  // The write over which the last attempt lost.
  bool queues = false;   // Behind others that have lost twice near that.
  Reservation reservation;
  std::vector<ObjectId> lost_writes;    // An add to one of these reads it first.
  bool yields = false;                  // Housekeeping: it never makes another transaction lose.
  std::optional<ObjectId> lost_over{};  // If the last attempt lost a conflict.
};

// One attempt at a transaction, on objects as pages store them. Used by one thread at a time.
// Bytes that it returns are 8-byte aligned and last until release() or its destruction.
//
// Once it has failed (Conflict, Claimed, Unavailable, ...), every later call that reads a new
// page, writes or commits throws the same error again.
class Work {
 public:
  explicit Work(Client& client);                // A view. It may try writes out, but not commit.
  Work(Client& client, Inheritance inherited);  // An update. Throws Unavailable if the id is dead.
  ~Work();                                      // Aborts.

  [[nodiscard]] Client& client() const { return client_; }
  [[nodiscard]] bool is_view() const { return participant_.is_view(); }
  [[nodiscard]] std::optional<Object> find(ObjectId id) {
    return writes_.empty() && !to_reserve_ ? reader_.find(id) : find_in_update(id);
  }
  // As find() for each of several internal objects, which have been prefetched.
  void find_prefetched(std::span<const ObjectId> ids, std::span<std::optional<Object>> found);
  [[nodiscard]] std::optional<Object> find_for_update(ObjectId id);
  // Call as the program is given the object's bytes, or some of them.
  void note_read(ObjectId id) {
    if (client_.has_lost_claims_.load(std::memory_order_relaxed)) [[unlikely]] {
      note_read_after_loss(id);
    }
  }
  // An add that has to read its object is stored as a write. It still replaces nobody's change.
  [[nodiscard]] bool has_at_most_added_to(ObjectId id) const {
    return writes_.find(id) == nullptr || only_added_.contains(id);
  }
  void note_only_added(ObjectId id) {
    if (client_.may_have_claimed(id)) only_added_.insert(id);
  }
  // In a view: learns which of these were changed before they were left, and forgets the rest.
  void date_left_claims(std::vector<ClaimedObjects::Entry> entries);
  // For hints: in an update it takes no lock, and may give an old version.
  [[nodiscard]] std::optional<Object> peek(ObjectId id);
  // Likewise, but none that is older than anything that the update has read.
  [[nodiscard]] std::optional<Object> peek_anew(ObjectId id);
  // Whether an update has read or written the object.
  [[nodiscard]] bool has_locked(ObjectId id) {
    return writes_.find(id) != nullptr || reader_.has_locked(id);
  }
  // Call once a leaf's header and buckets have shown keys to be absent, as Absences::note() says.
  [[nodiscard]] HeaderLock note_absences(PageId leaf, PageId root,
                                         std::span<const tree::KeyPrint> keys);
  // For a bucket that has shown a key to be absent: pins its leaf's header, and reads the bucket
  // again. False if the header has ever been traded, or if the bucket would have to be fetched.
  [[nodiscard]] bool pin_and_find(ObjectId bucket, std::optional<Object>& found);
  // For a leaf whose header it has locked: whether it would let a split have that.
  [[nodiscard]] bool may_trade(PageId leaf);
  void warm(PageId page) const { reader_.warm(page); }  // As in Reader.
  // Says whether any of the objects may be a stub.
  bool prefetch(std::span<const ObjectId> ids, std::size_t page_bytes = limits::page);
  // These two are as in Reader.
  void follow(std::span<const ObjectId> ids, std::uint32_t depth, std::size_t bytes) {
    reader_.follow(ids, depth, bytes);
  }
  [[nodiscard]] Wishes& wishes() { return reader_.wishes(); }
  // Whether the server may be asked to descend for so many more keys.
  [[nodiscard]] bool may_descend_remotely(std::size_t keys) const {
    return (!is_view() || writes_.empty()) && routes_.may_ask(keys);
  }
  // These four are as in Reader.
  [[nodiscard]] bool is_busy(PageId node) { return reader_.is_busy(node); }
  [[nodiscard]] std::vector<Sighting> sight(PageId root, std::span<const tree::Key> keys,
                                            bool apart);
  [[nodiscard]] auto excerpt(PageId root, tree::Key key, bool descending) {
    routes_.note_asked(1);
    return reader_.excerpt(root, key, descending);
  }
  [[nodiscard]] std::size_t fetched_bytes() const { return reader_.fetched_bytes(); }
  [[nodiscard]] Routes& routes() { return routes_; }
  // It is good until the next call for another tree.
  [[nodiscard]] Routes::Tree& route(PageId root) {
    Routes::Tree* const known = routes_.find(root);
    return known != nullptr ? *known : take_route(root);
  }
  // Call once a search of the tree has done without the server's descent. `before` is what
  // fetched_bytes() gave as it began.
  void note_search(PageId root, std::size_t before) {
    fetched_bytes() == before ? route(root).account.note_hits(1)
                              : note_miss(root, fetched_bytes() - before);
  }
  void note_miss(PageId root, std::size_t bytes);
  // Calls `use(const Holdings&)`.
  template <class Use>
  auto with_holdings(Use use) {
    const Lock lock = participant_.lock();
    return use(Holdings(participant_.footprint(), client_.cache_));
  }
  // Calls `use(KnownTrees&)` with the session's. Throws if the transaction has failed.
  template <class Use>
  auto with_known_trees(Use use) {
    const Lock lock = participant_.lock();
    participant_.raise_failure();
    return use(client_.current_->session.known_trees());
  }
  // It must not outlive the Work.
  [[nodiscard]] PageStream stream() { return {participant_, reader_}; }
  // Whole pages with this transaction's changes, absences locked too. The caller's copies keep
  // their bytes alive. A `bulk` read leaves the caches as they are.
  [[nodiscard]] std::vector<Page> read_pages(std::span<const PageId> pages, bool bulk,
                                             std::size_t page_bytes = limits::page);
  [[nodiscard]] Page read_page(PageId page) { return read_pages({&page, 1}, false).front(); }
  // Whether no other transaction can know what the page holds.
  [[nodiscard]] bool has_made(PageId page) const { return writes_.covers(page); }
  // Only the objects that it has written there.
  [[nodiscard]] Page own_page(PageId page) const { return writes_.overlay(page, {}); }
  void cover(std::span<const PageId> pages) { reader_.cover(pages); }  // As in Reader.
  [[nodiscard]] std::size_t cache_capacity() const { return client_.settings_.cache_bytes; }
  // Of a view. Only an administrator may have the credentials.
  [[nodiscard]] protocol::Inventory inventory(bool credentials);
  // Throws Corrupt if the server has found one of these pages damaged.
  void check_chunks(std::span<const PageId> pages);
  // As protocol::AskAside. It shows every commit that is visible by now, not only this one's state.
  [[nodiscard]] AsidePages aside(std::optional<PageId> page = {});
  // Of an administrator's view.
  protocol::BackupDate note_backup(protocol::BackupStage stage);
  // Lets go of the bytes returned so far.
  void release();

  // Copies the bytes. It does not read the object, so find() first unless the id is new.
  void put(ObjectId id, Kind kind, Bytes bytes);
  // As put() or erase() for several of one page's objects, which version() has given.
  void write_all(PageId page, std::span<WriteSet::Write> writes);
  // Copies the bytes. With none, it stands for an erase.
  [[nodiscard]] WriteSet::Write version(Serial serial, Kind kind, std::optional<Bytes> bytes);
  // Changes part of a chunk, as WriteSet::patched() says. Until it is put() again, find() may give
  // only the bytes that have changed, and read_pages() gives all of them.
  void patch(ObjectId id, std::size_t old_size, Bytes now, std::size_t from, std::size_t to) {
    write(page_of(id), writes_.patched(id, old_size, now, from, to));
  }
  // Adds to an integer in the object without reading it. False, with nothing changed, if the caller
  // must read the object and write the sum instead.
  [[nodiscard]] bool add(ObjectId id, std::uint64_t offset, std::uint64_t amount);
  void erase(ObjectId id);
  // Erases all but the `known` objects of a page that was found damaged, even if it can be read by
  // now. The commit leaves it whole.
  void erase_lost(PageId page, const Page& known);
  // Follows the erase of the last object of a page that a scan has given, and so locked.
  void note_emptied(PageId page) { writes_.note_emptied(page); }
  // The next `bytes` that it writes do not count against its limit. False if too many have not.
  [[nodiscard]] bool exempt(std::size_t bytes) { return writes_.exempt(bytes); }
  // As in WriteSet.
  void set_aside(std::size_t bytes) { writes_.set_aside(bytes); }
  void give_back(std::size_t bytes) { writes_.give_back(bytes); }
  void lift_limit() { writes_.lift_limit(); }
  // For a write that is put off: it counts as a writer from now on. Throws as a write would.
  void intend_to_write();
  // Call once all that was put off has been undone.
  void withdraw_intention() {
    const Lock lock = participant_.lock();
    participant_.footprint().wrote = has_written_;
  }
  [[nodiscard]] bool is_writer() { return participant_.footprint().wrote; }
  void use_what_is_set_aside() { writes_.use_what_is_set_aside(); }
  // About how large the page is with this transaction's changes. Locks nothing.
  [[nodiscard]] std::size_t page_size(PageId page);

  // roll_back() undoes the writes made since a mark, unless forget_marks() has come between.
  // Locks stay, and so do the bytes returned.
  [[nodiscard]] WriteSet::Mark mark() const { return writes_.mark(); }
  void roll_back(WriteSet::Mark mark);
  void forget_marks() { writes_.forget_marks(); }
  [[nodiscard]] Baseline baseline() { return Baseline(writes_); }

  // New ids, for objects that will store `size` bytes.
  [[nodiscard]] ObjectId place(FileId file, std::size_t size);
  [[nodiscard]] ObjectId place_near(ObjectId neighbour, std::size_t size);
  // One that may be used only through take_reserved() or adopt(), by any transaction.
  [[nodiscard]] ObjectId reserve(FileId file, std::size_t size);
  // If this session reserved the id and knows of no use of it, presumes it free, and gives its
  // file. That needs no message: the transaction fails if another has adopted it (S7).
  [[nodiscard]] std::optional<FileId> take_reserved(ObjectId id);
  // Call before put() under an id that the user chose, and that find() has found absent (S7).
  void adopt(ObjectId id);
  // An empty page that nobody else will be given.
  [[nodiscard]] PageId fresh_page(FileId file) { return open_page(file).page; }
  // Likewise, for a tree's node, a chunk or an upload's record, which the commit gives to `owner`.
  [[nodiscard]] PageId fresh_page(Owner owner);
  void name_owner(OwnerOrder order);
  // Nothing unless the account is limited.
  [[nodiscard]] std::optional<std::uint64_t> limited_tag();
  // The history's, once a fresh page has been taken.
  [[nodiscard]] Serial id_origin();
  [[nodiscard]] FileId new_file();
  // Throws NotFound if no file has the page's extent.
  [[nodiscard]] FileId file_of(PageId page);

  // They go with its commit.
  [[nodiscard]] protocol::CheckOutTerms& check_out_terms() {
    return check_out_terms_ ? *check_out_terms_ : check_out_terms_.emplace();
  }
  void change_revision(protocol::RevisionChange change) { revision_change_ = std::move(change); }
  [[nodiscard]] TransactionId id() const { return id_; }
  // Throws OutcomeUnknown if the commit may have been sent, and was not answered. After any other
  // exception, it has not committed.
  // `began` is from a CommitStart. Only one that writes nothing that can be claimed may omit it.
  CommitNumber commit(std::optional<ClaimedObjects::Moment> began = std::nullopt);
  // Throws unless the transaction may still write.
  void check_writable();
  // The object that it failed over, if it had written that, or what stands for the scan that it
  // failed over.
  [[nodiscard]] std::optional<ObjectId> lost_write();
  // Empty unless it has lost a conflict, and was brief.
  [[nodiscard]] Reservation next_reservation() noexcept;
  [[nodiscard]] Participant& participant() { return participant_; }
  [[nodiscard]] SoughtKeys& sought_keys() { return sought_keys_; }
  [[nodiscard]] Fingers& fingers() { return fingers_; }
  [[nodiscard]] bool timed_out() const { return participant_.timed_out(); }
  // Throws if the transaction has failed.
  void verify() { participant_.verify(); }
  // For views, as in Participant.
  [[nodiscard]] protocol::SnapshotName share() { return participant_.share(); }
  void join(const protocol::SnapshotName& name) { participant_.join(name); }

 private:
  friend class PageScan;
  using Lock = Client::Lock;

  void take_reservation();
  Routes::Tree& take_route(PageId root);
  [[nodiscard]] std::optional<Object> find_in_update(ObjectId id);
  [[nodiscard]] std::optional<Object> lend(const WriteSet::Write& write);
  void write(PageId page, WriteSet::Write write) { write_all(page, {&write, 1}); }
  // The session's ids. Throws unless the transaction may still write.
  [[nodiscard]] IdPool& writable() STRAKE_REQUIRES(client_mutex);
  // Adds them to the session's, and gives their file.
  FileId take_pages(Lock& lock, protocol::TakePages request) STRAKE_REQUIRES(client_mutex);
  [[nodiscard]] OpenPage open_page(FileId file);
  [[nodiscard]] ObjectId next_in(FileId file, std::size_t size);
  [[nodiscard]] ObjectId next_near(ObjectId neighbour, std::size_t size);
  // The first id from `next()` that this transaction has not adopted.
  template <class Next>
  [[nodiscard]] ObjectId take_id(Next next);
  // Fails the transaction if another has adopted an id that it took and used.
  void check_taken_ids() STRAKE_REQUIRES(client_mutex);
  // Reads the ids that it presumed free and has not written. The server checks those that it has.
  void lock_presumed_ids();
  void take_serials(Lock& lock, PageId page) STRAKE_REQUIRES(client_mutex);
  void note_read_after_loss(ObjectId id);
  // Gives one for each object. The entries ascend and are pinned, and their objects have been read.
  [[nodiscard]] std::vector<LastChange> last_changes_to(
      Lock& lock, std::span<const ClaimedObjects::Entry> entries) STRAKE_REQUIRES(client_mutex);
  // Throws ClaimLost if the commit would overwrite another's change to an object of a lost claim.
  void check_lost_claims(Lock& lock, std::span<const Redo> parts, ClaimedObjects::Moment began)
      STRAKE_REQUIRES(client_mutex);
  [[nodiscard]] bool requires_check_out(CheckOutNumber number) const;
  [[nodiscard]] TakenCheckOuts::Written written_by(Lock& lock, std::span<const Redo> parts)
      STRAKE_REQUIRES(client_mutex);
  // The files of these pages, unless relying on every file's check-out is cheaper than asking.
  [[nodiscard]] std::optional<HashSet<FileId>> homes_of(Lock& lock,
                                                        const TakenCheckOuts::Objects& pages)
      STRAKE_REQUIRES(client_mutex);
  // What it writes, less what is covered by the check-outs that it requires. It may leave out what
  // no other check-out of the connection covers.
  [[nodiscard]] TakenCheckOuts::Written unvouched(Lock& lock, std::span<const Redo> parts)
      STRAKE_REQUIRES(client_mutex);
  // Makes the commit depend on the connection's check-outs of what it writes. These throw ClaimLost
  // if one of those is known to be lost.
  void rely_on_check_outs(Lock& lock, std::span<const Redo> parts) STRAKE_REQUIRES(client_mutex);
  void check_lost_check_outs(Lock& lock, const TakenCheckOuts::Written& written)
      STRAKE_REQUIRES(client_mutex);
  // It makes a Conflict of a refusal for the check-out of a file that the commit does not write.
  void note_lost_check_out(Lock& lock, protocol::Failure& refusal, std::span<const Redo> parts)
      STRAKE_REQUIRES(client_mutex);
  // Learns whether those that were not answered have been taken.
  void settle_check_outs(Lock& lock, const TakenCheckOuts::Written& written)
      STRAKE_REQUIRES(client_mutex);
  [[nodiscard]] bool send_commit(Lock& lock, protocol::Commit request,
                                 const std::shared_ptr<Call>& call) noexcept
      STRAKE_REQUIRES(client_mutex);
  void learn_habits(const Call& commit) STRAKE_REQUIRES(client_mutex);
  void foresee(Lock& lock, Call& commit) STRAKE_REQUIRES(client_mutex);
  void send_parts(Lock& lock, std::span<const Redo> parts) STRAKE_REQUIRES(client_mutex);
  // Takes out the owner orders that one frame cannot hold, and commits them by themselves.
  void send_excess_orders(std::span<Redo> parts);
  void commit_orders(std::span<const OwnerOrder> orders);

  // An object as it is with the transaction's adds.
  struct Sum {
    Buffer adds;
    WriteSet::Write result;
  };
  // The size that the object last seemed to have. Zero if it cannot be added to unread.
  [[nodiscard]] std::size_t size_for_adding(ObjectId id);
  // This locks the object against other adders.
  [[nodiscard]] std::optional<Object> find_sum(ObjectId id, const WriteSet::Write& write);
  // Throws Conflict if an add no longer fits its object, and so would not show.
  [[nodiscard]] Page with_changes(PageId page, Page committed);
  // These three need the mutex. The first throws Conflict, and so does the second if an object that
  // it adds to has since been claimed.
  void lose_add(ObjectId id) STRAKE_REQUIRES(client_mutex);
  void check_adds(std::span<const Redo> parts) STRAKE_REQUIRES(client_mutex);
  void doubt_sizes(const protocol::Failure& failure) STRAKE_REQUIRES(client_mutex);

  Client& client_;
  Participant participant_;
  SerialOrders orders_{client_};
  Reader reader_{client_, participant_, orders_};
  TransactionId id_;
  bool id_given_ = false;
  std::vector<ObjectId> lost_writes_;
  Reservation reservation_;
  bool to_reserve_ = false;
  bool ran_to_end_ = false;
  bool has_written_ = false;  // Even if that has been undone.
  std::optional<Time> reserved_at_;
  std::vector<ObjectId> rewritten_;  // The committed objects that it has changed, in order.
  WriteSet writes_;
  std::vector<Buffer> lent_;  // Bytes of its own writes, which must outlive a rewrite.
  std::uint32_t releases_ = 0;
  std::uint64_t pool_generation_ = 0;  // Of the IdPool that its pages and serials came from.
  HashSet<PageId> pages_added_to_;
  HashSet<ObjectId> only_added_;  // Of claimed objects.
  HashMap<ObjectId, Sum> sums_;
  std::optional<protocol::CheckOutTerms> check_out_terms_;
  std::optional<protocol::RevisionChange> revision_change_;
  HashMap<FileId, OpenPage> open_pages_;
  SmallVector<ObjectId, 8> taken_;  // For objects of its own making, in order.
  HashSet<ObjectId> adopted_;
  SoughtKeys sought_keys_;
  Fingers fingers_;
  Routes routes_;
};

}  // namespace strake::client
