#pragma once
#include <algorithm>
#include <deque>
#include <vector>

#include "base/buffer.hpp"
#include "store/log/log_position.hpp"

namespace strake::cluster {

// The point at which a group ends. It opens with its checksum.
[[nodiscard]] inline LogPoint end_of(LogPoint begin, const Buffer& group) {
  return {begin.address + group.size(), load<std::uint64_t>(group.data())};
}

// The newest groups of a primary's log, until they are durable and every standby has been sent
// them.
class RecentLog {
 public:
  explicit RecentLog(LogPoint end) : end_(end) {}

  [[nodiscard]] LogPoint end() const { return end_; }

  void add(const Buffer& group) {
    groups_.push_back({end_, group});
    end_ = end_of(end_, group);
  }
  void forget_before(std::uint64_t address) {
    while (!groups_.empty() && groups_.front().begin.address < address) groups_.pop_front();
  }
  // Up to about `most_bytes`. None if no group here begins at that point.
  [[nodiscard]] std::vector<Buffer> after(LogPoint point, std::uint64_t most_bytes) const {
    std::vector<Buffer> found;
    auto group = std::ranges::lower_bound(groups_, point.address, {},
                                          [](const Group& it) { return it.begin.address; });
    if (group == groups_.end() || group->begin != point) return found;
    for (; group != groups_.end() && group->begin.address < point.address + most_bytes; ++group) {
      found.push_back(group->bytes);
    }
    return found;
  }

 private:
  struct Group {
    LogPoint begin;
    Buffer bytes;
  };

  std::deque<Group> groups_;
  LogPoint end_;
};

}  // namespace strake::cluster
