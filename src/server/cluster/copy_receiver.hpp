#pragma once
#include "cluster/parts.hpp"

namespace strake::cluster {

// Replaces whatever is on a member's disk with the pieces of one copy.
class CopyReceiver {
 public:
  enum class Stage : std::uint8_t { writing, failed, complete };

  CopyReceiver(Parts& parts, Disk& disk, Name from, std::uint64_t id);

  void on_copy(Copy copy);
  // Only while the store is closed and no job is running.
  void write();

  [[nodiscard]] std::uint64_t id() const { return id_; }
  [[nodiscard]] Stage stage() const { return stage_; }
  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }

 private:
  void acknowledge(bool missed);

  Parts& parts_;
  const Name from_;
  const std::uint64_t id_;
  const std::shared_ptr<CopySink> sink_;
  const Jobs::Owner owner_ = Jobs::new_owner();
  Stage stage_ = Stage::writing;
  bool cleared_ = false;
  std::vector<StorePiece> inbox_;
  std::uint64_t received_ = 0;
  std::uint64_t written_ = 0;
  std::uint64_t bytes_ = 0;
};

}  // namespace strake::cluster
