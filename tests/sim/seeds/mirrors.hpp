#pragma once
#include <deque>

#include "sim/seeds/crew.hpp"
#include "sim/seeds/mirror.hpp"

namespace strake::sim {

// The programs that follow the trail in a run, and their checker. It does nothing unless the plan
// has some. Complaints go to the crew's history.
class Mirrors {
 public:
  Mirrors(World& world, Crew& crew, const Plan& plan) : world_(world), crew_(crew), plan_(plan) {}

  // They follow for as long as the crew has work.
  void start();
  void await_end();
  // Each must catch up, and have been told of just what the crew recorded.
  void audit(Database& database, bool may_have_gaps);
  // While they follow some more edits, it calls `keep_disk`, and later `go_back`. That must serve
  // the kept disk in a new history. The crew's history says nothing of the database afterwards.
  void audit_a_restore(Database& database, const Action& keep_disk, const Action& go_back);

 private:
  void follow_while(const std::function<bool()>& goes_on);
  [[nodiscard]] std::vector<ObjectId> make_parts(Database& database);
  void edit_for_a_while(Database& database, const std::vector<ObjectId>& parts);
  void catch_up(Database& database, const char* when);
  void complain(std::string text);

  World& world_;
  Crew& crew_;
  const Plan& plan_;
  std::deque<Mirror> mirrors_;
  unsigned running_ = 0;
};

}  // namespace strake::sim
