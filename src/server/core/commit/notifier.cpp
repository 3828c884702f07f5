#include "core/commit/notifier.hpp"

#include <algorithm>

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
  const auto group = take_through(durable);
  std::size_t pages = 0;
  for (const Expected& expected : group) {
    for (const Redo& part : expected.parts) pages += part.pages().size();
  }
  if (pages == 0) return;
  helpers_.run(pages, [&](Helpers::Slice slice) {
    for (const Expected& expected : group) post(expected, slice, now);
  });
}

void Notifier::post(const Expected& expected, Helpers::Slice slice, Time now) {
  const auto& [commit, writer, parts] = expected;
  const auto is_in_slice = [&](const PageRedo& redo) { return slice.has(redo.page); };
  std::size_t budget = most_notices_;
  for (const Redo& part : parts) {
    const auto end = part.pages().end();
    for (auto first = part.pages().begin();
         (first = std::find_if(first, end, is_in_slice)) != end;) {
      const auto last = std::find_if_not(first, end, is_in_slice);
      const auto outdated = copies_.publish({first, last}, commit, writer, budget, now);
      first = last;
      if (outdated.empty()) continue;
      const Latched latched(hot_latch_);
      for (const auto& [page, copies] : outdated) hot_pages_.note(page, writer, copies, now);
    }
  }
}

std::vector<HotPages::Page> Notifier::hottest(std::size_t count, Time now) const {
  const Latched latched(hot_latch_);
  return hot_pages_.hottest(count, now);
}

}  // namespace strake::core
