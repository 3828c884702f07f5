#pragma once
#include <map>
#include <set>

#include "sim/world.hpp"

namespace strake::sim {

// A program that keeps a copy of the database's objects by a recipe of docs/trail.md. It is often
// stopped and started, and keeps only its copy and its position.
class Mirror {
 public:
  using Objects = std::map<ObjectId, std::string>;
  using Changes = std::set<std::pair<CommitNumber, ObjectId>>;

  // What it was told between two positions, with no call to read everything again.
  struct Stretch {
    TrailPosition from;
    TrailPosition to;
    std::set<ObjectId> known;  // All that it had at `from`.
    Changes told{};
  };

  struct Habits {
    bool watches = false;  // Otherwise it calls `commits`.
    bool prefers_standby = false;
    Duration longest_pause{};
  };

  Mirror(World& world, const std::string& name, Habits habits)
      : world_(world), station_(world.add_workstation(name)), habits_(habits) {}

  [[nodiscard]] Machine& machine() const { return station_.machine; }
  // It bears with any error, and then disconnects.
  void follow_while(const std::function<bool()>& goes_on);
  // Then compares its copy with the database. No fault may be in force, and nobody may write.
  void catch_up(Database& witness);

  std::vector<Stretch> stretches;
  unsigned forced_rereads = 0;  // Those of a watch that began at no position do not count.
  std::vector<std::string> complaints;

 private:
  void step();
  void list_commits();
  void listen();
  void begin_again();
  void read_everything(const TrailPosition& position);
  void take(const std::vector<Change>& changes, const TrailPosition& position);
  [[nodiscard]] Objects scan(Database& database) const;
  void pause();
  void stop();

  World& world_;
  Dice& dice_ = world_.scheduler().dice();
  Workstation& station_;
  const Habits habits_;
  std::optional<Database> database_;
  std::optional<Watch> watch_;
  bool watch_is_plain_ = false;
  std::vector<FileId> files_;  // That it watches. With none, it copies all.
  TrailPosition position_;
  Objects objects_;
  bool hurries_ = false;
};

}  // namespace strake::sim
