#include "store/state/unarchived_log.hpp"

#include "store/log/reader.hpp"

namespace strake::storage {
namespace {

constexpr const char* unarchived_log_name = "state/unarchived-log";

struct UnarchivedLog {
  std::uint64_t checkpoints = 0;  // As in the root that it was noted for.
  ReplayPoint from;
};

bool leads_to_replay_point(Disk& disk, const Root& root, LogPoint from) try {
  const LogPoint end = root.replay.resume;
  const Segments segments(disk, root.identity, from.address);
  if (segments.writable_end() < end.address) return false;
  LogReader reader(segments, root.identity, from, end.address);
  while (reader.point().address < end.address) {
    if (!reader.next()) return false;
  }
  return reader.point().address == end.address && reader.point().chain == end.chain;
} catch (const Error&) {
  return false;
}

}  // namespace

void note_unarchived_log(Disk& disk, const Root& root, const ReplayPoint& earlier) {
  Blocks memory;
  const Bytes frame = seal(memory, UnarchivedLog{root.checkpoints, earlier}, root.identity.salt);
  const auto file = create_reserved(disk, unarchived_log_name, frame.size());
  if (!file) return;
  file->write(0, frame);
  file->force();
  disk.force_folder(state_folder);
}

void take_back_unarchived_log(Disk& disk, Root root) {
  const auto file = disk.open(unarchived_log_name);
  if (!file) return;
  Blocks memory;
  if (const auto payload = unseal(memory.read(*file, 0, block_size), root.identity.salt)) {
    const auto noted = decode<UnarchivedLog>(*payload);
    if (noted.checkpoints == root.checkpoints &&
        leads_to_replay_point(disk, root, noted.from.resume)) {
      const auto root_file = open_existing(disk, root_name);
      repair_root(*root_file, root);
      root.replay = noted.from;
      write_root(*root_file, root);
    }
  }
  disk.remove(unarchived_log_name);
  disk.force_folder(state_folder);
}

}  // namespace strake::storage
