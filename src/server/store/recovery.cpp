#include "store/recovery.hpp"

#include <fmt/format.h>

#include "base/probe.hpp"
#include "store/cleaner.hpp"
#include "store/log/reader.hpp"

namespace strake::storage {

void Recovery::recover(const StoreOptions& options) const {
  const auto too_much = [&] {
    // Folding frees none of the table.
    const std::uint64_t least = contents.index.table_bytes() + (options.memory_bytes / 4);
    return contents.memory() > std::max<std::uint64_t>(options.memory_bytes / 8 * 7, least);
  };
  std::optional<Cleaner> cleaner;
  bool can_fold = true;  // A start must succeed on a full disk too.
  replay([&] {
    while (can_fold && contents.backlog.weight() > 0 && too_much()) {
      probe<"log folded during recovery">();
      if (!cleaner) {
        confirm();
        cleaner.emplace(contents, options, Cleaner::Folds::dropped);
      }
      contents.publish();
      can_fold = cleaner->fold(options.batch_bytes) == Progress::some;
      contents.index.trim(PageIndex::Trim::if_over);
    }
  });
  if (!cleaner) confirm();
  tidy();
}

void Recovery::replay(const std::function<void()>& after_each_group) const {
  if (!awaits_migration(disk)) end_file.load();
  const LogPoint recorded = end_file.recorded();
  const std::uint64_t known_end = std::max(root.log_end, recorded.address);
  const CommitNumber traced = checkpoints.load();
  pipeline.start_at({root.replay.resume, contents.ledger.term(), contents.ledger.epochs().size(),
                     root.replay.commit});

  LogReader reader(segments, root.identity, root.replay.resume);
  while (auto group = reader.next()) {
    const LogPoint end = group->end;
    if (group->begin.address < recorded.address && end.address >= recorded.address &&
        end != recorded) {
      segments.report_damage(group->begin.address, "another group was once here");
    }
    if (group->mended) contents.kept_log.keep_mended(group->begin.address, group->bytes.bytes());
    pipeline.append(std::move(*group));
    pipeline.note_forced(end);
    if (end.address <= known_end) pipeline.note_replicated(end);
    for (Group& durable : pipeline.take_durable()) {
      const std::uint64_t address = durable.begin.address;
      try {
        contents.apply(std::move(durable), false);
      } catch (const Malformed& error) {
        segments.report_damage(address, error.what());
      }
      after_each_group();
    }
  }
  reader.finish(known_end, end_file.loose_end());
  pipeline.note_visible();
  if (traced > contents.last_commit()) {
    segments.report_damage(pipeline.appended(), "the log lacks commits that its checkpoint holds");
  }
}

void Recovery::confirm() const {
  if (awaits_migration(disk) && !LogEndFile::create(disk, root.identity)) {
    report_no_room(disk, state_folder);
  }
  checkpoints.confirm();
  end_file.confirm();
}

void Recovery::tidy() const {
  if (end_file.loose_end() > pipeline.appended()) {
    erase_tail(segments, end_file, pipeline.appended(),
               std::min(end_file.loose_end(), segments.end()));
  }
  if (pipeline.set() == Pipeline::Set::of_several) segments.hold_earlier();
  segments.remove_strays();
}

void report_no_room(const Disk& disk, const char* folder) {
  throw StorageFull(fmt::format("{} has no room. Free some space", disk.path(folder)));
}

}  // namespace strake::storage
