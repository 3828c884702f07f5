#pragma once
#include <optional>
#include <vector>

#include "engine/page_stream.hpp"
#include "engine/write_set.hpp"

namespace strake::client {

// What an update transaction inherits from its earlier attempts.
struct Lineage {
  std::optional<TransactionId> id;  // Otherwise it takes a new one.
  std::string label;
  std::optional<Time> born;
  std::uint32_t retries = 0;
  Duration longest_run{};           // Of those that lost a conflict, once two have.
  ObjectId last_loss{};             // Likewise.
  std::vector<ObjectId> contested;  // It locks these for update as it reads them.
  bool yields = false;              // Housekeeping: it never makes another transaction lose.
  bool encloses = false;  // An update that its thread begins meanwhile is inside its function.
};

// One attempt at a transaction, on objects as pages store them. Used by one thread at a time.
// Bytes that it returns are 8-byte aligned and last until release() or its destruction.
//
// Once it has failed (Conflict, Claimed, Unavailable, ...), every later call that reads a new
// page, writes or commits throws the same error again.
class Work {
 public:
  explicit Work(Client& client);          // A view.
  Work(Client& client, Lineage lineage);  // An update. Throws Unavailable if the id is dead.
  ~Work();                                // Aborts.

  [[nodiscard]] bool is_view() const { return participant_.is_view(); }
  [[nodiscard]] std::optional<Object> find(ObjectId id) {
    return writes_.empty() && contested_.empty() ? reader_.find(id) : find_in_update(id);
  }
  [[nodiscard]] std::optional<Object> find_for_update(ObjectId id);
  // For hints: in an update it takes no lock, and may give an old version.
  [[nodiscard]] std::optional<Object> peek(ObjectId id);
  // Says whether any of the objects may be a stub.
  bool prefetch(std::span<const ObjectId> ids);
  // These two are as in Reader.
  void follow(std::span<const ObjectId> ids, std::uint32_t depth, std::size_t bytes) {
    reader_.follow(ids, depth, bytes);
  }
  [[nodiscard]] Wishes& wishes() { return reader_.wishes(); }
  // It must not outlive the Work.
  [[nodiscard]] PageStream stream() { return {participant_, reader_}; }
  // Whole pages with this transaction's changes, absences locked too. The caller's copies keep
  // their bytes alive. A `bulk` read leaves the caches as they are.
  [[nodiscard]] std::vector<Page> read_pages(std::span<const PageId> pages, bool bulk);
  [[nodiscard]] Page read_page(PageId page) { return read_pages({&page, 1}, false).front(); }
  [[nodiscard]] std::size_t cache_capacity() const { return client_.cache_.capacity(); }
  // Of a view. Only an administrator may have the credentials.
  [[nodiscard]] protocol::Inventory inventory(bool credentials);
  // Lets go of the bytes returned so far.
  void release();

  // Copies the bytes. It does not read the object, so find() first unless the id is new.
  void put(ObjectId id, Kind kind, Bytes bytes);
  void erase(ObjectId id);
  // Overwrites part of an object of `size` bytes, and lengthens it if need be. It reads nothing, so
  // some other lock must keep the object as it is.
  void patch(ObjectId id, std::size_t size, std::uint32_t offset, Bytes bytes);
  // Adds to a u64 in the object, without reading it. False, with nothing changed, if the caller
  // must read and write it instead: it is written already, claimed, absent or not plain.
  [[nodiscard]] bool add(ObjectId id, std::uint64_t offset, std::uint64_t amount);
  // Whether find() would have to write the object whole, to give it with its patches.
  [[nodiscard]] bool is_patched(ObjectId id) const;
  // For changes that are kept aside until the commit. The first throws what a write would, and the
  // second throws LimitExceeded unless the transaction could write this much more.
  void will_write() {
    const Lock lock = participant_.lock();
    std::ignore = writable();
    participant_.footprint().wrote = true;
  }
  void check_room(std::size_t bytes) const { writes_.check_room(bytes); }
  // About how large the page is with this transaction's changes. Locks nothing.
  [[nodiscard]] std::size_t page_size(PageId page);

  // roll_back() undoes the writes made since a mark, unless forget_marks() has come between.
  // Locks stay, and so do the bytes returned.
  [[nodiscard]] std::size_t mark() const { return writes_.mark(); }
  void roll_back(std::size_t mark) { writes_.roll_back(mark); }
  void forget_marks() { writes_.forget_marks(); }

  // New ids, for objects that will store `size` bytes.
  [[nodiscard]] ObjectId place(FileId file, std::size_t size);
  [[nodiscard]] ObjectId place_near(ObjectId neighbour, std::size_t size);
  // Call before put() under an id that the user chose, and that find() has found absent (S7).
  void adopt(ObjectId id);
  // An empty page that nobody else will be given.
  [[nodiscard]] PageId fresh_page(FileId file) { return open_page(file).page; }
  [[nodiscard]] FileId new_file();
  // Fails the transaction, now or at its commit, if another account has the file checked out.
  void drop(FileId file);
  // As in model/address.hpp.
  [[nodiscard]] Serial id_origin() const { return participant_.id_origin(); }
  // Throws NotFound if no file has the page's extent.
  [[nodiscard]] FileId file_of(PageId page);

  [[nodiscard]] TransactionId id() const { return id_; }
  // Throws OutcomeUnknown if the commit was sent and not answered.
  CommitNumber commit();
  // The object that it failed over, if it had written that.
  [[nodiscard]] std::optional<ObjectId> lost_write();
  [[nodiscard]] bool timed_out() const { return participant_.timed_out(); }
  // Throws if the transaction has failed.
  void verify() { participant_.verify(); }
  // These two are as in Participant.
  [[noreturn]] void fail(const protocol::Failure& why) { participant_.fail(why); }
  void reword_conflicts(Participant::Reword reword) {
    participant_.reword_conflicts(std::move(reword));
  }
  // And so are these two.
  void set_ceiling(CommitNumber state, std::function<void()> look_again = {}) {
    participant_.set_ceiling(state, std::move(look_again));
  }
  [[nodiscard]] CommitNumber state() { return participant_.state(); }
  // For views, as in Participant.
  [[nodiscard]] protocol::SnapshotName share() { return participant_.share(); }
  void join(const protocol::SnapshotName& name) { participant_.join(name); }
  void join(const RevisionName& name) { participant_.join(name); }

 private:
  friend class PageScan;
  using Lock = Client::Lock;

  [[nodiscard]] std::optional<Object> find_in_update(ObjectId id);
  [[nodiscard]] std::optional<Object> lend(ObjectId id, const WriteSet::Write& write);
  // Turns the object's edits into a whole write, reading it if they need that.
  void settle(ObjectId id);
  void write(ObjectId id, const std::optional<Object>& object);
  // Throws unless the transaction may write the object.
  [[nodiscard]] Lock begin_write(ObjectId id);
  // Asks, with the next message, for the lock on an object that it has begun to write.
  void disclose_write(ObjectId id);
  // A state in which the object was plain, if it may be added to unread.
  [[nodiscard]] std::optional<CommitNumber> plain_at(ObjectId id);
  [[nodiscard]] static std::vector<ObjectId> added_to(std::span<const Redo> parts);
  // These three need the mutex. The first two fail the transaction.
  void lose_add(ObjectId id, const char* why);
  void check_adds(std::span<const ObjectId> added);
  void remember_adds(std::span<const ObjectId> added, const protocol::Reply& reply);
  // The session's ids. Throws unless the transaction may still write.
  [[nodiscard]] IdPool& writable();
  [[nodiscard]] FileId take_pages(Lock& lock, protocol::TakePages request);
  [[nodiscard]] OpenPage open_page(FileId file);
  [[nodiscard]] ObjectId next_in(FileId file, std::size_t size);
  [[nodiscard]] ObjectId next_near(ObjectId neighbour, std::size_t size);
  // The first id from `next()` that this transaction has not adopted.
  template <class Next>
  [[nodiscard]] ObjectId take_id(Next next);
  // Fails the transaction if another has adopted an id that it took and used. Needs the mutex.
  void check_taken_ids();
  // Fails the transaction unless the claims that `covering()` names are held, or can be again.
  void require_claims(Lock& lock, const Client::Covering& covering);
  void take_serials(Lock& lock, PageId page);
  void foresee(Lock& lock, Call& commit);
  void upload(Lock& lock, std::span<const Redo> parts);

  Client& client_;
  Participant participant_;
  SerialOrders orders_{client_};
  Reader reader_{client_, participant_, orders_};
  TransactionId id_;
  std::vector<ObjectId> contested_;
  WriteSet writes_;
  CommitNumber plain_at_ = std::numeric_limits<CommitNumber>::max();  // The oldest, of its adds.
  std::uint64_t pool_generation_ = 0;  // Of the IdPool that it takes from.
  HashMap<FileId, OpenPage> open_pages_;
  SmallVector<ObjectId, 8> taken_;
  HashSet<ObjectId> adopted_;
};

}  // namespace strake::client
