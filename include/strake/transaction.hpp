#pragma once
#include <strake/view.hpp>

namespace strake {

// An update transaction. It reads its own changes; nobody else sees them until commit(). It
// aborts if it is destroyed before then.
//
// Ownership, Bytes, threads and failures are those of a View. Bytes passed in are copied, and
// Bytes read earlier are not changed by a write. Writing can also throw Claimed, Denied or
// StorageFull, which fail the transaction. After NotFound, AlreadyExists, or LimitExceeded for
// one name or object, it carries on unchanged.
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

  // Objects that are created one after another share pages. Throws NotFound for the file.
  ObjectId create(FileId file, Bytes bytes) &;
  // In the same file as `neighbour`, and on its page if there is room. Throws NotFound unless the
  // neighbour exists, or did until this transaction erased it.
  ObjectId create_near(ObjectId neighbour, Bytes bytes) &;
  // The size may change; the id does not. Throws NotFound.
  void write(ObjectId id, Bytes bytes) &;
  // Names that are bound to the object stay bound. Throws NotFound.
  void erase(ObjectId id) &;

  // Throws AlreadyExists.
  void bind(std::string_view name, ObjectId id) &;
  // Whether or not the name is bound.
  void rebind(std::string_view name, ObjectId id) &;
  // Throws NotFound.
  void unbind(std::string_view name) &;

  // Returns once the changes are durable. Ends the transaction even if it throws, and then it
  // has aborted, unless the error is OutcomeUnknown. Inside Database::update it is Misuse.
  CommitNumber commit();
  // Discards the changes and ends the transaction. Harmless once it has aborted.
  void abort();

 private:
  friend class Database;
  explicit Transaction(std::unique_ptr<api::Attempt> attempt);
};

}  // namespace strake
