#pragma once
#include <string_view>
#include <vector>

#include "bench/run/stage.hpp"

namespace strake::bench {

// A kind of server that can be loaded and run against, chosen by how its URL begins.
struct System {
  std::string_view scheme;
  // Called once for a run, before it forks.
  std::function<OpenTarget(Model model)> opener;
  // Returns false if the model was there already.
  std::function<bool(const std::string& url, Model model, Shape shape, std::size_t connections)>
      load;
};

enum ExitCode : std::uint8_t {
  all_right = 0,
  wrong_answer = 1,
  bad_usage = 2,
  could_not_finish = 3,  // No wrong answer was seen, but not everything could be checked.
};

// The whole program. It knows Strake and the floor, and any `others`.
[[nodiscard]] int run_command(int argc, char** argv, std::vector<System> others = {});

}  // namespace strake::bench
