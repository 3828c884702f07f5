#include "store/log/pipeline.hpp"

#include "base/check.hpp"

namespace strake::storage {
namespace {

// The checkpoint that a replay begins with may be ahead of the groups.
LogSummary summary_after(LogSummary summary, const Group& group) {
  summary.end = group.end;
  for (const LogRecord& record : group.records) {
    if (const auto* commit = std::get_if<CommitRecord>(&record)) {
      summary.commit = std::max(summary.commit, commit->commit);
    } else if (const auto* epoch = std::get_if<EpochRecord>(&record)) {
      summary.epochs = std::max(summary.epochs, epoch->index + 1);
    } else if (const auto* term = std::get_if<TermRecord>(&record)) {
      summary.term = std::max(summary.term, term->term);
    }
  }
  return summary;
}

}  // namespace

void Pipeline::start_at(const LogSummary& start) {
  const std::lock_guard lock(mutex_);
  taken_ = start;
  forced_ = replicated_ = visible_ = start.end;
  settle();
}

void Pipeline::lead() {
  const std::lock_guard lock(mutex_);
  opening_ = true;
}

void Pipeline::append(Group group) {
  const std::lock_guard lock(mutex_);
  check(group.begin == last().end, "a group follows the log's end");
  if (std::exchange(opening_, false)) opening_end_ = group.end.address;
  replicate_to(summary_at(std::min(group.durable, group.begin.address)).end);
  if (set_ == Set::of_one) replicate_to(group.end);
  const LogSummary after = summary_after(last(), group);
  entries_.push_back({std::move(group), after});
  settle();
}

Pipeline::Fit Pipeline::fit(LogPoint begin, LogPoint end) const {
  const std::lock_guard lock(mutex_);
  // Durable groups are the same everywhere. If they are not, the first one after them is a gap.
  if (end.address <= replicated_.address) return Fit::held;
  if (summary_at(begin.address).end != begin) return Fit::gap;
  if (begin == last().end) return Fit::next;
  if (summary_at(end.address).end == end) return Fit::held;
  return begin.address < replicated_.address ? Fit::gap : Fit::rival;
}

void Pipeline::cut(LogPoint point) {
  const std::lock_guard lock(mutex_);
  check(point.address >= replicated_.address, "nothing durable is cut");
  check(summary_at(point.address).end == point, "a cut is between two groups");
  if (erase_end_ == 0 || point.address < erase_from_.address) erase_from_ = point;
  erase_end_ = std::max(erase_end_, last().end.address);
  entries_.erase(first_ending_after(point.address), entries_.end());
  if (forced_.address > point.address) forced_ = point;
  settle();
}

std::optional<Pipeline::Work> Pipeline::take_work(std::uint64_t most_bytes) {
  const std::lock_guard lock(mutex_);
  if (erase_end_ != 0) return Work{erase_from_.address, std::exchange(erase_end_, 0)};
  auto entry = first_ending_after(forced_.address);
  if (entry == entries_.end()) return std::nullopt;
  Work work{.address = forced_.address};
  do {
    work.groups.push_back(entry->group.bytes);
    work.end = entry->group.end;
  } while (++entry != entries_.end() && work.end.address - work.address < most_bytes);
  return work;
}

void Pipeline::note_forced(LogPoint end) {
  const std::lock_guard lock(mutex_);
  const bool cut_meanwhile = erase_end_ != 0 && erase_from_.address < end.address;
  forced_ = cut_meanwhile ? erase_from_ : end;
  settle();
}

void Pipeline::note_replicated(LogPoint point) {
  const std::lock_guard lock(mutex_);
  if (opening_ || point.address < opening_end_) return;
  if (summary_at(point.address).end == point) replicate_to(point);
  settle();
}

std::vector<Group> Pipeline::take_durable() {
  std::vector<Group> groups;
  const std::lock_guard lock(mutex_);
  for (; taken_.end.address < durable_address_; entries_.pop_front()) {
    taken_ = entries_.front().after;
    groups.push_back(std::move(entries_.front().group));
  }
  return groups;
}

void Pipeline::note_visible() {
  const std::lock_guard lock(mutex_);
  visible_ = taken_.end;
}

LogSummary Pipeline::summary() const {
  const std::lock_guard lock(mutex_);
  return last();
}

LogProgress Pipeline::progress() const {
  const std::lock_guard lock(mutex_);
  return {last().end, forced_, durable_point(), visible_};
}

LogRank Pipeline::rank() const {
  const std::lock_guard lock(mutex_);
  return {summary_at(forced_.address).term, forced_.address};
}

bool Pipeline::has_work() const {
  const std::lock_guard lock(mutex_);
  return erase_end_ != 0 || forced_ != last().end;
}

std::optional<Buffer> Pipeline::group_at(LogPoint point) const {
  const std::lock_guard lock(mutex_);
  const auto entry = first_ending_after(point.address);
  if (entry == entries_.end() || entry->group.begin != point) return std::nullopt;
  return entry->group.bytes;
}

const LogSummary& Pipeline::last() const {
  return entries_.empty() ? taken_ : entries_.back().after;
}

LogPoint Pipeline::durable_point() const {
  return forced_.address < replicated_.address ? forced_ : replicated_;
}

Pipeline::Entries::const_iterator Pipeline::first_ending_after(std::uint64_t address) const {
  return std::ranges::upper_bound(entries_, address, {},
                                  [](const Entry& entry) { return entry.group.end.address; });
}

// At the last boundary up to `address`, or the first that is still known.
const LogSummary& Pipeline::summary_at(std::uint64_t address) const {
  const auto entry = first_ending_after(address);
  return entry == entries_.begin() ? taken_ : std::prev(entry)->after;
}

void Pipeline::replicate_to(LogPoint point) {
  if (point.address > replicated_.address) replicated_ = point;
}

void Pipeline::settle() {
  const std::uint64_t durable = durable_point().address;
  check(durable >= durable_address_, "what is durable stays so");
  check(taken_.end.address <= durable, "only durable groups are applied");
  check(forced_.address <= last().end.address, "only appended groups are forced");
  appended_address_ = last().end.address;
  durable_address_ = durable;
}

}  // namespace strake::storage
