#pragma once
#include <deque>

#include "store/state/checkpoints.hpp"
#include "store/store_copy.hpp"

namespace strake::storage {

// The bytes of a copy's last piece.
struct CopyEnding {
  Root root;
  LogPoint durable;  // Where the copied log ends.
};

// Reads a store's files while they change.
//
// 1. It goes over the page file in rounds, each of the slabs written since they were last read.
//    That holds nothing back, however long it takes.
// 2. Once the rounds stop getting shorter, it asks checkpoints to pause. The last round adds the
//    checkpoint's own files, and the durable log since.
// 3. Nothing that a checkpoint names is reused before the next one. So the last round is good if
//    there has been no next one by its end, and is otherwise done again.
class LiveCopy final : public CopySource {
 public:
  LiveCopy(Disk& disk, const Slabs& slabs, const Segments& segments, const Pipeline& pipeline,
           Checkpoints& checkpoints, std::uint64_t piece_bytes);

  [[nodiscard]] StorePiece next() override;

 private:
  // Still to be read. One with no bytes only makes its file.
  struct Stretch {
    std::string file;
    std::uint64_t file_size = 0;
    std::uint64_t from = 0;
    std::uint64_t to = 0;
    std::optional<Slabs::Written> slab;
  };

  void plan_round();
  // Says how many there are.
  std::size_t plan_slabs();
  void plan_last_round();
  [[nodiscard]] std::optional<StorePiece> read_piece();

  Disk& disk_;
  const Slabs& slabs_;
  const Segments& segments_;
  const Pipeline& pipeline_;
  Checkpoints& checkpoints_;
  const std::uint64_t piece_bytes_;

  std::deque<Stretch> stretches_;
  std::map<Slabs::Index, std::uint64_t> copied_;  // The last write that each copied slab had had.
  std::optional<std::size_t> slabs_in_round_;
  std::shared_ptr<void> pause_;
  std::optional<CopyEnding> ending_;  // During the last round.
};

}  // namespace strake::storage
