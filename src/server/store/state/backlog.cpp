#include "store/state/backlog.hpp"

#include "base/check.hpp"

namespace strake::storage {

void Backlog::add(Entry entry) {
  const MutexLock lock(mutex_);
  changes_.insert(changes_.end(), entry.changes.begin(), entry.changes.end());
  const std::uint64_t growth = entry.growth + entry.left_behind;
  total_weight_ += entry.weight;
  total_dirtied_ += entry.dirtied;
  marks_.push_back({entry.after, front_ + changes_.size(), entry.weight, growth, entry.large_weight,
                    std::move(entry.redo), total_weight_, total_dirtied_});
  weight_ += entry.weight;
  growth_ += growth;
  large_weight_ += entry.large_weight;
  advance();
}

std::optional<Backlog::Batch> Backlog::take(std::size_t limit) {
  const MutexLock lock(mutex_);
  const auto begin = changes_.begin() + static_cast<std::ptrdiff_t>(next_ - front_);
  const auto count = std::min(changes_.end() - begin, static_cast<std::ptrdiff_t>(limit));
  if (count == 0) return std::nullopt;
  batches_out_.insert(next_);
  return Batch{std::exchange(next_, next_ + count), {begin, begin + count}};
}

void Backlog::hand_back(const Batch& batch, bool cleaned) {
  MutexLock lock(mutex_);
  const auto out = batches_out_.find(batch.first);
  check(out != batches_out_.end(), "a batch is handed back once");
  batches_out_.erase(out);
  if (!cleaned) next_ = std::min(next_, batch.first);
  advance();
  lock.unlock();
  reclaimer_.collect();
}

Backlog::Batch Backlog::peek(std::uint64_t from, std::size_t limit) const {
  const MutexLock lock(mutex_);
  from = std::max(from, front_);
  const auto begin = changes_.begin() + static_cast<std::ptrdiff_t>(from - front_);
  return {from,
          {begin, begin + std::min(changes_.end() - begin, static_cast<std::ptrdiff_t>(limit))}};
}

void Backlog::advance() {
  const std::uint64_t done = batches_out_.empty() ? next_ : std::min(next_, *batches_out_.begin());
  changes_.erase(changes_.begin(), changes_.begin() + static_cast<std::ptrdiff_t>(done - front_));
  front_ = done;
  for (; !marks_.empty() && marks_.front().end <= done; marks_.pop_front()) {
    cleaned_ = marks_.front().after;
    cleaned_commit_ = cleaned_.commit;
    if (std::vector<Buffer>& redo = marks_.front().redo; !redo.empty()) {
      std::uint64_t bytes = 0;
      for (const Buffer& some : redo) bytes += some.size();
      reclaimer_.retire(std::make_unique<std::vector<Buffer>>(std::move(redo)), bytes);
    }
    dirtied_by_cleaned_ = marks_.front().total_dirtied;
    weight_ -= marks_.front().weight;
    growth_ -= marks_.front().growth;
    large_weight_ -= marks_.front().large_weight;
  }
}

double Backlog::rate_to_stay_under(std::uint64_t most) const {
  constexpr std::size_t samples = 32;
  // What is due already is spread over this much. Hurrying it is the pacer's business.
  const std::uint64_t least_time = most / 8 + 1;
  double rate = 0;
  const MutexLock lock(mutex_);
  for (std::size_t sample = 1; sample <= samples && !marks_.empty(); ++sample) {
    const Mark& mark = marks_[(marks_.size() * sample - 1) / samples];
    const std::uint64_t later = total_weight_ - mark.total_weight;
    const std::uint64_t due_in = std::max(most - std::min(most, later), least_time);
    rate = std::max(rate, static_cast<double>(mark.total_dirtied - dirtied_by_cleaned_) / due_in);
  }
  return rate;
}

ReplayPoint Backlog::cleaned() const {
  const MutexLock lock(mutex_);
  return cleaned_;
}

}  // namespace strake::storage
