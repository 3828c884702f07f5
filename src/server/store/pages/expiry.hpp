#pragma once
#include <span>

#include "store/view_holder.hpp"

namespace strake::storage {

struct ExpendableState {
  CommitNumber commit = 0;
  std::size_t versions = 0;  // The old versions that it sees, and no later state does.
};

// Which of `states`, oldest first and not none, should expire: the oldest of the account whose
// views keep most. So one that keeps less than an even share loses none. A pure function.
//
// A state that several accounts view counts against the one that keeps least by itself. Those that
// none is known to view count as one more account's.
[[nodiscard]] CommitNumber choose_to_expire(std::span<const ExpendableState> states,
                                            std::span<const ViewHolder> holders);

}  // namespace strake::storage
