#include "backup/restored_trail.hpp"

#include <fmt/core.h>

#include "base/containers.hpp"

namespace strake::backup {
namespace {

constexpr std::size_t restored_entries_per_save = 1 << 15;

}  // namespace

std::vector<std::string> RestoredTrail::copy(const BackupReader& backup, std::uint64_t revision) {
  const protocol::Inventory& state = backup.manifest().inventory;
  const auto is_later = [&](TrailPosition position) {
    return position.history == state.history &&
           trail::Mark::of(position) > trail::Mark{state.commit, revision};
  };
  std::vector<std::string> events;
  backup.read_trail([&](const trail::Listing& listing) {
    if (is_later(listing.from)) return;  // A gap may reach past the backup's state.
    trail_.continue_at(listing.from);
    for (const trail::Entry& entry : listing.entries) {
      const auto [history, commit, step] = entry.position;
      if (is_later(entry.position)) break;
      trail_.add(entry);
      if (history == state.history && commit == state.commit && step != 0) {
        events.push_back(entry.note.event);
      }
    }
    unsaved_ += listing.entries.size();
    if (unsaved_ >= restored_entries_per_save) save();
  });
  trail_.continue_at({state.history, state.commit});
  return events;
}

void RestoredTrail::take(const WholeCommit& commit) {
  SmallVector<const Redo*, 4> parts;
  for (const Redo& part : commit.parts) {
    if (const PageRedo* orders = owner_redo_in(part)) owners_.obey(*orders);
    parts.push_back(&part);
  }
  trail_.add(commit.number, commit.time, commit.note.bytes.bytes(), {parts.data(), parts.size()},
             owners_);
  if (++unsaved_ >= restored_entries_per_save) save();
}

void RestoredTrail::finish(TrailPosition begins) {
  trail_.continue_at(begins);
  save();
}

void RestoredTrail::save() {
  unsaved_ = 0;
  if (trail_.save()) return;
  throw StorageFull(
      fmt::format("{} has too little room; free some space and try again", disk_.path("")));
}

}  // namespace strake::backup
