#pragma once
#include <strake/errors.hpp>

namespace strake {

// Opens a store for a member of a cluster. See store/replica/replica.hpp.
struct AsMember {
  // The member has durably recorded that its disk may lack commits that it once had. So a copied
  // folder, or a log that has lost its end, is taken as it is.
  bool in_doubt = false;
};

// The store would open only `in_doubt`. Nothing has been changed.
class DoubtfulDisk : public Error {
 public:
  using Error::Error;
};

}  // namespace strake
