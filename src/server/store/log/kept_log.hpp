#pragma once
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "store/log/segments.hpp"

namespace strake::storage {

// Where one page's redo lies in the log.
struct LogPlace {
  std::uint64_t address = 0;
  std::uint32_t size = 0;
  std::uint32_t checksum = 0;  // Once memory has let go of it.

  [[nodiscard]] static LogPlace of(std::uint64_t address, Bytes redo);
};

// Reads back the redo that memory has let go of, and keeps what snapshots need of it once it is
// folded. That takes no write: its segment is just not reused. A snapshot needs only what was
// unfolded when it began, so it keeps at most one tail of log however long it lasts. Thread-safe.
class KeptLog {
 public:
  KeptLog(Disk& disk, const Segments& segments) : disk_(disk), segments_(segments) {}

  // No checkpoint may have passed the place yet.
  void keep(const LogPlace& place);
  void release(const LogPlace& place);
  // Holds on to a group whose copy on disk is damaged. That is not written again, since a power cut
  // could then spoil more than its parity can mend.
  void keep_mended(std::uint64_t address, Bytes group);
  [[nodiscard]] std::size_t mended_groups() const { return mended_.size(); }
  // Gives no bytes for one that is not there: it has been released, or is damaged.
  [[nodiscard]] std::vector<Buffer> read(std::span<const LogPlace> places) const;
  [[noreturn]] void report_damage(const LogPlace& place) const;

  // Takes segments that recovery no longer needs, and gives those that nothing needs any more.
  [[nodiscard]] std::vector<Segments::Index> sift(const std::vector<Segments::Index>& retired);
  // Of the segments that are kept for snapshots alone.
  [[nodiscard]] std::uint64_t bytes() const { return retired_ * segments_.size(); }

 private:
  struct Use {
    std::uint64_t places = 0;
    bool retired = false;
  };

  // Calls `visit(segment, offset, size)` for each piece of the place.
  template <class Visit>
  void for_each_piece(const LogPlace& place, Visit visit) const;
  [[nodiscard]] std::optional<Buffer> from_mended(const LogPlace& place) const;
  void read_some(std::span<const LogPlace> places, std::vector<Buffer>& found) const;

  Disk& disk_;
  const Segments& segments_;
  std::map<std::uint64_t, Buffer> mended_;  // By address. Only recovery changes it.
  std::mutex mutex_;
  std::map<Segments::Index, Use> uses_;
  std::vector<Segments::Index> freed_;
  std::atomic<std::uint64_t> retired_ = 0;
};

}  // namespace strake::storage
