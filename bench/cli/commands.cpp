#include "bench/cli/commands.hpp"

#include <sys/resource.h>

#include <csignal>
#include <fstream>
#include <random>
#include <regex>

#include <fmt/format.h>
#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "bench/check/ship.hpp"
#include "bench/floor/floor.hpp"
#include "bench/hot/hot.hpp"
#include "bench/library/cold.hpp"
#include "bench/library/ship_target.hpp"
#include "bench/library/vessel.hpp"
#include "bench/library/vessel_target.hpp"
#include "bench/measure/report.hpp"
#include "bench/paths/paths.hpp"
#include "bench/run/driver.hpp"

namespace strake::bench {
namespace {

// The counts on the last line of a file.
Json read_part(const std::string& path) {
  std::ifstream file(path);
  std::string last;
  for (std::string line; std::getline(file, line);) {
    if (!line.empty()) last = line;
  }
  Json result = Json::parse(last, nullptr, false);
  if (!result.contains("counts")) {
    throw std::runtime_error(path + " does not end with the output of `run --part I/N --json`");
  }
  return result;
}

// Empty, if others could connect to it.
std::string fault_in_address(const std::string& address) {
  static const std::regex pattern(R"((?:[^/@\[\]]+|\[[^/@\[\]]+\]):([1-9]\d{0,4}))");
  std::smatch port;
  const bool sound = address.size() < 300 && std::regex_match(address, port, pattern) &&
                     std::stoi(port[1]) <= UINT16_MAX;
  return sound ? "" : "give HOST:PORT, with a port from 1 to 65535";
}

void print_timing(const Timing& timing, bool json) {
  const auto& [name, unit, runs, units, seconds, figures] = timing;
  if (json) {
    Json line{
        {"path", name}, {"unit", unit}, {"runs", runs}, {"units", units}, {"seconds", seconds}};
    for (const auto& [figure, value] : figures) line[figure] = value;
    fmt::print("{}\n", line.dump());
  } else {
    fmt::print("{:<48}{:>11.3f} ms{:>13.1f} ns/{:<10}{:>13.0f}/s\n", name, seconds * 1e3,
               seconds * 1e9 / units, unit, units / seconds);
    for (const auto& [figure, value] : figures) fmt::print("    {:<44}{:>11.6g}\n", figure, value);
  }
  std::fflush(stdout);
}

void print_loaded(std::uint64_t objects, const char* what, Clock::time_point began) {
  const double seconds = seconds_in(Clock::now() - began);
  fmt::print("loaded {} {} in {:.2f} s ({:.0f} objects/s)\n", objects, what, seconds,
             static_cast<double>(objects) / seconds);
}

class Program {
 public:
  explicit Program(std::vector<System> systems) : systems_(std::move(systems)) {
    app_.require_subcommand(1);
    app_.option_defaults()->always_capture_default();
    add_load();
    add_run();
    add_merge();
    add_floor();
    add_hot();
    add_paths();
  }

  int run(int argc, char** argv) {
    try {
      app_.parse(argc, argv);
      return exit_code_;
    } catch (const CLI::ParseError& error) {
      return app_.exit(error) == 0 ? all_right : bad_usage;
    } catch (const std::exception& error) {
      fmt::print(stderr, "strake-bench: {}\n", error.what());
      return dynamic_cast<const WrongAnswer*>(&error) ? wrong_answer : could_not_finish;
    }
  }

 private:
  void add_url(CLI::App& command) {
    // CLI11 also gives the variable to the commands that were not chosen.
    const auto set = [this, &command](const std::string& url) {
      if (command.parsed()) placement_.url = url;
    };
    command.add_option_function<std::string>("--url", set, "The server")
        ->envname("STRAKE_URL")
        ->required();
  }

  void add_objects(CLI::App& command) {
    command.add_option("--objects", objects_, "The size of the model")
        ->check(CLI::Range(smallest_model, largest_model));
  }

  // Strake comes last, and takes whatever URL is left.
  [[nodiscard]] const System& system() const {
    return *std::ranges::find_if(
        systems_, [&](const System& system) { return placement_.url.starts_with(system.scheme); });
  }

  void add_load() {
    CLI::App& command = *app_.add_subcommand("load", "Build the model that a profile runs on");
    add_profile(command).default_str("yard");
    add_url(command);
    add_objects(command);
    command.add_option("--connections", connections_, "How many load at once")
        ->check(CLI::Range(1, 256));
    command.add_option("--cold", cold_objects_, "Empty objects to keep beside it, 40 to a page")
        ->check(CLI::Range(std::uint64_t{0}, 10 * largest_model));
    command.callback([this] { load(); });
  }

  void load() {
    if (cold_objects_ > 0 && &system() != &systems_.back()) {
      throw CLI::ValidationError("--cold", "it is only for Strake");
    }
    const Shape shape(objects_);
    auto began = Clock::now();
    if (system().load(placement_.url, model_of(workload_.profile), shape, connections_)) {
      print_loaded(shape.objects(), "objects", began);
    } else {
      fmt::print("the model of {} objects is already loaded\n", shape.objects());
    }
    if (cold_objects_ == 0) return;
    began = Clock::now();
    print_loaded(load_cold(placement_.url, cold_objects_, connections_), "cold objects", began);
  }

  void add_run() {
    CLI::App& command = *app_.add_subcommand("run", "Run a profile and audit the result");
    add_workload(command);
    add_variants(*command.add_option_group("Variants"));
    add_url(command);
    command.add_option("--processes", placement_.processes, "By default, one for 250 clients");
    command.add_option("--part", part_, "I/N: this machine's share of the clients, from 0/N")
        ->delimiter('/')
        ->default_str("");
    command
        .add_option("--meet", placement_.meet, "Where part 0 listens, to start all parts at once")
        ->check(CLI::Validator(fault_in_address, "HOST:PORT"));
    command
        .add_option("--meet-seconds", placement_.meet_seconds, "How long parts have to be ready")
        ->check(CLI::Range(1, 86'400));
    command
        .add_option("--server-pid", placement_.server_process, "Count a local server's hand-offs")
        ->check(CLI::PositiveNumber)
        ->default_str("");
    command.add_flag("--system-calls", placement_.counts_system_calls, "Count them; needs root");
    command.add_flag("--json", json_, "Print the result as one line of JSON");
    command.callback([this, &command] {
      std::tie(placement_.part, placement_.parts) = part_;
      if (placement_.part >= placement_.parts || placement_.parts > workload_.engineers) {
        throw CLI::ValidationError("--part I/N needs I < N, and N no more than --clients");
      }
      if (placement_.parts > 1 && (placement_.meet.empty() || command.count("--seed") == 0)) {
        throw CLI::ValidationError("give every part the same --meet and --seed");
      }
      if (workload_.profile == Profile::roam) adapt_to_roam(command);
      if (workload_.works_in_zones()) refuse_variants_of_homes(command);
      placement_.open = system().opener(model_of(workload_.profile));
      report(drive(workload_, placement_), placement_.parts > 1);
    });
  }

  void refuse_variants_of_homes(const CLI::App& command) const {
    for (const char* option :
         {"--move-hot-set", "--drift", "--burst", "--large-save", "--watch", "--uniform"}) {
      if (command.count(option) > 0) {
        throw CLI::ValidationError(option,
                                   fmt::format("it is not for {}", name_of(workload_.profile)));
      }
    }
  }

  // It has no design checks, and its caches fill only as it runs.
  void adapt_to_roam(const CLI::App& command) {
    refuse_variants_of_homes(command);
    if (command.count("--checks") > 0 && workload_.checks > 0) {
      throw CLI::ValidationError("--checks", "roam has no design checks");
    }
    workload_.checks = 0;
    if (command.count("--warmup") == 0) workload_.warmup_seconds = 30;
  }

  CLI::Option& add_profile(CLI::App& command) {
    const auto set = [this](const std::string& name) {
      workload_.profile =
          static_cast<Profile>(std::ranges::find(profile_names, name) - profile_names.begin());
    };
    return *command.add_option_function<std::string>("profile", set)
                ->check(CLI::IsMember(
                    std::vector<std::string>(profile_names.begin(), profile_names.end())));
  }

  void add_workload(CLI::App& command) {
    add_profile(command).required();
    command.add_option("--clients", workload_.engineers, "On all machines together")
        ->check(CLI::Range(1, 100'000));
    command.add_option("--load", workload_.load, "A multiple of peak, shared by the clients")
        ->check(CLI::Range(1e-4, 1e3));
    command.add_option("--seconds", workload_.seconds, "How long to measure")
        ->check(CLI::Range(1, 86'400));
    command.add_option("--warmup", workload_.warmup_seconds, "Seconds of load before measuring")
        ->check(CLI::Range(0, 3600));
    command.add_option("--seed", workload_.seed, "By default, a new one")->default_str("");
    command.add_option("--checks", workload_.checks, "Design checks that run at all times")
        ->check(CLI::Range(0, 64));
    command.add_option("--check-rate", workload_.check_rate, "Objects a second; 0 is no limit")
        ->check(CLI::NonNegativeNumber);
  }

  void add_variants(CLI::App& group) {
    const auto add = [&](const char* name, double& value, double least, const char* help) {
      group.add_option(name, value, help)->check(CLI::Range(least, 1e6))->default_str("");
    };
    add("--move-hot-set", workload_.hot_set_seconds, 0.01, "Seconds between moves of the hot page");
    add("--far-ms", workload_.far_ms, 0, "The round trip of every tenth client");
    add("--drift", workload_.drift, 0, "Objects a second by which each home area moves");
    add("--burst", workload_.burst, 1, "A multiple of the load, for one second in ten");
    add("--view-share", workload_.view_share, 0.1, "Offer only this share of the views");
    add("--large-save", workload_.large_save_seconds, 0.01, "Seconds between 10,000-object saves");
    group.add_flag("--watch", workload_.watch, "Every client watches its blocks and the hot page");
    group.add_flag("--uniform", workload_.uniform, "Read and edit anywhere in the model");
  }

  void add_merge() {
    CLI::App& command = *app_.add_subcommand("merge", "Combine the parts of a run");
    command.add_option("files", files_, "What each `run --part I/N --json` printed")
        ->required()
        ->check(CLI::ExistingFile);
    command.add_flag("--json", json_, "Print the result as one line of JSON");
    command.callback([this] {
      Json sum;
      std::set<std::uint32_t> parts;
      for (const std::string& file : files_) {
        const Json result = read_part(file);
        if (!parts.insert(result.at("part").get<std::uint32_t>()).second) {
          throw std::runtime_error(file + " repeats a part: give each once");
        }
        add_counts(sum, result["counts"]);
      }
      report(sum, false);
      if (const std::size_t all = sum["settings"]["parts"]; parts.size() < all) {
        fmt::print(stderr, "strake-bench: only {} of {} parts were given\n", parts.size(), all);
        if (exit_code_ == all_right) exit_code_ = could_not_finish;
      }
    });
  }

  void add_floor() {
    CLI::App& command = *app_.add_subcommand("floor", "Serve the floor; `run` takes its URL");
    command.add_option("folder", folder_, "On the disk that its log is to use")
        ->required()
        ->check(CLI::ExistingDirectory);
    command.add_option("--listen", listen_, "HOST:PORT; port 0 takes a free one");
    command.add_option("--standby", standbys_, "The URL of a floor that also forces each commit")
        ->allow_extra_args(false)
        ->default_str("");
    add_objects(command);
    command.callback([this] { serve_floor(folder_, listen_, Shape(objects_), standbys_); });
  }

  void add_hot() {
    CLI::App& command = *app_.add_subcommand("hot", "Edit objects that many clients contest");
    add_url(command);
    command.add_option("cases", hot_.cases, "By default, all")
        ->check(CLI::IsMember(hot_cases()))
        ->default_str("");
    command.add_option("--load", hot_.load, "A multiple of each case's rate")
        ->check(CLI::Range(1e-4, 1e3));
    command.add_option("--seconds", hot_.seconds, "How long to measure each")
        ->check(CLI::Range(1, 3600));
    command.add_option("--warmup", hot_.warmup_seconds, "Seconds of load before measuring")
        ->check(CLI::Range(0, 3600));
    command.add_option("--clients", hot_.clients, "In place of each case's own number")
        ->check(CLI::Range(1, 2000))
        ->default_str("");
    command.add_option("--seed", workload_.seed, "By default, a new one")->default_str("");
    command.add_flag("--json", json_, "Print each result as a line of JSON");
    command.callback([this] {
      hot_.url = placement_.url;
      hot_.seed = workload_.seed;
      if (!json_) fmt::print("{}", hot_heading());
      run_hot_cases(hot_, [this](const Json& result) {
        fmt::print("{}", json_ ? result.dump() + '\n' : describe_hot(result));
        std::fflush(stdout);
      });
    });
  }

  void add_paths() {
    CLI::App& command = *app_.add_subcommand("paths", "Time each call of the library, and OO7");
    add_url(command);
    command.add_option("groups", paths_.groups, "By default, all")
        ->check(CLI::IsMember(path_groups()))
        ->default_str("");
    command.add_option("--ifc", paths_.ifc_file, "A CAD model, for the group cad")
        ->check(CLI::ExistingFile);
    command.add_flag("--quick", paths_.quick, "Small inputs, once each");
    command.add_flag("--json", json_, "Print each result as a line of JSON");
    command.callback([this] {
      if (paths_.ifc_file.empty() && std::ranges::count(paths_.groups, "cad") > 0) {
        throw CLI::ValidationError("the group cad needs a model: give --ifc FILE");
      }
      paths_.url = placement_.url;
      time_paths(paths_, [this](const Timing& timing) { print_timing(timing, json_); });
    });
  }

  void report(const Json& counts, bool mergeable) {
    Json summary = summarize(counts);
    if (mergeable) summary.update({{"part", placement_.part}, {"counts", counts}});
    fmt::print(json_ ? stderr : stdout, "{}", describe(summary));
    if (json_) fmt::print("{}\n", summary.dump());
    if (summary["wrong_answers"] != 0) {
      exit_code_ = wrong_answer;
    } else if (summary["audit"]["unread_blocks"] != 0 || summary["crashed_processes"] != 0) {
      fmt::print(stderr, "strake-bench: a client process crashed, or the audit could not finish\n");
      exit_code_ = could_not_finish;
    }
  }

  std::vector<System> systems_;
  CLI::App app_{"Loads a shipyard's model, runs its workload and checks every answer.",
                "strake-bench"};
  Workload workload_{.seed = std::random_device{}()};
  Placement placement_;
  std::pair<std::uint32_t, std::uint32_t> part_{0, 1};
  std::uint64_t objects_ = standard_model;
  std::uint64_t cold_objects_ = 0;
  std::size_t connections_ = 8;
  HotOptions hot_;
  PathOptions paths_;
  std::vector<std::string> files_;
  std::string folder_;
  std::string listen_ = "127.0.0.1:0";
  std::vector<std::string> standbys_;
  bool json_ = false;
  ExitCode exit_code_ = all_right;
};

OpenTarget floor_opener(Model model) {
  return [model](const std::string& url) { return open_floor(url, model); };
}

OpenTarget strake_opener(Model model) {
  return model == Model::roam ? open_ship : vessel_opener(model);
}

bool load_strake(const std::string& url, Model model, Shape shape, std::size_t connections) {
  if (model != Model::roam) return load_vessel(url, model, shape, connections);
  return load_ship([&] { return connect_to_ship(url); }, shape, connections);
}

void allow_many_connections() {
  std::signal(SIGPIPE, SIG_IGN);
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
}

}  // namespace

int run_command(int argc, char** argv, std::vector<System> others) {
  allow_many_connections();
  others.push_back({floor_scheme, floor_opener, [](auto&&...) { return false; }});
  others.push_back({"", strake_opener, load_strake});
  return Program(std::move(others)).run(argc, argv);
}

}  // namespace strake::bench
