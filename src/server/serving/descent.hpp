#pragma once
#include "protocol/replies.hpp"
#include "serving/page_source.hpp"

// A client does not cache the nodes of a tree that change all the time, so the server finds the
// leaf for it. Both of these give up at a node that is not sound, or at a branch that is not in
// memory. An excerpt needs its leaf there too.
namespace strake::serving {

// Points each key's two requests at its leaf and at the donor, before they are locked. The leaf is
// only a hint: the client checks it against the header that it gets.
void aim_at_leaf(PageSource& source, protocol::Fetch& fetch);

[[nodiscard]] std::optional<protocol::Excerpt> excerpt_for(PageSource& source,
                                                           const protocol::Descent& descent);

}  // namespace strake::serving
