#pragma once
#include <array>
#include <string>

#include "core/sessions/session.hpp"

namespace strake::core {

// Where an update transaction's time at the server has gone, and whom it has waited for.
class Timeline {
 public:
  enum class Stage : std::uint8_t {
    locks,      // Other transactions hold what it needs.
    callbacks,  // Other clients have yet to give up their cached copies.
    room,       // The store or the server's memory cannot take its redo yet.
    log,        // Its redo is being made durable and visible.
    none,
  };
  static constexpr std::size_t stages = static_cast<std::size_t>(Stage::none);

  struct Obstacle {
    SessionId session = 0;
    std::string label;  // Of its transaction, if that has one.
  };

  // Gives the length of the wait that this ends.
  Duration enter(Stage stage, Time now) {
    if (stage == stage_) return {};
    const Duration waited = stage_ == Stage::none ? Duration() : now - since_;
    if (stage_ != Stage::none) spent_[static_cast<std::size_t>(stage_)] += waited;
    if (present_.session != 0 && waited >= longest_) {
      longest_ = waited;
      worst_ = std::move(present_);
    }
    present_ = {};
    stage_ = stage;
    since_ = now;
    return waited;
  }

  // Of those that one wait is blamed on, the last counts.
  void blame(Obstacle obstacle) { present_ = std::move(obstacle); }

  [[nodiscard]] Stage stage() const { return stage_; }
  [[nodiscard]] Duration spent(Stage stage) const {
    return spent_[static_cast<std::size_t>(stage)];
  }
  // Who caused the longest wait. Its session is zero if nobody did.
  [[nodiscard]] const Obstacle& worst() const { return worst_; }

 private:
  Stage stage_ = Stage::none;
  Time since_;
  std::array<Duration, stages> spent_{};
  Obstacle present_;
  Obstacle worst_;
  Duration longest_{};
};

}  // namespace strake::core
