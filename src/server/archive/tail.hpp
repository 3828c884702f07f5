#pragma once
#include "archive/format.hpp"

// Forcing a file that has grown is slow, and what is put in it must already be in the log. So a
// running server forces its newest records to the tail instead: a ring of fixed size, which holds
// each byte of the newest file at that byte's offset, modulo the size.
//
// The tail is forced beside the log, so it may hold records that the log never got. They count for
// nothing until the end covers them, and only then does the file get them. The file is forced now
// and then, which frees the ring. A clean stop removes it.
namespace strake {

// It sorts between the end and the files.
inline constexpr const char* archive_tail_name = "00000000000000000000.tail";

// Calls throw DiskError.
class ArchiveTail {
 public:
  static constexpr std::uint64_t usual_bytes = 16 << 20;

  // Makes the file, if need be. It is filled with zeros, so that no force need record its layout.
  ArchiveTail(const Directory& folder, std::uint64_t bytes);

  // Durably takes whole blocks of aligned memory, which belong at `offset` of the newest file.
  void write(Bytes bytes, std::uint64_t offset) const;
  [[nodiscard]] const PrivateFile& file() const { return file_; }
  [[nodiscard]] std::uint64_t capacity() const { return capacity_; }

 private:
  PrivateFile file_;
  std::uint64_t capacity_;
};

// The sound frames that the tail has for the file which `end` names, from where that was forced.
// A read that fails ends them, and its error goes with them.
// They stop where `end` does, since the log may never have had the rest, unless it `lags`.
[[nodiscard]] SpareFrames read_tail(const Directory& folder, const ArchiveEnd& end);

}  // namespace strake
