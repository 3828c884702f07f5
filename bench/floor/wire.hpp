#pragma once
#include <cstdint>

#include "base/buffer.hpp"
#include "bench/model/random.hpp"

// A connection has one request at a time: a Request, its stretches, and for a commit their objects.
namespace strake::bench::floor {

inline constexpr std::size_t object_bytes = 200;
inline constexpr std::uint32_t page_objects = 38;

// Objects that lie side by side on one page.
struct Stretch {
  std::uint32_t page = 0;
  std::uint16_t first = 0;
  std::uint16_t objects = 0;

  [[nodiscard]] std::size_t bytes() const { return objects * object_bytes; }

  [[nodiscard]] static Stretch draw(std::uint32_t objects, std::uint32_t pages, Random& random) {
    return {random.below(pages),
            static_cast<std::uint16_t>(random.between(0, page_objects - objects)),
            static_cast<std::uint16_t>(objects)};
  }
};

// Asks for every cache line at once, so that the memory misses overlap.
inline void prefetch_memory(Bytes bytes) {
  for (std::size_t at = 0; at < bytes.size(); at += 64) __builtin_prefetch(&bytes[at]);
}

struct Request {
  enum class Kind : std::uint16_t {
    fetch,   // The reply has the stretches' objects.
    follow,  // The reply has the objects of a chain, which begins at the one stretch.
    commit,  // The reply leaves once the request is on the disk.
    status,  // The reply is a Status.
  };
  Kind kind = Kind::status;
  std::uint16_t stretches = 0;
  std::uint32_t links = 0;  // To follow.
};

struct Status {
  std::uint64_t objects = 0;
  double cpu_seconds = 0;
};

inline constexpr std::size_t largest_request = std::size_t{4} << 20;
inline constexpr std::size_t largest_reply = std::size_t{128} << 10;

}  // namespace strake::bench::floor
