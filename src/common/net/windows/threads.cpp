// Only what the client uses.
#include "net/threads.hpp"

#include <windows.h>

namespace strake::net {
namespace {

// The library's threads never end, so their code must outlast a FreeLibrary().
void keep_library_loaded() {
  static const char inside_the_library = 0;
  HMODULE library = nullptr;
  GetModuleHandleExA(GET_MODULE_HANDLE_EX_FLAG_FROM_ADDRESS | GET_MODULE_HANDLE_EX_FLAG_PIN,
                     &inside_the_library, &library);
}

}  // namespace

std::size_t cpu_share() { return std::thread::hardware_concurrency(); }

std::jthread start_thread(const char* /*name*/, std::function<void()> body) {
  keep_library_loaded();
  return std::jthread(std::move(body));
}

}  // namespace strake::net
