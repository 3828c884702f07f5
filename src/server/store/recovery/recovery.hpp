#pragma once
#include <deque>

#include "store/state/checkpoints.hpp"
#include "store/state/contents.hpp"

// Loads a store's checkpoint, and scans its log once. docs/internals/formats.md has the steps.
namespace strake::storage {

struct Replayed {
  LogPoint applied;
  LogPoint durable;  // For a single server, that is all of it.
  LogPoint end;
  std::deque<Group> undecided;  // From `durable` on. A primary will confirm or cut them.
};

// Applies as much of the durable log as fits in `room`, and forces what it found.
[[nodiscard]] Replayed recover(Disk& disk, const Root& root, Segments& segments,
                               Checkpoints& checkpoints, Contents& contents, std::uint64_t room,
                               std::optional<AsMember> member);
// Applies the whole log, and changes nothing on the disk.
void replay_all(Disk& disk, const Root& root, const Segments& segments, Checkpoints& checkpoints,
                Contents& contents, std::optional<AsMember> member = {});
void apply_recovered(Group& group, const Segments& segments, Contents& contents);

}  // namespace strake::storage
