#pragma once
#include <exception>
#include <string>

#include <strake/errors.hpp>

namespace strake::cli {

// A file or stream that the command was given cannot be read or written.
class StreamError : public Error {
 public:
  using Error::Error;
};

// The command has done part of its work, or may have, and that part stands.
class Incomplete : public Error {
 public:
  using Error::Error;
};

// Call while handling what has stopped a command that may have committed earlier steps. It throws
// that again, or Incomplete if its exit code, or a verdict on its id, would deny those steps.
[[noreturn]] void stop_midway(std::string_view what_stands);

[[nodiscard]] int exit_code_of(const std::exception& error);
// Lists the codes, for --help.
[[nodiscard]] std::string describe_exit_codes();

}  // namespace strake::cli
