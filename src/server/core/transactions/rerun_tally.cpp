#include "core/transactions/rerun_tally.hpp"

#include <algorithm>

namespace strake::core {

void RerunTally::note(const std::string& who, ObjectId object, Time now) {
  ++total_;
  if (rows_.size() >= most_names) forget_older_half();
  Row& row = rows_[who];
  if (row.reruns == 0 || now - row.last > memory) row = {who};
  ++row.reruns;
  row.last = now;
  if (row.lead == 0) row.object = object;
  row.object == object ? ++row.lead : --row.lead;
}

void RerunTally::forget_older_half() {
  std::vector<Time> times;
  times.reserve(rows_.size());
  for (const auto& [who, row] : rows_) times.push_back(row.last);
  const auto middle = times.begin() + std::ssize(times) / 2;
  std::ranges::nth_element(times, middle);
  erase_if(rows_, [&](const auto& entry) { return entry.second.last <= *middle; });
}

std::vector<RerunTally::Row> RerunTally::worst(std::size_t most, Time now) const {
  std::vector<const Row*> recent;
  for (const auto& [who, row] : rows_) {
    if (now - row.last <= memory) recent.push_back(&row);
  }
  const auto end = recent.begin() + static_cast<std::ptrdiff_t>(std::min(most, recent.size()));
  std::ranges::partial_sort(recent, end, [](const Row* one, const Row* other) {
    return std::tie(other->reruns, one->who) < std::tie(one->reruns, other->who);
  });
  std::vector<Row> rows;
  std::for_each(recent.begin(), end, [&](const Row* row) { rows.push_back(*row); });
  return rows;
}

}  // namespace strake::core
