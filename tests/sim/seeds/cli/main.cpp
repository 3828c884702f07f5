#include <csignal>
#include <iostream>

#include <fmt/format.h>
#include <unistd.h>
#include <CLI/CLI.hpp>

#include "base/probe.hpp"
#include "sim/seeds/run.hpp"

namespace {

// A broken invariant aborts, so the line that names its seed is made beforehand.
std::string epitaph;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

void on_fatal_signal(int /*signal*/) {
  std::ignore = write(STDOUT_FILENO, epitaph.data(), epitaph.size());
  _exit(1);
}

void print_line(const std::string& line) { std::cout << line << '\n' << std::flush; }

}  // namespace

// Exits with 1 if any seed fails.
int main(int argc, char** argv) try {
  CLI::App app("Runs Strake under simulated faults. A seed always does the same.");
  std::uint64_t first = 0;
  std::uint64_t count = 1;
  bool trace = false;
  bool probes = false;
  bool cluster = false;
  bool archive = false;
  app.add_option("seed", first, "The first seed")->required();
  app.add_option("count", count, "How many seeds");
  app.add_flag("--trace", trace, "Print every message, fault and transaction");
  app.add_flag("--probes", probes, "Print how often each rare path ran");
  app.add_flag("--archive", archive, "Give the server an archive, and check restores from it");
  app.add_flag("--cluster", cluster, "Run a cluster of three, in place of one server");
  CLI11_PARSE(app, argc, argv);
  for (const int fatal : {SIGABRT, SIGSEGV}) std::ignore = std::signal(fatal, on_fatal_signal);

  const strake::Probes& counts = strake::probes();
  std::uint64_t failed = 0;
  std::uint64_t attempts = 0;
  std::uint64_t commits = 0;
  for (std::uint64_t seed = first; seed - first < count; ++seed) {
    epitaph = fmt::format("seed {} FAILED: it crashed\n", seed);
    const auto tracer = trace ? print_line : strake::sim::Tracer{};
    const auto report = cluster ? strake::sim::run_cluster_seed(seed, tracer, archive)
                                : strake::sim::run_seed(seed, tracer, archive);
    for (const auto& breach : report.breaches) {
      print_line(fmt::format("seed {} FAILED: {}", seed, breach.explanation));
    }
    failed += report.breaches.empty() ? 0 : 1;
    attempts += report.attempts;
    commits += report.commits;
  }
  for (const auto& [name, runs] : counts) {
    if (probes) print_line(fmt::format("{:10} {}", runs.load(), name));
  }
  print_line(fmt::format("{} seeds, {} failed, {} attempts, {} commits", count, failed, attempts,
                         commits));
  return failed == 0 ? 0 : 1;
} catch (const std::exception& error) {
  std::cout << epitaph << error.what() << '\n';
  return 1;
}
