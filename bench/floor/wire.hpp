#pragma once
#include <cstdint>

namespace strake::bench::floor {

inline constexpr std::uint32_t format = 0x464c5201;
inline constexpr std::uint32_t commit_bytes = 20'000;
inline constexpr std::uint32_t page_bytes = 8192 * 9 / 10;
inline constexpr std::uint32_t largest_reply = 128 * page_bytes;

// Followed by `forced` bytes. A connection has one at a time.
struct Request {
  std::uint32_t format = floor::format;
  std::uint32_t forced = 0;  // They reach the disk before the reply leaves.
  std::uint32_t reply = 0;   // Bytes wanted. If none, the reply is a Status.
};

struct Status {
  std::uint64_t objects = 0;
  double cpu_seconds = 0;
};

}  // namespace strake::bench::floor
