#pragma once
#include "history/workload/worker.hpp"
#include "sim/memory_keeper.hpp"
#include "sim/seeds/plan.hpp"

namespace strake::sim {

// The client processes of a run, and the history that they record.
class Crew {
 public:
  Crew(World& world, const Plan& plan) : world_(world), plan_(plan), left_(plan.transactions) {}

  // Starts a process whose threads run random transactions until the plan's are used up.
  void hire();
  // Starts one that runs `job` instead. That must return soon once there is no more work.
  void hire(std::function<void(Workstation&)> job);
  void kill(Workstation& station);
  [[nodiscard]] const std::vector<Workstation*>& living() const { return living_; }
  [[nodiscard]] bool has_work() const { return left_ > 0; }

  // Faults have stopped. Once their effects must have passed, every thread makes some edits, all
  // of which must commit, and then its process exits. False if one hangs.
  [[nodiscard]] bool finish();

  // Null if the work is over first.
  [[nodiscard]] std::shared_ptr<Database> connect(Workstation& station,
                                                  const client::Settings& settings);

  // A frozen server frees nothing, so its clients' silences end as it freezes, and what begins
  // then is forgotten as it thaws.
  void end_silences();
  void forget_silences();
  [[nodiscard]] history::Surroundings surroundings(Workstation& station);
  [[nodiscard]] history::Grapevine& grapevine() { return grapevine_; }
  [[nodiscard]] history::History& history() { return history_; }
  // One for all processes, so that each finds the cache of whichever ended last.
  const std::shared_ptr<MemoryKeeper> keeper = std::make_shared<MemoryKeeper>();

 private:
  void run_process(Workstation& station);
  void run_thread(Workstation& station, Database& database, Database* reader, Duration timeout);
  void end_silence(history::Process process);

  World& world_;
  const Plan& plan_;
  history::History history_;
  history::Grapevine grapevine_;
  std::vector<Workstation*> living_;
  std::map<history::Process, Duration> last_heard_;
  unsigned left_;
  unsigned busy_ = 0;     // Living threads that may still run a random transaction.
  unsigned running_ = 0;  // Living processes and threads.
  Signal calm_{world_.scheduler()};
  bool is_calm_ = false;
};

}  // namespace strake::sim
