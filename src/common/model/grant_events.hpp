#pragma once
#include "model/grants.hpp"

// A change of grants in words, for the server's log and the trail. The trail keeps nothing else of
// it, and the server reads those words back. So they are part of the trail's format.
namespace strake {

// `resource` says what a grant is on.
[[nodiscard]] std::string event_of(const GrantChange& change, std::string_view resource);

// Whether an event of the trail may have changed what an account may read. `grantees` are its name
// and then those of its present groups. Its earlier groups are covered by the events of its
// leaving.
[[nodiscard]] bool may_change_reading(std::string_view event,
                                      std::span<const std::string> grantees);

}  // namespace strake
