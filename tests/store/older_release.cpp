#include "store/older_release.hpp"

#include "store/log/segments.hpp"
#include "store/state/checkpoints.hpp"
#include "store/state/contents.hpp"

namespace strake::test {

void keep_no_free_slab(Rig& rig) {
  const storage::Root root = storage::read_root(rig.disk);
  const storage::Segments segments(rig.disk, root.identity, root.replay.resume.address);
  storage::Contents contents(rig.disk, root, segments, rig.options);
  std::ignore =
      storage::Checkpoints(rig.disk, root, contents.index, contents.file, contents.ledger).load();
  storage::Slabs::Index end = 0;
  while (const auto slab = contents.file.slabs().next_in_use(end)) end = *slab + 1;
  const auto file = rig.disk.open(storage::PageFile::name);
  file->truncate(end * root.identity.slab_bytes);
  file->force();
}

void leave_no_room_to_fold(Rig& rig) {
  keep_no_free_slab(rig);
  rig.disk.set_capacity(rig.disk.used_bytes(storage::PageFile::folder), storage::PageFile::folder);
}

void keep_log_for(Rig& rig, std::uint64_t segments) {
  const storage::Root root = storage::read_root(rig.disk);
  const storage::Segments log(rig.disk, root.identity, root.replay.resume.address);
  const std::uint64_t end = root.replay.resume.address + rig.store->status().log_bytes;
  const std::string last = log.name(end + segments * log.size());
  for (const std::string& name : rig.disk.list(storage::Segments::folder)) {
    if (name.starts_with(storage::segment_prefix) &&
        (name < log.name(log.begin()) || name > last)) {
      rig.disk.remove(name);
    }
  }
}

void keep_no_room_for_state(Rig& rig) {
  rig.store.reset();
  const storage::Root root = storage::read_root(rig.disk);
  const auto journal = rig.disk.open(storage::journal_name(root.journal));
  journal->truncate(root.journal_bytes);
  journal->force();
  rig.disk.remove(storage::spare_journal);
}

}  // namespace strake::test
