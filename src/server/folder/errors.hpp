#pragma once
#include <strake/errors.hpp>

namespace strake {

// The folder is not a database, or cannot be made into one.
class WrongFolder : public Error {
 public:
  using Error::Error;
};

// Another server is running on the folder.
class FolderInUse : public Error {
 public:
  using Error::Error;
};

// The folder is a copy, and nobody has said whether it is the current one.
class CopiedFolder : public Error {
 public:
  using Error::Error;
};

// The server has found that it must not go on serving.
class Halted : public Error {
 public:
  using Error::Error;
};

}  // namespace strake
