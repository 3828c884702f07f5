#pragma once
#include <atomic>
#include <vector>

#include "store/disk/frame.hpp"
#include "store/identity.hpp"

namespace strake::storage {

inline constexpr std::string_view segment_prefix = "log/segment-";
// The log's files: equal, consecutively numbered and made ahead of need.
//
// 1. A segment gets its name only once it has its full size.
// 2. The last one is never written. So a log that ends in its last file has lost a file. On a full
//    disk it may be emptied, and then lies past end() until a whole one replaces it.
// 3. Those before begin() are retired. They keep their names until they are reused or removed.
//
// One thread at a time may call the functions that change the set of files.
class Segments {
 public:
  static constexpr const char* folder = "log";
  using Index = std::uint64_t;

  // Finds the files from the one that holds `address` up to the first that is missing.
  Segments(Disk& disk, const Identity& identity, std::uint64_t address);
  // Takes the whole files before those as spares, and removes what else a crash left.
  void remove_strays();

  [[nodiscard]] std::uint64_t size() const { return size_; }
  [[nodiscard]] std::uint64_t begin() const { return first_ * size_; }
  [[nodiscard]] std::uint64_t end() const { return (end_ - (last_is_empty_ ? 1 : 0)) * size_; }
  [[nodiscard]] std::uint64_t writable_end() const { return excess(end_ * size_, size_); }
  // Unless it can be written this far, its first segment might never be left and reused.
  [[nodiscard]] std::uint64_t least_round_end() const { return begin() + 2 * size_; }
  [[nodiscard]] bool last_is_empty() const { return last_is_empty_; }
  [[nodiscard]] std::uint64_t spare_bytes() const { return spare_bytes_; }
  // Null if there is no such file.
  [[nodiscard]] std::unique_ptr<File> find(Index segment) const;

  // These take an address, and mean the segment that holds it.
  [[nodiscard]] std::string name(std::uint64_t address) const;
  // Throws Corrupt if it is missing or of the wrong size.
  [[nodiscard]] std::unique_ptr<File> open(std::uint64_t address) const;
  [[noreturn]] void report_damage(std::uint64_t address, std::string_view what) const;
  [[noreturn]] void report_unreleased_format(std::uint64_t address) const;

  // Adds segments, or says that there is no room for any. Several share their entries in the file
  // system's journal, and forced writes to one that was filled with zeros need none.
  [[nodiscard]] bool extend(bool fill, std::size_t most = 1);
  // Retires the segments that end by `address`, and gives them.
  [[nodiscard]] std::vector<Index> retire(std::uint64_t address);
  // Takes retired segments that nothing needs as spares.
  void add_spares(const std::vector<Index>& segments);
  // Takes back the spares that lead up to begin(), and gives the first of them.
  [[nodiscard]] Index take_last_spares();
  // Reuses spares until the log reaches `wanted_end`. This and the next say whether they did any.
  bool reuse_spares(std::uint64_t wanted_end);
  // Removes one, if the spares take more than `allowed` bytes.
  bool remove_spare(std::uint64_t allowed);
  // Ends the log one segment sooner, and then removes that file. It must be far from any promise.
  void shorten() { note_whole_until(writable_end()); }
  void remove_past_end();
  // These hand a file over under another name in the same folder, if there is room for that name:
  // the one past the end instead of removing it, or a spare if there is one.
  bool rename_past_end(const std::string& to);
  bool rename_spare(const std::string& to);
  // Gives up the space of the last file, and says whether it had any.
  bool empty_last();
  // Lets the last file be written, by adding an empty one. Fails if there is no room for its name.
  bool add_empty();

 private:
  [[nodiscard]] std::string take_spare();
  void note_whole_until(std::uint64_t address);

  Disk& disk_;
  const std::uint64_t size_;
  std::atomic<std::uint64_t> first_;
  std::atomic<std::uint64_t> end_;  // Past the last file.
  std::atomic<bool> last_is_empty_ = false;
  std::vector<Index> spares_;
  std::atomic<std::uint64_t> spare_bytes_ = 0;
};

}  // namespace strake::storage
