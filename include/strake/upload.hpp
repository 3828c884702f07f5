#pragma once
#include <cstdint>
#include <memory>

#include <strake/ids.hpp>

namespace strake {

namespace api {
class Staging;
}

// The bytes of a large object on their way to the server, sent a few megabytes at a time. Nobody
// sees them until a transaction that passed the upload to create() or write() commits. That commit
// is small, and the transaction can be rerun. An upload makes one object, once.
//
// Ownership  Move-only. It keeps the connection open. Unless it was published, it is discarded
//            once it and the transactions given it are gone or, if its session ends, when some
//            later upload first sends bytes.
// Threads    One at a time.
// Failures   append() throws Unavailable, StorageFull or Denied, after which every call is Misuse.
//            Using an upload that has been discarded throws NotFound, and one from before a restore
//            HistoryDiscarded.
class Upload {
 public:
  Upload(Upload&&) noexcept = default;
  Upload& operator=(Upload&&) noexcept = default;
  ~Upload() = default;

  // Throws LimitExceeded, and adds nothing, if the size would pass max_object. It is Misuse once
  // a transaction has been given the upload.
  void append(Bytes bytes);
  [[nodiscard]] std::uint64_t size() const;

 private:
  friend class Database;
  friend class Transaction;

  explicit Upload(std::shared_ptr<api::Staging> staging);
  [[nodiscard]] api::Staging& staging() const;

  std::shared_ptr<api::Staging> staging_;
};

}  // namespace strake
