#include "core/claims/check_out_table.hpp"

#include <fmt/format.h>

#include "base/codec.hpp"

namespace strake::core {

HashMap<PageId, ObjectSet> objects_by_page(const CheckedOut& check_out) {
  HashMap<PageId, ObjectSet> pages;
  for (const protocol::ObjectRun& run : check_out.objects) {
    pages[page_of(run.first)].add(ObjectSet::Range{serial_of(run.first), serial_of(run.last())});
  }
  return pages;
}

// A standing check-out is in the way of other accounts, and a broken one of its own. An account
// that runs into both is told of the break.
class CheckOutTable::Finding {
 public:
  Finding(const CheckOutTable& table, SessionId session)
      : table_(table), account_(table.sessions_.find(session)->peer.account) {}

  // It covers `object`, by covering `file` if there is one.
  void consider(CheckOutSlot slot, ObjectId object, std::optional<FileId> file = {}) {
    const CheckedOut& check_out = *table_.entries_.at(slot);
    const bool broken = check_out.broken_by.has_value();
    if ((check_out.account == account_) != broken || (found_ != nullptr && !broken)) return;
    found_ = &check_out;
    object_ = object;
    file_ = file;
  }

  [[nodiscard]] std::optional<Failure> failure() const {
    if (found_ == nullptr) return std::nullopt;
    if (found_->broken_by) {
      return table_.once_durable(
          found_->number,
          {Cause::claim_lost,
           fmt::format("{} broke this account's check-out {}, so others may have changed {}; check "
                       "it in, check it out again and read it again",
                       *found_->broken_by, found_->number, subject()),
           object_});
    }
    const std::string holder = found_->label.empty()
                                   ? found_->account
                                   : fmt::format("{} ({:?})", found_->account, found_->label);
    return Failure{Cause::claimed,
                   fmt::format("{} is checked out by {}; ask them to check it in, or an "
                               "administrator to break check-out {}",
                               subject(), holder, found_->number),
                   object_, holder};
  }

 private:
  [[nodiscard]] std::string subject() const {
    if (!file_) return fmt::format("object {}", fmt::underlying(object_));
    return table_.names_.describe({Resource::Kind::file, fmt::underlying(*file_)});
  }

  const CheckOutTable& table_;
  const std::string& account_;
  const CheckedOut* found_ = nullptr;
  ObjectId object_{};
  std::optional<FileId> file_;
};

const CheckedOut* CheckOutTable::find(CheckOutNumber number) const {
  const CheckOutSlot* slot = find_in(slots_, number);
  return slot != nullptr ? entries_.at(*slot).get() : nullptr;
}

CheckOutSlot CheckOutTable::slot_for(CheckOutNumber number) const {
  const CheckOutSlot* slot = find_in(slots_, number);
  return slot != nullptr ? *slot : free_slots_.ranges().front().first;
}

bool CheckOutTable::has_room_for(const CheckedOut& wanted, std::size_t others) const {
  const std::size_t* held = find_in(bytes_by_account_, wanted.account);
  return bytes_ + others + (held != nullptr ? *held : 0) + (2 * encoded_size(wanted)) <=
         limits::check_out_bytes;
}

CheckOutTable::Covering CheckOutTable::on_page(PageId page) const {
  Covering found;
  const InFile* file = space_.exists(extent_of(page)) ? find_in(files_, file_of(page)) : nullptr;
  if (file == nullptr) return found;
  if (const auto* parts = find_in(pages_, page)) {
    for (const auto& [slot, part] : *parts) found.emplace_back(entries_.at(slot).get(), part);
  }
  for (const CheckOutSlot slot : file->whole) {
    found.emplace_back(entries_.at(slot).get(), ObjectSet::all());
  }
  return found;
}

std::vector<const CheckedOut*> CheckOutTable::in_file(FileId file) const {
  std::vector<const CheckedOut*> found;
  if (const InFile* slots = find_in(files_, file)) {
    for (const CheckOutSlot slot : slots->whole) found.push_back(entries_.at(slot).get());
    for (const auto& [slot, object] : slots->parts) found.push_back(entries_.at(slot).get());
  }
  return found;
}

std::optional<Failure> CheckOutTable::obstacle(SessionId session, PageId page,
                                               const ObjectSet& objects) const {
  if (objects.empty() || !space_.exists(extent_of(page))) return std::nullopt;
  const InFile* file = find_in(files_, file_of(page));
  if (file == nullptr) return std::nullopt;
  Finding finding(*this, session);
  if (const auto* parts = find_in(pages_, page)) {
    for (const auto& [slot, part] : *parts) {
      if (const auto serial = part.overlap(objects))
        finding.consider(slot, object_id(page, *serial));
    }
  }
  for (const CheckOutSlot slot : file->whole) {
    finding.consider(slot, object_id(page, objects.ranges().front().first), file_of(page));
  }
  return finding.failure();
}

std::optional<Failure> CheckOutTable::obstacle(SessionId session, FileId file) const {
  const InFile* found = find_in(files_, file);
  if (found == nullptr) return std::nullopt;
  Finding finding(*this, session);
  for (const CheckOutSlot slot : found->whole) finding.consider(slot, {}, file);
  for (const auto& [slot, object] : found->parts) finding.consider(slot, object);
  return finding.failure();
}

bool CheckOutTable::is_durable(CheckOutNumber number) const {
  const CommitNumber durable = visible_.heading().commit;
  return std::ranges::none_of(recent_changes_, [&](const auto& change) {
    return change.first > durable && change.second == number;
  });
}

Failure CheckOutTable::once_durable(CheckOutNumber number, Failure failure) const {
  if (is_durable(number)) return failure;
  return {Cause::conflict, fmt::format("check-out {} is being changed; run this again", number)};
}

void CheckOutTable::note_change(CheckOutNumber number, CommitNumber commit) {
  const CommitNumber durable = visible_.heading().commit;
  while (!recent_changes_.empty() && recent_changes_.front().first <= durable) {
    recent_changes_.pop_front();
  }
  recent_changes_.emplace_back(commit, number);
}

void CheckOutTable::insert(CheckOutSlot slot, CheckedOut check_out) {
  for (auto& [page, objects] : objects_by_page(check_out)) {
    files_[file_of(page)].parts.try_emplace(slot, object_id(page, objects.ranges().front().first));
    pages_[page][slot] = std::move(objects);
  }
  for (const FileId file : check_out.files) files_[file].whole.insert(slot);
  const std::size_t bytes = encoded_size(check_out);
  bytes_ += bytes;
  bytes_by_account_[check_out.account] += bytes;
  slots_[check_out.number] = slot;
  free_slots_.remove({slot, slot});
  entries_[slot] = std::make_shared<CheckedOut>(std::move(check_out));
}

void CheckOutTable::erase(CheckOutSlot slot) {
  const Entry gone = entries_.at(slot);
  const auto leave = [&](FileId file) {
    InFile& in_file = files_[file];
    in_file.whole.erase(slot);
    in_file.parts.erase(slot);
    if (in_file.whole.empty() && in_file.parts.empty()) files_.erase(file);
  };
  for (const protocol::ObjectRun& run : gone->objects) {
    const PageId page = page_of(run.first);
    auto& parts = pages_[page];
    if (parts.erase(slot) > 0) leave(file_of(page));
    if (parts.empty()) pages_.erase(page);
  }
  for (const FileId file : gone->files) leave(file);
  const std::size_t bytes = encoded_size(*gone);
  bytes_ -= bytes;
  std::size_t& held = bytes_by_account_.at(gone->account);
  held -= bytes;
  if (held == 0) bytes_by_account_.erase(gone->account);
  slots_.erase(gone->number);
  free_slots_.add(slot);
  entries_.erase(slot);
}

}  // namespace strake::core
