#pragma once
#include "tree/draft.hpp"

namespace strake::api {

// A conflict over part of a tree, in terms of the user's index and key. Others stay as they are.
[[nodiscard]] protocol::Failure in_users_terms(const tree::Draft& keys, protocol::Failure conflict);

}  // namespace strake::api
