#pragma once
#include <filesystem>
#include <functional>
#include <string>

#include <strake/errors.hpp>

namespace strake::dump {

// A line of a dump cannot be loaded.
class BadDump : public Error {
 public:
  using Error::Error;
};

struct Loaded {
  std::uint64_t objects = 0;
  std::uint64_t losses = 0;  // That the dump tells of.
};

// Makes a database with new keys in a new or empty folder, from the dump that `read` gives a block
// at a time until it gives nothing. Leaves nothing behind if it
// throws: BadDump names `source` and the line.
Loaded load_dump(const std::function<std::string_view()>& read, const std::string& source,
                 const std::filesystem::path& folder);

}  // namespace strake::dump
