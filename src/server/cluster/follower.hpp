#pragma once
#include <deque>

#include "cluster/parts.hpp"

namespace strake::cluster {

// A standby's end of the log of one term's primary.
//
// 1. Groups count only in the current stream, and only in order. After a loss it draws another.
// 2. It acknowledges only what it has forced and knows to be on this primary's log.
class Follower {
 public:
  Follower(Parts& parts, OpenStore open, Name primary);

  void on_append(Append append);
  void on_forced();
  // Offers the store what it had no room for.
  void retry();
  // Takes note of a point that the primary knows to be durable, and says whether this log has it.
  bool reaches(LogPoint durable);
  void restart();

  [[nodiscard]] std::uint64_t stream() const { return stream_; }
  // Whether it has forced the whole log that the primary had when a stream began.
  [[nodiscard]] bool has_whole_log() const { return whole_ && forced().address >= *whole_; }
  [[nodiscard]] Trouble trouble() const { return trouble_; }

 private:
  void take_inbox();
  [[nodiscard]] LogPoint forced() const;
  void acknowledge();

  Parts& parts_;
  OpenStore open_;
  const Name primary_;
  Time answered_ = Time::min();
  LogPoint durable_;
  Trouble trouble_ = Trouble::none;

  std::uint64_t stream_ = 0;
  LogPoint start_;
  Lineage lineage_;
  std::optional<std::uint64_t> whole_;  // Once the primary has taken up the stream.
  std::uint64_t received_ = 0;
  std::deque<Buffer> inbox_;
  std::uint64_t taken_ = 0;
  LogPoint shared_;
};

}  // namespace strake::cluster
