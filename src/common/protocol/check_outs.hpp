#pragma once
#include <chrono>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "protocol/page_objects.hpp"

// The messages about check-outs.
namespace strake::protocol {

// Both lists ascend, and no page is listed in vain.
struct Subjects {
  std::vector<PageObjects> objects;
  std::vector<FileId> files;

  [[nodiscard]] bool empty() const { return objects.empty() && files.empty(); }
};

// Takes all of them for the session's account, or none.
struct CheckOut {
  std::string label;
  Subjects subjects;
};

// Gives up whichever of them the session's account has.
struct CheckIn {
  Subjects subjects;
};

// From an administrator.
struct BreakCheckOut {
  std::uint64_t number = 0;
  bool forget = false;  // Its account is not to be told.
};

// Answered by Done once it is durable. To repeat one changes nothing.
struct ChangeCheckOuts {
  using Change = std::variant<CheckOut, CheckIn, BreakCheckOut>;

  std::uint64_t sequence = 0;  // Of a TransactionId. It is refused once that has been asked about.
  Change change;
};

struct ListCheckOuts {};  // Answered by CheckOuts.

// Update `key` drops the file, so it fails if that is checked out. Answered by Done.
struct DropFile {
  std::uint64_t key = 0;
  FileId file{};
};

struct CheckedOut {
  std::uint64_t number = 0;
  std::string account;
  std::string label;
  std::chrono::system_clock::time_point since;
  std::optional<std::string> broken_by;
  Subjects subjects;
};

struct CheckOuts {
  std::vector<CheckedOut> all;  // Oldest first.
};

}  // namespace strake::protocol
