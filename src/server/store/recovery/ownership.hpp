#pragma once
#include <string>

#include "store/disk/disk.hpp"

// Tells the folder that was last served from a copy of it, and ties the log, pages and state to one
// database folder. Each of those parts holds a mark: an empty file whose name gives
//
// 1. the fingerprint of the database folder, so that another that links to the part is noticed;
// 2. the fingerprints of the part and of the mark itself, which no copy has;
// 3. an address up to which the log was forced. In `state` it covers every group that has been
//    acknowledged. So a log that has lost one does not pass for torn, and an older copy which is
//    written over the folder brings a second mark.
namespace strake {

// The folder is a copy that has not been adopted, or shares a part with another.
class CopiedFolder : public Error {
 public:
  using Error::Error;
};

namespace storage {

struct Mark {
  std::string part;
  std::uint64_t owner = 0;
  std::uint64_t self = 0;
  std::uint64_t log_end = 0;

  [[nodiscard]] std::string prefix() const;
  [[nodiscard]] std::string draft() const { return prefix() + "new"; }
  [[nodiscard]] std::string name() const;
};
// Throws CopiedFolder, changing nothing. Marks may be missing unless the root says `marked`.
void require_original(Disk& disk, bool marked);
// Whether that would pass.
[[nodiscard]] bool is_original(Disk& disk, bool marked);
// Throws CopiedFolder if a part, or any file of one, may also be another database folder's.
void require_adoptable(Disk& disk);
// Whether the file is a mark that was made for this database folder, or the draft of one.
[[nodiscard]] bool is_own_mark(Disk& disk, const std::string& name);
// Gives each part a true mark and no other. If there is no room, it says so and changes nothing.
[[nodiscard]] bool mark_parts(Disk& disk, std::uint64_t log_end = 0);
// How far the log must reach. Marks count only once the root says `marked`.
[[nodiscard]] std::uint64_t marked_log_end(Disk& disk, bool marked);
// Advances the true marks to the log's end, as far as there is room. That of `state` goes to
// `witnessed` instead, if that is further.
void advance_marks(Disk& disk, std::uint64_t log_end, std::uint64_t witnessed = 0);

// Records the log's end in the name of the mark in `state` (see above), while a server runs. For
// one thread at a time.
class EndMark {
 public:
  // advance_marks() has come first.
  EndMark(Disk& disk, bool marked);
  // Makes a file that takes the address whenever there is no room for a name, if there is room now.
  void prepare_for_full_disk();
  // Durably. Fails if the folder has no marks yet, or neither room for a name nor that file.
  bool advance(std::uint64_t log_end);
  [[nodiscard]] std::uint64_t address() const { return address_; }

 private:
  Disk& disk_;
  std::uint64_t address_;
  std::string name_;  // Empty if there is no mark.
  std::string next_name_;
  std::uint64_t named_ = 0;  // The address in that name.
};

}  // namespace storage
}  // namespace strake
