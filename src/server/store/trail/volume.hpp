#pragma once
#include <limits>

#include "store/disk/frame.hpp"
#include "store/trail/packed_entry.hpp"

namespace strake::trail {

class Index;

inline constexpr const char* trail_folder = "pages";
inline constexpr std::string_view trail_prefix = "pages/trail-";
inline constexpr Mark last_mark{std::numeric_limits<CommitNumber>::max(), 0};

using BlockNumber = std::uint32_t;
// A volume is indexed, and read, in *stretches* of this many blocks.
inline constexpr BlockNumber stretch_blocks = 16;
using Stretch = std::uint32_t;

// Some of a volume's stream of entries. An entry may go on in the next blocks.
struct Block {
  static constexpr std::size_t capacity = block_size - storage::frame_header - 24;

  Mark after;                     // Of the last entry that begins in an earlier block.
  std::uint32_t first_entry = 0;  // Where one begins in `bytes`, or else their size.
  Buffer bytes;
};

// All that is known of a volume without reading it.
struct VolumeName {
  // The two empty volumes that lie between histories show that nothing else did.
  enum class Kind : std::uint8_t { entries, opens_history, closes_history };

  std::uint64_t number = 0;  // Rises from file to file. Zero until it has a file.
  Kind kind = Kind::entries;
  std::uint64_t history = 0;
  Mark after;
  WallTime begun;
  std::uint64_t id = 0;  // Random. It seeds the checksums.

  [[nodiscard]] std::string text() const;
  [[nodiscard]] static std::optional<VolumeName> parse(const std::string& file);
};

// The entries that follow `name.after`. Only those up to the next volume's `after` count.
struct Volume {
  VolumeName name;
  BlockNumber saved = 0;  // In its file. Any that a crash left unwritten count too.
  std::vector<Block> unsaved{};
  std::vector<std::shared_ptr<Index>> indexes{};  // Of its first stretches, in order.

  [[nodiscard]] BlockNumber blocks() const {
    return saved + static_cast<BlockNumber>(unsaved.size());
  }
  [[nodiscard]] Stretch stretches() const {
    return (blocks() + stretch_blocks - 1) / stretch_blocks;
  }
  [[nodiscard]] Stretch indexed() const;
};

// The volumes at one moment, oldest first. There is at least one.
struct Shelf {
  std::vector<Volume> volumes;
  Mark newest;

  [[nodiscard]] bool ends_history(std::size_t place) const {
    return place + 1 == volumes.size() ||
           volumes[place + 1].name.history != volumes[place].name.history;
  }
  // The last entry that the volume must have. It is last_mark if the next volume has been lost.
  [[nodiscard]] Mark limit(std::size_t place) const;
};

// The entries after `from` and up to `to` cannot be read.
struct Gap {
  Mark from;
  Mark to;
};

// Reads a volume's entries in order. A block that is damaged or missing gives a Gap. Calls throw
// DiskError only if no block of a stretch can be read, since the whole disk may be failing.
class VolumeReader {
 public:
  struct End {};
  // An entry lasts until the next call.
  using Next = std::variant<End, PackedEntry, Gap>;

  VolumeReader(Disk& disk, const Volume& volume, Mark limit);

  // A block at or before the one in which the first entry after `mark` begins. Unless blocks are
  // damaged, it is that one.
  [[nodiscard]] BlockNumber find(Mark mark);
  // From now on it gives the entries that begin in these blocks, and the gaps beside them.
  void seek(BlockNumber first, BlockNumber end = std::numeric_limits<BlockNumber>::max());
  [[nodiscard]] Next next();
  // The last entry or gap that it has passed, and the block in which the last entry began.
  [[nodiscard]] Mark passed() const { return passed_; }
  [[nodiscard]] BlockNumber entry_block() const { return entry_block_; }
  [[nodiscard]] BlockNumber block() const { return at_; }
  // The last entry that it has found to begin before those blocks.
  [[nodiscard]] Mark preceding() const { return preceding_; }

 private:
  // Null if it is damaged, or past the end. It lasts until the next call.
  [[nodiscard]] const Block* load(BlockNumber number, BlockNumber ahead);
  void read(BlockNumber first, BlockNumber count);
  // The next bytes of the stream, unless a block of them is damaged.
  [[nodiscard]] std::optional<Bytes> take(std::size_t size);
  [[nodiscard]] Gap skip_to(Mark mark);

  const Volume& volume_;
  const Mark limit_;
  const std::unique_ptr<File> file_;  // Null if it is missing.
  storage::Blocks memory_;
  BlockNumber loaded_from_ = 0;
  std::vector<std::optional<Block>> loaded_;

  BlockNumber first_ = 0;
  BlockNumber end_ = 0;
  BlockNumber at_ = 0;
  const Block* current_ = nullptr;  // The block `at_`, once it has been entered.
  std::size_t offset_ = 0;
  Mark passed_;
  Mark preceding_;
  BlockNumber entry_block_ = 0;
  std::vector<std::byte> joined_;
};

// Writes blocks from the `first` on, durably. The file must have room.
void write_blocks(File& file, const VolumeName& name, BlockNumber first,
                  std::span<const Block> blocks);

// The numbers in a file's name, which follow the prefix in hexadecimal, between dashes.
[[nodiscard]] std::vector<std::uint64_t> numbers_in(std::string_view file, std::string_view prefix);

}  // namespace strake::trail
