#include "runtime/archive/archive_hooks.hpp"

#include <limits>

#include <spdlog/spdlog.h>

#include "archive/link.hpp"
#include "runtime/archive/archiver.hpp"

namespace strake::server {
namespace {

// Such an archive is often gone or hung, and clients are waiting.
constexpr Duration time_to_mark_left_archive = std::chrono::milliseconds(300);

}  // namespace

void mark_what_archive_lacks(ArchiveGate& gate, const ArchivePlace& archive, const Store& store,
                             ArchiveMarker::Helpers helpers) {
  gate.mark_in(archive.path / history_folder_name(store.history()),
               {store.epochs().back().after, mark_of(store.accounts()).revision},
               std::move(helpers));
}

void mark_left_archives(const ArchiveChoice& choice, const Store& store) {
  const std::filesystem::path used = choice.place().value_or(ArchivePlace{}).path;
  const std::string name = history_folder_name(store.history());
  const ArchiveMark mark{.feared = store.epochs().back().after + 1};
  for (const std::filesystem::path& other : choice.other_paths()) {
    const net::Errand<> marking("strake-mark", [other, used, name, mark] {
      std::error_code absent;
      if (!equivalent(other, used, absent)) mark.write(Directory(other / name));
    });
    std::ignore = marking.ends_within(time_to_mark_left_archive);
  }
}

// Whoever next uses the archive reports a failure.
void announce_change(const ArchiveChoice& choice, const Folder& folder, std::uint64_t history,
                     ArchiveMark mark) {
  const auto archive = choice.place();
  if (!archive) return;
  const net::Errand<> marking("strake-mark",
                              [database = folder.directory(), archive, history, mark] {
                                require_own_link(database);
                                mark.write(Directory(archive->path / history_folder_name(history)));
                              });
  std::ignore = marking.ends_within(std::chrono::seconds(2));
}

StoreOptions with_log_kept_for_archive(StoreOptions options) {
  options.kept_log_bytes = std::numeric_limits<std::uint64_t>::max();
  return options;
}

void catch_up_archive(const ArchiveChoice& choice, const Folder& folder, Store& store,
                      const OnUnarchived& on_unarchived) {
  mark_left_archives(choice, store);
  const auto archive = choice.place();
  if (!archive) {
    if (const auto doubt = choice.doubt()) on_unarchived(*doubt);
    return;
  }
  try {
    require_own_link(folder.directory());
  } catch (const Error& error) {
    return on_unarchived(error.what());
  }

  spdlog::set_level(spdlog::level::off);  // Its problems are for a server to report.
  ArchiveGate gate;
  Alarm alarm([] {});
  const ArchiverThread archiver(*archive, folder, store, gate, alarm,
                                ArchiverThread::Use::catching_up);
  const std::uint64_t revision = mark_of(store.accounts()).revision;
  while (const auto why = gate.let_change_through(revision)) {
    if (!gate.is_stuck()) continue;
    if (!alarm.sounded()) return on_unarchived(*why);
    try {
      folder.mark_behind(*why);   // More changes would hide it from a start without the archive.
    } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): the warning says more.
    }
    return on_unarchived(*why + ", so this is an old disk");
  }
}

}  // namespace strake::server
