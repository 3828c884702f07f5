#pragma once
#include <cstdint>
#include <string>

namespace strake::protocol {

// Each release that adds to the protocol raises this by one, and each addition's comment gives the
// minor version that brought it.
inline constexpr std::uint32_t minor_version = 2;

// What one end of a connection tells the other about itself.
struct Release {
  std::string name;         // Such as "0.5.0". It is only shown.
  std::uint32_t minor = 0;  // It knows every addition up to this minor version.

  [[nodiscard]] static Release own();
};

}  // namespace strake::protocol
