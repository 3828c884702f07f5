#pragma once
#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include <strake/ids.hpp>

namespace strake {

// What one call of Database::check_out took, less what has been checked in since. It is a plain
// value: the check-out itself is on the server.
struct CheckOut {
  std::uint64_t number = 0;  // For an administrator to break it by.
  std::string account{};
  std::string label{};
  std::chrono::system_clock::time_point since{};  // By the server's clock.
  std::vector<ObjectId> objects{};                // Ascending, as are the files.
  std::vector<FileId> files{};
  // The administrator who broke it. It then keeps nobody out, and its own account's writes to it
  // throw ClaimLost until that checks it in.
  std::optional<std::string> broken_by{};

  bool operator==(const CheckOut&) const = default;
};

}  // namespace strake
