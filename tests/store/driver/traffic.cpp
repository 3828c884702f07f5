#include "traffic.hpp"

#include <condition_variable>
#include <deque>
#include <fstream>
#include <map>
#include <random>
#include <set>
#include <thread>

#include <fmt/format.h>

#include "base/check.hpp"

namespace strake::driver {
namespace {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;
using namespace std::chrono_literals;

constexpr Serial objects_per_page = 36;
constexpr std::array<std::byte, 200> payload{std::byte{1}};

// One of the kernel's "name: number" figures about this process.
double process_figure(const char* file, std::string_view name) {
  std::ifstream figures(file);
  for (std::string word; figures >> word;) {
    if (double value = 0; word == name && figures >> value) return value;
  }
  return 0;
}

// Plays the server: one thread appends, one flushes and two maintain.
class Host {
 public:
  explicit Host(Store& store) : store_(store), commit_(store.newest().commit()) {
    threads_.emplace_back([this](const std::stop_token& stop) { flush(stop); });
    for (int i = 0; i < 2; ++i) {
      threads_.emplace_back([this](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
          if (!store_.maintain()) std::this_thread::sleep_for(5ms);
        }
      });
    }
  }

  void commit(const Redo& redo, Clock::time_point due) {
    for (;;) {
      const Admission admission = store_.admit({&redo, 1});
      if (admission == Admission::granted) break;
      check(admission == Admission::later || admission == Admission::page_awaited,
            "the disk has room");
      std::this_thread::sleep_for(200us);
    }
    ++commit_;
    const std::lock_guard lock(mutex_);
    const TransactionId id{store_.history(), store_.epochs().back().id, commit_ % 2000,
                           commit_ / 2000};
    store_.append_commit(id, commit_, redo);
    due_.push_back(due);
    appended_.notify_one();
  }

  void drain() {
    while (store_.newest().commit() < commit_) std::this_thread::sleep_for(100us);
  }

  // The waits, in milliseconds, since the last call.
  std::vector<double> take_waits() {
    const std::lock_guard lock(mutex_);
    return std::exchange(waits_, {});
  }

 private:
  void flush(const std::stop_token& stop) {
    CommitNumber through = store_.newest().commit();
    std::unique_lock lock(mutex_);
    while (appended_.wait(lock, stop, [&] { return !due_.empty(); })) {
      lock.unlock();
      const Forced forced = *store_.flush();
      forced.state.make_current();
      const auto now = Clock::now();
      lock.lock();
      for (; through < forced.state.commit(); ++through, due_.pop_front()) {
        waits_.push_back(Seconds(now - due_.front()).count() * 1000);
      }
    }
  }

  Store& store_;
  CommitNumber commit_;
  std::mutex mutex_;
  std::condition_variable_any appended_;
  std::deque<Clock::time_point> due_;
  std::vector<double> waits_;
  std::vector<std::jthread> threads_;
};

// Calls `act(due)` at random moments, `rate` times a second, however long each call takes.
template <class Act>
void arrivals(const std::stop_token& stop, double rate, Act act) {
  std::mt19937_64 random(std::random_device{}());
  std::exponential_distribution gap(rate);
  for (auto due = Clock::now(); rate > 0 && !stop.stop_requested();) {
    due += std::chrono::duration_cast<Clock::duration>(Seconds(gap(random)));
    std::this_thread::sleep_until(due);
    act(due, random);
  }
}

// A fifth of the pages never change, and one changes with every fortieth commit.
Redo edit(std::uint32_t pages, std::mt19937_64& random) {
  RedoBuilder redo;
  redo.reserve(21'000);
  if (random() % 40 == 0) redo.put(object_id(0, random() % objects_per_page), {}, payload);
  std::set<PageId> chosen;
  while (chosen.size() < 8) chosen.insert(1 + random() % (pages / 5 * 4));
  for (const PageId page : chosen) {
    const Serial first = random() % (objects_per_page - 11);
    for (Serial i = 0; i < 12; ++i) redo.put(object_id(page, first + i), {}, payload);
  }
  return redo.finish();
}

// Prints what has happened since its last line.
class Report {
 public:
  Report(Store& store, Host& host) : store_(store), host_(host), before_(store.status()) {
    fmt::print(
        "commits/s   p50   p99 p99.9   max ms  groups/s  log MB  written/log  read MB/s  "
        "disk/live  old MB  resident MB\n");
  }

  void print() {
    const double seconds = Seconds(Clock::now() - std::exchange(time_, Clock::now())).count();
    auto waits = host_.take_waits();
    std::ranges::sort(waits);
    const auto wait = [&](double rank) {
      return waits.empty() ? 0 : waits[static_cast<std::size_t>(rank * (waits.size() - 1))];
    };
    const StoreStatus now = store_.status();
    const double log = now.log_bytes_written - before_.log_bytes_written;
    const double pages = now.page_bytes_written - before_.page_bytes_written;
    const double read = bytes_read();
    fmt::print(
        "{:9.0f} {:5.2f} {:5.2f} {:5.1f} {:8.1f} {:9.0f} {:7} {:12.2f} {:10.0f} {:10.2f} {:7} "
        "{:12.0f}\n",
        waits.size() / seconds, wait(0.5), wait(0.99), wait(0.999), wait(1),
        (now.flushes - before_.flushes) / seconds, now.log_bytes / 1'000'000, (log + pages) / log,
        (read - std::exchange(read_, read)) / seconds / 1e6,
        static_cast<double>(now.disk_bytes) / now.live_bytes, now.old_version_bytes / 1'000'000,
        resident_mb());
    std::fflush(stdout);
    before_ = now;
  }

 private:
  static double bytes_read() { return process_figure("/proc/self/io", "read_bytes:"); }

  Store& store_;
  Host& host_;
  StoreStatus before_;
  Clock::time_point time_ = Clock::now();
  double read_ = bytes_read();
};

}  // namespace

double resident_mb() { return process_figure("/proc/self/status", "VmRSS:") * 1024 / 1e6; }

void fill(Store& store, std::uint32_t pages) {
  Host host(store);
  const auto start = Clock::now();
  RedoBuilder redo;
  for (PageId page = 0; page < pages; ++page) {
    for (Serial i = 0; i < objects_per_page; ++i) redo.put(object_id(page, i), {}, payload);
    if (page % 32 == 31 || page + 1 == pages) host.commit(redo.finish(), start);
  }
  host.drain();
  fmt::print("loaded {:.2f} million objects/s\n",
             pages / Seconds(Clock::now() - start).count() * objects_per_page / 1e6);
}

void run(Store& store, const Traffic& traffic) {
  Host host(store);
  const std::jthread writer([&](const std::stop_token& stop) {
    arrivals(stop, traffic.rate,
             [&](auto due, auto& random) { host.commit(edit(traffic.pages, random), due); });
  });
  const std::jthread reader([&](const std::stop_token& stop) {
    arrivals(stop, traffic.read_rate, [&](auto, auto& random) {
      const PageId page = random() % 2 * (random() % traffic.pages);
      check(store.read(page, store.newest(), false).count() == objects_per_page, "pages are whole");
    });
  });

  Report report(store, host);
  std::map<int, Snapshot> held;
  for (int second = 0; second < traffic.seconds; ++second) {
    const int begun = second * traffic.long_snapshots / traffic.snapshot_seconds;
    if (traffic.long_snapshots > 0) held.try_emplace(begun, store.newest());
    held.erase(begun - traffic.long_snapshots);
    std::this_thread::sleep_for(1s);
    if (second % 5 == 4) report.print();
  }
}

}  // namespace strake::driver
