#include "model/bucket.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace strake::tree {

Serial bucket_serial(PageId root, Key key) {
  const auto hash = static_cast<Serial>(XXH3_64bits_withSeed(key.data(), key.size(), root));
  return std::max(hash, first_bucket_serial);
}

KeyPrint print_of(Serial bucket, Key key) {
  return XXH3_64bits(key.data(), key.size()) << 32 | bucket;
}

Serial witness_serial(Key key) {
  return std::max(static_cast<Serial>(print_of(0, key) >> 32), first_bucket_serial);
}

}  // namespace strake::tree
