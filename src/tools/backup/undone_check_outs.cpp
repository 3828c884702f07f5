#include "backup/undone_check_outs.hpp"

#include <fmt/format.h>

#include "base/codec.hpp"
#include "core/claims/check_out_page.hpp"
#include "model/limits.hpp"

namespace strake::backup {
namespace {

using core::CheckedOut;
using Slots = std::map<core::CheckOutSlot, CheckedOut>;

// Of the slots that commits after `last` wrote, as the archive ends. Each writes a slot whole.
// Sets `unread` to the first commit that cannot be read, if there is one.
Slots written_after(const ArchiveReader& archive, CommitNumber last,
                    std::optional<CommitNumber>& unread) {
  Page page;
  archive.skim(last + 1, [&](const WholeCommit& commit) {
    if (!unread && commit.number != last + 1) unread = last + 1;
    last = commit.number;
    for (const Redo& part : commit.parts) {
      for (const PageRedo& redo : part.pages()) {
        if (redo.page == check_out_page) page = apply_redo(page, {&redo.records, 1});
      }
    }
  });
  if (!unread && archive.end() && archive.end()->through.number > last) unread = last + 1;
  Slots slots = core::read_slots(page);
  slots.erase(slots.lower_bound(core::first_mark_slot), slots.end());
  return slots;
}

// Says whether anything is left of it. The server takes no check-out of ids that it never gave.
bool cut_down(CheckedOut& check_out, std::span<const Extent> extents,
              const HashSet<FileId>& files) {
  std::erase_if(check_out.files, [&](FileId file) { return !files.contains(file); });
  const auto exists = [&](ObjectId id) { return issued(extents, id) && !is_foreign(extents, id); };
  for (protocol::ObjectRun& run : check_out.objects) {
    while (run.count > 0 && !exists(run.last())) --run.count;
  }
  std::erase_if(check_out.objects,
                [&](protocol::ObjectRun run) { return run.count == 0 || !exists(run.first); });
  return !check_out.files.empty() || !check_out.objects.empty();
}

}  // namespace

std::optional<std::string> keep_undone_check_outs(NewDatabase& database,
                                                  std::span<const Extent> extents,
                                                  const ArchiveReader& archive, CommitNumber last,
                                                  bool went_on) {
  const auto warning = [](std::string_view why) {
    return fmt::format(
        "the check-outs that it undoes may not all refuse their owners' old drafts: {}", why);
  };
  Slots later;
  Slots restored;
  std::optional<std::string> doubt;
  if (went_on) doubt = warning("it does not look for those of later histories");
  try {
    std::optional<CommitNumber> unread;
    later = written_after(archive, last, unread);
    if (unread) doubt = warning(fmt::format("commit {} cannot be read in the archive", *unread));
    if (later.empty()) return doubt;
    const Snapshot state = database.flush().state;
    restored = core::read_slots(database.store().read(check_out_page, state, /*bulk=*/false));
  } catch (const std::runtime_error& error) {
    return warning(error.what());
  }
  std::size_t bytes = 0;
  HashSet<CheckOutNumber> numbers;
  for (const auto& [slot, check_out] : restored) {
    numbers.insert(check_out.number);
    if (slot < core::first_mark_slot) bytes += encoded_size(check_out);
  }
  HashSet<FileId> files;
  for (const Extent& extent : extents) files.insert(extent.file);

  RedoBuilder redo;
  core::CheckOutSlot free = core::first_ended_slot;
  for (auto& [slot, undone] : later) {
    if (!numbers.insert(undone.number).second || !cut_down(undone, extents, files)) continue;
    undone.label.clear();
    undone.broken_by = "a restore";
    bytes += encoded_size(undone);
    if (bytes > limits::check_out_bytes) break;
    while (restored.contains(free)) ++free;
    core::replace_check_out(redo, free++, nullptr, &undone);
  }
  if (redo.size() > 0) database.commit(std::array{redo.finish()});
  if (bytes > limits::check_out_bytes) return warning("there is no room for them");
  return doubt;
}

}  // namespace strake::backup
