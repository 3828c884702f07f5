#pragma once
#include <map>

#include "sim/scrubbing.hpp"
#include "sim/seeds/crew.hpp"

namespace strake::sim {

// A program that keeps long views of a file of its own, mostly of revisions, through the run's
// faults and through breaks and interruptions of its own. It steps its scans again after any error.
// It knows what each call must give. Complaints go to the crew's history.
class Surveyor {
 public:
  Surveyor(World& world, Crew& crew) : world_(world), crew_(crew) {}

  // Writes the file and its revisions, so no fault may be in force. It then reads for as long as
  // the crew has work.
  void start();
  void await_end();

 private:
  using Objects = std::map<ObjectId, std::string>;
  struct State {
    std::optional<Revision> revision;  // Otherwise it is the present.
    Objects objects;
  };
  struct Visit;

  void write_states(Database& database);
  void visit(Database& database);
  void act(Database& database, Visit& visit);
  void read(Visit& visit, ObjectId id);
  void read_range(Visit& visit);
  void step_scan(Visit& visit);
  void compare(Visit& visit);
  void disturb();
  [[nodiscard]] ObjectId any_object();
  void complain(const Visit& visit, std::string_view what);

  World& world_;
  Crew& crew_;
  Dice& dice_ = world_.scheduler().dice();
  Workstation* station_ = nullptr;
  std::optional<Scrubbing> scrubbing_;
  FileId file_{};
  std::vector<ObjectId> ids_;  // All that any state has.
  std::vector<State> states_;  // Oldest first.
  bool running_ = false;
};

}  // namespace strake::sim
