#include "core/upload_queue.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "base/containers.hpp"

namespace strake::core {

void UploadQueue::add(Id id, Request request) {
  check(request.bytes <= size_, "a request for room can be met");
  std::uint64_t rank = ever_granted_ + request.bytes;
  for (const auto& [other, entry] : waiting_) {
    if (entry.request.session == request.session) rank += entry.request.bytes;
  }
  if (std::ranges::count(turns_, request.account) == 0) turns_.push_back(request.account);
  waiting_[id] = {std::move(request), rank};
  next_timer_ = Time{};
}

void UploadQueue::on_received(Id id, std::size_t bytes, Time now) {
  Entry* entry = find_in(granted_, id);
  if (entry == nullptr) return;
  const Duration earned = Duration(std::chrono::seconds(1)) * static_cast<std::int64_t>(bytes) /
                          static_cast<std::int64_t>(slowest_pace);
  entry->deadline = std::min(std::max(entry->deadline, now - grace) + earned, now + grace);
}

void UploadQueue::on_complete(Id id) {
  if (Entry* entry = find_in(granted_, id)) entry->deadline = never;
}

void UploadQueue::remove(Id id) {
  used_ -= granted_to(id);
  if (granted_.erase(id) + waiting_.erase(id) > 0) next_timer_ = Time{};
}

std::size_t UploadQueue::granted_to(Id id) const {
  const Entry* entry = find_in(granted_, id);
  return entry != nullptr ? entry->request.bytes : 0;
}

std::optional<UploadQueue::Decision> UploadQueue::decide(Time now) {
  if (now < next_timer_) return std::nullopt;
  for (; !turns_.empty(); turns_.pop_front()) {
    const auto next = next_of(turns_.front());
    if (next == waiting_.end()) continue;
    auto& [id, entry] = *next;
    if (used_ + entry.request.bytes > size_) return oust_laggard(now);
    used_ += entry.request.bytes;
    ever_granted_ += entry.request.bytes;
    entry.deadline = now + grace;
    turns_.pop_front();
    turns_.push_back(entry.request.account);
    granted_.insert(waiting_.extract(next));
    return Decision{Decision::Kind::grant, id};
  }
  next_timer_ = never;
  return std::nullopt;
}

UploadQueue::Entries::iterator UploadQueue::next_of(const std::string& account) {
  auto next = waiting_.end();
  for (auto each = waiting_.begin(); each != waiting_.end(); ++each) {
    if (each->second.request.account != account) continue;
    if (next == waiting_.end() || each->second.rank < next->second.rank) next = each;
  }
  return next;
}

std::optional<UploadQueue::Decision> UploadQueue::oust_laggard(Time now) {
  const auto slowest =
      std::ranges::min_element(granted_, {}, [](const auto& each) { return each.second.deadline; });
  next_timer_ = slowest->second.deadline;
  if (now < next_timer_) return std::nullopt;
  const Id id = slowest->first;
  remove(id);
  return Decision{Decision::Kind::oust, id};
}

}  // namespace strake::core
