#include "runtime/health/thread_times.hpp"

#include <filesystem>
#include <fstream>

namespace strake::server {

std::vector<core::HostReport::Threads> ThreadTimes::measure() {
  constexpr std::string_view prefix = "strake-";
  for (auto& [name, kind] : kinds_) kind.count = 0;
  std::map<std::string, Seen> before = std::exchange(seen_, {});
  std::error_code error;
  for (std::filesystem::directory_iterator thread("/proc/self/task", error), end;
       !error && thread != end; thread.increment(error)) {
    std::string name;
    std::int64_t running = 0;
    std::int64_t runnable = 0;
    if (!(std::ifstream(thread->path() / "comm") >> name) ||
        !(std::ifstream(thread->path() / "schedstat") >> running >> runnable)) {
      continue;
    }
    name = name.starts_with(prefix) ? name.substr(prefix.size()) : "other";
    const std::string id = thread->path().filename();
    const Seen now = seen_[id] = {Duration(running), Duration(runnable)};
    core::HostReport::Threads& kind = kinds_[name];
    kind.kind = name;
    ++kind.count;
    kind.running += std::max(now.running - before[id].running, {});
    kind.runnable += std::max(now.runnable - before[id].runnable, {});
  }
  seen_.merge(before);  // Those that could not be read this time are not counted twice next time.
  std::erase_if(seen_, [&](const auto& thread) {
    return !std::filesystem::exists("/proc/self/task/" + thread.first, error);
  });
  std::vector<core::HostReport::Threads> kinds;
  kinds.reserve(kinds_.size());
  for (const auto& [name, kind] : kinds_) kinds.push_back(kind);
  return kinds;
}

}  // namespace strake::server
