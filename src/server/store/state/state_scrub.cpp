#include "store/state/state_scrub.hpp"

#include "store/state/journal.hpp"

namespace strake::storage {
namespace {

// A step reads about a megabyte at most.
constexpr Duration rest_on_quick_disk = std::chrono::milliseconds(250);
constexpr Duration rest_on_slow_disk = std::chrono::seconds(4);
constexpr Duration rest_between_state_passes = std::chrono::minutes(10);
constexpr std::uint64_t receipt_blocks_per_step = 64;
constexpr std::uint64_t log_bytes_per_step = 512 << 10;

// Says whether `read` is done. Damage ends it, after `mend`.
template <class Read, class Mend>
bool read_or_mend(Read read, Mend mend) {
  try {
    return read();
  } catch (const Corrupt&) {
    mend();
  } catch (const DiskError&) {
    mend();
  }
  return true;
}

}  // namespace

StateScrub::StateScrub(Disk& disk, Checkpoints& checkpoints, Receipts& receipts,
                       const Segments& segments, const LogWriter& log)
    : disk_(disk),
      checkpoints_(checkpoints),
      receipts_(receipts),
      segments_(segments),
      log_(log),
      due_(disk.steady_now() + rest_between_state_passes) {}  // The start has just read most of it.

void StateScrub::step_if_due(bool disk_is_quick) {
  if (disk_.steady_now() < due_) return;
  Duration rest = disk_is_quick ? rest_on_quick_disk : rest_on_slow_disk;
  if (const bool done = step(); done && part_ == Part::log) {
    part_ = Part::root;
    at_ = {};
    rest = rest_between_state_passes;
  } else if (done) {
    part_ = static_cast<Part>(static_cast<int>(part_) + 1);
  }
  due_ = disk_.steady_now() + rest;
}

bool StateScrub::step() {
  const Root root = checkpoints_.root();
  switch (part_) {
    case Part::root: damaged_files_ += mend_root(disk_, root) ? 1 : 0; return true;
    case Part::journal:
      return read_or_mend([&] { return read_journal(root); },
                          [&] {
                            ++damaged_files_;
                            checkpoints_.want_whole();
                          });
    case Part::receipts: return read_receipts();
    case Part::log:
      return read_or_mend([&] { return read_log(root); },
                          [&] {
                            ++damaged_files_;
                            log_damaged_before_ = log_.durable();
                          });
  }
  return true;
}

bool StateScrub::read_journal(const Root& root) {
  if (at_.journal_offset == 0) at_.journal = root.journal;
  if (at_.journal != root.journal || at_.journal_offset == root.journal_bytes) return true;
  at_.journal_offset = verify_journal_frame(disk_, root, at_.journal_offset);
  return false;
}

bool StateScrub::read_receipts() {
  const auto files = receipts_.files();
  const auto file = std::ranges::lower_bound(files, at_.receipts_first, {}, &ReceiptFile::first);
  if (file == files.end()) return true;
  if (file->first != at_.receipts_first) at_.receipts_block = 0;
  const bool finished = read_or_mend(
      [&] { return receipts_.verify_blocks(*file, at_.receipts_block, receipt_blocks_per_step); },
      [&] {
        ++damaged_files_;
        receipts_.retire(*file);
        checkpoints_.want_whole();
      });
  at_.receipts_first = finished ? file->last + 1 : file->first;
  at_.receipts_block = finished ? 0 : at_.receipts_block + receipt_blocks_per_step;
  return false;
}

bool StateScrub::read_log(const Root& root) {
  if (at_.log.address == 0) at_.log = root.replay.resume;
  // A log that checkpoints pass more quickly than this reads it has no time to rot.
  if (at_.log.address < root.replay.resume.address) return true;
  const std::uint64_t durable = log_.durable();
  LogReader reader(segments_, root.identity, at_.log, durable);
  for (const auto enough = std::min(durable, at_.log.address + log_bytes_per_step);
       at_.log.address < enough;) {
    const auto group = reader.next();
    if (!group || group->mended) segments_.report_damage(at_.log.address, "a group has changed");
    at_.log = group->end;
  }
  return at_.log.address == durable;
}

}  // namespace strake::storage
