#pragma once
#include <limits>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <strake/ids.hpp>
#include <strake/index.hpp>
#include <strake/revision.hpp>
#include <strake/scan.hpp>

namespace strake {

class Transaction;
namespace api {
class Attempt;
}

// How far View::prefetch follows references. A reference is any aligned 8 bytes of an object that
// are another's id, little-endian.
struct Follow {
  // How many references away from the given objects.
  std::uint32_t depth = std::numeric_limits<std::uint32_t>::max();
  // About how much it may come to, nearest first. What is cached counts too.
  std::size_t bytes = std::size_t{1} << 20;
};

// A read-only transaction. All its reads see one committed state, no older than its beginning
// unless it is begun from a token. No writer waits for it, however long it lasts.
//
// Ownership  Move-only. It ends when destroyed, and keeps the connection open until then, even
//            if its Database goes first.
// Bytes      point into the cache, are 8-byte aligned, and stay unchanged until the transaction
//            ends or calls release().
// Threads    One at a time.
// Failures   Any call that reads can throw Conflict, Unavailable or SnapshotExpired, which fail
//            the transaction for good, or Corrupt, after which it can read other objects. A call
//            after its end, or after a move, throws Misuse.
class View {
 public:
  using Found = std::vector<std::optional<ObjectId>>;

  View(View&& other) noexcept;
  View& operator=(View&& other) noexcept;
  ~View();

  // A Transaction can be used as a View&, but cannot be turned into a View.
  View(Transaction&&) = delete;
  View& operator=(Transaction&&) = delete;

  // Throws NotFound.
  Bytes read(ObjectId id) &;
  std::optional<Bytes> find(ObjectId id) &;
  // These two fetch none of a large object's bytes. size() throws NotFound.
  bool contains(ObjectId id);
  std::uint64_t size(ObjectId id);
  // Copies the object's bytes from `offset` on, fetching no others, and returns how many there
  // were, up to the size of `into`. Streams any object in bounded memory. Throws NotFound.
  std::size_t read_range(ObjectId id, std::uint64_t offset, std::span<std::byte> into);
  // Fetches whichever of the objects are not cached, in one round trip, and one more if there is
  // much in objects over 2 KB. Past 32 MB, or what a link that has proved slow carries in half a
  // second, it takes further rounds. Ignores unknown ids, and the bytes of objects over 4 MB.
  void prefetch(std::span<const ObjectId> ids);
  // Also fetches what they refer to, as committed, in the same round trip. It takes one more for
  // each half second of the link's time, and at most for each 256 KB. It locks nothing that it
  // follows.
  void prefetch(std::span<const ObjectId> ids, Follow follow);
  // Lets go of all Bytes read so far, so that a long transaction needs bounded memory. It still
  // sees the same state, and its scans carry on.
  void release();
  // A token with which any thread or process can begin a view of this same state, for as long as
  // this view is open. Views that have begun outlast it. In a Transaction it is Misuse.
  [[nodiscard]] std::string share();

  // The object that a name is bound to.
  std::optional<ObjectId> lookup(std::string_view name);
  // For each name in turn. One round trip serves about a thousand.
  Found lookup_many(std::span<const std::string_view> names);
  Found lookup_many(std::span<const std::string> names);
  std::optional<FileId> file(std::string_view name);
  // The file's objects with ids above `after`, which need not exist, in ascending order of id. In a
  // Transaction, it sees the changes made before the call, and another's change to the file either
  // waits or makes this one lose. Scan has the rule for later changes. Throws NotFound.
  [[nodiscard]] Scan<Entry> scan(FileId file, ObjectId after = {}) &;

  std::optional<IndexId> index(std::string_view name);
  // Throws NotFound for the index.
  std::optional<ObjectId> lookup(IndexId index, std::string_view key);
  Found lookup_many(IndexId index, std::span<const std::string_view> keys);
  Found lookup_many(IndexId index, std::span<const std::string> keys);
  // In order of key. In a Transaction, another's change to the part that has been scanned either
  // waits or makes this one lose.
  [[nodiscard]] Scan<Binding<ObjectId>> scan(IndexId index, KeyRange range = {},
                                             Order order = Order::ascending) &;

  // Likewise, in order of name. Objects, files and indexes each have their own names.
  [[nodiscard]] Scan<Binding<ObjectId>> names(KeyRange range = {},
                                              Order order = Order::ascending) &;
  [[nodiscard]] Scan<Binding<FileId>> files(KeyRange range = {}, Order order = Order::ascending) &;
  [[nodiscard]] Scan<Binding<IndexId>> indexes(KeyRange range = {},
                                               Order order = Order::ascending) &;

  // The objects that differ between a revision and this view, by ascending id. Either may be the
  // older. One that was changed and changed back is left out. These and their
  // steps throw NotFound once the revision has been dropped. In a Transaction they throw Misuse.
  [[nodiscard]] Scan<Difference> changes(const Revision& from) &;
  // The file or index may be missing from one of the two. Throws NotFound if it is from both.
  [[nodiscard]] Scan<Difference> changes(const Revision& from, FileId file) &;
  // In order of key. They hold all their entries in memory.
  [[nodiscard]] Scan<KeyDifference> changed_keys(const Revision& from, IndexId index) &;
  [[nodiscard]] Scan<KeyDifference> changed_names(const Revision& from) &;

 private:
  friend class Database;
  friend class Transaction;
  friend class api::Attempt;

  explicit View(std::shared_ptr<api::Attempt> attempt);
  [[nodiscard]] api::Attempt& attempt() const;

  std::shared_ptr<api::Attempt> attempt_;
};

}  // namespace strake
