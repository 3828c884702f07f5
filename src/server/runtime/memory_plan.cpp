#include "runtime/memory_plan.hpp"

#include <unistd.h>

#include <algorithm>
#include <fstream>

#include <fmt/core.h>
#include <strake/errors.hpp>

#include "runtime/cgroup.hpp"

namespace strake::server {

std::size_t usable_memory(const std::filesystem::path& root) {
  auto usable = static_cast<std::size_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  for (const auto& folder : cgroup_folders("memory", root)) {
    for (const char* file : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
      std::size_t limit = 0;  // "max" is no number.
      if (std::ifstream(folder / file) >> limit) usable = std::min(usable, limit);
    }
  }
  return usable;
}

std::size_t choose_memory(std::optional<std::size_t> asked, std::size_t usable) {
  const std::size_t most = usable - usable / 8;  // The kernel needs some, for sockets above all.
  if (most < least_memory) {
    throw Misuse(
        fmt::format("the server needs {}MiB of memory and an eighth to spare, and this "
                    "machine or cgroup has {}MiB; give it more",
                    least_memory / limits::mib, usable / limits::mib));
  }
  if (asked && *asked < least_memory) {
    throw Misuse(fmt::format("--memory must be at least {}MiB, to hold the largest commit",
                             least_memory / limits::mib));
  }
  return std::clamp(asked.value_or(usable / 2), least_memory, most);
}

MemoryPlan::MemoryPlan(std::size_t memory)
    : store(memory - 2 * limits::transaction_redo),
      heap(memory - limits::transaction_redo),
      frames(memory / 4) {
  constexpr std::size_t most_redo = 512 * limits::mib;  // More would only wait for the disk.
  core.large_redo_bytes = std::clamp(memory / 8, limits::transaction_redo, most_redo);
  core.small_redo_bytes = std::min(memory / 16, most_redo);
  core.session_pool = memory / 4;
  // Each of these costs a fraction of its divisor.
  core.sessions = std::min(core.sessions, memory / (128 * limits::kib));
  core.watched = std::min(core.watched, memory / (2 * limits::kib));
  core.checked_out = std::min(core.checked_out, memory / (4 * limits::kib));
  core.tracked_runs = std::min(core.tracked_runs, memory / 512);
}

}  // namespace strake::server
