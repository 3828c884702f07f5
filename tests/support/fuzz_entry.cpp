#include <strake/ids.hpp>

namespace strake::fuzz {
bool STRAKE_FUZZ_TARGET(Bytes input);
}

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer chose the name.
extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, std::size_t size) {
  strake::fuzz::STRAKE_FUZZ_TARGET({data, size});
  return 0;
}
