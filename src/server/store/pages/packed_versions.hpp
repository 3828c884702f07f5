#pragma once
#include <array>
#include <bitset>
#include <map>

#include "store/pages/chain.hpp"

namespace strake::storage {

// Stored old versions that a backup's snapshot keeps, in 16 bytes each, where a chain would take
// hundreds. A backup may keep one for every page of the database. Not thread-safe.
class PackedVersions {
 public:
  [[nodiscard]] bool has(PageId id) const;
  // `version` is stored, and is the only one of this page with its keeper.
  void put(PageId id, const Version& version);
  // Moves the page's versions back into its chain. Returns the disk that they occupy.
  std::uint64_t take(PageId id, Chain& chain);
  // Frees the blocks of the page's extent that are empty.
  void tidy(PageId id);

  [[nodiscard]] std::uint64_t memory_bytes() const { return blocks_.size() * sizeof(Block); }

 private:
  struct Block {
    struct Row {
      CommitNumber commit : 63 = 0;
      bool kept : 1 = false;
      Location location;
    };

    CommitNumber keeper = 0;
    std::bitset<extent_pages> taken;
    std::array<Row, extent_pages> rows;
  };

  std::multimap<ExtentIndex, Block> blocks_;  // One for each keeper.
};

}  // namespace strake::storage
