#include "bench/paths/lab.hpp"

#include <fmt/format.h>

#include "bench/work/workload.hpp"

namespace strake::bench {
namespace {

constexpr Duration time_for_each = std::chrono::milliseconds(200);
constexpr std::size_t bytes_per_commit = std::size_t{4} << 20;

struct PathGroup {
  const char* name;
  void (*time)(Lab&);
};
constexpr std::array groups{PathGroup{"sessions", time_sessions},
                            PathGroup{"objects", time_objects},
                            PathGroup{"large", time_large_objects},
                            PathGroup{"names", time_names},
                            PathGroup{"editing", time_editing},
                            PathGroup{"revisions", time_revisions},

                            PathGroup{"indexes", time_indexes},
                            PathGroup{"bulk", time_bulk},
                            PathGroup{"oo7", time_oo7},
                            PathGroup{"distant", time_distant_client},

                            PathGroup{"contested", time_contested_objects},
                            PathGroup{"cad", time_cad_model}};

}  // namespace

Lab::Lab(PathOptions options, std::function<void(const Timing&)> report)
    : options_(std::move(options)),
      report_(std::move(report)),
      database_(connect()),
      prefix_("paths/" + database_.new_transaction_id().to_string()) {}

Database Lab::connect(Options options) const {
  return Database::connect(options_.url, std::move(options));
}

std::string Lab::new_name() { return fmt::format("{}/{}", prefix_, names_++); }

FileId Lab::new_file() {
  const std::string& name = files_.emplace_back(new_name());
  return database_.update([&](Transaction& update) { return update.create_file(name); });
}

IndexId Lab::new_index() {
  const std::string& name = indexes_.emplace_back(new_name());
  return database_.update([&](Transaction& update) { return update.create_index(name); });
}

void Lab::drop_all() {
  for (const std::string& name : std::exchange(files_, {})) {
    database_.update([&](Transaction& update) { update.drop_file(name); });
  }
  for (const std::string& name : std::exchange(indexes_, {})) {
    database_.update([&](Transaction& update) { update.drop_index(name); });
  }
}

std::vector<std::byte> Lab::noise(std::size_t size) {
  std::vector<std::byte> bytes(size);
  random_.fill(bytes);
  return bytes;
}

std::vector<ObjectId> Lab::fill(FileId file, std::size_t count, std::size_t size) {
  const auto bytes = noise(size);
  std::vector<ObjectId> ids(count);
  for (std::span rest(ids); !rest.empty();) {
    const auto batch = rest.first(std::min(rest.size(), bytes_per_commit / size + 1));
    database_.update([&](Transaction& update) {
      for (ObjectId& id : batch) id = update.create(file, bytes);
    });
    rest = rest.subspan(batch.size());
  }
  return ids;
}

void Lab::time(const std::string& name, const std::string& unit,
               const std::function<std::size_t()>& body, const std::function<void()>& prepare) {
  std::vector<std::pair<Duration, std::size_t>> runs;
  const auto until = Clock::now() + (quick() ? Duration{} : time_for_each);
  while (runs.empty() || Clock::now() < until) {
    if (prepare) prepare();
    const auto began = Clock::now();
    const std::size_t units = body();
    runs.emplace_back(Clock::now() - began, units);
  }
  std::ranges::sort(runs);
  const auto [took, units] = runs[runs.size() / 2];
  report_({name, unit, runs.size(), static_cast<double>(units), seconds_in(took)});
}

void Lab::time_cold_and_warm(const std::string& name, const std::string& unit,
                             const std::function<std::size_t(Database&)>& body) {
  std::optional<Database> own;
  time(name + ", cold", unit, [&] { return body(*own); }, [&] { own = connect(); });
  time(name + ", warm", unit, [&] { return body(*own); });
}

std::size_t expect(std::size_t found, std::size_t wanted, std::string_view what) {
  if (found != wanted) throw WrongAnswer(fmt::format("{}: {} and not {}", what, found, wanted));
  return found;
}

std::vector<std::string> path_groups() {
  std::vector<std::string> names(groups.size());
  std::ranges::transform(groups, names.begin(), &PathGroup::name);
  return names;
}

void time_paths(const PathOptions& options, const std::function<void(const Timing&)>& report) {
  for (const PathGroup& group : groups) {
    if (!options.groups.empty() && std::ranges::count(options.groups, group.name) == 0) continue;
    Lab lab(options, report);
    group.time(lab);
    lab.drop_all();
  }
}

}  // namespace strake::bench
