#include "core/notifier.hpp"

#include "base/probe.hpp"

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
  std::size_t notices = 0;
  for (const Redo& part : parts) {
    std::span<const PageRedo> rest = part.pages();
    for (; !rest.empty() && notices < most_notices_; rest = rest.subspan(1)) {
      const std::size_t told = copies_.publish(rest.front(), commit, writer, now);
      if (told == 0) continue;
      notices +=
          told * (1 + (rest.front().objects.ranges().size() / coherence::Mailbox::few_ranges));
      const Latched latched(hot_latch_);
      hot_pages_.note(rest.front().page, writer, told, now);
    }
    if (rest.empty()) continue;
    probe<"notices posted by the run">();
    copies_.publish_coarsely(rest, commit, writer, now);
  }
}

std::vector<HotPages::Page> Notifier::hottest(std::size_t count, Time now) const {
  const Latched latched(hot_latch_);
  return hot_pages_.hottest(count, now);
}

}  // namespace strake::core
