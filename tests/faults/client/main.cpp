#include <iostream>

#include <CLI/CLI.hpp>

#include "faults/client/roles.hpp"

int main(int argc, char** argv) try {
  using namespace strake;
  CLI::App app("A client for fault tests, which records all that it sends and gets back.");
  app.require_subcommand(1)->fallthrough()->option_defaults()->always_capture_default();
  faults::Job job;
  app.add_option("--url", job.url, "The server")->envname("STRAKE_URL")->required();
  app.add_option("--record", job.record, "A new file for the history");
  app.add_option("--machine", job.machine, "The same for processes that share a clock");
  app.add_option("--process", job.process, "Different for every process");
  app.add_flag("--time-of-day", job.time_of_day, "Stamp events for a merge between machines");
  app.add_option("--seed", job.seed);
  app.add_option("--threads", job.threads)->check(CLI::Range(1, 256));
  app.add_option("--rest-us", job.rest_us, "The longest pause between transactions");
  app.add_option("--timeout-ms", job.timeout_ms);
  app.add_option("--cache-bytes", job.cache_bytes);
  app.add_option("--fixtures", job.shape.fixtures, "Objects that are never erased");
  app.add_option("--names", job.shape.names, "The most objects that come and go");
  app.add_option("--revisions", job.shape.revisions,
                 "The percentage of actions that use revisions");

  app.add_subcommand("populate", "Fill an empty database")->callback([&] { populate(job); });
  app.add_subcommand("work", "Run transactions until SIGTERM")->callback([&] { work(job); });

  std::vector<std::filesystem::path> histories;
  app.add_subcommand("audit", "Ask about each recorded transaction, and read everything")
      ->callback([&] { audit(job, histories); })
      ->add_option("histories", histories);

  std::pair<ObjectId, ObjectId> objects;
  app.add_subcommand("hold", "Claim one object and lock another until SIGTERM")
      ->callback([&] { hold(job, objects.first, objects.second); })
      ->add_option("objects", objects)
      ->required();

  CLI11_PARSE(app, argc, argv);
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
