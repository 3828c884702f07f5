#include "model/bucket.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace strake::tree {

KeyPrint print_of(Serial bucket, Key key) {
  return XXH3_64bits(key.data(), key.size()) << 32 | bucket;
}

}  // namespace strake::tree
