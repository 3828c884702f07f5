#pragma once
#include "sim/copy_checker.hpp"
#include "sim/lock_checker.hpp"

namespace strake::sim {

// The checkers that follow the messages of one run of the server.
struct Checkers {
  template <class Message>
  void on_message(core::SessionId session, const Message& message) {
    locks.on_message(session, message);
    copies.on_message(session, message);
  }

  LockChecker locks;
  CopyChecker copies;
};

}  // namespace strake::sim
