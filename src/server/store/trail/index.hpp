#pragma once
#include <atomic>

#include "base/mutex.hpp"
#include "store/trail/volume.hpp"

// An index says in which stretches of a volume each object is named. It is derived from the volume
// alone, so one that is missing or damaged costs only time.
namespace strake::trail {

inline constexpr std::string_view index_prefix = "pages/trailindex-";
inline constexpr const char* index_draft = "pages/trailindex-draft";

// An entry that begins in `stretch` changed these serials of the page.
struct Posting {
  PageId page = 0;
  Stretch stretch = 0;
  Serial first = 0;
  Serial last = 0;
  auto operator<=>(const Posting&) const = default;
};

struct IndexName {
  std::uint64_t volume = 0;  // Its id.
  Stretch first = 0;
  Stretch end = 0;
  std::uint32_t leaves = 0;

  [[nodiscard]] std::string text() const;
  [[nodiscard]] static std::optional<IndexName> parse(const std::string& file);
  [[nodiscard]] std::uint64_t seed(std::uint32_t leaf) const {
    return (~volume ^ (std::uint64_t{first} << 48) ^ (std::uint64_t{end} << 24)) + leaf;
  }
};

// It follows the *leaves*, which have the postings in order.
struct IndexSummary {
  std::vector<PageId> first_pages;  // Of the leaves.
  std::vector<Stretch> doubtful;    // These could not all be read, and may name any object.
  Mark through;                     // Any later entry is not indexed,
  Stretch through_in = 0;           // and begins in this stretch or after it.
};

// One immutable file. Thread-safe. Calls that read it throw Corrupt or DiskError.
class Index {
 public:
  static constexpr std::size_t leaf_bytes = 8 * block_size;

  Index(IndexName name, std::uint64_t bytes) : name_(name), bytes_(bytes) {}

  [[nodiscard]] const IndexName& name() const { return name_; }
  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }
  // The stretches that may name the object, in no order. With `limit`, it is the volume's last.
  [[nodiscard]] std::vector<Stretch> find(Disk& disk, ObjectId id, std::optional<Mark> limit);

  // It stays in memory once it is read, which takes 4 bytes for each leaf.
  [[nodiscard]] std::shared_ptr<const IndexSummary> summary(File& file);
  [[nodiscard]] std::vector<Posting> leaf(File& file, std::uint32_t number) const;

  // Whoever finds that it cannot be read sets this, and it is then made again.
  std::atomic<bool> damaged = false;

 private:
  const IndexName name_;
  const std::uint64_t bytes_;
  Mutex mutex_;
  std::shared_ptr<const IndexSummary> summary_ STRAKE_GUARDED_BY(mutex_);
};

// Writes an index under the draft's name, and then gives it its own. So only one may exist at once.
class IndexWriter {
 public:
  IndexWriter(Disk& disk, IndexName name);

  // In order.
  void add(const Posting& posting);
  // Null if the disk had no room. It fills in `first_pages`.
  [[nodiscard]] std::shared_ptr<Index> finish(IndexSummary summary);

 private:
  void end_leaf();
  void write(Bytes bytes);

  Disk& disk_;
  IndexName name_;
  std::unique_ptr<File> file_;  // Null once it has lacked room.
  std::uint64_t written_ = 0;
  storage::Blocks memory_;
  std::span<std::byte> batch_;
  std::size_t batched_ = 0;    // The bytes of the leaves that are ended.
  std::size_t leaf_size_ = 0;  // Of the postings of the next one.
  Posting previous_;
  std::vector<PageId> first_pages_;
};

}  // namespace strake::trail
