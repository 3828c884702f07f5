#pragma once
#include <array>
#include <future>
#include <optional>
#include <vector>

#include "base/codec.hpp"
#include "files/private_file.hpp"
#include "store/disk/frame.hpp"

// The files of backups and archives: a stamp, any number of records, and a seal. Each is a frame:
//
//   u64 checksum of the payload, seeded with that of the frame before
//   u32 size of the payload, u32 its complement, the payload
//
// The stamp is eight letters for the kind of file, and a u32 version. The seal is an empty frame.
// So no frame can be changed, moved or left out unnoticed, and a sealed file cannot be shortened.
namespace strake {

using FileKind = std::array<char, 8>;

// Files of every released format are read, and only the present one is written.
inline constexpr std::uint32_t first_record_format = 1;
inline constexpr std::uint32_t logged_accounts_format = 4;
inline constexpr std::uint32_t record_format = 7;
inline constexpr std::array<std::uint32_t, 6> readable_record_formats{
    first_record_format, 3, logged_accounts_format, 5, 6, record_format};
inline constexpr std::size_t record_header = 16;

// A boundary between frames.
struct RecordPoint {
  std::uint64_t offset = 0;
  std::uint64_t chain = 0;
  bool operator==(const RecordPoint&) const = default;
};

// A second copy of some of a file's frames.
struct SpareFrames {
  // The disk would not give all of them.
  struct Unread {
    std::string error;
    std::uint64_t end;  // Where they should have ended.
  };

  // Gives the payload of the frame at `point` and moves past it, if that is here and sound.
  [[nodiscard]] std::optional<Bytes> take(RecordPoint& point) const;

  // Whether more bytes could make the frame at `point` whole.
  [[nodiscard]] bool ends_within(RecordPoint point) const;

  std::uint64_t offset = 0;
  std::vector<std::byte> bytes;
  std::optional<Unread> unread;
};

// A file was read, and its bytes are wrong.
class Damage : public Corrupt {
 public:
  Damage(const std::string& message, RecordPoint frame) : Corrupt(message), frame_(frame) {}
  // Where the bad frame begins.
  [[nodiscard]] RecordPoint frame() const { return frame_; }

 private:
  RecordPoint frame_;
};

// Whether the file is zeros from the frame at `offset` on. A power cut leaves that if the size was
// stored before the bytes. Zeros that begin within a frame prove nothing, as they may be its own.
[[nodiscard]] bool ends_unwritten(const PrivateFile& file, std::uint64_t offset);

// Throws DiskError.
class RecordWriter {
 public:
  // Makes the file, which must be new.
  RecordWriter(Directory folder, const std::string& name, FileKind kind);
  // Cuts an existing file off at `end`, and carries on from there.
  RecordWriter(Directory folder, const std::string& name, FileKind kind, RecordPoint end);

  // However large the record is, it makes no copy of the whole.
  template <class T>
  void add(const T& record) {
    add_frame(encoded_size(record), [&](const auto& sink) { encode_to(sink, record); });
  }
  // What adding `record` would make of end().offset.
  template <class T>
  [[nodiscard]] std::uint64_t size_with(const T& record) const {
    return end_.offset + record_header + encoded_size(record);
  }
  // Keeps what is added from the file, until the next write() or force(). That may be `most` bytes.
  void hold(std::size_t most);
  // In aligned memory.
  [[nodiscard]] Bytes held() const { return buffer_.first(buffered_); }
  // Lets readers see all that has been added, though a crash may undo it.
  void write();
  // Begins to force what has been written, gently, unless it is at that already.
  void begin_force(std::launch policy);
  // Takes note if that has ended, and throws if it failed.
  void poll_force();
  // Makes the file and its name durable.
  void force();
  void seal();

  [[nodiscard]] const PrivateFile& file() const { return file_; }
  [[nodiscard]] RecordPoint end() const { return end_; }
  // How far it is known to be forced.
  [[nodiscard]] RecordPoint forced() const { return forced_; }

 private:
  // Small enough that a log on the same disk never queues behind much.
  static constexpr std::size_t write_bytes = 512 << 10;

  void add_frame(std::size_t size, const storage::Pieces& payload);
  void append(Bytes bytes);
  void await_force();

  Directory folder_;
  PrivateFile file_;
  RecordPoint end_;
  RecordPoint forced_;
  storage::Blocks memory_;
  std::span<std::byte> buffer_ = memory_.get(write_bytes);
  std::size_t buffered_ = 0;
  bool holding_ = false;
  bool named_ = false;
  std::future<RecordPoint>
      forcing_;  // Last, as it uses the file. The writer must not move meanwhile.
};

// Throws Corrupt, naming the file and the place, or DiskError.
class RecordReader {
 public:
  // An `unsealed` file may end anywhere, as one does that is still being written.
  RecordReader(const Directory& folder, const std::string& name, FileKind kind,
               bool unsealed = false);

  // It turns to these for any frame that the file lacks or has wrong.
  void fall_back_on(SpareFrames spare) { spare_ = std::move(spare); }

  // It takes the file to be no longer than this.
  void end_at(std::uint64_t size) { size_ = std::min(size_, size); }
  // Goes on from a boundary that is known.
  void skip_to(RecordPoint point) { end_ = point; }
  // For a file that no longer changes: it then reads many small records at a time.
  void read_ahead() { reads_ahead_ = true; }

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

  // After Damage, goes on with the next frame if the bad one's length is sound. Says whether it is.
  [[nodiscard]] bool skip_damage();

  [[nodiscard]] const std::filesystem::path& path() const { return file_.path(); }
  [[nodiscard]] std::uint64_t size() const { return size_; }
  [[nodiscard]] std::uint32_t format() const { return format_; }
  // Whether it has come to a seal.
  [[nodiscard]] bool sealed() const { return sealed_; }
  // Where the last whole frame ends, not counting a seal.
  [[nodiscard]] RecordPoint end() const { return end_; }
  // Throws Damage, blaming the frame that was read last.
  [[noreturn]] void report_damage(std::string_view what) const;

 private:
  [[nodiscard]] std::optional<Bytes> next_frame();
  [[nodiscard]] std::optional<Bytes> next_own_frame();
  [[nodiscard]] std::optional<Bytes> next_spare_frame();
  [[nodiscard]] std::optional<Bytes> bytes_at(std::uint64_t offset, std::size_t size);
  void fill_buffer(std::uint64_t offset, std::size_t least);

  PrivateFile file_;
  std::uint64_t size_;
  bool unsealed_;
  bool sealed_ = false;
  std::uint32_t format_ = record_format;
  RecordPoint end_;
  RecordPoint frame_;
  std::optional<RecordPoint> past_frame_;
  SpareFrames spare_;
  bool reads_ahead_ = false;
  std::vector<std::byte> buffer_;
  std::uint64_t buffered_from_ = 0;  // The part of the file that it holds.
  std::uint64_t buffered_to_ = 0;
};

}  // namespace strake
