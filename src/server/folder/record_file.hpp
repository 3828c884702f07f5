#pragma once
#include <optional>
#include <vector>

#include <strake/errors.hpp>

#include "base/codec.hpp"
#include "folder/private_file.hpp"

// The files of backups and archives: a stamp, any number of records, and a seal. Each is a frame:
//
//   u64 checksum of the payload, seeded with that of the frame before
//   u32 size of the payload, u32 its complement, the payload
//
// The stamp is eight letters for the kind of file, and a u32 version. The seal is an empty frame.
// So no frame can be changed, moved or left out unnoticed, and a sealed file cannot be shortened.
namespace strake {

using FileKind = std::array<char, 8>;

// A later version wrote the file, which may well be sound.
class UnknownFormat : public Corrupt {
 public:
  using Corrupt::Corrupt;
};

// A boundary between frames.
struct RecordPoint {
  std::uint64_t offset = 0;
  std::uint64_t chain = 0;
  bool operator==(const RecordPoint&) const = default;
};

// Throws DiskError.
class RecordWriter {
 public:
  // Cuts the file off at `end`, making it if need be, and carries on from there.
  RecordWriter(const std::filesystem::path& path, FileKind kind, RecordPoint end = {});

  template <class T>
  void add(const T& record) {
    const std::size_t size = encoded_size(record);
    encode_into(begin_frame(size), record);
    end_frame(size);
  }
  // Makes the file and its name durable.
  void force();
  void seal();

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] RecordPoint end() const { return end_; }
  [[nodiscard]] bool in_place() const { return file_.in_place(); }

 private:
  [[nodiscard]] std::byte* begin_frame(std::size_t size);
  void end_frame(std::size_t size);
  void write();

  std::filesystem::path path_;
  PrivateFile file_;
  RecordPoint end_;
  std::vector<std::byte> buffer_;
  std::size_t buffered_ = 0;
  bool named_ = false;
};

// Throws Corrupt, naming the file and the place, or DiskError.
class RecordReader {
 public:
  // An `unsealed` file may end anywhere, as one does that is still being written.
  RecordReader(std::filesystem::path path, FileKind kind, bool unsealed = false);

  // Nothing at the end.
  template <class T>
  [[nodiscard]] std::optional<T> next() {
    const auto payload = next_frame();
    try {
      return payload ? std::optional(decode<T>(*payload)) : std::nullopt;
    } catch (const Malformed& error) {
      report_damage(error.what());
    }
  }

  [[nodiscard]] std::uint32_t version() const { return version_; }
  // Where the last whole frame ends, not counting a seal.
  [[nodiscard]] RecordPoint end() const { return end_; }
  // Blames the frame that was read last.
  [[noreturn]] void report_damage(std::string_view what) const;

 private:
  [[nodiscard]] std::optional<Bytes> next_frame();
  [[nodiscard]] std::optional<Bytes> bytes_at(std::uint64_t offset, std::size_t size);

  std::filesystem::path path_;
  PrivateFile file_;
  std::uint64_t size_;
  bool unsealed_;
  std::uint32_t version_ = 0;
  RecordPoint end_;
  std::uint64_t frame_ = 0;
  std::vector<std::byte> buffer_;
};

}  // namespace strake
