#include "engine/writing/work.hpp"

#include <algorithm>

#include <fmt/format.h>
#include <strake/errors.hpp>

#include "base/check.hpp"
#include "model/limits.hpp"

namespace strake::client {
namespace {

using protocol::Cause;

// Creating leaves a page room to grow. Creating near a neighbour may spill it a little.
constexpr std::size_t load_limit = limits::page * 9 / 10;
constexpr std::size_t near_limit = limits::page * 3 / 2;
constexpr std::size_t most_adopted_pages = 16384;
constexpr std::size_t usual_writes = 128;

protocol::Begin introduce(const Inheritance& inherited, Time now) {
  check_label(inherited.label);
  return {.age = now - inherited.born.value_or(now),
          .retries = inherited.retries,
          .yields = inherited.yields,
          .label = inherited.label,
          .last_loss = inherited.last_loss,
          .queues = inherited.queues,
          .lost_over = inherited.lost_over};
}

}  // namespace

Work::Work(Client& client) : client_(client), participant_(client, std::nullopt) {}

Work::Work(Client& client, Inheritance inherited)
    : client_(client),
      participant_(client, introduce(inherited, client.now())),
      id_given_(inherited.id.has_value()),
      lost_writes_(std::move(inherited.lost_writes)),
      reservation_(std::move(inherited.reservation)),
      to_reserve_(!reservation_.empty()) {
  Lock lock = participant_.lock();
  participant_.raise_failure();
  // Adoptions can be forgotten only along with every id that they might concern.
  if (client.current_->ids.adopted_pages() > most_adopted_pages &&
      client.current_->session.open_updates() == 1) {
    client.current_->ids.start_afresh();
  }
  pool_generation_ = client.current_->ids.generation();
  participant_.footprint().writes = &writes_;
  id_ = inherited.id ? *inherited.id : client.next_id();
  if (id_given_) client.require_unused(lock, id_);
}

Work::~Work() {
  if (open_pages_.empty() && orders_.empty() && !routes_.has_news()) return;
  const Lock lock = participant_.lock();
  Client::Current* current = participant_.current();
  if (current == nullptr) return;
  client_.contain([&]() STRAKE_REQUIRES(client_mutex) {
    routes_.report_to(current->session.known_trees());
    if (current->ids.generation() != pool_generation_) return;
    for (const auto& [file, page] : open_pages_) current->ids.give_back(file, page);
    orders_.bequeath(current->ids);
  });
}

std::optional<Object> Work::find_in_update(ObjectId id) {
  if (to_reserve_) take_reservation();
  if (const auto* write = writes_.find(id))
    return write->adds ? find_sum(id, *write) : lend(*write);
  return reader_.find(id);
}

void Work::find_prefetched(std::span<const ObjectId> ids, std::span<std::optional<Object>> found) {
  if (is_view() || ids.size() == 1) {
    std::ranges::transform(ids, found.begin(), [this](ObjectId id) { return find(id); });
    return;
  }
  Lock lock = participant_.lock();
  std::ranges::transform(ids, found.begin(), [&](ObjectId id) STRAKE_REQUIRES(client_mutex) {
    const auto* write = writes_.find(id);
    return write != nullptr ? lend(*write) : reader_.find(lock, id);
  });
}

std::optional<Object> Work::find_for_update(ObjectId id) {
  if (to_reserve_) take_reservation();
  if (const auto* write = writes_.find(id))
    return write->adds ? find_sum(id, *write) : lend(*write);
  return reader_.find_for_update(id);
}

std::optional<Object> Work::peek(ObjectId id) {
  if (to_reserve_) take_reservation();
  if (const auto* write = writes_.find(id); write != nullptr && !write->adds) return lend(*write);
  return reader_.peek(id);
}

std::optional<Object> Work::peek_anew(ObjectId id) {
  if (const auto* write = writes_.find(id)) return lend(*write);
  return reader_.peek(id, /*anew=*/true);
}

std::optional<Object> Work::lend(const WriteSet::Write& write) {
  if (write.kind && !write.in_arena && write.lent_after != releases_) {
    lent_.push_back(write.bytes);
    write.lent_after = releases_;
  }
  return write.object();
}

bool Work::prefetch(std::span<const ObjectId> ids, std::size_t page_bytes) {
  if (to_reserve_) take_reservation();
  if (!writes_.may_cover()) return reader_.prefetch(ids, page_bytes);
  SmallVector<ObjectId, 2> shared;
  std::ranges::remove_copy_if(ids, std::back_inserter(shared),
                              [&](ObjectId id) { return writes_.covers(page_of(id)); });
  return !shared.empty() && reader_.prefetch({shared.data(), shared.size()}, page_bytes);
}

std::vector<Sighting> Work::sight(PageId root, std::span<const tree::Key> keys, bool apart) {
  if (to_reserve_) take_reservation();
  routes_.note_asked(keys.size());
  return reader_.sight(root, keys, apart);
}

// A transaction that has failed may still read the pages that it has.
Routes::Tree& Work::take_route(PageId root) {
  const Lock lock = participant_.lock();
  Client::Current* current = participant_.current();
  if (current == nullptr) return routes_.add({root});
  const KnownTrees& known = current->session.known_trees();
  const TreeAccount account = known.account(root);
  return routes_.add(
      {root, account, account, known.may_any_be_busy(participant_.footprint().began)});
}

// While the cache has room, a reader's nodes push nothing out, and may all come to be used again.
// A writer's are likely to be changed by other writers first.
void Work::note_miss(PageId root, std::size_t bytes) {
  TreeAccount& account = route(root).account;
  const Lock lock = participant_.lock();
  if (participant_.footprint().wrote || !client_.cache_.has_room()) account.note_miss(bytes);
}

std::vector<Page> Work::read_pages(std::span<const PageId> pages, bool bulk,
                                   std::size_t page_bytes) {
  std::vector<PageId> shared(pages.begin(), pages.end());
  std::erase_if(shared, [&](PageId page) { return writes_.covers(page); });
  std::vector<Page> committed = reader_.read_pages(shared, bulk, page_bytes);
  std::vector<Page> images;
  images.reserve(pages.size());
  for (auto next = committed.begin(); const PageId page : pages) {
    images.push_back(with_changes(page, writes_.covers(page) ? Page() : std::move(*next++)));
  }
  return images;
}

protocol::Inventory Work::inventory(bool credentials) {
  Lock lock = participant_.lock();
  participant_.raise_failure();
  const auto call =
      participant_.ask(protocol::AskInventory{participant_.footprint().key, credentials});
  return std::move(expect<protocol::Inventory>(participant_.await(lock, *call)));
}

protocol::BackupDate Work::note_backup(protocol::BackupStage stage) {
  Lock lock = participant_.lock();
  participant_.raise_failure();
  const auto call = participant_.ask(protocol::NoteBackup{participant_.footprint().key, stage});
  return expect<protocol::BackupDate>(participant_.await(lock, *call));
}

void Work::check_chunks(std::span<const PageId> pages) {
  Lock lock = participant_.lock();
  participant_.raise_failure();
  const auto call = participant_.ask(protocol::CheckChunks{{pages.begin(), pages.end()}});
  std::ignore = expect<protocol::Done>(participant_.await(lock, *call));
}

AsidePages Work::aside(std::optional<PageId> page) {
  Lock lock = participant_.lock();
  participant_.raise_failure();
  const auto call = participant_.ask(protocol::AskAside{page});
  return std::move(expect<AsidePages>(participant_.await(lock, *call)));
}

void Work::release() {
  lent_.clear();
  ++releases_;
  reader_.release();
}

void Work::put(ObjectId id, Kind kind, Bytes bytes) {
  write(page_of(id), version(serial_of(id), kind, bytes));
}

WriteSet::Write Work::version(Serial serial, Kind kind, std::optional<Bytes> bytes) {
  if (!bytes) return {serial};
  check(bytes->size() <= limits::stored_object, "larger objects are stored in chunks");
  return writes_.whole(serial, kind, *bytes);
}

void Work::erase(ObjectId id) { write(page_of(id), {serial_of(id)}); }

void Work::erase_lost(PageId page, const Page& known) {
  std::ignore = read_page(page);  // This locks all of it.
  if (known.count() == 0) erase(object_id(page, 0));
  for (const Object& object : known.objects()) {
    put(object_id(page, object.serial), object.kind, object.bytes);
  }
  writes_.clear_beneath(page);
}

void Work::write_all(PageId page, std::span<WriteSet::Write> writes) {
  if (!only_added_.empty()) [[unlikely]] {
    for (const WriteSet::Write& one : writes) only_added_.erase(object_id(page, one.serial));
  }
  const Lock lock = participant_.lock();
  for (WriteSet::Write& write : writes) {
    const ObjectId id = object_id(page, write.serial);
    std::ignore = writable();
    if (!write.adds && !client_.sizes_for_adding_.empty()) client_.sizes_for_adding_.erase(id);
    const std::optional<Object> committed = reader_.locked(id);
    const bool first = writes_.set(page, std::move(write), committed);
    participant_.footprint().wrote = has_written_ = true;
    if (!first || !committed) continue;
    for (auto* ids : {&rewritten_, &participant_.footprint().undisclosed_writes}) {
      if (ids->empty()) ids->reserve(usual_writes);
      ids->push_back(id);
    }
    participant_.note_news();
  }
}

IdPool& Work::writable() {
  Footprint& footprint = participant_.footprint();
  if (footprint.overruled) footprint.fail(*footprint.overruled);
  participant_.raise_failure();
  return client_.current_->ids;
}

void Work::intend_to_write() {
  const Lock lock = participant_.lock();
  std::ignore = writable();
  participant_.footprint().wrote = true;
}

HeaderLock Work::note_absences(PageId leaf, PageId root, std::span<const tree::KeyPrint> keys) {
  if (is_view() || writes_.covers(leaf)) return HeaderLock::pinned;
  const Lock lock = participant_.lock();
  Footprint& footprint = participant_.footprint();
  const Footprint::Hold* hold = find_in(footprint.holds, leaf);
  if (hold != nullptr && hold->locked.is_all()) keys = {};
  return footprint.absences.note(leaf, root, keys);
}

bool Work::pin_and_find(ObjectId bucket, std::optional<Object>& found) {
  const Lock lock = participant_.lock();
  std::ignore = writable();
  Footprint& footprint = participant_.footprint();
  const Footprint::Hold* hold = find_in(footprint.holds, page_of(bucket));
  if (hold == nullptr || !hold->may_read(serial_of(bucket)) || !hold->part->image.whole() ||
      !footprint.absences.pin_unless_traded(page_of(bucket))) {
    return false;
  }
  hold->part->lent = true;
  const WriteSet::Write* write = writes_.find(bucket);
  found = write != nullptr ? lend(*write) : hold->part->image.find(serial_of(bucket));
  return true;
}

bool Work::may_trade(PageId leaf) {
  const Lock lock = participant_.lock();
  const Footprint& footprint = participant_.footprint();
  const Footprint::Hold* hold = find_in(footprint.holds, leaf);
  return hold != nullptr && !hold->locked.is_all() && !footprint.absences.is_pinned(leaf) &&
         !writes_.covers(leaf);
}

void Work::check_writable() {
  const Lock lock = participant_.lock();
  std::ignore = writable();
}

std::size_t Work::page_size(PageId page) {
  return std::max<std::ptrdiff_t>(
      static_cast<std::ptrdiff_t>(reader_.known_size(page)) + writes_.growth(page), 0);
}

template <class Next>
ObjectId Work::take_id(Next next) {
  ObjectId id = next();
  while (!adopted_.empty() && adopted_.contains(id)) id = next();
  return taken_.emplace_back(id);
}

ObjectId Work::place(FileId file, std::size_t size) {
  return take_id([&] { return next_in(file, size); });
}

ObjectId Work::place_near(ObjectId neighbour, std::size_t size) {
  return take_id([&] { return next_near(neighbour, size); });
}

ObjectId Work::reserve(FileId file, std::size_t size) {
  const ObjectId id = place(file, size);
  taken_.pop_back();
  const Lock lock = participant_.lock();
  writable().note_reserved(id, file);
  return id;
}

std::optional<FileId> Work::take_reserved(ObjectId id) {
  const Lock lock = participant_.lock();
  const std::optional<FileId> file = writable().take_reserved(id);
  if (file) participant_.footprint().presumed_free[page_of(id)].add(serial_of(id));
  return file;
}

void Work::roll_back(WriteSet::Mark mark) {
  fingers_.lift();
  writes_.roll_back(mark);
  while (!taken_.empty() && writes_.find(taken_.back()) == nullptr) taken_.pop_back();
}

void Work::adopt(ObjectId id) {
  // An id that it has erased itself was in use, or was taken here and is checked as such.
  if (writes_.find(id) != nullptr || adopted_.contains(id)) return;
  const Lock lock = participant_.lock();
  std::ignore = writable();
  // A new object has no lock, so the server cannot see that this would defeat its creator.
  for (const Footprint* outer : client_.current_->session.updates_run_by(client_.link_->thread())) {
    if (outer->writes->find(id) == nullptr) continue;
    throw Misuse(fmt::format("an update that encloses this one has already used id {}",
                             fmt::underlying(id)));
  }
  adopted_.insert(id);
  if (ObjectSet* presumed = find_in(participant_.footprint().presumed_free, page_of(id)))
    presumed->remove({serial_of(id), serial_of(id)});
  participant_.footprint().undisclosed_adoptions.push_back(id);
  participant_.note_news();
}

void Work::check_taken_ids() {
  IdPool& ids = client_.current_->ids;
  if (ids.adopted_pages() == 0) return;
  const auto lost = std::ranges::find_if(taken_, [&](ObjectId id) {
    return ids.is_adopted(id) && !adopted_.contains(id) && writes_.find(id) != nullptr;
  });
  if (lost == taken_.end()) return;
  // The ids that follow it may have gone the same way.
  ids.drain();
  open_pages_.clear();
  participant_.footprint().fail(protocol::lost_to_adoption(*lost));
  participant_.raise_failure();
}

ObjectId Work::next_in(FileId file, std::size_t size) {
  const std::size_t footprint = Page::footprint(size);
  OpenPage* open = find_in(open_pages_, file);
  if (open == nullptr) {
    const Lock lock = participant_.lock();
    if (const auto borrowed = writable().borrow(file)) open = &(open_pages_[file] = *borrowed);
  }
  if (open == nullptr || open->size + footprint > load_limit) {
    const OpenPage page = open_page(file);
    open = &(open_pages_[file] = page);
  }
  return open->take_id(footprint);
}

ObjectId Work::next_near(ObjectId neighbour, std::size_t size) {
  const PageId page = page_of(neighbour);
  const bool fits = page_size(page) + Page::footprint(size) <= near_limit;
  for (auto& [file, open] : open_pages_) {
    if (open.page != page) continue;
    if (!fits || open.taken == fresh_serials) return next_in(FileId{file}, size);
    return open.take_id(Page::footprint(size));
  }
  if (!fits) return next_in(file_of(page), size);
  Lock lock = participant_.lock();
  std::optional<Serial> serial = writable().take_serial(page);
  if (!serial) {
    take_serials(lock, page);
    serial = writable().take_serial(page);
  }
  lock.unlock();
  return serial ? object_id(page, *serial) : next_in(file_of(page), size);
}

FileId Work::file_of(PageId page) {
  for (Lock lock = participant_.lock();; take_serials(lock, page)) {
    if (const auto file = writable().file_of(page)) return *file;
  }
}

void Work::take_serials(Lock& lock, PageId page) {
  const auto call = orders_.take(extent_of(page));
  const auto& serials = expect<protocol::Serials>(participant_.await(lock, *call));
  writable().add_serials(extent_of(page), serials);
}

FileId Work::take_pages(Lock& lock, protocol::TakePages request) {
  const auto call = client_.ask(request);
  const auto& pages = expect<protocol::FreshPages>(participant_.await(lock, *call));
  writable().add_pages(pages);
  return pages.file;
}

OpenPage Work::open_page(FileId file) {
  for (Lock lock = participant_.lock();;) {
    if (const auto page = writable().take_page(file)) {
      // An id on a user's page may reach another transaction before this one ends.
      if (is_system(file)) writes_.add_private(page->page);
      return *page;
    }
    take_pages(lock, {file, writable().appetite(file)});
  }
}

FileId Work::new_file() {
  Lock lock = participant_.lock();
  std::ignore = writable();
  return take_pages(lock, {.count = 1});
}

Serial Work::id_origin() {
  const Lock lock = participant_.lock();
  return writable().id_origin();
}

}  // namespace strake::client
