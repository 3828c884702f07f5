#pragma once
#include <strake/check_out.hpp>
#include <strake/upload.hpp>
#include <strake/view.hpp>

namespace strake {

// A point within one transaction, which it can go back to.
enum class Savepoint : std::uint64_t {};

// An update transaction. It reads its own changes; nobody else sees them until commit(). It
// aborts if it is destroyed before then.
//
// Ownership, Bytes, threads and failures are those of a View. Bytes passed in are copied, and
// Bytes read earlier are not changed by a write. Writing can also throw Claimed, Denied or
// StorageFull, which fail the transaction. After NotFound, AlreadyExists or LimitExceeded from a
// call other than commit(), it carries on as if the call had not been made.
class Transaction : public View {
 public:
  Transaction(Transaction&&) noexcept = default;
  Transaction& operator=(Transaction&&) noexcept = default;
  ~Transaction() = default;

  // Still answers once the transaction has ended.
  [[nodiscard]] TransactionId id() const;

  // Like read(), but first waits its turn to write the object, where read() followed by write()
  // would risk a Conflict.
  Bytes read_for_update(ObjectId id) &;

  // Throws AlreadyExists.
  FileId create_file(std::string_view name);
  // Erases the file and all its objects. Throws NotFound.
  void drop_file(std::string_view name);
  // Makes the objects of the file that had this name in the revision what they were there, under
  // their old ids, and erases its others. A dropped file comes back under its old id. Names and
  // keys stay as they are. It locks the file as a scan does, and reads only what differs.
  //
  // With `part_after`, it reverts only objects above that id, and stops after about 32 MiB. Begin
  // with ObjectId{}, and give `stopped_after` to the next transaction.
  //
  // Throws NotFound for the revision or the file; AlreadyExists if a new file has taken the name;
  // and LimitExceeded.
  Reverted revert(std::string_view file, const Revision& to,
                  std::optional<ObjectId> part_after = std::nullopt) &;

  // Objects that are created one after another share pages. Throws NotFound for the file.
  ObjectId create(FileId file, Bytes bytes) &;
  ObjectId create(FileId file, const Upload& upload) &;
  // In the same file as `neighbour`, and on its page if there is room. Throws NotFound unless the
  // neighbour exists, or did until this transaction erased it.
  ObjectId create_near(ObjectId neighbour, Bytes bytes) &;

  // An id for an object of about `size` bytes that does not exist yet, so that others can refer
  // to it. It is good for any later transaction too. Throws NotFound for the file.
  ObjectId reserve(FileId file, std::size_t size) &;
  // Creates an object under a reserved id, or revives an erased one under its old id. Throws
  // AlreadyExists, or NotFound if its file is gone. Any other id harms nothing: either it is
  // beyond those given out, and the transaction fails with Misuse, or no other object gets it.
  void create_at(ObjectId id, Bytes bytes) &;

  // The size may change; the id does not. Throws NotFound.
  void write(ObjectId id, Bytes bytes) &;
  void write(ObjectId id, const Upload& upload) &;
  // Overwrites part of an object, and extends it if need be, without reading the rest. Throws
  // NotFound, or Misuse if `offset` is past the end.
  void patch(ObjectId id, std::uint64_t offset, Bytes bytes) &;
  // Adds to the little-endian 64-bit integer at `offset`, without reading it. The sum wraps. Adders
  // neither wait for each other nor conflict; to all others it is a write. They do take turns at a
  // large object, and with one that also reads or writes the object.
  //
  // Throws NotFound, or Misuse if the integer runs past the end. It is commit() that throws those
  // if the object has changed since this connection last looked.
  void add(ObjectId id, std::uint64_t offset, std::int64_t amount) &;
  // Names that are bound to the object stay bound. Throws NotFound.
  void erase(ObjectId id) &;

  // Throws AlreadyExists. If another transaction binds the name meanwhile, one of the two gets
  // Conflict from its commit.
  void bind(std::string_view name, ObjectId id) &;
  // Binds them all, or throws and binds none. One round trip serves about a thousand.
  void bind_many(std::span<const Binding<ObjectId>> bindings) &;
  // Whether or not the name is bound.
  void rebind(std::string_view name, ObjectId id) &;
  // Throws NotFound.
  void unbind(std::string_view name) &;

  // Throws AlreadyExists.
  IndexId create_index(std::string_view name);
  // Erases the index, but not the objects in it. Throws NotFound.
  void drop_index(std::string_view name);
  // As for names. Each throws NotFound for the index too.
  void bind(IndexId index, std::string_view key, ObjectId id) &;
  void bind_many(IndexId index, std::span<const Binding<ObjectId>> bindings) &;
  void rebind(IndexId index, std::string_view key, ObjectId id) &;
  void unbind(IndexId index, std::string_view key) &;

  // Makes commit() throw ClaimLost unless that check-out is this account's, and has been neither
  // checked in nor broken. It sends nothing, and roll_back() does not undo it.
  void require_check_out(CheckOutNumber number);

  // From the first savepoint on, the transaction keeps every version that it writes.
  [[nodiscard]] Savepoint savepoint();
  // Undoes the changes, and the savepoints, made since this one, which stays. Locks are kept, and
  // a failed transaction stays failed. Throws Misuse for a savepoint that is not in force.
  void roll_back(Savepoint savepoint);

  // Returns once the changes are durable. Ends the transaction even if it throws, and then it
  // has aborted, unless the error is OutcomeUnknown. Throws ClaimLost as Claim describes. Inside
  // Database::update it is Misuse.
  CommitNumber commit();
  // Discards the changes and ends the transaction. Harmless once it has aborted.
  void abort();

 private:
  friend class Database;
  explicit Transaction(std::shared_ptr<api::Attempt> attempt);
};

}  // namespace strake
