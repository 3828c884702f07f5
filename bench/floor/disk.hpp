#pragma once
#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <mutex>

#include <boost/align/aligned_allocator.hpp>

#include "bench/floor/pages.hpp"

namespace strake::bench::floor {

inline constexpr std::size_t sector_bytes = 4096;
using Sectors =
    std::vector<std::byte, boost::alignment::aligned_allocator<std::byte, sector_bytes>>;

// A file without a name, which is overwritten round and round past the system's cache. Its calls
// throw std::system_error.
class Ring {
 public:
  // Writes all of it once, so that no later write has to allocate.
  Ring(const std::filesystem::path& folder, std::size_t bytes);
  Ring(const Ring&) = delete;
  Ring& operator=(const Ring&) = delete;
  ~Ring();

  void write(Bytes sectors);
  void force() const;

 private:
  int file_;
  std::size_t bytes_;
  std::size_t offset_ = 0;
};

struct Peer;

// Commits that arrive during one force share the next.
class Log {
 public:
  using Group = std::vector<std::shared_ptr<Peer>>;

  Log(const std::filesystem::path& folder, std::size_t bytes) : ring_(folder, bytes) {}

  // For any thread.
  void append(Bytes record, std::shared_ptr<Peer> author);
  [[nodiscard]] std::uint64_t bytes_forced() const { return forced_; }
  // For one thread. Waits for some records, forces them, and returns their authors.
  [[nodiscard]] Group force();

 private:
  Ring ring_;
  Sectors forcing_ = Sectors(2 * largest_request);
  std::atomic<std::uint64_t> forced_ = 0;

  std::mutex mutex_;  // Guards the rest.
  std::condition_variable appended_;
  Sectors filling_ = Sectors(2 * largest_request);
  std::size_t filled_ = 0;
  Group authors_;
};

// Writes pages for ever, in large extents, at 0.6 bytes for each byte of log.
[[noreturn]] void write_pages(const Pages& pages, const Log& log, Ring& ring);

}  // namespace strake::bench::floor
