#pragma once
#include <cstddef>

namespace strake::net {

// From the system's generator, which is fit for keys. At most 256 bytes.
void fill_at_random(void* to, std::size_t size);

}  // namespace strake::net
