#pragma once
#include <cstdint>
#include <filesystem>
#include <optional>

#include "core/settings.hpp"

namespace strake::server {

// Room for the largest commit twice over, as it arrives and as the log has it, beside all else.
inline constexpr std::size_t least_memory = 512 * limits::mib;

// The machine's memory, or less if this process's cgroup or one above it says so. Tests give
// another `root`.
[[nodiscard]] std::size_t usable_memory(const std::filesystem::path& root = "/");

// The bound on the server's resident memory: what was `asked` for, as far as it is `usable`, or
// else half of that. Throws Misuse if the server could not keep within it.
[[nodiscard]] std::size_t choose_memory(std::optional<std::size_t> asked, std::size_t usable);

// How much of that bound clients may take up. The store makes do with what they leave.
struct MemoryPlan {
  explicit MemoryPlan(std::size_t memory);

  // A large commit can arrive, and be copied for the log, before the store has given up memory for
  // it or the heap has returned any. So they hold the process to these, which leave room for that.
  std::size_t store;
  std::size_t heap;
  std::size_t frames;
  core::Settings core;
};

}  // namespace strake::server
