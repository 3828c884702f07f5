#pragma once
#include <strake/errors.hpp>

namespace strake::server {

// The port is taken, or the address is not this machine's.
class CannotListen : public Error {
 public:
  using Error::Error;
};

}  // namespace strake::server
