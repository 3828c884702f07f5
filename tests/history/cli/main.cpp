#include <iostream>

#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include "history/checker.hpp"
#include "history/text.hpp"

// Exits with 0 if the history keeps every promise, 1 on a breach, and 2 if it cannot be read.
int main(int argc, char** argv) try {
  using namespace strake::history;
  CLI::App app("Merges recorded histories and checks them against Strake's promises.");
  std::vector<std::filesystem::path> files;
  unsigned clock_error_us = 0;
  app.add_option("files", files, "Every process's history, the audit's included")->required();
  app.add_option("--clock-error-us", clock_error_us, "The most that two machines' clocks differ");
  CLI11_PARSE(app, argc, argv);

  History history;
  for (const auto& file : files) read_file(file, history);
  const Report report =
      check_history(history, {.clock_error = std::chrono::microseconds(clock_error_us)});
  for (const Breach& breach : report.breaches) std::cout << breach << '\n';
  fmt::print("{} attempts, {} commits, {} reads: {}\n", report.attempts, report.commits,
             report.reads, report.breaches.empty() ? "no breach" : "BREACHED");
  return report.breaches.empty() ? 0 : 1;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
