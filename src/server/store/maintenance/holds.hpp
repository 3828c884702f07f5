#pragma once
#include <atomic>
#include <memory>

#include "store/log/segments.hpp"

namespace strake::storage {

// What a member's store keeps for the others: log that they lack, and the checkpoint of which a
// copy is being finished. Both give way to a disk that is short of room. Thread-safe, but begin()
// and sift() count as changes to the log's set of files.
class Holds {
 public:
  Holds(Disk& disk, Segments& segments, std::uint64_t most_log_bytes)
      : disk_(disk), segments_(segments), most_log_bytes_(most_log_bytes) {}

  // Until this call it holds nothing. It takes over the old log that is still on the disk.
  void begin();
  // Takes segments that recovery no longer needs, and gives those that are not held.
  [[nodiscard]] std::vector<Segments::Index> sift(const std::vector<Segments::Index>& retired,
                                                  bool out_of_room);

  void hold_log_from(std::uint64_t address) { wanted_from_ = address; }
  // Something waits for room, so some of the oldest log should go.
  void give_way() { in_the_way_ = true; }
  // No file from this address on has been reused.
  [[nodiscard]] std::uint64_t log_begin() const { return first_ * segments_.size(); }
  [[nodiscard]] std::uint64_t log_bytes() const {
    return begun_ ? excess(segments_.begin(), log_begin()) : 0;
  }

  // For as long as the result lives, which may be longer than the store.
  [[nodiscard]] std::shared_ptr<void> pause_checkpoints() const { return pauses_; }
  [[nodiscard]] bool checkpoints_paused() const { return pauses_.use_count() > 1; }

 private:
  Disk& disk_;
  Segments& segments_;
  const std::uint64_t most_log_bytes_;
  bool begun_ = false;
  std::atomic<Segments::Index> first_ = 0;
  std::atomic<std::uint64_t> wanted_from_ = 0;
  std::atomic<bool> in_the_way_ = false;
  const std::shared_ptr<void> pauses_ = std::make_shared<bool>();
};

}  // namespace strake::storage
