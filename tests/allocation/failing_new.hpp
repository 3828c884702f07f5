#pragma once
#include <functional>

namespace strake::sim {

// While this is set, operator new throws whenever it returns true. It must not allocate.
inline std::function<bool()> allocation_fails;  // NOLINT(*-avoid-non-const-global-variables)
// While this is set, operator new first calls it with the size.
inline std::function<void(std::size_t)> before_allocation;  // NOLINT(*-non-const-global-variables)

}  // namespace strake::sim
