#include "history/revisions.hpp"

#include <algorithm>
#include <map>

#include <fmt/format.h>

namespace strake::history {

std::optional<std::string> fault_in(const Retrospect& view, const States& states) {
  for (const auto& [kind, key, value] : view.reads) {
    if (value == states.value_at(key, view.revision)) continue;
    return fmt::format("process {} read {}{:x}={:x} in the revision at commit {}, which had {:x}",
                       view.process, static_cast<char>(key.space), key.index, value, view.revision,
                       states.value_at(key, view.revision));
  }
  return std::nullopt;
}

std::optional<std::string> fault_in(const Comparison& comparison, const States& states) {
  const auto& [process, from, to, space, listed] = comparison;
  const auto fault = [&](const char* what, std::uint64_t object) {
    return fmt::format("the changes from commit {} to {} that process {} got {} {}{:x}",
                       comparison.from, comparison.to, comparison.process, what,
                       static_cast<char>(comparison.space), object);
  };
  std::map<std::uint64_t, Difference::Kind> unexplained;
  for (const auto& [index, kind] : listed) {
    if (!unexplained.empty() && index <= unexplained.rbegin()->first)
      return fault("misorder", index);
    unexplained[index] = kind;
  }
  // What was written and came to the same value may be listed or not.
  for (const Key key : states.written_between(std::min(from, to), std::max(from, to))) {
    if (key.space != space) continue;
    const Value before = states.value_at(key, from);
    const Value after = states.value_at(key, to);
    const auto found = unexplained.extract(key.index);
    if (!found && before != after) return fault("miss", key.index);
    if (found && ((found.mapped() == Difference::Kind::created && before != absent) ||
                  (found.mapped() == Difference::Kind::erased && after != absent))) {
      return fault("misdescribe", key.index);
    }
  }
  if (unexplained.empty()) return std::nullopt;
  return fault("invent", unexplained.begin()->first);
}

std::optional<std::string> fault_in_listing(const RevisionCall& listing,
                                            std::span<const RevisionCall> calls,
                                            Duration clock_error) {
  using Kind = RevisionCall::Kind;
  const auto error = [&](const RevisionCall& call) {
    return call.machine == listing.machine ? Duration{} : clock_error;
  };
  const auto may_be_dropped = [&](std::uint32_t revision) {
    return std::ranges::any_of(calls, [&](const RevisionCall& call) {
      return call.kind == Kind::drop && call.revisions.front() == revision &&
             call.begin - error(call) <= listing.end;
    });
  };
  for (const RevisionCall& call : calls) {
    if (call.kind == Kind::list || call.end >= listing.begin - error(call)) continue;
    const std::uint32_t revision = call.revisions.front();
    const bool listed = std::ranges::count(listing.revisions, revision) > 0;
    if (call.kind == Kind::drop ? listed : !listed && !may_be_dropped(revision)) {
      return fmt::format("process {} {} revision {}", listing.process,
                         listed ? "was shown, after its drop," : "was not shown", revision);
    }
  }
  return std::nullopt;
}

}  // namespace strake::history
