#pragma once
#include "bench/run/stage.hpp"

namespace strake::bench {

// The life of the process that runs this machine's design checks.
void run_checkers(Stage& stage);

struct Audit {
  std::uint64_t objects = 0;
  std::uint64_t unread_blocks = 0;  // The server failed to show them.
};

// Reads the top assemblies and every block that this machine's clients have edited, on fresh
// connections. Whatever is wrong goes on the scoreboard.
[[nodiscard]] Audit audit(Stage& stage, Target& target);

}  // namespace strake::bench
