#include "backup/restored_trail.hpp"

#include <fmt/core.h>

#include "base/containers.hpp"
#include "model/limits.hpp"

namespace strake::backup {
namespace {

constexpr std::size_t restored_bytes_per_save = 4 * limits::mib;
// The trail leaves half of the room that it could have to the pages and the log, up to this much.
constexpr std::uint64_t most_room_left_by_trail = 2048 * limits::mib;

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
    note_written(encoded_size(listing));
  });
  trail_.continue_at({state.history, state.commit});
  return events;
}

void RestoredTrail::take(const WholeCommit& commit) {
  SmallVector<const Redo*, 4> parts;
  std::size_t bytes = sizeof(trail::Mark) + commit.note.bytes.size();
  for (const Redo& part : commit.parts) {
    bytes += part.size();
    if (const PageRedo* orders = owner_redo_in(part)) owners_.obey(*orders);
    parts.push_back(&part);
  }
  trail_.add(commit.number, commit.time, commit.note.bytes.bytes(), {parts.data(), parts.size()},
             owners_);
  note_written(bytes);
}

void RestoredTrail::finish(TrailPosition begins) {
  trail_.continue_at(begins);
  save();
}

std::optional<std::string> RestoredTrail::warning() const {
  if (!has_trimmed_) return std::nullopt;
  return fmt::format("the disk has no room for all of the trail, which now begins after {}",
                     trail_.status().begins.to_string());
}

void RestoredTrail::note_written(std::size_t bytes) {
  if (unsaved_ += bytes; unsaved_ >= restored_bytes_per_save) save();
}

void RestoredTrail::save() {
  unsaved_ = 0;
  const std::uint64_t room = trail_.status().bytes + disk_.free_bytes(trail::trail_folder);
  std::uint64_t limit = room - std::min(room / 2, most_room_left_by_trail);
  for (trim_to(limit); !trail_.save(); trim_to(limit /= 2)) {
    if (limit > limits::mib) continue;
    throw StorageFull(
        fmt::format("{} has too little room; free some space and try again", disk_.path("")));
  }
}

void RestoredTrail::trim_to(std::uint64_t bytes) {
  const TrailPosition began = trail_.status().begins;
  trail_.set_limit(std::max<std::uint64_t>(bytes, limits::mib));
  while (trail_.trim() == storage::Progress::some) {
  }
  has_trimmed_ |= trail_.status().begins != began;
}

}  // namespace strake::backup
