// Searches the states of a cluster of three for a lost record or a stall. Exits with 1 if it finds
// one, and prints the steps that lead there.
#include <map>

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "search.hpp"

namespace failover {
namespace {

int run(int argc, char** argv) {
  const std::map<std::string, bool Rules::*> rules{
      {"read_register", &Rules::read_register},
      {"trust", &Rules::trust},
      {"all_accept", &Rules::all_accept},
      {"best_log", &Rules::best_log},
      {"force_number", &Rules::force_number},
      {"confirm", &Rules::confirm},
      {"vouch_for_two", &Rules::vouch_for_two},
      {"vouch_in_memory", &Rules::vouch_in_memory},
      {"own_history", &Rules::own_history},
      {"alone_waits", &Rules::alone_waits},
      {"init_in_memory", &Rules::init_in_memory},
      {"grant_once", &Rules::grant_once},
      {"grant_names_log", &Rules::grant_names_log},
      {"survivor_first", &Rules::survivor_first},
      {"survivor_stays_down", &Rules::survivor_stays_down},
      {"same_epoch", &Rules::same_epoch},
      {"formed", &Rules::formed},
      {"share_stage", &Rules::share_stage},
      {"seat_first", &Rules::seat_first},
      {"copy_if_behind", &Rules::copy_if_behind},
      {"discard_voter", &Rules::discard_voter},
      {"new_seat", &Rules::new_seat},
      {"never_found_alone", &Rules::never_found_alone},
      {"keep_voter", &Rules::keep_voter}};
  const std::map<std::string, Start> starts{
      {"three", Start::three}, {"init", Start::init}, {"forced", Start::forced}};

  Options options;
  std::vector<std::string> removed;
  std::string start = "three";
  CLI::App app("Searches a model of the cluster for a lost record or a stall");
  app.add_option("--without", removed, "Rules to switch off")->check(CLI::IsMember(rules));
  app.add_option("--start", start, "The first state")->check(CLI::IsMember(starts));
  app.add_option("--omit", options.omitted, "Leave out the steps whose text has these words");
  // The check of progress needs room beyond each bound.
  app.add_option("--records", options.records, "Records to write")->check(CLI::Range(0, 7));
  app.add_option("--takeovers", options.takeovers, "In each founding")->check(CLI::Range(0, 7));
  app.add_option("--foundings", options.foundings, "New etcd clusters")->check(CLI::Range(0, 7));
  app.add_flag("--any-two", options.any_two, "A record is durable on any two of S, not on all");
  app.add_flag("--two-bad-disks", options.two_bad_disks, "If the third holds everything");
  app.add_flag("--lagging-voters", options.lagging_voters, "A write may miss the third voter");
  app.add_flag("--progress", options.progress, "From each state, service must resume");
  app.add_flag("--dissolve", options.dissolve, "The cluster may go back to one server")
      ->excludes("--progress");
  CLI11_PARSE(app, argc, argv);
  options.start = starts.at(start);
  for (const std::string& name : removed) options.rules.*rules.at(name) = false;

  const Result result = search(options);
  for (const std::string& step : result.trace) fmt::print("  {}\n", step);
  const bool sound = result.breach.empty();
  fmt::print("{} states: {}\n", result.states, sound ? "no breach" : result.breach);
  if (sound && options.progress) {
    for (const int dead : {0, 1}) {
      const auto& n = result.outcomes[dead];
      fmt::print("{} dead: {} unaided, {} vouch, {} wait or force, {} not promised\n", dead, n[0],
                 n[1], n[2], n[3]);
    }
  }
  return sound ? 0 : 1;
}

}  // namespace
}  // namespace failover

int main(int argc, char** argv) {
  try {
    return failover::run(argc, argv);
  } catch (const std::exception& error) {
    std::fputs(error.what(), stderr);
    return 2;
  }
}
