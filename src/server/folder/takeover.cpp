#include "folder/takeover.hpp"

#include "folder/errors.hpp"
#include "folder/generation.hpp"
#include "folder/member_file.hpp"
#include "net/errand.hpp"

namespace strake {

std::vector<Lineage> lineages_in_archive(const Folder& folder, std::uint64_t history,
                                         const std::filesystem::path& archive) {
  constexpr std::chrono::seconds patience{2};
  if (archive.empty()) return {};
  const net::Errand<std::vector<Lineage>> reading(
      "strake-inquiry", [archive, own = Pedigree{history, folder.origin()}] {
        return lineages_in(Directory(archive), own);
      });
  try {
    if (reading.ends_within(patience)) return reading.result();
  } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): a start reports it.
  }
  return {};
}

void take_archive_back(const Folder& folder, std::uint64_t history,
                       const std::filesystem::path& archive) {
  const Directory& database = folder.directory();
  // The members of a cluster share one generation, which none can change alone.
  if (MemberFile::is_in(database)) throw WrongFolder(folder.advice_if_superseded());
  const auto found = Directory::find(archive);
  if (!found) return;
  const std::string origin = folder.origin();
  std::ignore = renew_lineage(database, origin, lineages_in(*found, {history, origin}));
  take_archive_over(*found, pedigree_of(database, history, folder.accounts()));
}

}  // namespace strake
