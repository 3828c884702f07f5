#pragma once
#include <deque>

#include "cluster/page_repairer.hpp"

namespace strake::cluster {

// One attempt to copy this member's store to another, once it has checked that the copy is whole.
// It keeps each piece until that has been written, so a broken link costs only those in flight.
class CopySender {
 public:
  // `on_damage` is told where its own log fails the check.
  CopySender(Parts& parts, Store& store, const PageRepairer& repairer, Name to,
             std::uint64_t request, std::function<void(LogPoint)> on_damage, Time now);

  void on_wanted(const CopyWanted& wanted, Time now);
  // Sends and reads as far as the pace and the window allow.
  void pump(Time now);
  void heartbeat() { send(next_, std::nullopt); }
  // Complete or unanswered.
  [[nodiscard]] bool over(Time now) const;
  [[nodiscard]] std::uint64_t request() const { return request_; }

 private:
  // What one job came to.
  struct Read {
    bool checked = false;
    std::optional<StorePiece> piece;
    std::string failure;
    std::optional<LogPoint> damage;
  };

  [[nodiscard]] static Read read(CopySource& source, bool checked);
  void on_read(Read read, Time now);
  [[nodiscard]] bool would_spread_damage(Time now) const;
  [[nodiscard]] bool might_destroy_a_page(Time now) const;
  [[nodiscard]] bool others_can_serve(Time now) const;
  void take(StorePiece piece);
  void send(std::uint64_t number, std::optional<StorePiece> piece);

  Parts& parts_;
  const PageRepairer& repairer_;
  const Name to_;
  const std::uint64_t request_;
  const std::uint64_t sending_;
  const std::function<void(LogPoint)> on_damage_;
  std::shared_ptr<CopySource> source_;  // Null once it has failed.
  const Jobs::Owner owner_ = Jobs::new_owner();
  Time heard_;
  const Time began_ = heard_;
  std::optional<Time> held_until_;  // While it would spread damage.
  std::deque<StorePiece> unwritten_;
  std::uint64_t unwritten_bytes_ = 0;
  std::uint64_t written_ = 0;  // The number of the first of those.
  std::uint64_t next_ = 0;     // To send.
  bool reading_ = false;
  bool checked_ = false;
  bool read_all_ = false;
};

}  // namespace strake::cluster
