#pragma once
#include <source_location>

namespace strake {

[[noreturn]] void broken_invariant(const char* rule, std::source_location where);

// Aborts, in every build, if an invariant does not hold. Never for checking input.
inline void check(bool holds, const char* rule,
                  std::source_location where = std::source_location::current()) {
  if (!holds) [[unlikely]] {
    broken_invariant(rule, where);
  }
}

}  // namespace strake
