#pragma once
#include <cstddef>

#include <strake/ids.hpp>

namespace strake {

// An account that has a view of a state. Accounts are numbered from 1.
struct ViewHolder {
  CommitNumber state = 0;
  std::size_t account = 0;
};

}  // namespace strake
