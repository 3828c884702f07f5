#include "store/backlog.hpp"

namespace strake::storage {
namespace {

std::vector<PageId> take_some(std::set<PageId>& from, std::size_t limit) {
  std::vector<PageId> pages;
  pages.reserve(limit);
  while (!from.empty() && pages.size() < limit) pages.push_back(from.extract(from.begin()).value());
  return pages;
}

}  // namespace

void Backlog::add(const Entry& entry) {
  const std::uint64_t overhead = (entry.changes.size() + 1) * change_overhead;
  const Latched held(latch_);
  changes_.insert(changes_.end(), entry.changes.begin(), entry.changes.end());
  crowded_.insert(entry.crowded.begin(), entry.crowded.end());
  marks_.push_back({entry.after, front_ + changes_.size(), entry.log_bytes, overhead, entry.growth,
                    entry.held, entry.visible_at});
  weight_ += entry.log_bytes + overhead;
  total_weight_ += entry.log_bytes + overhead;
  overhead_ += overhead;
  if (entry.held) unabsorbed_bytes_ += entry.log_bytes;
  growth_ += entry.growth;
  advance();
}

std::vector<Backlog::Change> Backlog::changes_from(std::uint64_t position,
                                                   std::size_t limit) const {
  const auto begin = changes_.begin() + static_cast<std::ptrdiff_t>(position - front_);
  return {begin, begin + std::min(changes_.end() - begin, static_cast<std::ptrdiff_t>(limit))};
}

std::vector<PageId> Backlog::take_unabsorbed(std::size_t limit, Time time) {
  const Latched held(latch_);
  std::vector<PageId> pages = take_some(crowded_, limit);
  for (auto mark = absorbed_marks_; mark < marks_.size() && pages.size() < limit; ++mark) {
    if (marks_[mark].visible_at > time) break;
    for (; absorbed_ < marks_[mark].end && pages.size() < limit; ++absorbed_) {
      pages.push_back(changes_[absorbed_ - front_].page);
    }
  }
  advance();
  return pages;
}

std::uint64_t Backlog::unabsorbed_changes() const {
  const Latched held(latch_);
  return front_ + changes_.size() - absorbed_;
}

std::optional<Backlog::Batch> Backlog::take(std::size_t limit) {
  const Latched held(latch_);
  Batch batch{next_, changes_from(next_, limit)};
  if (batch.changes.empty()) return std::nullopt;
  batches_out_.insert(next_);
  next_ += batch.changes.size();
  return batch;
}

void Backlog::hand_back(const Batch& batch, bool cleaned) {
  const Latched held(latch_);
  batches_out_.erase(batches_out_.find(batch.first));
  if (!cleaned) next_ = std::min(next_, batch.first);
  advance();
}

void Backlog::hurry(PageId page) {
  const Latched held(latch_);
  hurried_.insert(page);
}

std::vector<PageId> Backlog::take_hurried(std::size_t limit) {
  const Latched held(latch_);
  return take_some(hurried_, limit);
}

void Backlog::advance() {
  const std::uint64_t done = batches_out_.empty() ? next_ : std::min(next_, *batches_out_.begin());
  changes_.erase(changes_.begin(), changes_.begin() + static_cast<std::ptrdiff_t>(done - front_));
  front_ = done;
  absorbed_ = std::max(absorbed_, done);
  for (; absorbed_marks_ < marks_.size() && marks_[absorbed_marks_].end <= absorbed_;
       ++absorbed_marks_) {
    if (const Mark& mark = marks_[absorbed_marks_]; mark.held) unabsorbed_bytes_ -= mark.log_bytes;
  }
  for (; !marks_.empty() && marks_.front().end <= done; marks_.pop_front(), --absorbed_marks_) {
    const Mark& mark = marks_.front();
    cleaned_ = mark.after;
    weight_ -= mark.log_bytes + mark.overhead;
    overhead_ -= mark.overhead;
    growth_ -= mark.growth;
  }
}

ReplayPoint Backlog::cleaned() const {
  const Latched held(latch_);
  return cleaned_;
}

}  // namespace strake::storage
