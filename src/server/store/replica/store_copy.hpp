#pragma once
#include <map>
#include <memory>
#include <string>

#include "base/buffer.hpp"
#include "store/pages/page_version.hpp"

// Copies a store's files to another disk while the store is in use.
namespace strake {

class Disk;
class File;

// Some of one of a store's files.
struct StorePiece {
  std::string file;
  std::uint64_t file_size = 0;
  std::uint64_t offset = 0;
  Buffer bytes;

  [[nodiscard]] bool is_last() const;
};

// From Replica::begin_copy(). Both calls wait for the disk, and are for one thread at a time. It
// may be destroyed after its store.
class CopySource {
 public:
  virtual ~CopySource() = default;
  // Reads a little more of the store, as SourceCheck says, and says whether that was the last.
  // Throws DamagedLog, Corrupt or DiskError if the copy would not open.
  [[nodiscard]] virtual bool check_some() = 0;
  // Whether no page is known to be damaged, even in the checkpoint. It never waits.
  [[nodiscard]] virtual bool pages_are_sound() const = 0;
  // Once all is checked: what is damaged still, in words, or nothing.
  [[nodiscard]] virtual std::string unmended() const = 0;
  // Once all is checked: the pages that are set aside, and that another member may be alone in
  // being able to read.
  [[nodiscard]] virtual const std::vector<PageVersion>& unsettled_aside() const = 0;
  // Once all is checked, and not after the last piece.
  [[nodiscard]] virtual StorePiece next() = 0;
};

// Writes the pieces, in order. The disk holds no store from clear() until the last piece, and then
// one that opens. All calls wait for the disk. One thread at a time.
class CopySink {
 public:
  explicit CopySink(Disk& disk);
  ~CopySink();

  // Whether pages of this size would fit in place of the present ones.
  [[nodiscard]] bool has_room_for(std::uint64_t page_bytes);
  void clear();
  // False if the disk has no room, or the piece is none of a store's.
  [[nodiscard]] bool write(const StorePiece& piece);

 private:
  // Says whether the piece is to be written.
  [[nodiscard]] bool make_room_in_trail(const StorePiece& piece);
  void close_file();
  [[nodiscard]] bool finish(Bytes encoded_root);

  Disk& disk_;
  std::string name_;
  std::unique_ptr<File> file_;
  std::map<std::string, std::uint64_t> volumes_;  // Of the trail, oldest first, with their sizes.
  std::string last_volume_left_out_;
};

// Throws UnfinishedCopy if the disk has been cleared for a copy, and has not had its last piece.
void require_finished_copy(Disk& disk);

}  // namespace strake
