#include "bench/paths/check_outs.hpp"

#include <fmt/format.h>

#include "bench/paths/far.hpp"

namespace strake::bench {
namespace {

void time_calls(Lab& lab, Database& database, const char* place, FileId file,
                std::span<const ObjectId> ids) {
  CheckOutNumber number = 0;
  const auto check_out = [&] {
    if (number == 0) number = database.check_out(ids);
    return ids.size();
  };
  const auto check_in = [&] {
    if (number != 0) database.check_in(std::exchange(number, 0));
    return ids.size();
  };
  const auto list = [&] {
    return expect(database.check_outs().back().objects.size(), ids.size(), "objects listed");
  };
  const auto name = [&](const char* call) {
    return fmt::format("{} {}, {}", call, ids.size(), place);
  };
  lab.time(name("check out"), "object", check_out, check_in);
  lab.time(name("list check-outs of"), "object", list);
  lab.time(name("check in"), "object", check_in, check_out);
  const auto check_out_file = [&] {
    number = database.check_out(file);
    return 1;
  };
  lab.time(name("check out a file of"), "file", check_out_file, check_in);
  check_in();
}

// A connection's first add to an object looks at it.
void time_adds(Lab& lab, const std::function<Database()>& connect, const char* place,
               std::span<const ObjectId> ids) {
  Database database = connect();
  const auto add = [&] {
    database.update([&](Transaction& update) {
      for (const ObjectId id : ids) update.add(id, 0, 1);
    });
    return ids.size();
  };
  const std::string name = fmt::format("add to {}, {}", ids.size(), place);
  lab.time(name + ", cold", "object", add, [&] { database = connect(); });
  lab.time(name + ", warm", "object", add);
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
  std::vector<CheckOutNumber> taken;
  for (std::size_t i = 0; i < count; ++i) taken.push_back(lab.database().check_out(ids[40 * i]));
  time_commits(count);
  lab.time(fmt::format("list {} check-outs", count), "check-out",
           [&] { return lab.database().check_outs().size(); });
  for (const CheckOutNumber number : taken) lab.database().check_in(number);
}

}  // namespace

void time_check_outs(Lab& lab) {
  const FarSite site(lab, FarSite::slow_link);
  Database far = site.connect();
  for (const std::size_t count : {std::size_t{1}, lab.sized(20'000)}) {
    const FileId file = lab.new_file();
    const auto ids = lab.fill(file, count, object_size);
    time_calls(lab, lab.database(), "near", file, ids);
    time_calls(lab, far, "far", file, ids);
    time_adds(lab, [&] { return lab.connect(); }, "near", ids);
    time_adds(lab, [&] { return site.connect(); }, "far", ids);
  }
  time_commits_beside_them(lab);
}

}  // namespace strake::bench
