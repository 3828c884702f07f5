#pragma once
#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include <strake/ids.hpp>

namespace strake {

// Names one check-out to any connection, so keep it with the draft. It is never zero.
using CheckOutNumber = std::uint64_t;

// What one call of Database::check_out took. It is a plain value: the check-out itself is on the
// server.
struct CheckOut {
  struct File {
    FileId id{};
    std::string name{};  // Empty if the file has been dropped.

    bool operator==(const File&) const = default;
  };

  CheckOutNumber number = 0;
  std::string account{};
  std::string label{};
  std::chrono::system_clock::time_point since{};  // By the server's clock.
  std::vector<ObjectId> objects{};                // Ascending, as are the files.
  std::vector<File> files{};
  // The administrator who broke it. It then keeps nobody out, and its own account's writes to it
  // throw ClaimLost until that checks it in.
  std::optional<std::string> broken_by{};

  bool operator==(const CheckOut&) const = default;
};

}  // namespace strake
