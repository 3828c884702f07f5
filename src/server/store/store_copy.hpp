#pragma once
#include <memory>
#include <string>

#include "base/buffer.hpp"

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

// From Store::begin_copy(). One thread at a time. It may be destroyed after its store.
class CopySource {
 public:
  virtual ~CopySource() = default;
  // Waits for the disk. Not after the last piece.
  [[nodiscard]] virtual StorePiece next() = 0;
};

// Writes the pieces, in order. The disk holds no store from clear() until the last piece, and then
// one that opens. All calls wait for the disk. One thread at a time.
class CopySink {
 public:
  explicit CopySink(Disk& disk);
  ~CopySink();

  void clear();
  // False if the disk has no room, or the piece is none of a store's.
  [[nodiscard]] bool write(const StorePiece& piece);

 private:
  void close_file();
  [[nodiscard]] bool finish(Bytes ending);

  Disk& disk_;
  std::string name_;
  std::unique_ptr<File> file_;
};

}  // namespace strake
