// The calls from C++. run.py describes the arguments and the output.
#include <cstring>
#include <functional>
#include <iostream>
#include <map>

#include <strake/strake.hpp>

using namespace strake;
using Clock = std::chrono::steady_clock;

namespace {

std::uint64_t weight_of(Bytes part) {
  std::uint64_t weight = 0;
  std::memcpy(&weight, part.data(), sizeof weight);
  return weight;
}

std::uint64_t roll_up(Database& db, FileId file) {
  return db.view([&](View& view) {
    std::uint64_t sum = 0;
    for (const Entry& part : view.scan(file)) sum += weight_of(part.bytes);
    return sum;
  });
}

std::uint64_t sum_of_commits(const std::function<TrailPage(const TrailPosition&)>& next,
                             const TrailPosition& from) {
  std::uint64_t sum = 0;
  for (TrailPage page{.next = from, .more = true}; page.more;) {
    page = next(page.next);
    for (const TrailEntry& entry : page.entries) sum += entry.position.commit;
  }
  return sum;
}

}  // namespace

int main(int count, char** words) {
  if (count != 9) return 2;
  const std::string call = words[1], url = words[2];
  const std::chrono::duration<double> period(std::stod(words[3]));
  const FileId file{static_cast<std::uint32_t>(std::stoul(words[4]))};
  const TrailPosition after = TrailPosition::parse(words[5]);
  const CommitNumber last = std::stoull(words[6]);
  const Options options{.prefer_standby = *words[7] != 0, .cache_folder = words[8]};

  Database db = Database::connect(url);
  std::vector<ObjectId> ids;
  if (call != "open") {
    ids = db.view([&](View& view) {
      std::vector<ObjectId> found;
      for (const Entry& part : view.scan(file)) found.push_back(part.id);
      return found;
    });
  }

  std::map<std::string, std::function<std::uint64_t()>> calls;
  calls["position"] = [&] { return db.position().commit; };
  calls["history"] = [&] {
    return sum_of_commits([&](const auto& next) { return db.history(ids[0], next); }, {});
  };
  calls["commits"] = [&] {
    return sum_of_commits([&](const auto& next) { return db.commits(next); }, after);
  };
  calls["watch"] = [&] {
    Watch watch = db.watch(file, {.after = after});
    std::uint64_t sum = 0;
    for (CommitNumber heard = 0; heard < last;) {
      const News news = watch.next(std::chrono::seconds(10));
      if (news.changes.empty()) break;
      for (const Change& change : news.changes) sum += heard = change.commit;
    }
    return sum;
  };
  calls["revision"] = [&] {
    db.drop_revision(db.create_revision("issued", std::chrono::hours(1)));
    return db.revisions().size();
  };
  calls["read"] = [&] {
    return db.view([&](View& view) {
      std::uint64_t sum = 0;
      for (const ObjectId id : ids) sum += weight_of(view.read(id));
      return sum;
    });
  };
  calls["scan"] = [&] { return roll_up(db, file); };
  calls["edit"] = [&] {
    db.update([&](Transaction& tx) {
      for (const ObjectId id : ids) {
        const std::uint64_t weight = weight_of(tx.read(id)) + 1;
        tx.patch(id, 0, std::as_bytes(std::span(&weight, 1)));
      }
    });
    return ids.size();
  };
  calls["open"] = [&] {
    Database fresh = Database::connect(url, options);
    return roll_up(fresh, file);
  };

  const auto& timed = calls.at(call);
  const auto until = Clock::now() + period;
  for (int round = 0; round < 2 || Clock::now() < until; ++round) {
    const auto began = Clock::now();
    const std::uint64_t answer = timed();
    const std::chrono::nanoseconds took = Clock::now() - began;
    std::cout << took.count() << ' ' << answer << '\n';
  }
}
