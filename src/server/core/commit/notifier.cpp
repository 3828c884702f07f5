#include "core/commit/notifier.hpp"

namespace strake::core {

void Notifier::expect(CommitNumber commit, SessionId writer, std::span<const Redo> parts) {
  const Latched latched(expected_latch_);
  expected_.push_back({commit, writer, parts});
}

SmallVector<Notifier::Expected, 16> Notifier::take_through(CommitNumber durable) {
  SmallVector<Expected, 16> taken;
  const Latched latched(expected_latch_);
  for (; !expected_.empty() && expected_.front().commit <= durable; expected_.pop_front()) {
    taken.push_back(expected_.front());
  }
  return taken;
}

void Notifier::post_through(CommitNumber durable, Time now) {
  for (const Expected& expected : take_through(durable)) post(expected, now);
}

void Notifier::post(const Expected& expected, Time now) {
  const auto& [commit, writer, parts] = expected;
  std::size_t budget = most_notices_;
  for (const Redo& part : parts) {
    const auto outdated = copies_.publish(part.pages(), commit, writer, budget, now);
    if (outdated.empty()) continue;
    const Latched latched(hot_latch_);
    for (const auto& [page, copies] : outdated) hot_pages_.note(page, writer, copies, now);
  }
}

std::vector<HotPages::Page> Notifier::hottest(std::size_t count, Time now) const {
  const Latched latched(hot_latch_);
  return hot_pages_.hottest(count, now);
}

}  // namespace strake::core
