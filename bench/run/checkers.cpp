#include "bench/run/checkers.hpp"

#include <thread>

#include "bench/work/parallel.hpp"

namespace strake::bench {
namespace {

constexpr std::uint32_t check_objects = 5'000'000;
constexpr std::size_t audit_threads = 8;

// Runs one check after another. Number `checks` is the long one of the stall profile.
void run_checker(Stage& stage, Target& target, std::uint32_t number, Clock::time_point origin) {
  const Workload& workload = stage.workload;
  const Shape shape = target.shape();
  const bool is_long = number == workload.checks;
  Scoreboard::Checks& score = is_long ? stage.score.long_check() : stage.score.checks();
  const std::uint32_t blocks = shape.scaled(check_objects) / run_objects / shape.block(0).runs;
  Random random{workload.seed, number, 'd'};

  // The first checks are short by different amounts, which staggers all the rest.
  Tour tour{.reads_tops = is_long,
            .blocks = is_long ? UINT32_MAX : blocks * (number + 1) / workload.checks + 1,
            .returns = true,
            .rate = workload.check_rate,
            .until = origin + workload.end(),
            .objects_read = &score.objects};
  std::unique_ptr<Client> client;
  for (std::this_thread::sleep_until(origin); Clock::now() < tour.until;) {
    tour.first_block = random.below(shape.blocks());
    std::uint32_t attempts = 0;
    try {
      if (!client) client = target.connect(stage.placement.url, stage.ledger);
      client->inspect(tour, attempts);
      score.finished.add();
    } catch (const std::exception& error) {
      stage.score.complain(error);
      score.failed.add();
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
    score.restarts.add(std::max(attempts, 1U) - 1);
    if (!is_long) tour.blocks = std::max(blocks, 1U);
  }
}

}  // namespace

void run_checkers(Stage& stage) {
  const std::uint32_t count =
      stage.workload.checks + (stage.workload.profile == Profile::stall ? 1 : 0);
  std::vector<std::uint32_t> mine;
  for (std::uint32_t i = stage.placement.part; i < count; i += stage.placement.parts) {
    mine.push_back(i);
  }
  const auto target = mine.empty() ? nullptr : stage.placement.open(stage.placement.url);
  const Clock::time_point origin = stage.wait_to_begin();
  in_parallel(mine.size(), [&](std::size_t i) { run_checker(stage, *target, mine[i], origin); });
}

Audit audit(Stage& stage, Target& target) {
  const std::vector<std::uint32_t> blocks = stage.ledger.edited_blocks(target.shape());
  Counter objects;
  Counter blocks_read;
  Dealer dealer(blocks.size());
  in_parallel(std::min(audit_threads, blocks.size()), [&](std::size_t) {
    try {
      const auto client = target.connect(stage.placement.url, stage.ledger);
      while (const auto i = dealer.next()) {
        std::uint32_t attempts = 0;
        client->inspect({.reads_tops = *i == 0,
                         .first_block = blocks[*i],
                         .objects_read = &objects,
                         .audits = true},
                        attempts);
        blocks_read.add();
      }
    } catch (const std::exception& error) {
      stage.score.complain(error);
    }
  });
  return {objects.get(), blocks.size() - blocks_read.get()};
}

}  // namespace strake::bench
