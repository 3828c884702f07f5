#include "bench/paths/check_outs.hpp"

#include <fmt/format.h>

#include "bench/paths/far.hpp"

namespace strake::bench {
namespace {

void time_calls(Lab& lab, Database& database, const char* place, FileId file,
                std::span<const ObjectId> ids) {
  const auto check_out = [&] { return database.check_out(ids), ids.size(); };
  const auto check_in = [&] { return database.check_in(ids), ids.size(); };
  const auto list = [&] {
    return expect(database.check_outs().back().objects.size(), ids.size(), "objects listed");
  };
  const auto name = [&](const char* call) {
    return fmt::format("{} {}, {}", call, ids.size(), place);
  };
  lab.time(name("check out"), "object", check_out, check_in);
  lab.time(name("list check-outs of"), "object", list);
  lab.time(name("check in"), "object", check_in, check_out);
  lab.time(
      name("check out a file of"), "file", [&] { return database.check_out(file), 1; },
      [&] { database.check_in(file); });
  database.check_in(file);
}

void time_commits_beside_them(Lab& lab) {
  const std::size_t count = lab.sized(2000);
  const auto bytes = lab.noise(object_size);
  const auto ids = lab.fill(lab.new_file(), 40 * count, object_size);
  const auto time_commits = [&](std::size_t in_place) {
    lab.time_update(fmt::format("write 10 beside {} check-outs", in_place), "commit",
                    [&](Transaction& update) {
                      for (std::size_t i = 0; i < 10; ++i) update.write(ids[40 * i + 1], bytes);
                      return 1;
                    });
  };
  time_commits(0);
  std::vector<ObjectId> taken;
  for (std::size_t i = 0; i < count; ++i) lab.database().check_out(taken.emplace_back(ids[40 * i]));
  time_commits(count);
  lab.time(fmt::format("list {} check-outs", count), "check-out",
           [&] { return lab.database().check_outs().size(); });
  lab.database().check_in(taken);
}

}  // namespace

void time_check_outs(Lab& lab) {
  const FarSite site(lab);
  Database far = site.connect();
  for (const std::size_t count : {std::size_t{1}, lab.sized(20'000)}) {
    const FileId file = lab.new_file();
    const auto ids = lab.fill(file, count, object_size);
    time_calls(lab, lab.database(), "near", file, ids);
    time_calls(lab, far, "far", file, ids);
  }
  time_commits_beside_them(lab);
}

}  // namespace strake::bench
