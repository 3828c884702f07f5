#pragma once
#include <functional>
#include <vector>

#include "core/sessions.hpp"

namespace strake::core {

// A session wants more of something that all share, and there is too little.
struct Shortage {
  const Peer* asker = nullptr;
  std::size_t wanted = 0;     // By its session, in all.
  std::size_t uncounted = 0;  // The part of that which `use` does not yet show.
  std::size_t lacking = 0;
  std::function<std::size_t(const Session&)> use;
};

// The sessions that must give way, or none if the asker must.
//
// Nothing is set aside, so one account may use everything while nobody else wants it. The account
// that uses the most for its role gives way, its largest sessions first. Within the asker's own
// account, or one of a higher role, only a session that uses far more than the asker does.
[[nodiscard]] std::vector<Session*> who_gives_way(const Sessions& sessions,
                                                  const Shortage& shortage);

// For each account, the states that it alone views, ascending. Nothing if there is only one
// account.
[[nodiscard]] std::vector<std::vector<CommitNumber>> states_by_sole_viewer(
    const Sessions& sessions);

}  // namespace strake::core
