#pragma once
#include <strake/errors.hpp>

#include "store/disk/directory.hpp"

namespace strake {

// The folder is not a database, or cannot be made into one.
class WrongFolder : public Error {
 public:
  using Error::Error;
};

// The server has found that it must not go on serving.
class Halted : public Error {
 public:
  using Error::Error;
};

}  // namespace strake
