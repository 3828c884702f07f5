#pragma once
#include "cluster/parts.hpp"

namespace strake::cluster {

// Asks one other member for a copy of its store, and replaces whatever is on this disk with that.
// It has nothing to do with terms, so it outlasts a failover.
class CopyReceiver {
 public:
  enum class Stage : std::uint8_t {
    asking,
    writing,  // The sender has checked its store, and this disk seems to have the room.
    complete,
    failed,
    no_room,
  };

  CopyReceiver(Parts& parts, Disk& disk, Name from, Time now);

  void heartbeat(Time now);
  void on_copy(const Name& from, Copy copy, Time now);
  // Only while the store is closed and no job is running.
  void write();

  [[nodiscard]] const Name& from() const { return from_; }
  [[nodiscard]] Stage stage() const { return stage_; }
  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }

 private:
  void check_room(std::uint64_t page_bytes);
  void ask(bool missed);

  Parts& parts_;
  const Name from_;
  const std::uint64_t request_;
  const std::shared_ptr<CopySink> sink_;
  const Jobs::Owner owner_ = Jobs::new_owner();
  Stage stage_ = Stage::asking;
  Time heard_;
  std::uint64_t sending_ = 0;  // Of its first piece.
  bool cleared_ = false;
  std::vector<StorePiece> inbox_;
  std::uint64_t received_ = 0;
  std::uint64_t written_ = 0;
  std::uint64_t bytes_ = 0;
};

}  // namespace strake::cluster
