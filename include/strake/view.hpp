#pragma once
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include <strake/ids.hpp>
#include <strake/scan.hpp>

namespace strake {

class Transaction;
namespace api {
class Attempt;
}

// A read-only transaction. All its reads see one committed state, no older than its beginning.
// No writer waits for it, however long it lasts.
//
// Ownership  Move-only. It ends when destroyed, and keeps the connection open until then, even
//            if its Database goes first.
// Bytes      point into the cache, are 8-byte aligned, and stay unchanged until the transaction
//            ends or calls release().
// Threads    One at a time.
// Failures   Any call that reads can throw Conflict, Unavailable, SnapshotExpired or Corrupt,
//            which fail the transaction for good. A call after its end, or after a move, throws
//            Misuse.
class View {
 public:
  View(View&& other) noexcept;
  View& operator=(View&& other) noexcept;
  ~View();

  // A Transaction can be used as a View&, but cannot be turned into a View.
  View(Transaction&&) = delete;
  View& operator=(Transaction&&) = delete;

  // Throws NotFound.
  Bytes read(ObjectId id) &;
  std::optional<Bytes> find(ObjectId id) &;
  // Fetches whichever of the objects are not cached, in one round trip. Ignores unknown ids.
  void prefetch(std::span<const ObjectId> ids);
  // Lets go of all Bytes read so far, so that a long transaction needs bounded memory. It still
  // sees the same state, and its scans carry on.
  void release();

  // The object that a name is bound to.
  std::optional<ObjectId> lookup(std::string_view name);
  std::optional<FileId> file(std::string_view name);
  // Every object of the file, in ascending order of id. A Transaction sees the changes that it
  // made before the call, and keeps others from changing the file. Throws NotFound.
  [[nodiscard]] Scan<Entry> scan(FileId file) &;

 private:
  friend class Database;
  friend class Transaction;

  explicit View(std::unique_ptr<api::Attempt> attempt);
  [[nodiscard]] api::Attempt& attempt() const;

  std::unique_ptr<api::Attempt> attempt_;
};

}  // namespace strake
