#pragma once
#include <fmt/format.h>

#include "model/grant_events.hpp"
#include "rules/stage.hpp"
#include "store/state/page_owners.hpp"

namespace strake::sim {

// A Stage with a limited account, which has no right at first.
class LimitedStage : public Stage {
 protected:
  static constexpr const char* account = "limited";

  explicit LimitedStage(ServerOptions options = {.store = {}}) : Stage(std::move(options)) {}

  [[nodiscard]] static client::Settings limited(std::string name = account) {
    return {.account = std::move(name), .cache_bytes = limits::mib, .timeout = 60s};
  }
  [[nodiscard]] FileId file_of(ObjectId id) {
    return server.store().owners().file_of(page_of(id)).value();
  }
  [[nodiscard]] Grant on_file_of(ObjectId id, Right right, std::string who = account) {
    return {std::move(who), {Resource::Kind::file, fmt::underlying(file_of(id))}, right};
  }
  void start_change(const GrantChange& change) {
    const NotedGrantChange noted{change, {.event = event_of(change, "a file")}};
    server.change_accounts({.revision = ++asked_, .change = noted}, [this](Admission admission) {
      done_ += admission == Admission::granted ? 1 : 0;
    });
  }
  // These return once the change is durable, and clients have heard of it.
  void change(const GrantChange& change) {
    start_change(change);
    ASSERT_TRUE(scheduler.wait_until([&] { return done_ == asked_; }, 10s));
    pass(moment);
  }
  void grant(Right right, ObjectId id) { change(GrantGiven{on_file_of(id, right)}); }
  void ungrant(Right right, ObjectId id) { change(GrantTaken{on_file_of(id, right)}); }

  Actor sub{world, "sub", limited()};

 private:
  std::uint64_t asked_ = 0;
  std::uint64_t done_ = 0;
};

}  // namespace strake::sim
