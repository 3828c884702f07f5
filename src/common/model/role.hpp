#pragma once
#include <cstdint>

namespace strake {

// What an account may do. Stored formats have these numbers.
enum class Role : std::uint8_t {
  read_only,
  read_write,
  administrator,
  limited,  // It may do only what it is granted: see model/grants.hpp.
};
inline constexpr Role last_role = Role::limited;

// Ask what a role allows, and never whether it is some other role, so that a new one has no power.
constexpr bool writes_everything(Role role) {
  return role == Role::read_write || role == Role::administrator;
}
constexpr bool reads_everything(Role role) {
  return role == Role::read_only || writes_everything(role);
}
// A limited account's messages are screened first, so what is left of them is within its grants.
constexpr bool may_write(Role role) { return writes_everything(role) || role == Role::limited; }

}  // namespace strake
