#pragma once
#include "model/object_set.hpp"

namespace strake::protocol {

struct PageObjects {
  PageId page = 0;
  ObjectSet objects;
};

}  // namespace strake::protocol
