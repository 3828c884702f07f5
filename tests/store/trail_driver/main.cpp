// Fills a folder with a trail of made-up commits, and times its two questions on a real disk.
#include <sys/resource.h>

#include <ctime>
#include <random>

#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include "store/disk/posix_disk.hpp"
#include "store/trail/search.hpp"

namespace strake::trail {
namespace {

constexpr std::uint64_t driven_history = 1;
constexpr Serial serials_per_page = 60;
// Every tenth commit changes the total, and its neighbour only the first.
constexpr ObjectId total = object_id(1000, 1);
constexpr ObjectId neighbour = object_id(1000, 2);

struct Shape {
  std::uint64_t commits = 1'000'000;
  unsigned runs = 5;
  Serial run_length = 20;
  PageId pages = 330'000;
};

double cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

class Driver {
 public:
  Driver(const std::string& folder, const Shape& shape) : disk_(folder), shape_(shape) {
    disk_.make_folder(trail_folder);
  }

  void fill() {
    Trail trail(disk_, {});
    trail.open(driven_history, {});
    const double began = cpu_seconds();
    double indexing = 0;
    Entry entry;
    for (CommitNumber commit = 1; commit <= shape_.commits; ++commit) {
      draw(entry, commit);
      trail.add(entry);
      if (commit % 4096 != 0 && commit < shape_.commits) continue;
      if (!trail.save()) throw StorageFull("the disk is full");
      indexing -= cpu_seconds();
      while (trail.trim() == Progress::some || trail.index_some() == Progress::some) {
      }
      indexing += cpu_seconds();
    }
    const auto each = [&](double amount) { return amount / static_cast<double>(shape_.commits); };
    fmt::print("each commit: {:.0f} bytes kept, {:.2f} us to make and save, {:.2f} us to index\n",
               each(static_cast<double>(trail.status().bytes)),
               each(cpu_seconds() - began - indexing) * 1e6, each(indexing) * 1e6);
  }

  void ask() {
    Trail trail(disk_, {});
    trail.open(driven_history, {shape_.commits});
    fmt::print("{} commits in {} MB\n", shape_.commits, trail.status().bytes / 1'000'000);
    const auto any_part = [&] { return object_id(any_page(), draw_below(serials_per_page)); };
    const auto history = [&](const char* what, const auto& pick) {
      time(what, [&] {
        const ObjectId id = pick();
        Listing listing{.more = true};
        std::size_t found = 0;
        for (; listing.more && found < 100; found += listing.entries.size())
          listing = list_changes(trail, {listing.next, shape_.commits, 100 - found}, id);
        return found;
      });
    };
    history("history of any part", any_part);
    history("history of a part that never changed", [&] { return object_id(any_page(), 999); });
    history("history of a busy total", [] { return total; });
    history("history of its neighbour", [] { return neighbour; });
    time("1,000 commits from any position", [&] {
      const TrailPosition from{driven_history, random_() % shape_.commits};
      const auto whole = [](const PackedEntry& packed) {
        return Entry{.note = packed.unpacked_note()};
      };
      return list_after(trail, {from, shape_.commits, 1000}, {whole, true}).entries.size();
    });
  }

 private:
  std::uint32_t draw_below(std::uint32_t bound) { return random_() % bound; }
  PageId any_page() { return page_of(total) + 1 + draw_below(shape_.pages); }

  void draw(Entry& entry, CommitNumber commit) {
    entry.position.commit = commit;
    entry.time = disk_.now();
    entry.note.account = fmt::format("user{}", draw_below(2000));
    entry.note.label = "hull editor";
    entry.items.clear();
    const auto add = [&](PageId page, Serial first, Serial count) {
      entry.items.push_back({Item::Kind::objects, page, first, first + count - 1});
    };
    if (commit % 10 == 1) add(page_of(total), serial_of(total), commit == 1 ? 2 : 1);
    for (unsigned i = 0; i < shape_.runs; ++i)
      add(any_page(), draw_below(serials_per_page - shape_.run_length + 1), shape_.run_length);
    std::ranges::sort(entry.items, {}, &Item::page);
  }

  template <class Question>
  static void time(const char* what, Question question) {
    std::vector<double> times;
    std::size_t found = 0;
    for (int i = 0; i < 21; ++i) {
      const Time began = LeaseClock::now();
      found = question();
      times.push_back(std::chrono::duration<double, std::milli>(LeaseClock::now() - began).count());
    }
    std::ranges::sort(times);
    fmt::print("{:40} {:5} entries, median {:7.1f} ms, slowest {:7.1f} ms\n", what, found,
               times[times.size() / 2], times.back());
  }

  PosixDisk disk_;
  const Shape shape_;
  std::mt19937_64 random_{1};
};

}  // namespace
}  // namespace strake::trail

int main(int argc, char** argv) try {
  std::string folder;
  strake::trail::Shape shape;
  CLI::App app("Times the trail alone. An empty folder is filled first.");
  app.add_option("DIR", folder)->required()->check(CLI::ExistingDirectory);
  app.add_option("--commits", shape.commits)->check(CLI::PositiveNumber);
  app.add_option("--runs", shape.runs, "Of objects, in each commit");
  app.add_option("--run-length", shape.run_length)->check(CLI::Range(1, 60));
  app.add_option("--pages", shape.pages)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  const bool empty = std::filesystem::is_empty(folder);
  strake::trail::Driver driver(folder, shape);
  if (empty) driver.fill();
  driver.ask();
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print("most memory: {} MB\n", usage.ru_maxrss / 1000);
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
