#include "core/notifier.hpp"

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
  for (const auto& [commit, writer, parts] : take_through(durable)) {
    for (const Redo& part : parts) {
      for (const PageRedo& redo : part.pages()) {
        const std::size_t told = copies_.publish(redo, commit, writer, now);
        if (told == 0) continue;
        const Latched latched(hot_latch_);
        hot_pages_.note(redo.page, writer, told, now);
      }
    }
  }
}

std::vector<HotPages::Page> Notifier::hottest(std::size_t count, Time now) const {
  const Latched latched(hot_latch_);
  return hot_pages_.hottest(count, now);
}

}  // namespace strake::core
