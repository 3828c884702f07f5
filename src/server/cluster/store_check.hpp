#pragma once
#include "cluster/log_repairer.hpp"

namespace strake::cluster {

// Reads all of this member's store and mends it from the others, before theirs are given up.
class StoreCheck {
 public:
  StoreCheck(Parts& parts, Store& store, LogRepairer& log_repairer, std::uint64_t request);

  // Begins it, or goes on after a pause for the log's repair.
  void carry_on();
  // Likewise, and also a while after an error has ended it.
  void persist(Time now);
  [[nodiscard]] bool has_read_all() const { return verdict_ && retry_at_ == never; }
  [[nodiscard]] std::uint64_t request() const { return request_; }
  // Once it has ended: what is still wrong, or an empty text.
  [[nodiscard]] const std::optional<std::string>& verdict() const { return verdict_; }

 private:
  struct Step {
    std::optional<std::string> verdict;
    bool failed = false;
    std::optional<LogPoint> damage;
  };

  [[nodiscard]] static Step take_step(CopySource& source);
  void on_step(Step step, Time now);

  Parts& parts_;
  LogRepairer& log_repairer_;
  const std::uint64_t request_;
  const std::shared_ptr<CopySource> source_;
  const Jobs::Owner owner_ = Jobs::new_owner();
  bool reading_ = false;
  std::optional<LogPoint>
      damage_;  // The last that it found in the log, and how long that may last.
  Time mended_by_;
  Time retry_at_ = never;
  std::optional<std::string> verdict_;
};

}  // namespace strake::cluster
