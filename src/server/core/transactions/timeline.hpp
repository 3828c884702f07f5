#pragma once
#include <array>
#include <memory>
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
    if (blamed_) {
      if (blamed_->present.session != 0 && waited >= blamed_->longest) {
        blamed_->longest = waited;
        blamed_->worst = std::move(blamed_->present);
      }
      blamed_->present = {};
    }
    stage_ = stage;
    since_ = now;
    return waited;
  }

  // Of those that one wait is blamed on, the last counts.
  void blame(Obstacle obstacle) {
    if (!blamed_) blamed_ = std::make_unique<Blamed>();
    blamed_->present = std::move(obstacle);
  }

  [[nodiscard]] Stage stage() const { return stage_; }
  [[nodiscard]] Duration spent(Stage stage) const {
    return spent_[static_cast<std::size_t>(stage)];
  }
  // Who caused the longest wait. Null if nobody did.
  [[nodiscard]] const Obstacle* worst() const {
    return blamed_ && blamed_->worst.session != 0 ? &blamed_->worst : nullptr;
  }

 private:
  struct Blamed {
    Obstacle present;
    Obstacle worst;
    Duration longest{};
  };

  Stage stage_ = Stage::none;
  Time since_;
  std::array<Duration, stages> spent_{};
  std::unique_ptr<Blamed> blamed_;  // Most wait for nobody.
};

}  // namespace strake::core
