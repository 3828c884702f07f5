#pragma once
#include "protocol/replies.hpp"

// Compresses the contents of a reply's pages, for a slow link. Only the objects of one reply are
// compressed together: never a secret of the server's, and nothing of another reply.
namespace strake::protocol {

// Whether the contents are large enough to repay it, and within the limit.
[[nodiscard]] bool is_worth_packing(const Pages& pages);
// The two steps of packing. The first is one copy, after which the pages borrow no memory. The
// second is the slow one, and gives what belongs in Pages::packed.
[[nodiscard]] Buffer take_contents(Pages& pages);
[[nodiscard]] Buffer compress(const Buffer& contents);

// Puts back the contents of the frame's pages. Throws Malformed, before it takes much memory.
void unpack(ServerFrame& frame);

}  // namespace strake::protocol
