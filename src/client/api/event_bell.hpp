#pragma once
#include <memory>

#include "engine/bell.hpp"

namespace strake::api {

// Its descriptor is an eventfd on Linux, and an event's handle on Windows. Throws LimitExceeded.
[[nodiscard]] std::unique_ptr<client::Bell> new_event_bell();

}  // namespace strake::api
