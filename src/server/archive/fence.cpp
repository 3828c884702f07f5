#include "archive/fence.hpp"

#include <fmt/core.h>

#include "archive/tail.hpp"
#include "files/slot_file.hpp"

namespace strake {
namespace {

constexpr std::string_view reign_prefix = ".reign-";

void replace_by_copy(const Directory& folder, const std::string& name) {
  if (!folder.contains(name)) return;
  const PrivateFile old(folder, name, O_RDONLY);
  replace_file(folder, name,
               [&](const PrivateFile& copy) { copy_range(old, 0, old.size(), copy, 0); });
}

}  // namespace

Directory claim_archive(const Directory& folder, Term term) {
  const std::string own = fmt::format("{}{:020}-{:020}", reign_prefix, term.founding, term.number);
  std::ignore = folder.make_child(own);
  Directory claimed = folder.through(own);
  for (const std::string& name : folder.list()) {
    if (name.ends_with(draft_of(".log"))) claimed.remove(name);  // From an eviction that failed.
    if (!name.starts_with(reign_prefix) || name == own) continue;
    folder.remove_child(std::min(name, own));
    if (name > own) throw Error(fmt::format("a later primary has {}", folder.path().string()));
  }
  return claimed;
}

bool has_writer(const Directory& folder) {
  return folder.contains(archive_end_name) &&
         PrivateFile(folder, archive_end_name, O_RDONLY).locked_elsewhere();
}

// The end is read first, so that the copies have all that it speaks of. It is replaced last, so
// that its lock still tells of the writer if this is cut short.
void evict_writer(const Directory& claimed) {
  const auto noted = SlotFile::read<ArchiveEnd>(claimed, archive_end_name).value_or(ArchiveEnd{});
  const std::string end = PrivateFile(claimed, archive_end_name, O_RDONLY).read();
  replace_by_copy(claimed, archive_tail_name);
  for (const CommitNumber file : archived_files(claimed)) {
    if (file >= noted.file_after) replace_by_copy(claimed, archive_file_name(file));
  }
  replace_file(claimed, archive_end_name, end);
}

}  // namespace strake
