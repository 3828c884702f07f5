#pragma once
#include <deque>

#include "store/replica/source_check.hpp"
#include "store/replica/store_copy.hpp"

namespace strake::storage {

// Reads a store's files while they change.
//
// 1. It goes over the page file and the trail in rounds, each of what was written since the last.
//    That holds nothing back, however long it takes.
// 2. Once the rounds stop getting shorter, it asks checkpoints to pause. The last round adds the
//    checkpoint's own files.
// 3. Nothing that a checkpoint names is reused before the next one. So the last round is good if
//    there has been no next one by its end, and is otherwise done again.
// 4. The log since that checkpoint comes last. It is held for the receiver, so checkpoints can go
//    on. If it is reused all the same, the last round is done again, and its pause covers the log.
class LiveCopy final : public CopySource {
 public:
  LiveCopy(const StoreParts& parts, std::uint64_t piece_bytes)
      : parts_(parts), piece_bytes_(round_up(piece_bytes)) {}

  [[nodiscard]] bool check_some() override { return check_.step(); }
  [[nodiscard]] bool pages_are_sound() const override { return check_.pages_are_sound(); }
  [[nodiscard]] std::string unmended() const override { return check_.unmended(); }
  [[nodiscard]] const std::vector<PageVersion>& unsettled_aside() const override {
    return check_.unsettled_aside();
  }
  [[nodiscard]] StorePiece next() override;

 private:
  enum class Phase : std::uint8_t { rounds, last_round, log };
  // Still to be read. One with no bytes only makes its file.
  struct Stretch {
    std::string file;
    std::uint64_t file_size = 0;
    std::uint64_t from = 0;
    std::uint64_t to = 0;
    std::optional<std::uint64_t> last_write;  // Of a slab.
  };

  void plan_round();
  // Says how many there are.
  std::size_t plan_slabs();
  void plan_trail();
  void plan_last_round();
  void plan_log();
  [[nodiscard]] bool spoilt() const;
  [[nodiscard]] std::optional<StorePiece> read_piece();

  const StoreParts& parts_;
  const std::uint64_t piece_bytes_;
  SourceCheck check_{parts_, 16 * piece_bytes_};

  Phase phase_ = Phase::rounds;
  std::deque<Stretch> stretches_;
  std::map<Slabs::Index, std::uint64_t> copied_;  // The last write that each copied slab had had.
  std::map<std::string, std::uint64_t> trail_copied_;  // The bytes of each volume.
  std::optional<std::size_t> slabs_in_round_;
  std::shared_ptr<void> pause_;
  bool pause_for_log_ = false;
  Root root_;  // From the last round on.
};

}  // namespace strake::storage
