#include "base/check.hpp"

#include <cstdio>
#include <cstdlib>

#include <fmt/core.h>

namespace strake {

void broken_invariant(const char* rule, std::source_location where) {
  fmt::print(stderr, "strake: broken invariant at {}:{}: {}\n", where.file_name(), where.line(),
             rule);
  std::abort();
}

}  // namespace strake
