#pragma once
#include "store/disk.hpp"

// Tells the folder that was last served from a copy of it, and ties the log, pages and state to one
// database folder. Each of those parts holds a mark: an empty file whose name gives
//
// 1. the fingerprint of the database folder, so that another that links to the part is noticed;
// 2. the fingerprints of the part and of the mark itself, which no copy has;
// 3. a count that grows at each start and stop and as the log grows, so that an older copy which is
//    written over the folder brings a second mark.
namespace strake {

// The folder is a copy that has not been adopted, or shares a part with another.
class CopiedFolder : public Error {
 public:
  using Error::Error;
};

namespace storage {

// Throws CopiedFolder, changing nothing. Marks may be missing unless the root says `marked`.
void require_original(Disk& disk, bool marked);
// Whether that would pass.
[[nodiscard]] bool is_original(Disk& disk, bool marked);
// Throws CopiedFolder if a part, or any file of one, may also be another database folder's.
void require_adoptable(Disk& disk);
// Whether the file is a mark that was made for this database folder, or the draft of one.
[[nodiscard]] bool is_own_mark(Disk& disk, const std::string& name);
// Gives each part a true mark and no other. If there is no room, it says so and changes nothing.
[[nodiscard]] bool mark_parts(Disk& disk);
// Advances the count of true marks, as far as there is room.
void advance_marks(Disk& disk);
// Likewise for one part, which is enough while a server runs. advance_marks() has come first.
void advance_first_mark(Disk& disk);

}  // namespace storage
}  // namespace strake
