#pragma once
#include "protocol/replies.hpp"

// Compresses the contents of a reply's pages, for a slow link. Only the bytes of one reply's
// objects are compressed together: never a secret, and nothing of another reply.
namespace strake::protocol {

// What there is to compress.
[[nodiscard]] std::size_t content_bytes(const Pages& pages);

// Moves the contents into `packed`, if that saves an eighth and they are within the limit. Says
// whether it did.
bool pack(Pages& pages);

// Puts back the contents of a frame's pages, and says how many bytes their packing saved. Throws
// Malformed, before it takes more memory than limits::packed_pages.
std::size_t unpack(ServerFrame& frame);

}  // namespace strake::protocol
