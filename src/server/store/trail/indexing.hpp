#pragma once
#include "store/trail/index.hpp"

// A volume is indexed a few stretches at a time. Once it is complete, those indexes are merged, so
// that a search reads one leaf for each volume.
namespace strake::trail {

struct BuiltIndex {
  std::shared_ptr<Index> index;  // Null if the disk had no room, or could not be read.
  std::optional<Gap> gap;        // One that it met.
};

// Indexes the stretches from volume.indexed() up to `end`. It sorts their postings in memory.
[[nodiscard]] BuiltIndex build_index(Disk& disk, const Volume& volume, Mark limit, Stretch end);

// Makes one index of a volume's several, a little at a time.
class IndexMerger {
 public:
  IndexMerger(Disk& disk, std::span<const std::shared_ptr<Index>> indexes);

  // Says whether there is more to do.
  [[nodiscard]] bool step();
  // Once there is not. Null if the disk had no room, or one of the indexes proved damaged.
  [[nodiscard]] std::shared_ptr<Index> finish();

 private:
  struct Source {
    std::shared_ptr<Index> index;
    std::unique_ptr<File> file{};
    std::uint32_t next_leaf = 0;
    std::vector<Posting> postings{};
    std::size_t taken = 0;
  };

  // Says whether the source has another posting.
  [[nodiscard]] bool refill(Source& source);
  void queue(std::uint32_t source);

  Disk& disk_;
  IndexWriter writer_;
  std::vector<Source> sources_;
  std::vector<std::uint64_t> heap_;  // Each source's next page, and then its place.
  IndexSummary summary_;
  bool failed_ = false;
};

}  // namespace strake::trail
