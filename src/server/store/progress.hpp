#pragma once
#include <cstdint>

namespace strake::storage {

// What came of a job.
enum class Progress : std::uint8_t { none, some, no_room };

}  // namespace strake::storage
