#pragma once
#include <cstdint>

namespace strake {

// What an account may do.
enum class Role : std::uint8_t { read_only, read_write, administrator };

}  // namespace strake
