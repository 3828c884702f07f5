#include "sim/seeds/crew.hpp"

#include "history/text.hpp"

namespace strake::sim {
namespace {

constexpr unsigned final_edits = 2;
constexpr Duration lock_limit = 10s;  // P4

}  // namespace

history::Surroundings Crew::surroundings(Workstation& station) {
  Scheduler& scheduler = world_.scheduler();
  return {.process = station.process,
          .now = [&] { return scheduler.stamp(); },
          .sleep = [&](Duration span) { scheduler.sleep(span); },
          .record =
              [&](history::Event event) {
                if (station.dead) return;
                if (scheduler.tracer) {
                  scheduler.trace("{} {}", station.machine.name(), history::to_line(event));
                }
                history_.push_back(std::move(event));
              },
          .alive = [&] { return !station.dead; }};
}

void Crew::hire() { hire(std::bind_front(&Crew::run_process, this)); }

void Crew::hire(std::function<void(Workstation&)> job) {
  Dice& dice = world_.scheduler().dice();
  Workstation& station = world_.add_workstation(fmt::format("c{}", last_heard_.size() + 1));
  station.route.least_delay = 20us;
  station.route.most_delay = dice.scale(50us, plan_.slowest_route);
  station.route.on_heard = [this, &station] { end_silence(station.process); };
  station.wake_latency = dice.scale(1us, 2ms);
  last_heard_[station.process] = world_.scheduler().now();
  living_.push_back(&station);
  ++busy_;
  ++running_;
  world_.scheduler().spawn(station.machine, [this, &station, job = std::move(job)] {
    job(station);
    --busy_;
    --running_;
  });
}

void Crew::kill(Workstation& station) {
  std::erase(living_, &station);
  world_.kill(station, world_.scheduler().dice().percent(50));
}

std::shared_ptr<Database> Crew::connect(Workstation& station, const client::Settings& settings) {
  while (!station.dead && has_work()) {
    try {
      return std::make_shared<Database>(world_.connect(station, settings));
    } catch (const Unavailable& error) {
      world_.scheduler().trace("{} cannot connect: {}", station.machine.name(), error.what());
    }
  }
  return nullptr;
}

void Crew::run_process(Workstation& station) {
  Scheduler& scheduler = world_.scheduler();
  Dice& dice = scheduler.dice();
  client::Settings settings{
      .cache_bytes = dice.percent(50) ? dice.scale(1, 64 * limits::kib) : 4 * limits::mib,
      .timeout = dice.percent(50) ? dice.scale(300ms, 5s) : 30s};
  if (plan_.shape.shelf > 0) settings.account = station.machine.name();
  if (dice.percent(50)) settings.keeper = keeper;
  std::shared_ptr<Database> database = connect(station, settings);
  settings.prefers_standby = true;
  std::shared_ptr<Database> reader =
      plan_.reads_from_standbys ? connect(station, settings) : nullptr;
  for (auto left = database ? dice.between(1, plan_.most_threads) : 0; left > 0; --left) {
    ++busy_;
    ++running_;
    scheduler.spawn(station.machine, [this, &station, database, reader, settings]() mutable {
      run_thread(station, *database, reader.get(), settings.timeout);
      database.reset();
      reader.reset();
      --running_;
    });
  }
}

void Crew::run_thread(Workstation& station, Database& database, Database* reader,
                      Duration timeout) {
  Scheduler& scheduler = world_.scheduler();
  const history::Surroundings world = surroundings(station);
  history::Worker worker(database, world, grapevine_, plan_.shape, scheduler.dice().next());
  if (reader != nullptr) worker.share_views_with(*reader);
  while (!station.dead && has_work()) {
    --left_;
    worker.step();
    scheduler.sleep(scheduler.dice().scale(plan_.longest_rest / 100, plan_.longest_rest));
  }
  --busy_;
  while (!is_calm_ && !station.dead) calm_.wait(1h);

  // A process that chose a short timeout has no right to see every edit through.
  try {
    for (unsigned i = 0; i < final_edits && !station.dead; ++i) worker.edit();
  } catch (const Error& error) {
    if (timeout < 30s) return;
    world.record(history::Complaint{fmt::format("{} made no progress after the faults: {}",
                                                station.machine.name(), error.what())});
  }
}

bool Crew::finish() {
  Scheduler& scheduler = world_.scheduler();
  const Duration mended = scheduler.now();
  left_ = 0;
  if (!scheduler.wait_until([&] { return busy_ == 0; }, 10min)) return false;
  // The store learns that there is room at its next step, and a dead client's claims must lapse.
  scheduler.wait_until([&] { return world_.server().maintained_since(mended); }, lock_limit);
  if (plan_.shape.claims > 0 && !plan_.faults.empty()) scheduler.sleep(lock_limit);
  is_calm_ = true;
  calm_.notify(1ms);
  const bool finished = scheduler.wait_until([&] { return running_ == 0; }, 10min);
  end_silences();
  return finished;
}

void Crew::end_silences() {
  for (const auto& [process, time] : last_heard_) end_silence(process);
}

void Crew::forget_silences() {
  for (auto& [process, time] : last_heard_) time = world_.scheduler().now();
}

void Crew::end_silence(history::Process process) {
  const Duration now = world_.scheduler().now();
  const Duration since = std::exchange(last_heard_[process], now);
  if (now - since > lock_limit) history_.emplace_back(history::Silence{0, process, since, now});
}

}  // namespace strake::sim
