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

enum class Total : std::uint8_t { none, rewritten, added_to };

// Each edits an object of its own, as fast as it can. Returns their rate together.
double measure_far_editors(Lab& lab, Total kind, double rate_without_total = 0) {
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
        if (kind == Total::rewritten) raise(update, total, update.read_for_update(total));
        if (kind == Total::added_to) update.add(total, 0, 1);
      });
    }
  });
  Timing timing{"far, 20 clients edit", "edit", 1, static_cast<double>(edits.get()),
                seconds_in(Clock::now() - start)};
  const double rate = timing.units / timing.seconds;
  if (kind != Total::none) {
    expect_total(lab, total, edits.get());
    timing.name += kind == Total::added_to ? ", adding to a total" : ", with a shared total";
    timing.figures = {{"share_of_rate", rate / rate_without_total}};
  }
  lab.report(timing);
  return rate;
}

}  // namespace

void time_contested_objects(Lab& lab) {
  measure_read_then_write(lab);
  const double rate = measure_far_editors(lab, Total::none);
  for (const Total kind : {Total::rewritten, Total::added_to}) measure_far_editors(lab, kind, rate);
}

}  // namespace strake::bench
