#pragma once
#include "archive/format.hpp"
#include "store/store.hpp"

// An archive has one live history of each database: the last that was served with it. A history
// may serve there once the archive records that it has replaced all the others. It may record that
// unless it has been replaced itself, another is running, or it is new there and may be the older.
// One that is refused stays so until an operator takes the archive back. Calls throw DiskError.
namespace strake {

inline constexpr const char* generation_file = "generation";

// What that file of a database's or a history's folder says. Zero if it is missing. Throws Corrupt.
[[nodiscard]] std::uint64_t read_generation(const Directory& folder);
// Zero also if it is damaged.
[[nodiscard]] std::uint64_t noted_generation(const Directory& folder);

// What tells the histories of one database from those of another that shares its archive.
struct Pedigree {
  std::uint64_t history = 0;
  std::string origin;  // Empty if it is unknown.
  std::vector<std::uint64_t> ancestors;
  // A database gives its history's first, and an archive the last that it saw. Zero if unknown.
  std::uint64_t generation = 0;
  bool is_unserved = false;  // Then its first start makes it the newest, whenever it was made.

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
// Throws Superseded, or CopiedFolder while another history of the database is attended.
void require_live(const Directory& archive, const Pedigree& own);
// For one that has passed that check. It reads only its own folder.
void require_still_live(const Directory& archive, std::uint64_t history);
// As require_live(), and then replaces the others. It writes nothing if that is already recorded.
// Otherwise the result attends this one.
[[nodiscard]] std::optional<PrivateFile> take_archive_over(const Directory& archive,
                                                           const Pedigree& own);
// The same on an operator's word, for a history that was replaced.
void take_archive_back(const Directory& archive, const Pedigree& own);
// Whether only its own ancestors have replaced the history, and on no operator's word. It is then
// a trial or a second database, which may go on with an archive of its own.
[[nodiscard]] bool is_offshoot(const Directory& archive, const Pedigree& own);
// Those that replaced the history, as its own folder has it.
[[nodiscard]] std::vector<std::uint64_t> successors_of(const Directory& archive,
                                                       std::uint64_t history);
// Whether the database went back from the `later` history: on an operator's word, to an ancestor,
// or to `earlier`.
[[nodiscard]] bool was_given_up(const Directory& archive, const Pedigree& later,
                                std::uint64_t earlier);

// Release 0.3 recorded no takeover. This throws Superseded for the history that it has `noted`, or
// one whose commits were all made after this one was last served with the archive.
void require_no_unrecorded_successor(const Directory& archive, const Pedigree& own,
                                     std::span<const Epoch> epochs,
                                     std::optional<std::uint64_t> noted);

}  // namespace strake
