#pragma once
#include <functional>
#include <optional>
#include <vector>

#include "client/client.hpp"

namespace strake::client {

// What an update transaction inherits from its earlier attempts.
struct Lineage {
  std::optional<TransactionId> id;  // Otherwise it takes a new one.
  std::string label;
  std::optional<Time> born;
  std::uint32_t retries = 0;
  std::vector<ObjectId> contested;  // It locks these for update as it reads them.
};

// One attempt at a transaction, on objects as pages store them. Used by one thread at a time.
// Bytes that it returns are 8-byte aligned and last until release() or its destruction.
//
// Once it has failed (Conflict, Claimed, Unavailable, ...), every later call that reads a new
// object, writes or commits throws the same error again.
class Work {
 public:
  explicit Work(Client& client);          // A view.
  Work(Client& client, Lineage lineage);  // An update. Throws Unavailable if the id is dead.
  ~Work();                                // Aborts.

  [[nodiscard]] std::optional<Object> find(ObjectId id);
  [[nodiscard]] std::optional<Object> find_for_update(ObjectId id);
  void prefetch(std::span<const ObjectId> ids);
  // The whole page with this transaction's changes, absences locked too. The caller's copy keeps
  // its bytes alive.
  [[nodiscard]] Page read_page(PageId page);
  // Lets go of the bytes returned so far.
  void release();

  // Copies the bytes. It does not read the object, so find() first unless the id is new.
  void put(ObjectId id, Kind kind, Bytes bytes);
  void erase(ObjectId id);
  // About how large the page is with this transaction's changes. Locks nothing.
  [[nodiscard]] std::size_t page_size(PageId page);

  // New ids, for objects that will store `size` bytes.
  [[nodiscard]] ObjectId place(FileId file, std::size_t size);
  [[nodiscard]] ObjectId place_near(ObjectId neighbour, std::size_t size);
  // An empty page that nobody else will be given.
  [[nodiscard]] PageId fresh_page(FileId file);
  [[nodiscard]] FileId new_file();

  [[nodiscard]] TransactionId id() const;
  // Throws OutcomeUnknown if the commit was sent and not answered.
  CommitNumber commit();
  // Throws if the transaction has failed.
  void verify();
};

// Streams the pages of a file, reading ahead, without filling the cache. In an update it locks
// the file and shows the transaction's own changes. Must not outlive the Work.
class PageScan {
 public:
  struct Step {
    PageId id;
    Page page;
  };
  PageScan(Work& work, FileId file);  // Throws NotFound for an id that no file ever had.
  [[nodiscard]] std::optional<Step> next();
};

}  // namespace strake::client
