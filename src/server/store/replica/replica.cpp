#include "store/replica/replica.hpp"

#include "store/log/reader.hpp"
#include "store/replica/live_copy.hpp"

namespace strake {

using namespace storage;

namespace {

// Says whether it has become right. One that was is left alone, since a crash could tear it.
bool mend_block(const Segments& segments, std::uint64_t address, Bytes wanted) {
  const auto file = segments.open(address);
  const std::uint64_t offset = address % segments.size();
  Blocks memory;
  const auto is_right = [&] {
    try {
      return std::ranges::equal(memory.read(*file, offset, block_size), wanted);
    } catch (const DiskError&) {
      return false;  // Writing usually replaces a bad sector.
    }
  };
  if (is_right()) return false;
  const auto aligned = memory.get(block_size);
  copy_bytes(wanted, aligned.data());
  file->write_forced(offset, aligned);
  return is_right();
}

std::optional<LogPoint> mend_groups(const Segments& segments, const Identity& identity,
                                    LogPoint from, std::uint64_t until,
                                    std::span<const Buffer> groups) {
  std::optional<LogPoint> mended;
  try {
    for (const Buffer& bytes : groups) {
      const Group group = parse_group(bytes, identity);
      if (group.begin != std::exchange(from, group.end) || group.end.address > until) break;
      for (std::size_t offset = 0; offset < bytes.size(); offset += block_size) {
        const Bytes block = bytes.bytes().subspan(offset, block_size);
        if (mend_block(segments, group.begin.address + offset, block)) mended = group.end;
      }
    }
  } catch (const Malformed&) {  // NOLINT(bugprone-empty-catch): the rest is of no use.
  } catch (const Corrupt&) {    // NOLINT(bugprone-empty-catch): only a copy replaces a lost file.
  } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): that block was damaged already.
  }
  return mended;
}

}  // namespace

Replica::Replica(const StoreParts& parts, LogPipeline& log)
    : parts_(parts), log_(log), pages_(parts_) {
  parts_.contents.ledger.receipts().rescue_with(
      [this](const ReceiptBlock& block) { return receipts_.await(block); });
}

void Replica::listen_for_damage(const std::function<void()>& on_wanted) {
  pages_.listen(on_wanted);
  receipts_.listen(on_wanted);
}

std::vector<Receipt> Replica::make_receipts(const ReceiptBlock& block) const {
  return parts_.contents.ledger.receipts().make_block(block);
}

void Replica::prepare_for_readers() {
  parts_.adopt_epochs();
  log_.followed().open(log_.progress().visible.address);
}

StateId Replica::state_id() const {
  const CommitNumber commit = parts_.contents.newest().commit();
  const std::vector<Epoch> epochs = parts_.contents.ledger.epochs();  // No earlier than that.
  return {commit, epochs.empty() ? 0 : epochs.back().id};
}

bool Replica::has_had(const StateId& state_id) const {
  const CommitNumber newest = parts_.contents.newest().commit();
  const std::vector<Epoch> epochs = parts_.contents.ledger.epochs();
  const auto found = std::ranges::find(epochs, state_id.epoch, &Epoch::id);
  if (found == epochs.end()) return state_id.epoch == 0;
  return state_id.commit <= (std::next(found) == epochs.end() ? newest : std::next(found)->after);
}

std::shared_ptr<CopySource> Replica::begin_copy(std::uint64_t piece_bytes) {
  return std::make_shared<LiveCopy>(parts_, piece_bytes);
}

OldLog Replica::read_log(LogPoint from, std::uint64_t most_bytes) const {
  using Result = OldLog::Result;
  const LogPoint durable = log_.progress().durable;
  if (from.address > durable.address) return {Result::ahead};
  const auto reused = [&] { return from.address < parts_.maintenance.holds().log_begin(); };
  if (reused()) return {Result::reused};

  OldLog found;
  const std::uint64_t enough = std::min(durable.address, from.address + most_bytes);
  try {
    LogReader reader(parts_.segments, parts_.identity, from, durable.address);
    reader.read_ahead_until(enough);
    while (reader.point().address < enough) {
      auto group = reader.next();
      if (!group) break;
      found.groups.push_back(std::move(group->bytes));
    }
  } catch (const Corrupt&) {    // NOLINT(bugprone-empty-catch): the next read begins there.
  } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch)
  }
  if (!found.groups.empty() || from == durable) return found;
  return {reused() ? Result::reused : Result::not_found};
}

std::optional<LogPoint> Replica::mend_log(LogPoint from, std::span<const Buffer> groups) {
  std::optional<LogPoint> mended;
  parts_.maintenance.try_with_segments_fixed([&] {
    mended = mend_groups(parts_.segments, parts_.identity, from, parts_.writer.durable(), groups);
    return Progress::some;
  });
  return mended;
}

LogRank rank_of_log(Disk& disk) {
  const Root root = read_root(disk);
  const Segments segments(disk, root.identity, root.replay.resume.address);
  LogReader reader(segments, root.identity, root.replay.resume);
  reader.expect_loose_end(true);
  Term term = root.term.record.term;
  while (const auto group = reader.next()) {
    for (const LogRecord& record : group->records) {
      if (const auto* found = std::get_if<TermRecord>(&record)) term = found->term;
    }
  }
  return {term, reader.point().address};
}

std::optional<LogPoint> mend_log(Disk& disk, LogPoint from, std::span<const Buffer> groups) {
  const Root root = read_root(disk);
  const Segments segments(disk, root.identity, root.replay.resume.address);
  return mend_groups(segments, root.identity, from, segments.writable_end(), groups);
}

}  // namespace strake
