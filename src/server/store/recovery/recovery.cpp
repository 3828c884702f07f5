#include "store/recovery/recovery.hpp"

#include <fmt/format.h>

#include "store/log/reader.hpp"
#include "store/recovery/ownership.hpp"
#include "store/recovery/page_age.hpp"
#include "store/state/pairing.hpp"

namespace strake::storage {
namespace {

// A member can replace a journal with a bad sector: one that fails again, though its disk works.
CommitNumber load_checkpoint(Disk& disk, Checkpoints& checkpoints, bool member) {
  try {
    return checkpoints.load();
  } catch (const DiskError&) {
    if (!member) throw;
    const Root root = read_root(disk);
    try {
      read_journal(disk, root, [](const JournalEntry& /*entry*/) {});
    } catch (const DiskError& error) {
      throw UnreadableJournal(error.what());
    }
    throw;
  }
}

// The trail's position at the checkpoint's replay point.
trail::Mark replay_mark(const Root& root, const AccountHistory& history) {
  const std::optional<Accounts> accounts = history.at(std::numeric_limits<CommitNumber>::max());
  const bool follows = accounts && accounts->after == root.replay.commit;
  return {root.replay.commit, follows ? accounts->revision : 0};
}

// Changes nothing. It applies as much as fits in `room`.
Replayed replay(Disk& disk, Root root, const Segments& segments, LogReader& reader,
                Checkpoints& checkpoints, Contents& contents, std::uint64_t room,
                std::optional<AsMember> member) {
  const CommitNumber traced = load_checkpoint(disk, checkpoints, member.has_value());
  contents.trail.open(root.identity.history, replay_mark(root, contents.ledger.accounts()),
                      root.history_changes.ended, root.must_draw_ids);
  Replayed found{root.replay.resume, root.replay.resume};
  CommitNumber last = contents.last_commit();
  std::uint64_t durable =
      member && root.member ? root.log_end : std::numeric_limits<std::uint64_t>::max();
  bool fits = true;
  reader.expect_loose_end(root.member);
  while (auto next = reader.next()) {
    durable = std::max(durable, next->durable);
    auto& groups = found.undecided;
    groups.push_back(std::move(*next));
    for (; !groups.empty() && groups.front().end.address <= durable; groups.pop_front()) {
      last = last_commit_in(groups.front(), last);
      found.durable = groups.front().end;
      if (!fits) continue;
      apply_recovered(groups.front(), segments, contents);
      found.applied = found.durable;
      fits = contents.backlog.weight() + contents.unfinished_bytes() < room;
    }
  }
  root.log_end = member && member->may_lose_end
                     ? root.term.end
                     : std::max(root.log_end, marked_log_end(disk, root.parts_marked));
  try {
    found.end = reader.finish(root);
    if (traced > last) {
      segments.report_damage(found.end.address, "the log lacks commits that its checkpoint holds");
    }
  } catch (const Error& error) {
    // A log with no file has no end to lose, and its volume may only be late.
    if (!member || segments.begin() == segments.end()) throw;
    throw DamagedLog(error.what(), reader.point());
  }
  return found;
}

// A single server takes any group past the end of its log for proof of damage.
void clear_past(const Segments& segments, std::uint64_t address) {
  constexpr std::uint64_t step = 1 << 20;
  Blocks memory;
  const auto zeros = memory.get(step);
  std::ranges::fill(zeros, std::byte{});
  while (address < segments.end()) {
    const std::uint64_t offset = address % segments.size();
    const Bytes piece = zeros.first(std::min(step, segments.size() - offset));
    segments.open(address)->write_forced(offset, piece);
    address += piece.size();
  }
}

void require_not_halted(const Disk& disk, const Root& root, const TermRecord& last) {
  if (last.halted.empty() || last.history != root.identity.history) return;
  throw Corrupt(
      fmt::format("{0} lacks commits: {1}. Restore a backup, or run `strake adopt {0} "
                  "--new-history`",
                  disk.path(""), last.halted));
}

// Says whether it is a copy, which a member in doubt may take as its own.
bool examine_ownership(Disk& disk, const Root& root, std::optional<AsMember> member) {
  if (!member || is_original(disk, root.parts_marked)) {
    require_original(disk, root.parts_marked);
    return false;
  }
  require_adoptable(disk);
  if (!member->in_doubt) throw DoubtfulDisk(disk.path("") + " is a copy");
  return true;
}

}  // namespace

void apply_recovered(Group& group, const Segments& segments, Contents& contents) {
  try {
    contents.apply(group, false);
  } catch (const Malformed& error) {
    segments.report_damage(group.begin.address, error.what());
  }
}

Replayed recover(Disk& disk, const Root& root, Segments& segments, Checkpoints& checkpoints,
                 Contents& contents, std::uint64_t room, std::optional<AsMember> member) {
  if (!member) require_copied_together(disk, false);  // No word of an operator's mends that.
  const bool copied = examine_ownership(disk, root, member);
  require_paired(disk, member.has_value());
  if (copied) Store::adopt(disk, std::nullopt);
  LogReader reader(segments, root.identity, root.replay.resume);
  Replayed found = replay(disk, root, segments, reader, checkpoints, contents, room, member);
  if (!was_ever_paired(disk) && pages_are_old(contents))
    report_old_volume(disk, member.has_value());
  if (!member) require_not_halted(disk, root, contents.ledger.term().record);
  reader.make_durable();
  if (root.member && !member) clear_past(segments, found.end.address);
  const std::uint64_t witnessed =
      member ? std::min(marked_log_end(disk, root.parts_marked), found.end.address) : 0;
  // A database of format 1 opens even on a disk that has no room for marks yet.
  const bool marked = root.parts_marked || mark_parts(disk);
  checkpoints.confirm(found.durable.address, marked, member.has_value());
  if (marked) advance_marks(disk, found.durable.address, witnessed);
  segments.remove_strays();
  return found;
}

void replay_all(Disk& disk, const Root& root, const Segments& segments, Checkpoints& checkpoints,
                Contents& contents, std::optional<AsMember> member) {
  LogReader reader(segments, root.identity, root.replay.resume);
  replay(disk, root, segments, reader, checkpoints, contents,
         std::numeric_limits<std::uint64_t>::max(), member);
}

}  // namespace strake::storage
