#include "backup/new_database.hpp"

#include <fmt/core.h>

#include "folder/folder.hpp"
#include "folder/lineage_file.hpp"
#include "folder/replacement.hpp"
#include "folder/restore_note.hpp"
#include "net/crypto.hpp"
#include "net/threads.hpp"
#include "store/recovery/id_draw.hpp"

namespace strake::backup {
namespace {

constexpr int maintainers = 3;
constexpr auto rest = std::chrono::milliseconds(1);

// Most pages are written once, so a long tail of log would save nothing, and slow the first start.
StoreOptions options_for(std::size_t extents) {
  constexpr std::size_t row_bytes = 16;
  return {.memory_bytes = (std::size_t{1} << 30) + extents * extent_pages * row_bytes,
          .trail = {.bytes = 0},  // Filling it is no change to what it holds.
          .importing = true,
          .max_tail_bytes = 256 << 20};
}

Disk& with_empty_store(Disk& disk) {
  Store::create(disk, net::random_number());
  return disk;
}

}  // namespace

NewDatabase::NewDatabase(const std::filesystem::path& path, std::size_t extents)
    : folder_(path),
      disk_(folder_),
      store_(with_empty_store(disk_), options_for(extents), net::random_number()),
      forced_{0, store_.newest()} {
  keep_doing("strake-log", [this] { return write_log(); });
  for (int i = 0; i < maintainers; ++i) {
    keep_doing("strake-clean", [this] { return store_.maintain(); });
  }
}

void NewDatabase::keep_doing(const char* name, std::function<bool()> job) {
  const auto loop = [this, job = std::move(job)] {
    while (!stopping_ && !alarm_.sounded()) {
      if (!job()) std::this_thread::sleep_for(rest);
    }
  };
  alarm_.guard(
      [&] { threads_.push_back(net::start_thread(name, [this, loop] { alarm_.guard(loop); })); });
}

void NewDatabase::admit(std::span<const Redo> parts) {
  await([&] { return store_.admit(parts); });
}

void NewDatabase::await(const std::function<Admission()>& ask) {
  for (;; std::this_thread::sleep_for(rest)) {
    alarm_.rethrow_if_sounded();
    switch (ask()) {
      case Admission::granted: return;
      case Admission::later:
      case Admission::page_awaited: continue;
      case Admission::page_too_large: throw LimitExceeded("a page is larger than any can be");
      case Admission::disk_failing:
      case Admission::page_damaged: throw Corrupt(store_.status().damage);
      case Admission::disk_full:
        throw StorageFull(fmt::format("{} has too little room; free some space and try again",
                                      folder_.path().string()));
    }
  }
}

void NewDatabase::append(const ExtentRecord& record) {
  admit({});
  store_.append_extent(record.index, record.extent);
}

void NewDatabase::commit(std::span<const Redo> parts) {
  admit(parts);
  const TransactionId id{store_.history(), store_.epochs().back().id, 0, ++last_commit_};
  for (const Redo& part : parts.first(parts.size() - 1)) store_.append_part(id, part);
  store_.append_commit(id, last_commit_, parts.back());
}

bool NewDatabase::write_log() {
  const MutexLock lock(flushing_);
  return driver_.step() <= now();
}

Forced NewDatabase::flush() {
  alarm_.rethrow_if_sounded();
  const MutexLock lock(flushing_);
  driver_.flush();
  return forced_;
}

void NewDatabase::stop() {
  stopping_ = true;
  threads_.clear();
}

// Once the threads have stopped.
void NewDatabase::append_alone(AccountRecord record) {
  await([&] {
    const Admission admission = store_.admit_accounts(record);
    if (admission == Admission::later) {
      flush();
      store_.maintain();
    }
    return admission;
  });
  store_.append_accounts(std::move(record));
}

void NewDatabase::finish(const Credentials& credentials, const Predecessors& predecessors,
                         std::span<const AccountChange> changes) {
  flush();
  const std::vector<Extent> extents = store_.recovered_extents();
  for (const ExtentRecord& drawn :
       storage::draw_ids(extents, disk_.random(), predecessors.extents)) {
    append(drawn);
  }
  // The first start makes the trail's entries from the log, so no checkpoint may pass these.
  stop();
  AccountRecord record = as_record(credentials.accounts);
  std::uint64_t revision = ++record.revision;
  append_alone(std::move(record));
  for (const AccountChange& change : changes)
    append_alone({.revision = ++revision, .change = change});
  flush();
  store_.close();
  folder_.expect(Folder::completing_files());
  RestoreNote note{store_.history(), last_commit_, predecessors.in_archive,
                   predecessors.in_anchors};
  if (predecessors.marked) note_position(note.in_archive, *predecessors.marked);
  if (!note.in_archive.empty() || !note.in_anchors.empty()) note.write(disk_.directory());
  const Lineage lineage =
      renew_lineage(disk_.directory(), credentials.accounts.server.origin, predecessors.lineages);
  if (const auto ran = predecessors.were_running)
    PendingReplacement{lineage.generation, last_commit_, *ran}.write(disk_.directory());
  Folder::complete(disk_.directory(), credentials.keys);
  folder_.keep();
}

}  // namespace strake::backup
