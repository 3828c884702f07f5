#include "core/check_out_table.hpp"

#include <algorithm>

#include <fmt/format.h>

#include "base/check.hpp"
#include "core/check_out_entries.hpp"

namespace strake::core {
namespace {

// A check-out counts for this many objects, besides its own.
constexpr std::size_t check_out_weight = 16;

std::size_t weigh(const CheckedOut& check_out) {
  const protocol::Subjects& subjects = check_out.subjects;
  return subjects.empty() ? 0 : check_out_weight + count_objects(subjects) + subjects.files.size();
}

// A standing check-out is in the way of other accounts, and a broken one of its own. An account
// that runs into both is told of the break.
class Obstacle {
 public:
  // It covers `object`, by covering `file` if there is one.
  void consider(const CheckedOut& check_out, const std::string& account, ObjectId object,
                std::optional<FileId> file = {}) {
    const bool broken = check_out.broken_by.has_value();
    if ((check_out.account == account) != broken || (check_out_ != nullptr && !broken)) return;
    check_out_ = &check_out;
    object_ = object;
    file_ = file;
  }

  [[nodiscard]] std::optional<Failure> failure() const {
    return check_out_ != nullptr ? std::optional(explain(*check_out_)) : std::nullopt;
  }

 private:
  [[nodiscard]] Failure explain(const CheckedOut& check_out) const {
    const std::string subject = file_ ? fmt::format("file {}", fmt::underlying(*file_))
                                      : fmt::format("object {}", fmt::underlying(object_));
    if (check_out.broken_by) {
      return {Cause::claim_lost,
              fmt::format("{} broke this account's check-out of {}, so others may have changed it; "
                          "check it in, check it out again and read it again",
                          *check_out.broken_by, subject),
              object_};
    }
    const std::string holder = holder_of(check_out);
    return {Cause::claimed,
            fmt::format("{} is checked out by {}; ask them to check it in, or an administrator to "
                        "break check-out {}",
                        subject, holder, check_out.number),
            object_, holder};
  }

  const CheckedOut* check_out_ = nullptr;
  ObjectId object_{};
  std::optional<FileId> file_;
};

}  // namespace

std::size_t count_objects(const protocol::Subjects& subjects) {
  std::size_t count = 0;
  for (const protocol::PageObjects& part : subjects.objects) {
    for (const auto [first, last] : part.objects.ranges()) count += std::size_t{last} - first + 1;
  }
  return count;
}

std::string holder_of(const CheckedOut& check_out) {
  if (check_out.label.empty()) return check_out.account;
  return fmt::format("{} ({:?})", check_out.account, check_out.label);
}

CheckOutTable::CheckOutTable(const SpaceMap& space, std::size_t room, const EntriesRecord& stored)
    : space_(space), room_(room) {
  StoredCheckOuts found = read_check_outs(stored);
  apply(std::move(found.edits));
  last_number_ = found.last_number;
}

std::optional<Failure> CheckOutTable::obstacle(const std::string& account, PageId page,
                                               const ObjectSet& objects) const {
  Obstacle found;
  if (const std::vector<Part>* parts = find_in(pages_, page)) {
    for (const Part& part : *parts) {
      if (const auto serial = part.objects.overlap(objects)) {
        found.consider(**part.slot, account, object_id(page, *serial));
      }
    }
  }
  if (!files_.empty() && !objects.empty() && space_.exists(extent_of(page))) {
    const FileId file = space_[extent_of(page)].file;
    if (const auto* slots = find_in(files_, file)) {
      const ObjectId first = object_id(page, objects.ranges().front().first);
      for (const Slot* slot : *slots) found.consider(**slot, account, first, file);
    }
  }
  return found.failure();
}

std::optional<Failure> CheckOutTable::obstacle(const std::string& account, FileId file) const {
  Obstacle found;
  if (const auto* slots = find_in(files_, file)) {
    for (const Slot* slot : *slots) found.consider(**slot, account, {}, file);
  }
  return found.failure();
}

std::optional<Failure> CheckOutTable::obstacle_within(const std::string& account,
                                                      FileId file) const {
  const ObjectSet everything = ObjectSet::all();
  for (const ExtentIndex extent : space_.extents_of(file)) {
    if (!parts_in_extent_.contains(extent)) continue;
    for (PageId page = 0; page < space_[extent].pages; ++page) {
      if (auto failure = obstacle(account, extent * extent_pages + page, everything))
        return failure;
    }
  }
  return std::nullopt;
}

const CheckedOut* CheckOutTable::own(const std::string& account, FileId file) const {
  if (const auto* slots = find_in(files_, file)) {
    for (const Slot* slot : *slots) {
      if ((*slot)->account == account) return slot->get();
    }
  }
  return nullptr;
}

std::optional<Failure> CheckOutTable::refusal_for_room(const CheckedOut& wanted) const {
  const std::size_t* held = find_in(weights_, wanted.account);
  const std::size_t more = weigh(wanted);
  if (weight_ + more + (held != nullptr ? *held : 0) + more <= room_) return std::nullopt;
  return Failure{Cause::limit_exceeded,
                 "this account has its share of the server's room for check-outs; check some in, "
                 "or check out whole files instead"};
}

CheckOutTable::Plan CheckOutTable::plan_check_out(CheckedOut wanted) const {
  const std::string& account = wanted.account;
  auto& [objects, files] = wanted.subjects;
  for (const FileId file : files) {
    if (auto failure = obstacle(account, file)) return std::move(*failure);
    if (auto failure = obstacle_within(account, file)) return std::move(*failure);
  }
  std::erase_if(files, [&](FileId file) { return own(account, file) != nullptr; });

  std::vector<PageId> pages;
  for (auto& [page, serials] : objects) {
    if (auto failure = obstacle(account, page, serials)) return std::move(*failure);
    if (const std::vector<Part>* parts = find_in(pages_, page)) {
      for (const Part& part : *parts) {
        if ((*part.slot)->account == account) serials = serials.without(part.objects);
      }
    }
    if (!serials.empty()) pages.push_back(page);
  }
  std::erase_if(objects, [](const protocol::PageObjects& part) { return part.objects.empty(); });

  if (wanted.subjects.empty()) return Edits{};
  if (auto failure = refusal_for_room(wanted)) return std::move(*failure);
  wanted.number = last_number_ + 1;
  Edits edits;
  edits.push_back({std::move(wanted), std::move(pages)});
  return edits;
}

CheckOutTable::Edits CheckOutTable::plan_check_in(const std::string& account,
                                                  const protocol::Subjects& subjects) const {
  std::map<std::uint64_t, CheckOutEdit> edited;
  const auto edit_of = [&](const CheckedOut& before) -> CheckOutEdit& {
    CheckOutEdit& edit = edited[before.number];
    if (edit.after.number == 0) edit.after = before;
    return edit;
  };
  for (const auto& [page, serials] : subjects.objects) {
    const std::vector<Part>* parts = find_in(pages_, page);
    if (parts == nullptr) continue;
    for (const Part& part : *parts) {
      if ((*part.slot)->account != account || !part.objects.overlap(serials)) continue;
      CheckOutEdit& edit = edit_of(**part.slot);
      std::ranges::lower_bound(edit.after.subjects.objects, page, {}, &protocol::PageObjects::page)
          ->objects = part.objects.without(serials);
      edit.pages.push_back(page);
    }
  }
  for (const FileId file : subjects.files) {
    if (const CheckedOut* check_out = own(account, file)) std::ignore = edit_of(*check_out);
  }

  Edits edits;
  for (auto& [number, edit] : edited) {
    auto& [objects, files] = edit.after.subjects;
    std::erase_if(objects, [](const protocol::PageObjects& part) { return part.objects.empty(); });
    std::erase_if(files,
                  [&](FileId file) { return std::ranges::binary_search(subjects.files, file); });
    edits.push_back(std::move(edit));
  }
  return edits;
}

CheckOutTable::Plan CheckOutTable::plan_break(protocol::BreakCheckOut order,
                                              const std::string& by) const {
  const Slot* slot = find_in(slots_, order.number);
  if (slot == nullptr) {
    return Failure{
        Cause::not_found,
        fmt::format("there is no check-out {}; `strake status` shows those that there are",
                    order.number)};
  }
  CheckOutEdit edit{**slot};
  if (order.forget) {
    for (const auto& part : edit.after.subjects.objects) edit.pages.push_back(part.page);
    edit.after.subjects = {};
  } else if (edit.after.broken_by) {
    return Edits{};
  } else {
    edit.after.broken_by = by;
  }
  return Edits{std::move(edit)};
}

void CheckOutTable::apply(Edits edits) {
  for (CheckOutEdit& edit : edits) apply(std::move(edit));
}

void CheckOutTable::apply(CheckOutEdit edit) {
  const std::uint64_t number = edit.after.number;
  last_number_ = std::max(last_number_, number);
  Slot& slot = slots_[number];
  const Slot before = std::exchange(slot, std::make_shared<CheckedOut>(std::move(edit.after)));

  if (before) {
    for (const FileId file : before->subjects.files) {
      auto& slots = files_.at(file);
      slots.erase(std::ranges::find(slots, &slot));
      if (slots.empty()) files_.erase(file);
    }
  }
  for (const FileId file : slot->subjects.files) files_[file].push_back(&slot);
  for (const PageId page : edit.pages) index_page(slot, page);

  const std::size_t was = before ? weigh(*before) : 0;
  const std::size_t is = weigh(*slot);
  std::size_t& held = weights_[slot->account];
  check(held >= was, "a check-out stays with its account");
  held = held - was + is;
  weight_ = weight_ - was + is;
  if (held == 0) weights_.erase(slot->account);
  if (is == 0) slots_.erase(number);
}

void CheckOutTable::index_page(const Slot& slot, PageId page) {
  std::vector<Part>& parts = pages_[page];
  std::size_t& in_extent = parts_in_extent_[extent_of(page)];
  in_extent -= std::erase_if(parts, [&](const Part& part) { return part.slot == &slot; });
  if (const ObjectSet* objects = objects_on(slot->subjects, page)) {
    parts.push_back({&slot, *objects});
    ++in_extent;
  }
  if (parts.empty()) pages_.erase(page);
  if (in_extent == 0) parts_in_extent_.erase(extent_of(page));
}

CheckOutTable::Listing CheckOutTable::all() const {
  Listing listing;
  listing.reserve(slots_.size());
  for (const auto& [number, slot] : slots_) listing.push_back(slot);
  return listing;
}

}  // namespace strake::core
