#pragma once
#include "rules/stage.hpp"
#include "sim/preemption.hpp"

namespace strake::sim {

// What a transaction reads next, or "failed" if it fails retryably.
inline std::string next_read(View& view, ObjectId id) {
  try {
    return get(view, id);
  } catch (const Error& error) {
    return error.retryable() ? "failed" : error.what();
  }
}

// For races between the server's threads. Only commits in progress keep pages from being retained.
class RaceStage : public PatientStage {
 protected:
  static constexpr Duration interruption = 40ms;

  explicit RaceStage(ServerOptions options = {}) : PatientStage(calm(std::move(options))) {}

  // Runs `script` for each latch that the server takes during its call of interrupt(), with a text
  // that no earlier run had. Background work shifts the count a little, so it goes round again.
  void at_every_latch(const std::function<void(const std::string& text)>& script) {
    for (int sweep = 0; sweep < 3; ++sweep) {
      chosen_ = 0;
      do {
        const std::string text = fmt::format("sweep {}, latch {}", sweep, ++chosen_);
        SCOPED_TRACE(text);
        script(text);
        if (HasFailure()) return;
        pass(2s);
      } while (taken_ >= chosen_);
      EXPECT_GT(chosen_, 4U);
    }
  }

  // Gives `start`'s result. Meanwhile one of the server's threads stops for an `interruption`.
  template <class Start>
  auto interrupt(Start start) {
    taken_ = 0;
    before_latch = [this] {
      const bool in_server = scheduler.current_task()->machine == &server.machine();
      if (in_server && ++taken_ == chosen_) pass(interruption);
    };
    const auto disarm = [](auto* hook) { *hook = nullptr; };
    const std::unique_ptr<decltype(before_latch), decltype(disarm)> armed(&before_latch);
    return start();
  }

  // Reads the objects often enough for the reader to keep them tracked through a change.
  static void favour(Actor& reader, std::initializer_list<ObjectId> ids) {
    for (int round = 0; round < 4; ++round) {
      for (const ObjectId id : ids) reader.read(id);
    }
  }

 private:
  static ServerOptions calm(ServerOptions options) {
    options.core.neighbourhood_unrest = 1ns;
    return options;
  }

  unsigned chosen_ = 0;
  unsigned taken_ = 0;
};

}  // namespace strake::sim
