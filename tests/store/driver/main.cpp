// Times the store alone, on a real disk, with no network or locking.
#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include "heap/ready_memory.hpp"
#include "slow_disk.hpp"
#include "store/state/journal.hpp"
#include "traffic.hpp"

namespace strake::driver {
namespace {

using namespace storage;

// Gives a new database a checkpoint of `pages` pages, whose images are a hole in the page file.
void fake_page_table(Disk& disk, std::uint32_t pages) {
  constexpr std::uint64_t image_bytes = 8192;
  Root root = read_root(disk);
  const auto file = disk.open(journal_name(root.journal));
  JournalWriter journal(*file, root);
  struct {
    PageRun run;
    std::array<PageRow, extent_pages> rows;
  } extent{{0, extent_pages}};
  for (; extent.run.first < pages; extent.run.first += extent_pages) {
    for (std::uint64_t page = extent.run.first; PageRow & row : extent.rows) {
      row = {1, Location(page++ * image_bytes, image_bytes).bits()};
    }
    journal.add(PageRuns{Buffer::copy(std::as_bytes(std::span(&extent, 1)))});
  }
  journal.add(ReceiptFiles{.through = 1});
  root.journal_bytes = journal.finish().value();
  root.replay.commit = 1;
  disk.open(PageFile::name)
      ->truncate(round_up(extent.run.first * image_bytes, root.identity.slab_bytes));
  write_root(*disk.open(root_name), root);
}

int main(int argc, char** argv) {
  CLI::App app("Times the store alone. A folder that is new is filled first.");
  std::filesystem::path folder;
  Traffic traffic;
  StoreOptions options;
  bool synthetic = false;
  double iops = 1e9;
  double reads = 1e9;
  double bandwidth = 1e6;
  app.option_defaults()->always_capture_default();
  app.add_option("folder", folder)->required();
  app.add_option("--pages", traffic.pages);
  app.add_option("--rate", traffic.rate, "Commits a second");
  app.add_option("--read-rate", traffic.read_rate, "Pages a second");
  app.add_option("--snapshots", traffic.long_snapshots, "Long ones, at all times");
  app.add_option("--snapshot-seconds", traffic.snapshot_seconds);
  app.add_option("--scan-rate", traffic.scan_rate, "Pages a second, from each long snapshot");
  app.add_option("--seconds", traffic.seconds);
  app.add_option("--memory", options.memory_bytes)->transform(CLI::AsSizeValue(false));
  app.add_option("--batch", options.batch_bytes)->transform(CLI::AsSizeValue(false));
  app.add_option("--iops", iops, "Slows the disk's writes. A forced one counts as two");
  app.add_option("--read-iops", reads, "Slows its reads");
  app.add_option("--mb-per-second", bandwidth, "Slows the disk");
  app.add_flag("--synthetic", synthetic, "Only time the start, with a page table but no pages");
  CLI11_PARSE(app, argc, argv);

  const bool fresh = std::filesystem::create_directory(folder);
  heap::keep_memory_ready(options.memory_bytes, synthetic && fresh ? "" : folder);
  SlowDisk disk(folder, iops, reads, bandwidth * 1e6);
  if (fresh) Store::create(disk, 1, options);
  if (fresh && synthetic) fake_page_table(disk, traffic.pages);

  if (!synthetic) options.measure_heap = heap::measure;
  const auto start = std::chrono::steady_clock::now();
  Store store(disk, options, disk.random());
  fmt::print("started in {:.2f} s with {} MB of log\n",
             std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count(),
             store.status().log_bytes / 1'000'000);
  if (synthetic) {
    fmt::print("{} MB allocated\n", heap::measure().value_or(HeapUse{}).allocated / 1'000'000);
    return 0;
  }
  if (iops < 1000) store.note_disk(DiskState::slow);
  if (fresh) fill(store, traffic.pages);
  disk.watch.forget();
  run(store, traffic);
  disk.watch.report();
  return 0;
}

}  // namespace
}  // namespace strake::driver

int main(int argc, char** argv) try {
  return strake::driver::main(argc, argv);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
