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

[[nodiscard]] int exit_code_of(const std::exception& error);
// Lists the codes, for --help.
[[nodiscard]] std::string describe_exit_codes();

}  // namespace strake::cli
