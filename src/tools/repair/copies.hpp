#pragma once
#include <map>

#include "model/remnant.hpp"
#include "repair/repair.hpp"

namespace strake::repair {

// What is left of each damaged page.
using Remnants = std::map<PageId, Remnant>;

// Some pages as they were after one commit.
struct Copies {
  std::map<PageId, Page> pages;
  CommitNumber as_of = 0;
  std::optional<std::string> archive_trouble;  // Why the archive could go no further.
};

// Takes the pages from the backup, and carries them forward with the archive as far as is needed
// and possible. Throws WrongFolder if the backup is not of the store's own past.
[[nodiscard]] Copies recover_copies(const Options& options, const Store& store,
                                    const Remnants& damaged, const OnProgress& progress);

// A copy of this commit would mend them all.
[[nodiscard]] CommitNumber commit_needed(const Remnants& damaged);

}  // namespace strake::repair
