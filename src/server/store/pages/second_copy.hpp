#pragma once
#include "store/pages/page_file.hpp"

namespace strake::storage {

// No save can be judged without `check_out_page`, so its stored image has a copy in `state`. That
// counts only for the very image that it names, and so may be missing, old or torn. Any thread may
// read, and one at a time may write.
class SecondCopy {
 public:
  SecondCopy(Disk& disk, const Identity& identity) : disk_(disk), seed_(identity.salt) {}

  [[nodiscard]] std::optional<Page> read(const ImageAddress& address) const;
  // Says whether there was room.
  [[nodiscard]] bool write(const Image& image);

 private:
  Disk& disk_;
  const std::uint64_t seed_;
};

}  // namespace strake::storage
