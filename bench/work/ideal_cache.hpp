#pragma once
#include <cstdint>
#include <deque>

#include <boost/unordered/unordered_flat_map.hpp>

namespace strake::bench {

// An object that a transaction has read or written.
struct Sighting {
  enum Use : std::uint8_t { read, written };
  std::uint64_t object = 0;
  std::uint32_t checksum = 0;  // Stands for its version.
  std::uint16_t size = 0;
  Use use = read;
};

// What a cache of single objects would hold, if it spent nothing on anything else. What it misses
// is what a client lacks, whatever the store sends. It evicts by the clock algorithm.
class IdealCache {
 public:
  explicit IdealCache(std::size_t capacity) : capacity_(capacity) {}

  // Returns how many bytes had to be fetched for it. The object is held from now on.
  std::size_t take(const Sighting& seen);

 private:
  struct Held {
    std::uint32_t checksum = 0;
    std::uint16_t size = 0;
    bool used = false;
  };

  std::size_t capacity_;
  std::size_t bytes_ = 0;
  boost::unordered_flat_map<std::uint64_t, Held> held_;
  std::deque<std::uint64_t> clock_;
};

}  // namespace strake::bench
