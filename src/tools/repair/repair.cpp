#include "repair/repair.hpp"

#include <fmt/core.h>

#include "base/check.hpp"
#include "dump/local_client.hpp"
#include "folder/errors.hpp"
#include "folder/membership.hpp"
#include "net/crypto.hpp"
#include "repair/losses.hpp"
#include "store/posix_disk.hpp"

namespace strake::repair {
namespace {

constexpr std::size_t images_at_once = 256;

// A server may have an archive that is behind, so all of the log is kept for it.
constexpr StoreOptions store_options{.memory_bytes = std::size_t{256} << 20,
                                     .kept_log_bytes = UINT64_MAX};

class Repairer {
 public:
  explicit Repairer(const std::filesystem::path& folder)
      : disk_(folder), store_(disk_, store_options, net::random_number()) {}

  Report run(const Options& options, const OnProgress& progress) {
    for (ScrubStep step{0, 1}; !options.quick && step.done < step.total;) {
      step = store_.scrub(images_at_once);
      progress(step.done, step.total);
    }
    Remnants damaged = remnants();
    Report report;
    if (options.backup && !damaged.empty()) {
      const Copies copies = recover_copies(options, store_, damaged, progress);
      report.archive_trouble = copies.archive_trouble;
      report.mended = std::erase_if(damaged, [&](const auto& entry) {
        return store_.repair(entry.first, copies.pages.at(entry.first), copies.as_of);
      });
    }
    report.lost = damaged.size();
    report.needed = commit_needed(damaged);
    if (!damaged.empty()) {
      const auto client = dump::local_client(store_, [this] { return flush(); });
      report.losses = settle_losses({store_, damaged}, *client, options.give_up);
    }
    if (options.give_up) give_up(damaged);
    save();
    return report;
  }

 private:
  Remnants remnants() {
    Remnants damaged;
    for (const PageId page : store_.damaged_pages()) {
      if (auto left = store_.remnant(page)) {
        damaged.emplace(page, std::move(*left));
      } else {  // The disk has given it after all.
        const Snapshot state = store_.newest();
        std::ignore = store_.repair(page, store_.read(page, state, true), state.commit());
      }
    }
    return damaged;
  }

  Forced flush() {
    while (auto forced = store_.flush()) forced_ = std::move(*forced);
    store_.maintain();
    return forced_;
  }

  // A commit to each page comes first, so that no client goes on with its copy of what is lost.
  void give_up(const Remnants& damaged) {
    if (damaged.empty()) return;
    RedoBuilder redo;
    for (const auto& [page, left] : damaged) {
      // Few pages have this serial, so a replay over a good copy seldom loses anything by it.
      const ObjectId id = object_id(page, fresh_serials - 1);
      const Page now = store_.remnant(page).value_or(left).objects;
      const auto object = now.find(serial_of(id));
      object ? redo.put(id, object->kind, object->bytes) : redo.erase(id);
    }
    const CommitNumber commit = this->commit(redo.finish());
    for (const auto& [page, left] : damaged) {
      check(store_.repair(page, Page(), commit), "a copy of the newest state is never declined");
    }
  }

  CommitNumber commit(const Redo& redo) {
    for (Admission admission{}; (admission = store_.admit({&redo, 1})) != Admission::granted;) {
      if (admission != Admission::later) report_no_room();
      store_.maintain();
    }
    const CommitNumber commit = store_.newest().commit() + 1;
    store_.append_commit({store_.history(), store_.epochs().back().id, 0, 1}, commit, redo);
    return flush().state.commit();
  }

  void save() {
    while (store_.maintain()) {
    }
    while (store_.record_log_end()) {
    }
    if (store_.status().damage_unsaved) report_no_room();
  }

  [[noreturn]] void report_no_room() const {
    throw StorageFull(
        fmt::format("{} has too little room; free some space and try again", disk_.path("")));
  }

  PosixDisk disk_;
  Store store_;
  Forced forced_{0, store_.newest()};
};

}  // namespace

Report repair(const Options& options, const OnProgress& progress) {
  const Folder folder(options.folder);
  require_single_server(options.folder);
  folder.require_unused();
  folder.require_current();
  return Repairer(options.folder).run(options, progress);
}

}  // namespace strake::repair
