#include "history/tellings.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include <fmt/format.h>

namespace strake::history {
namespace {

// What the attempt left in the watched objects that it wrote.
std::map<ObjectId, Value> writes_of(const Attempt& attempt, std::span<const ObjectId> watched,
                                    std::map<ObjectId, Value>& before) {
  std::map<ObjectId, Value> writes;
  for (const auto& [kind, key, value] : attempt.operations) {
    if (kind != Operation::Kind::read && key.space == Key::Space::object &&
        std::ranges::count(watched, ObjectId{key.index}) > 0) {
      const ObjectId id{key.index};
      Value& left = writes.try_emplace(id, before[id]).first->second;
      left = kind == Operation::Kind::add ? left + value : value;
    }
  }
  return writes;
}

}  // namespace

std::optional<std::string> fault_in(const Telling& telling, Writers writers, Duration clock_error) {
  const auto& told = telling.changes;
  if (told.empty()) return std::nullopt;
  if (std::ranges::adjacent_find(told, std::greater_equal{}) != told.end()) {
    return "told of changes out of order, or twice";
  }
  for (const auto& [commit, author] : telling.authors) {
    const auto writer =
        std::ranges::lower_bound(writers, commit, {}, [](auto& it) { return it.first; });
    if (writer != writers.end() && writer->first == commit && writer->second->process != author) {
      return fmt::format("named process {} as the author of commit {}", author, commit);
    }
  }
  std::set unexplained(told.begin(), told.end());
  std::map<ObjectId, Value> values;
  bool due = false;
  for (const auto& [commit, attempt] : writers) {
    if (commit > told.back().first) break;
    const Duration error = attempt->machine == telling.machine ? Duration{} : clock_error;
    due = due || commit >= told.front().first || attempt->end - error > telling.begin;
    for (const auto& [object, value] : writes_of(*attempt, telling.watched, values)) {
      const bool changed = std::exchange(values[object], value) != value;
      if (unexplained.erase({commit, object}) == 0 && changed && due) {
        return fmt::format("missed o{:x} in commit {}", fmt::underlying(object), commit);
      }
    }
  }
  if (unexplained.empty()) return std::nullopt;
  const auto [commit, object] = *unexplained.begin();
  return fmt::format("told of o{:x} in commit {}, which did not write it", fmt::underlying(object),
                     commit);
}

}  // namespace strake::history
