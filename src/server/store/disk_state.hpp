#pragma once

namespace strake {

// What the log's forces show of the disk.
struct DiskState {
  // It has few operations to spare, so writes are fewer and larger. Otherwise small ones keep out
  // of the log's way.
  bool slow = false;
  // Forces have just been held up, so other work should give way.
  bool stalling = false;
};

}  // namespace strake
