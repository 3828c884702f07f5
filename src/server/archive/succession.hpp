#pragma once
#include "archive/format.hpp"
#include "store/store.hpp"

// An archive has one live history of each database. A history that is new to it takes it over, and
// records that in the folders of the others, which bars them until an operator takes it back. Calls
// throw DiskError.
namespace strake {

// What tells the histories of one database from those of another that shares its archive.
struct Pedigree {
  std::uint64_t history = 0;
  std::string origin;  // Empty if it is unknown.
  std::vector<std::uint64_t> ancestors;
  bool was_archived = false;  // Some archive has had files of this history.

  [[nodiscard]] static Pedigree of(std::uint64_t history, const std::optional<Accounts>& accounts);
};

// The database has gone on as another history.
class Superseded : public Error {
 public:
  Superseded(const Directory& archive, std::uint64_t history, std::uint64_t successor);

  // The superseded history's, in the archive.
  [[nodiscard]] const std::filesystem::path& folder() const { return *folder_; }

 private:
  std::shared_ptr<const std::filesystem::path> folder_;
};

// Shows that a server or member of the history runs, for as long as the result lives.
[[nodiscard]] PrivateFile attend(const Directory& folder);
// Throws Superseded. If the history is new to the archive, also what take_archive_over() would.
void require_live(const Directory& archive, const Pedigree& own);
// Does nothing more than require_live() unless the history is new to the archive. Throws
// CopiedFolder while another is attended. The result attends this one, if there were others.
[[nodiscard]] std::optional<PrivateFile> take_archive_over(const Directory& archive,
                                                           const Pedigree& own);
// On an operator's word, makes the history the live one again, and gives up those that followed it.
// Throws CopiedFolder while one of those is attended.
void take_archive_back(const Directory& archive, const Pedigree& own);
// Throws CopiedFolder for a trial that release 0.3 let into the archive, beside its original.
void require_no_running_ancestor(const Directory& archive, const Pedigree& own);
// The history that took the archive over from this one, if the archive has no folder of it.
[[nodiscard]] std::optional<std::uint64_t> missing_successor_of(const Directory& archive,
                                                                std::uint64_t history);
[[nodiscard]] bool was_given_up(const Directory& archive, std::uint64_t history);

// Release 0.3 recorded no takeover. This throws Superseded for the history that it has `noted`, or
// one whose commits were all made after this one was last served with the archive.
void require_no_unrecorded_successor(const Directory& archive, const Pedigree& own,
                                     std::span<const Epoch> epochs,
                                     std::optional<std::uint64_t> noted);

}  // namespace strake
