#pragma once
#include <strake/errors.hpp>

#include "support/process.hpp"

namespace strake::test {

// Repeats `prepare` for as long as it runs out of time. A test that needs a short timeout for one
// step sets that step up with this, so that a stall of the machine cannot fail it.
template <class Prepare>
auto patiently(Prepare prepare) {
  for (const auto deadline = std::chrono::steady_clock::now() + hang_time;;) {
    try {
      return prepare();
    } catch (const Unavailable&) {
      if (std::chrono::steady_clock::now() > deadline) throw;
    } catch (const OutcomeUnknown&) {
      if (std::chrono::steady_clock::now() > deadline) throw;
    }
  }
}

}  // namespace strake::test
