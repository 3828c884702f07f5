#include "core/claims/ended_check_outs.hpp"

#include <fmt/format.h>

namespace strake::core {
namespace {

// What is left of `ended` without the objects and files of `going`.
CheckedOut remainder(const CheckedOut& ended, const HashMap<PageId, ObjectSet>& objects,
                     std::span<const FileId> files, const SpaceMap& space) {
  const auto has_file = [&](FileId file) { return std::ranges::binary_search(files, file); };
  CheckedOut left = ended;
  std::erase_if(left.files, has_file);
  left.objects.clear();
  for (const protocol::ObjectRun& run : ended.objects) {
    const PageId page = page_of(run.first);
    if (has_file(space[extent_of(page)].file)) continue;
    ObjectSet serials;
    serials.add({serial_of(run.first), serial_of(run.last())});
    if (const ObjectSet* gone = find_in(objects, page)) serials = serials.without(*gone);
    for (const auto [first, last] : serials.ranges()) {
      left.objects.push_back({object_id(page, first), last - first + 1});
    }
  }
  return left;
}

Failure refusal(const CheckedOut& ended, ObjectId object) {
  return {
      Cause::claim_lost,
      fmt::format("{0} ended this account's check-out {1}, so others may have changed object {2}. "
                  "Check {3} out again, or call check_in({1}) on this connection; then read it "
                  "again and merge. If no draft is left, an administrator can run `strake "
                  "check-out purge {1}`",
                  ended.broken_by.value_or(""), ended.number, fmt::underlying(object),
                  ended.files.empty() ? "it" : "its file"),
      object};
}

}  // namespace

void EndedCheckOuts::load(std::map<CheckOutSlot, CheckedOut>& stored) {
  Edits edits;
  for (const auto& [slot, ended] : all()) edits[slot];
  apply(std::exchange(edits, {}));
  for (auto next = stored.lower_bound(first_ended_slot); next != stored.end();) {
    edits[next->first] = std::move(next->second);
    next = stored.erase(next);
  }
  apply(std::move(edits));
}

std::map<CheckOutSlot, const CheckedOut*> EndedCheckOuts::all() const {
  std::map<CheckOutSlot, const CheckedOut*> all;
  for (const auto& [slot, ended] : ended_.all()) all[first_ended_slot + slot] = ended.get();
  return all;
}

const CheckedOut* EndedCheckOuts::at(CheckOutSlot slot) const {
  const CheckOutTable::Entry* found = find_in(ended_.all(), slot - first_ended_slot);
  return found != nullptr ? found->get() : nullptr;
}

bool EndedCheckOuts::binds(const CheckedOut& ended, const Session& session) const {
  const SessionId* excused = find_in(excused_, ended.number);
  return ended.account == session.peer.account && (excused == nullptr || *excused != session.id);
}

std::optional<Failure> EndedCheckOuts::obstacle(const Session& session,
                                                const Transaction& writer) const {
  std::optional<HashSet<CheckOutNumber>> named;
  const auto vouches = [&](const CheckedOut& standing) {
    if (writer.check_outs == nullptr || standing.broken_by) return false;
    const std::vector<CheckOutNumber>& required = writer.check_outs->terms.required;
    if (!named) named.emplace(required.begin(), required.end());
    return standing.account == session.peer.account && named->contains(standing.number);
  };
  std::optional<Failure> failure;
  writer.for_each_page([&](const PageRedo& redo) {
    if (failure) return;
    for (const auto& [ended, covered] : ended_.on_page(redo.page)) {
      if (!binds(*ended, session)) continue;
      ObjectSet stale = covered.within(redo.changed());
      for (const auto& [standing, safe] : standing_.on_page(redo.page)) {
        if (vouches(*standing)) stale = stale.without(safe);
      }
      if (stale.empty()) continue;
      const ObjectId object = object_id(redo.page, stale.ranges().front().first);
      failure = standing_.once_durable(ended->number, refusal(*ended, object));
    }
  });
  return failure;
}

void EndedCheckOuts::excuse(const Session& session, CheckOutNumber number) {
  const CheckedOut* ended = ended_.find(number);
  if (ended != nullptr && ended->account == session.peer.account) excused_[number] = session.id;
}

EndedCheckOuts::Edits EndedCheckOuts::superseded_by(const CheckedOut& going) const {
  Edits edits;
  if (empty()) return edits;
  const HashMap<PageId, ObjectSet> objects = objects_by_page(going);
  std::map<CheckOutNumber, const CheckedOut*> near;
  for (const auto& [page, serials] : objects) {
    for (const auto& [ended, covered] : ended_.on_page(page)) {
      if (covered.overlap(serials)) near[ended->number] = ended;
    }
  }
  for (const FileId file : going.files) {
    for (const CheckedOut* ended : ended_.in_file(file)) near[ended->number] = ended;
  }
  for (const auto& [number, ended] : near) {
    // A restore can bring back an older one, whose holder has merged nothing since.
    if (ended->account != going.account || going.since < ended->since) continue;
    CheckedOut left = remainder(*ended, objects, going.files, space_);
    const std::size_t runs = left.objects.size() + left.files.size();
    if (runs > limits::check_out_runs) continue;  // No slot could hold it.
    edits[slot_of(number)] = runs > 0 ? std::optional(std::move(left)) : std::nullopt;
  }
  return edits;
}

EndedCheckOuts::Edits EndedCheckOuts::keeping(CheckedOut going,
                                              const std::string& administrator) const {
  Edits edits = superseded_by(going);
  going.broken_by = going.broken_by.value_or(administrator);
  going.label.clear();
  const CheckOutSlot slot = slot_of(going.number);
  edits[slot] = std::move(going);
  return edits;
}

void EndedCheckOuts::drop_orphans(const Accounts& accounts, Edits& edits) const {
  const auto is_orphan = [&](const CheckedOut& one) {
    return !accounts.by_name.contains(one.account);
  };
  std::erase_if(edits, [&](const auto& edit) { return edit.second && is_orphan(*edit.second); });
  for (const auto& [slot, ended] : ended_.all()) {
    if (is_orphan(*ended)) edits[first_ended_slot + slot].reset();
  }
}

void EndedCheckOuts::apply(Edits edits) {
  for (auto& [slot, ended] : edits) {
    if (const CheckedOut* before = at(slot)) {
      if (!ended) excused_.erase(before->number);
      ended_.erase(slot - first_ended_slot);
    }
    if (ended) ended_.insert(slot - first_ended_slot, std::move(*ended));
  }
}

}  // namespace strake::core
