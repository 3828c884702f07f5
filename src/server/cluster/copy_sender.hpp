#pragma once
#include <deque>

#include "cluster/catch_up_pace.hpp"
#include "cluster/parts.hpp"

namespace strake::cluster {

// One attempt to copy the primary's store to another member. It keeps each piece until that has
// been written, so a broken link costs only those in flight.
class CopySender {
 public:
  // `stream` is as in Copy.
  CopySender(Parts& parts, Store& store, CatchUpPace& pace, Name to, std::uint64_t stream,
             Time now);

  void on_ack(const CopyAck& ack, Time now);
  // Sends and reads as far as the pace and the window allow.
  void pump(Time now);
  void heartbeat() { send(next_, std::nullopt); }
  // Complete, refused or unanswered.
  [[nodiscard]] bool over(Time now) const;

 private:
  void take(StorePiece piece);
  void send(std::uint64_t number, std::optional<StorePiece> piece);

  Parts& parts_;
  Store& store_;
  CatchUpPace& pace_;
  const Name to_;
  const std::uint64_t id_;
  const std::uint64_t stream_;
  const std::shared_ptr<CopySource> source_;
  const Jobs::Owner owner_ = Jobs::new_owner();
  Time heard_;
  std::deque<StorePiece> unwritten_;
  std::uint64_t unwritten_bytes_ = 0;
  std::uint64_t written_ = 0;  // The number of the first of those.
  std::uint64_t next_ = 0;     // To send.
  bool reading_ = false;
  bool read_all_ = false;
  bool refused_ = false;
};

}  // namespace strake::cluster
