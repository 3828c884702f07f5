// Makes fork() safe beside live threads under the AddressSanitizer of GCC 12. Unlike glibc's, its
// allocator takes no locks around a fork, so a child can inherit one from a thread that did not
// come along, and hang in malloc. This does what later versions do themselves. See journal/220.
#include <dlfcn.h>
#include <elf.h>
#include <pthread.h>

#include <array>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <ranges>
#include <sstream>
#include <string>
#include <string_view>
#include <tuple>

namespace {

using Function = void (*)();

// The sanitizer's library does not export its locks, but its table of symbols names them.
class Runtime {
 public:
  Runtime() {
    if (dladdr(dlsym(RTLD_DEFAULT, "__asan_init"), &library_) == 0) return;
    std::ostringstream bytes;
    bytes << std::ifstream(library_.dli_fname, std::ios::binary).rdbuf();
    file_ = std::move(bytes).str();
  }

  // Null if there is none.
  [[nodiscard]] Function find(std::string_view name) const {
    if (file_.empty()) return nullptr;
    const auto header = entry<Elf64_Ehdr>(0, 0);
    for (std::size_t section = 0; section < header.e_shnum; ++section) {
      const auto table = entry<Elf64_Shdr>(header.e_shoff, section);
      if (table.sh_type != SHT_SYMTAB) continue;
      const std::size_t names = entry<Elf64_Shdr>(header.e_shoff, table.sh_link).sh_offset;
      for (std::size_t i = 0; i < table.sh_size / sizeof(Elf64_Sym); ++i) {
        const auto symbol = entry<Elf64_Sym>(table.sh_offset, i);
        if (name != &file_.at(names + symbol.st_name)) continue;
        // NOLINTNEXTLINE(*-reinterpret-cast, *-pointer-arithmetic)
        return reinterpret_cast<Function>(static_cast<char*>(library_.dli_fbase) + symbol.st_value);
      }
    }
    return nullptr;
  }

 private:
  template <class Entry>
  [[nodiscard]] Entry entry(std::size_t table, std::size_t index) const {
    Entry found{};
    std::memcpy(&found, &file_.at(table + (index * sizeof found)), sizeof found);
    return found;
  }

  Dl_info library_{};
  std::string file_;
};

// In the order in which they are taken.
constexpr std::array<std::array<const char*, 2>, 3> locks{{
    {"_ZN6__lsan18LockThreadRegistryEv", "_ZN6__lsan20UnlockThreadRegistryEv"},
    {"_ZN6__lsan13LockAllocatorEv", "_ZN6__lsan15UnlockAllocatorEv"},
    {"_ZN11__sanitizer17StackDepotLockAllEv", "_ZN11__sanitizer19StackDepotUnlockAllEv"},
}};

// The first handlers to be installed are the last to run before a fork, and the first after it. So
// those of the library, which it installs on first use, may allocate.
[[gnu::constructor]] void hold_locks_across_forks() {
  const Runtime runtime;
  if (runtime.find("_ZN6__asan20InstallAtForkHandlerEv") != nullptr) return;  // A later version.
  for (const auto& [lock_name, unlock_name] : std::views::reverse(locks)) {
    const Function lock = runtime.find(lock_name);
    const Function unlock = runtime.find(unlock_name);
    if (lock == nullptr || unlock == nullptr || pthread_atfork(lock, unlock, unlock) != 0) {
      std::ignore = std::fputs("a lock of the sanitizer is unguarded: a fork may hang\n", stderr);
    }
  }
}

}  // namespace
