#pragma once
#include <functional>
#include <map>

#include "base/time.hpp"

namespace strake::core {

// What must wait for a lease to run out.
class Agenda {
 public:
  // Runs `action` at `time`, or at once if that has come.
  void at(Time time, Time now, std::function<void()> action) {
    if (time <= now) return action();
    actions_.emplace(time, std::move(action));
  }

  void on_timer(Time now) {
    while (next_timer() <= now) actions_.extract(actions_.begin()).mapped()();
  }
  [[nodiscard]] Time next_timer() const {
    return actions_.empty() ? never : actions_.begin()->first;
  }

 private:
  std::multimap<Time, std::function<void()>> actions_;
};

}  // namespace strake::core
