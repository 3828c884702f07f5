#pragma once
#include <stdexcept>

#include "core/parts.hpp"

namespace strake::core {

// A message that no correct client sends. It ends the session.
class Violation : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Takes in one message: its lease renewal, its disclosure, its answers and then its request.
void dispatch(Parts& core, Session& session, protocol::ClientMessage message, Time now);

// Runs every transaction that can go on, until none can.
void run_transactions(Parts& core, Time now);

}  // namespace strake::core
