// How a Trail finds its files, and takes entries. trail_upkeep.cpp has what writes to the disk.
#include "store/trail/trail.hpp"

#include <map>

#include <fmt/format.h>

#include "base/check.hpp"
#include "store/trail/describe.hpp"

namespace strake::trail {
namespace {

using IndexesByVolume = std::multimap<std::uint64_t, std::shared_ptr<Index>>;

// Takes the volume's indexes out of `found`. Those that it has no use for become strays.
void attach_indexes(Volume& volume, IndexesByVolume& found, std::vector<std::string>& strays) {
  // A merged index comes before the ones that it replaces.
  std::map<std::pair<Stretch, Stretch>, std::shared_ptr<Index>> own;
  while (auto node = found.extract(volume.name.id)) {
    const IndexName& name = node.mapped()->name();
    own[{name.first, ~name.end}] = node.mapped();
  }
  for (const auto& [place, index] : own) {
    const bool fits = place.first == volume.indexed() && index->name().end <= volume.stretches();
    fits ? volume.indexes.push_back(index) : strays.push_back(index->name().text());
  }
}

}  // namespace

void Trail::find_files() {
  std::vector<Volume> volumes;
  IndexesByVolume indexes;
  std::vector<std::string> strays;
  for (const std::string& file : disk_.list(trail_folder)) {
    const auto name = VolumeName::parse(file);
    const auto index = IndexName::parse(file);
    if (file == index_draft) strays.push_back(file);
    if (!name && !index) continue;
    const auto opened = disk_.open(file);
    const std::uint64_t size = opened ? opened->size() : 0;
    if (name) volumes.push_back({*name, static_cast<BlockNumber>(size / block_size)});
    if (index) indexes.emplace(index->volume, std::make_shared<Index>(*index, size));
  }
  for (Volume& volume : volumes) attach_indexes(volume, indexes, strays);
  for (const auto& [volume, index] : indexes) strays.push_back(index->name().text());

  const MutexLock lock(mutex_);
  unneeded_ = std::move(strays);
  for (Volume& volume : volumes) {
    last_number_ = volume.name.number;
    const bool follows = !volumes_.empty() && volumes_.back().name.history != volume.name.history;
    if (follows && volume.name.kind != Kind::opens_history) {
      // The history's first file is lost, so all of it up to this volume is a gap.
      VolumeName lost{
          last_number_, Kind::opens_history, volume.name.history, {}, volume.name.begun};
      volumes_.push_back({lost});
    }
    shelve(std::move(volume));
  }
}

void Trail::open(std::uint64_t history, Mark replayed, std::span<const EndedHistory> ended,
                 bool adopted) {
  find_files();
  const MutexLock lock(mutex_);
  const std::optional<VolumeName> last =
      volumes_.empty() ? std::nullopt : std::optional(volumes_.back().name);
  // The commits by which a restore filled the database come before its history's trail.
  for (const Volume& volume : volumes_) {
    if (volume.name.kind == Kind::opens_history && volume.name.history == last->history &&
        last->kind != Kind::closes_history) {
      replayed = std::max(replayed, volume.name.after);
    }
  }
  auto unreached = std::ranges::find_if(ended, [&](const EndedHistory& it) {
    return last ? it.history == last->history && it.last >= replayed : it.last > replayed;
  });
  const bool is_closed = last && last->kind == Kind::closes_history;
  // A start was cut short, between the two volumes that part the histories.
  if (is_closed && (adopted || unreached != ended.end()))
    replayed = std::max(replayed, last->after);
  if (is_closed && unreached != ended.end()) ++unreached;
  unreached_.assign(unreached, ended.end());
  present_ = history;
  if (!unreached_.empty()) {
    history = unreached_.front().history;
  } else if (adopted && last && !is_closed) {  // By an earlier format, or again before it served.
    history = last->history;
  }
  newest_ = replayed;
  if (is_closed) {  // The next history's files are lost or unmade.
    begin_volume(Kind::opens_history, history, last->after == replayed ? replayed : Mark());
  } else if (last && last->history != history) {  // Those two are lost.
    begin_history(replayed.in(history));
  }
  begin_volume(Kind::entries, history, replayed);
  pass_ended_histories();
}

void Trail::pass_ended_histories() {
  while (!unreached_.empty() && unreached_.front().last <= newest_) {
    unreached_.pop_front();
    const std::uint64_t next = unreached_.empty() ? present_ : unreached_.front().history;
    begin_history(newest_.in(next));
    begin_volume(Kind::entries, next, newest_);
  }
}

void Trail::enter() {
  MutexLock lock(mutex_);
  for (EndedHistory& ended : unreached_) ended.last = newest_;
  pass_ended_histories();
  const TrailPosition position = newest_.in(present_);
  lock.unlock();
  continue_at(position);
}

void Trail::continue_at(TrailPosition position) {
  const MutexLock lock(mutex_);
  if (!volumes_.empty() && volumes_.back().name.history != position.history) {
    begin_history(position);
  } else if (!volumes_.empty() && Mark::of(position) <= newest_) {
    return;
  }
  begin_volume(Kind::entries, position.history, Mark::of(position));
}

void Trail::begin_history(TrailPosition position) {
  check(volumes_.back().name.history != position.history, "a new history has an id of its own");
  begin_volume(Kind::closes_history, volumes_.back().name.history, newest_);
  begin_volume(Kind::opens_history, position.history, Mark::of(position));
}

void Trail::begin_volume(Kind kind, std::uint64_t history, Mark after) {
  end_block();
  shelve({{0, kind, history, after, disk_.now(), disk_.random()}});
  newest_ = filling_after_ = after;
  may_need_indexing_ = true;
}

void Trail::shelve(Volume volume) {
  const auto is_overridden = [&](const Volume& earlier) {
    return earlier.name.kind == Kind::entries && earlier.name.history == volume.name.history &&
           (earlier.name.after >= volume.name.after ||
            (earlier.name.number == 0 && earlier.blocks() == 0));
  };
  for (; !volumes_.empty() && is_overridden(volumes_.back()); volumes_.pop_back()) {
    discard(volumes_.back());
  }
  volumes_.push_back(std::move(volume));
}

void Trail::discard(const Volume& volume) {
  if (volume.name.number != 0) unneeded_.push_back(volume.name.text());
  for (const auto& index : volume.indexes) unneeded_.push_back(index->name().text());
}

void Trail::discard_unsaved() {
  filling_.clear();
  first_entry_.reset();
  for (Volume& volume : volumes_) volume.unsaved.clear();
  const std::uint64_t history = volumes_.back().name.history;
  std::erase_if(volumes_, [](const Volume& volume) {
    return volume.name.kind == Kind::entries && volume.name.number == 0;
  });
  begin_volume(Kind::entries, history, newest_);
}

void Trail::add(CommitNumber commit, WallTime time, Bytes note, std::span<const Redo* const> parts,
                const storage::PageOwners& owners) {
  const Mark mark{commit};
  if (note.empty() || options_.keep_none()) return append(mark, time, {});
  packer_.begin(mark, time, note);
  pack_items(parts, owners, packer_);
  append(mark, time, packer_.finish());
}

void Trail::add(const AccountRecord& record) {
  add({{0, record.after, record.revision}, record.time, note_of(record)});
}

void Trail::add(const Entry& entry) {
  const Mark mark = Mark::of(entry.position);
  packer_.begin(mark, entry.time, encode(entry.note).bytes());
  for (const Item& item : entry.items) packer_.add(item);
  append(mark, entry.time, options_.keep_none() ? Bytes() : packer_.finish());
}

void Trail::append(Mark mark, WallTime time, Bytes entry) {
  const MutexLock lock(mutex_);
  if (mark <= newest_) return;
  fill(mark, time, entry);
  pass_ended_histories();
}

// With no entry, the trail begins afresh after the mark.
void Trail::fill(Mark mark, WallTime time, Bytes entry) {
  if (entry.empty()) {
    newest_ = mark;
    if (!is_last_unused()) discard_unsaved();
    volumes_.back().name.after = filling_after_ = mark;
    return;
  }
  if (std::uint64_t{volumes_.back().blocks()} * block_size >= options_.bytes_per_volume()) {
    begin_volume(Kind::entries, volumes_.back().name.history, newest_);
  }
  if (is_last_unused()) volumes_.back().name.begun = time;
  if (!first_entry_) first_entry_ = static_cast<std::uint32_t>(filling_.size());
  newest_ = mark;
  while (!entry.empty()) {
    const Bytes some = entry.first(std::min(entry.size(), Block::capacity - filling_.size()));
    filling_.insert(filling_.end(), some.begin(), some.end());
    entry = entry.subspan(some.size());
    if (filling_.size() == Block::capacity) end_block();
  }
}

Block Trail::open_block() const {
  return {filling_after_, first_entry_.value_or(static_cast<std::uint32_t>(filling_.size())),
          Buffer::copy(filling_)};
}

void Trail::end_block() {
  if (filling_.empty()) return;
  volumes_.back().unsaved.push_back(open_block());
  filling_.clear();
  first_entry_.reset();
  filling_after_ = newest_;
}

Volume* Trail::find(std::uint64_t id) {
  const auto found =
      std::ranges::find(volumes_, id, [](const Volume& volume) { return volume.name.id; });
  return found != volumes_.end() ? &*found : nullptr;
}

std::uint64_t Trail::bytes() const {
  std::uint64_t bytes = 0;
  for (const Volume& volume : volumes_) {
    bytes += std::uint64_t{volume.saved} * block_size;
    for (const auto& index : volume.indexes) bytes += index->bytes();
  }
  return bytes;
}

std::uint64_t Trail::unsaved_bytes() const {
  std::uint64_t bytes = 0;
  for (const Volume& volume : volumes_) bytes += volume.unsaved.size() * block_size;
  return bytes;
}

Shelf Trail::shelf() const {
  const MutexLock lock(mutex_);
  Shelf shelf{volumes_, newest_};
  if (!filling_.empty()) shelf.volumes.back().unsaved.push_back(open_block());
  return shelf;
}

void Trail::note_gap(std::uint64_t history, Gap gap) {
  const MutexLock lock(mutex_);
  gap_.emplace(history, gap);
}

Trail::Status Trail::status() const {
  const MutexLock lock(mutex_);
  const VolumeName& first = volumes_.front().name;
  Status status{bytes(), first.after.in(first.history)};
  const auto precedes_gap = [this](const Volume& volume) STRAKE_REQUIRES(mutex_) {
    return volume.name.history == gap_->first && volume.name.after <= gap_->second.from;
  };
  if (gap_ && std::ranges::any_of(volumes_, precedes_gap)) {
    status.damage = fmt::format("the trail is damaged or incomplete after position {}",
                                gap_->second.from.in(gap_->first).to_string());
  }
  return status;
}

}  // namespace strake::trail
