// Many clients that change one object.
#include <cmath>
#include <thread>

#include <nlohmann/json.hpp>

#include "bench/paths/far.hpp"
#include "bench/work/parallel.hpp"

namespace strake::bench {
namespace {

using namespace std::chrono_literals;

Duration length_of_run(const Lab& lab) { return lab.quick() ? 200ms : 5s; }

ObjectId new_total(Lab& lab) {
  const FileId file = lab.new_file();
  return lab.database().update([&](Transaction& update) {
    return update.create(file, std::array<std::byte, sizeof(std::uint64_t)>{});
  });
}

void raise(Transaction& update, ObjectId total, Bytes present) {
  const std::array raised{load<std::uint64_t>(present.data()) + 1};
  update.write(total, std::as_bytes(std::span(raised)));
}

void expect_total(Lab& lab, ObjectId total, std::size_t edits) {
  lab.database().view([&](View& view) {
    expect(load<std::uint64_t>(view.read(total).data()), edits, "edits in the total");
  });
}

// Arrivals are random, and a wait runs from the scheduled start.
void measure_read_then_write(Lab& lab) {
  constexpr std::size_t clients = 30;
  constexpr double edits_per_second = 300;
  const ObjectId total = new_total(lab);
  std::vector<Database> databases;
  while (databases.size() < clients) databases.push_back(lab.connect());
  const auto waits = std::make_unique<Histogram>();
  Counter rerun;
  const auto start = Clock::now();
  in_parallel(clients, [&](std::size_t client) {
    Random random{client};
    const auto gap = [&] {
      return from_seconds(-std::log1p(-random.unit()) * clients / edits_per_second);
    };
    for (auto due = start + gap(); due < start + length_of_run(lab); due += gap()) {
      std::this_thread::sleep_until(due);
      std::size_t attempts = 0;
      databases[client].update([&](Transaction& update) {
        ++attempts;
        raise(update, total, update.read(total));
      });
      waits->record(Clock::now() - due);
      if (attempts > 1) rerun.add();
    }
  });
  const Json counts = waits->counts();
  const std::size_t edits = bench::total(counts);
  expect_total(lab, total, edits);
  lab.report({"read, then write one object, 300 a second",
              "edit",
              edits,
              1,
              percentile_ms(counts, 0.5) / 1e3,
              {{"p99_ms", percentile_ms(counts, 0.99)},
               {"rerun_share", static_cast<double>(rerun.get()) / static_cast<double>(edits)}}});
}

// Each edits an object of its own, as fast as it can. Returns their rate together. Given the rate
// without one, each edit also raises a total that all share.
double measure_far_editors(Lab& lab, std::optional<double> rate_without_total = {}) {
  constexpr std::size_t clients = 20;
  const FarSite site(lab);
  const ObjectId total = new_total(lab);
  std::vector<ObjectId> own;
  while (own.size() < clients) own.push_back(new_total(lab));
  std::vector<std::optional<Database>> databases(clients);
  in_parallel(clients, [&](std::size_t client) { databases[client] = site.connect(); });

  Counter edits;
  const auto start = Clock::now();
  in_parallel(clients, [&](std::size_t client) {
    for (; Clock::now() < start + length_of_run(lab); edits.add()) {
      databases[client]->update([&](Transaction& update) {
        raise(update, own[client], update.read(own[client]));
        if (rate_without_total) raise(update, total, update.read_for_update(total));
      });
    }
  });
  Timing timing{"far, 20 clients edit", "edit", 1, static_cast<double>(edits.get()),
                seconds_in(Clock::now() - start)};
  const double rate = timing.units / timing.seconds;
  if (rate_without_total) {
    expect_total(lab, total, edits.get());
    timing.name += ", with a shared total";
    timing.figures = {{"share_of_rate", rate / *rate_without_total}};
  }
  lab.report(timing);
  return rate;
}

}  // namespace

void time_contested_objects(Lab& lab) {
  measure_read_then_write(lab);
  measure_far_editors(lab, measure_far_editors(lab));
}

}  // namespace strake::bench
