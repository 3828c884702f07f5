#pragma once
#include "archive/format.hpp"
#include "archive/tenure.hpp"
#include "store/store.hpp"

// An archive is a witness of which generation of a database is the current one. A folder may serve
// there if judge_copy() finds it current for each tenure that holds the archive. It then records
// its own tenure, unless a server of one that it would replace is running. Calls throw DiskError.
namespace strake {

// A folder, as it comes to an archive.
struct Pedigree {
  std::uint64_t history = 0;
  std::string origin;  // Empty if it is unknown.
  Lineage lineage;
  // These are only for the histories that served there before format 6. See earlier_takeovers.hpp.
  std::vector<std::uint64_t> ancestors;
  std::function<std::vector<Epoch>()> epochs;  // It reads the folder's log, and throws Error.
  std::optional<std::uint64_t> later_history;  // As in ArchiveState.

  // With no lineage.
  [[nodiscard]] static Pedigree of(std::uint64_t history, const std::optional<Accounts>& accounts);
};

// The database has gone on in another generation.
class Superseded : public Error {
 public:
  Superseded(const Directory& archive, std::uint64_t history, std::uint64_t successor);

  // The superseded history's, in the archive.
  [[nodiscard]] const std::filesystem::path& folder() const { return *folder_; }

 private:
  std::shared_ptr<const std::filesystem::path> folder_;
};

// Throws Superseded. It only reads.
void require_live(const Directory& archive, const Pedigree& own);
// Likewise, and then takes the archive. Throws CopiedFolder if another generation attends it. An
// archive with no trace of the database may be a bare mount point, and is left as it is.
void take_archive_over(const Directory& archive, const Pedigree& own);
// Shows that a server or member of the history runs, for as long as the result lives.
[[nodiscard]] PrivateFile attend(const Directory& folder);
// Throws CopiedFolder if one runs whose generation holds the archive.
void require_unattended(const Directory& archive, std::string_view origin);

// What a new generation of the folder's database must list to take the archive over.
[[nodiscard]] std::vector<Lineage> lineages_in(const Directory& archive, const Pedigree& own);
// The histories that have had the archive since this one last did.
[[nodiscard]] std::vector<std::uint64_t> successors_of(const Directory& archive,
                                                       std::uint64_t history,
                                                       std::string_view origin);

}  // namespace strake
