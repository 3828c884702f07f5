#pragma once
#include <memory>

#include "base/time.hpp"

namespace strake::cli {

// Ends the process at a deadline, whatever its other threads are waiting for. The deadline stands
// after this object has gone. Any thread may call it.
class ExitDeadline {
 public:
  ExitDeadline();
  // Exits with `code` after `span`, or sooner if an earlier call said so. First it prints `words`,
  // if standard error has room for them.
  void set(Duration span, int code, const char* words = "") const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace strake::cli
