#include "backup/new_database.hpp"

#include <fmt/core.h>

#include "base/codec.hpp"
#include "folder/folder.hpp"
#include "model/limits.hpp"
#include "net/crypto.hpp"
#include "store/new_history.hpp"

namespace strake::backup {
namespace {

constexpr auto rest = std::chrono::milliseconds(1);

// Most pages are written once, so a long tail of log would save nothing, and slow the first start.
constexpr StoreOptions options{.memory_bytes = std::size_t{1} << 30, .max_tail_bytes = 256 << 20};

Disk& with_empty_store(Disk& disk) {
  Store::create(disk, net::random_number());
  return disk;
}

}  // namespace

NewDatabase::NewDatabase(const std::filesystem::path& path)
    : folder_(path),
      disk_(path),
      store_(with_empty_store(disk_), options, net::random_number()),
      forced_{0, store_.newest()} {
  threads_.emplace(store_, flush_wanted_, server::StoreThreads::Listener{[this](Forced forced) {
                     on_visible(std::move(forced));
                   }},
                   alarm_);
}

void NewDatabase::admit(std::span<const Redo> parts) {
  insist([&] { return store_.admit(parts); });
}

void NewDatabase::insist(const std::function<Admission()>& attempt) {
  for (;; std::this_thread::sleep_for(rest)) {
    alarm_.rethrow_if_sounded();
    switch (attempt()) {
      case Admission::granted: return;
      case Admission::later: continue;
      case Admission::page_damaged: throw Corrupt("a page that was just written is damaged");
      case Admission::page_too_large: throw LimitExceeded("a page is larger than any can be");
      case Admission::disk_full:
        throw StorageFull(fmt::format("{} has too little room; free some space and try again",
                                      folder_.path().string()));
    }
  }
}

void NewDatabase::append(const ExtentRecord& record) {
  admit({});
  store_.append_extent(record.index, record.extent);
  flush_wanted_.raise();
}

void NewDatabase::append(const std::vector<StoredEntry>& entries) {
  for (auto next = entries.begin(); next != entries.end();) {
    std::vector<StoredEntry> some;
    for (std::size_t size = 0; next != entries.end() && size < limits::redo_part; ++next) {
      size += encoded_size(some.emplace_back(*next));
    }
    insist([&] { return store_.append_entries(some); });
    flush_wanted_.raise();
  }
}

void NewDatabase::commit(std::span<const Redo> parts) {
  admit(parts);
  const TransactionId id{store_.history(), store_.epochs().back().id, 0, ++last_commit_};
  for (const Redo& part : parts.first(parts.size() - 1)) store_.append_part(id, part);
  store_.append_commit(id, last_commit_, parts.back());
  flush_wanted_.raise();
}

void NewDatabase::on_visible(Forced forced) {
  const std::scoped_lock lock(mutex_);
  forced_ = std::move(forced);
  changed_.notify_one();
}

Forced NewDatabase::flush() {
  const LogPosition appended = store_.appended();
  flush_wanted_.raise();
  std::unique_lock lock(mutex_);
  do {
    alarm_.rethrow_if_sounded();
  } while (!changed_.wait_for(lock, rest, [&] { return forced_.through >= appended; }));
  return forced_;
}

void NewDatabase::finish(const protocol::Credentials& credentials) {
  flush();
  for (const ExtentRecord& record : draw_ids(store_.recovered_extents(), net::random_number())) {
    append(record);
  }
  threads_.reset();
  alarm_.rethrow_if_sounded();
  Folder::complete(folder_.path(), credentials);
  folder_.keep();
}

}  // namespace strake::backup
