#pragma once
#include <map>
#include <span>
#include <vector>

#include "base/mutex.hpp"
#include "store/log/segments.hpp"

namespace strake::storage {

// Where one page's redo lies in the log.
struct LogPlace {
  std::uint64_t address = 0;
  std::uint32_t size = 0;
  std::uint32_t checksum = 0;  // Once it is kept.
};

// Redo that is folded, but that a snapshot needs and memory has no room for. It is on disk already,
// so keeping it takes no write: its segment is just not reused. A snapshot needs only what was
// unfolded when it began, so it keeps at most one backlog of log however long it lasts.
// Thread-safe.
class KeptLog {
 public:
  explicit KeptLog(const Segments& segments) : segments_(segments) {}

  // `redo` lies at `address`, which no checkpoint has passed yet.
  [[nodiscard]] LogPlace keep(std::uint64_t address, Bytes redo);
  void release(const LogPlace& place);
  // Empty for a place that is not there: it has been released, or is damaged. One commit's redo
  // for several pages lies together, and takes one read.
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

  const Segments& segments_;
  Mutex mutex_;
  std::map<Segments::Index, Use> uses_ STRAKE_GUARDED_BY(mutex_);
  std::vector<Segments::Index> freed_ STRAKE_GUARDED_BY(mutex_);
  std::atomic<std::uint64_t> retired_ = 0;
};

}  // namespace strake::storage
