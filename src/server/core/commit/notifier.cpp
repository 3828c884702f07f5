#include "core/commit/notifier.hpp"

#include "base/probe.hpp"

namespace strake::core {
namespace {

// A thread that posts for others keeps its own clients waiting.
constexpr int most_posted_ahead = 4;

}  // namespace

void Notifier::expect(CommitNumber commit, SessionId writer, std::span<const Redo> parts) {
  const Latched latched(expected_latch_);
  expected_.push_back({commit, writer, parts});
  last_expected_ = commit;
}

void Notifier::post_ahead(Time now) {
  for (int left = most_posted_ahead; left > 0 && posted_ < last_expected_; --left) {
    if (is_posting_ahead_.exchange(true)) return;
    if (post_next(last_expected_, now)) probe<"notices posted during the force">();
    is_posting_ahead_ = false;
  }
}

void Notifier::post_through(CommitNumber durable, Time now) {
  while (posted_ < durable && post_next(durable, now)) probe<"notices posted after the force">();
}

std::optional<Notifier::Expected> Notifier::take_next(CommitNumber latest) {
  const Latched latched(expected_latch_);
  if (expected_.empty() || expected_.front().commit > latest) return std::nullopt;
  const Expected next = expected_.front();
  expected_.pop_front();
  return next;
}

bool Notifier::post_next(CommitNumber latest, Time now) {
  const Latched in_turn(posting_latch_);
  const auto next = take_next(latest);
  if (!next) return false;
  const auto& [commit, writer, parts] = *next;
  std::size_t budget = most_notices_;
  for (const Redo& part : parts) {
    const bool findable = &part == &parts.back() && part.size_for_log() == part.size();
    const auto outdated = copies_.publish(part.pages(), commit, writer, budget, now,
                                          findable ? part.encoded().bytes() : Bytes());
    if (outdated.empty()) continue;
    const Latched latched(hot_latch_);
    for (const auto& [page, copies] : outdated) hot_pages_.note(page, writer, copies, now);
  }
  posted_ = commit;
  return true;
}

std::vector<HotPages::Page> Notifier::hottest(std::size_t count, Time now) const {
  const Latched latched(hot_latch_);
  return hot_pages_.hottest(count, now);
}

}  // namespace strake::core
