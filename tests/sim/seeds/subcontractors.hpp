#pragma once
#include "sim/lock_checker.hpp"
#include "sim/seeds/crew.hpp"
#include "sim/seeds/rights_record.hpp"

namespace strake::sim {

// Limited accounts that work beside the crew and under its faults, and an administrator who keeps
// changing their rights. What they read and write goes into the crew's history. It also checks:
//
// 1. No message tells an account of a page that it has had no right to since its session opened.
// 2. An update that commits has had a lock at the server on all that it has read.
// 3. A transaction is denied nothing that was granted before it began, and is not served what was
//    taken away before that.
class Subcontractors {
 public:
  // The server that takes changes to the accounts, if there is one just now.
  using FindPrimary = std::function<ServerProcess*()>;

  // `options` are for servers that are yet to start.
  Subcontractors(World& world, Crew& crew, const Plan& plan, ServerOptions& options,
                 FindPrimary find_primary);
  Subcontractors(const Subcontractors&) = delete;
  Subcontractors& operator=(const Subcontractors&) = delete;
  ~Subcontractors() = default;

  // They work for as long as the crew has work. The database must have been populated.
  void start();

 private:
  class Hand;

  void complain(std::string text);
  void administer(Workstation& station);
  void learn_files(Workstation& station);
  [[nodiscard]] GrantChange any_change();
  // Repeats it until it has returned, or the work is over.
  void carry_out(const GrantChange& change);
  [[nodiscard]] bool try_once(ServerProcess& primary, const GrantChange& change);
  void run_process(Workstation& station, const std::string& account);

  World& world_;
  Crew& crew_;
  const Plan& plan_;
  const FindPrimary find_primary_;
  Scheduler& scheduler_ = world_.scheduler();
  Dice& dice_ = scheduler_.dice();
  std::vector<std::string> accounts_;
  Resource layouts_file_;
  std::vector<Resource> resources_;
  std::optional<Resource> index_;  // It comes and goes. This is the last that anybody has seen.
  RightsRecord record_;
  std::uint64_t revision_ = 0;
  std::optional<Grant> wanted_;  // Somebody is about to need it, or has just been denied it.
  Signal asked_{scheduler_};
  std::map<std::uint64_t, LockChecker::Locked> locked_;  // By the sequence of a commit's id.
};

}  // namespace strake::sim
