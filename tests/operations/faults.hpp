#pragma once
#include <cstdlib>

#include "support/process.hpp"

namespace strake::test {

// Switches for the programs that run under wrapper():
//
//   bad-sector     The byte at 1 MiB of an archive's file cannot be read.
//   sector-at      That byte is at this offset instead.
//   slow-sector    That read takes 2 s to fail.
//   held-sector    That read waits.
//   sector-unread  Turns itself off when that read is tried.
//   bad-start      The first byte of the file with this inode cannot be read.
//   stall          The forces of an archive's file, and of its tail, wait.
//   failed-force   The file's next force fails. Turns itself off.
//   failed-tail    The same for the tail.
//   no-tail        There is no room to make a tail, so each commit forces the file.
//   unwritten      Turns itself off when, after a failed force, the file is written at this offset
//                  or before.
//   vanish         The next lookup of it finds nothing. Turns itself off.
//   failed-rename  The next rename takes effect, and fails. Turns itself off.
//   no-removal     A removal fails if its path has a folder.
//   list-stays     The removal of a new folder's `unfinished` fails.
//   clock          The time of day is ahead by this many seconds.
//   dies-at-manifest  The program ends at its first write to a backup's manifest, as if killed.
class Faults {
 public:
  [[nodiscard]] Command wrapper() const {
    const auto prepend = [](const std::string& variable, const char* item) {
      const char* rest = std::getenv(variable.c_str());  // NOLINT(concurrency-mt-unsafe)
      return variable + '=' + item + ':' + (rest != nullptr ? rest : "");
    };
    return {"env", prepend("LD_PRELOAD", STRAKE_FAULTS),
            "STRAKE_TEST_FAULTS=" + folder_.path().string(),
            prepend("ASAN_OPTIONS", "verify_asan_link_order=0")};
  }

  void turn_on(const char* fault, std::int64_t value = 1) const {
    std::filesystem::create_symlink(std::to_string(value), folder_.path() / fault);
  }
  void turn_off(const char* fault) const { std::filesystem::remove(folder_.path() / fault); }
  [[nodiscard]] bool is_on(const char* fault) const { return is_symlink(folder_.path() / fault); }

 private:
  TempFolder folder_;
};

}  // namespace strake::test
