#include "engine/claims/taken_check_outs.hpp"

#include "base/steps.hpp"

namespace strake::client {
namespace {

template <class Index>
void erase_entry(Index& index, typename Index::key_type key, typename Index::mapped_type place) {
  const auto [first, last] = index.equal_range(key);
  index.erase(std::ranges::find(first, last, place, &Index::value_type::second));
}

}  // namespace

bool TakenCheckOuts::overlap(const Cover& one, const Cover& other) {
  const auto* fewer = &one.objects;
  const auto* more = &other.objects;
  if (fewer->size() > more->size()) std::swap(fewer, more);
  const auto shares_objects = [&](const auto& page) {
    const ObjectSet* others = find_in(*more, page.first);
    return others != nullptr && others->overlap(page.second);
  };
  return std::ranges::any_of(one.files, [&](FileId file) { return other.files.contains(file); }) ||
         std::ranges::any_of(*fewer, shares_objects);
}

TakenCheckOuts::Cover TakenCheckOuts::cover_for(std::span<const protocol::ObjectRun> objects,
                                                std::span<const FileId> files) {
  Cover cover;
  cover.files.insert(files.begin(), files.end());
  for (const protocol::ObjectRun& run : objects) {
    cover.objects[page_of(run.first)].add(
        ObjectSet::Range{serial_of(run.first), serial_of(run.last())});
  }
  return cover;
}

TakenCheckOuts TakenCheckOuts::prepare(const protocol::TakeCheckOut& take) {
  TakenCheckOuts prepared;
  const auto place =
      prepared.all_.insert(prepared.all_.end(), {.cover = cover_for(take.objects, take.files)});
  prepared.by_number_.emplace(0, place);
  for (const auto& [page, objects] : place->cover.objects) prepared.by_page_.emplace(page, place);
  for (const FileId file : place->cover.files) prepared.by_file_.emplace(file, place);
  return prepared;
}

void TakenCheckOuts::add(TakenCheckOuts& prepared, CheckOutNumber number) noexcept {
  auto entry = prepared.by_number_.extract(prepared.by_number_.begin());
  entry.key() = prepared.only().number = number;
  by_number_.insert(std::move(entry));
  by_page_.merge(prepared.by_page_);
  by_file_.merge(prepared.by_file_);
  all_.splice(all_.end(), prepared.all_);
}

void TakenCheckOuts::remove(CheckOutNumber number) noexcept {
  while (const auto entry = by_number_.extract(number)) {
    const auto place = entry.mapped();
    for (const auto& [page, objects] : place->cover.objects) erase_entry(by_page_, page, place);
    for (const FileId file : place->cover.files) erase_entry(by_file_, file, place);
    all_.erase(place);
  }
  told_.erase(number);
}

std::vector<CheckOutNumber> TakenCheckOuts::next_to_review() {
  std::vector<CheckOutNumber> numbers;
  ++takes_;
  if (all_.size() < review_batch || takes_ < review_batch / 2) return numbers;
  takes_ = 0;
  for (std::size_t i = 0; i < review_batch; ++i) {
    if (!all_.front().lost && !all_.front().doubt) numbers.push_back(all_.front().number);
    all_.splice(all_.end(), all_, all_.begin());
  }
  return numbers;
}

void TakenCheckOuts::renew(CheckOutNumber ended, const Cover& cover) {
  Taken* taken = find(ended);
  if (taken == nullptr) return;
  Cover& renewed = taken->renewed;
  renewed.files.insert(cover.files.begin(), cover.files.end());
  for (const auto& [page, objects] : cover.objects) renewed.objects[page].add(objects);
  const auto has_file = [&](FileId file) { return renewed.files.contains(file); };
  const auto has_objects = [&](const auto& page) {
    const ObjectSet* objects = find_in(renewed.objects, page.first);
    return objects != nullptr && objects->contains(page.second);
  };
  if (std::ranges::all_of(taken->cover.files, has_file) &&
      std::ranges::all_of(taken->cover.objects, has_objects)) {
    remove(ended);
  }
}

TakenCheckOuts::Taken* TakenCheckOuts::find(CheckOutNumber number) {
  const Place* place = find_in(by_number_, number);
  return place != nullptr ? &**place : nullptr;
}

const TakenCheckOuts::Cover* TakenCheckOuts::cover_of(CheckOutNumber number) {
  const Taken* own = find(number);
  return own != nullptr ? &own->cover : find_in(kept_, number);
}

void TakenCheckOuts::keep(const protocol::CheckOuts& listed,
                          std::span<const CheckOutNumber> wanted) {
  HashMap<CheckOutNumber, Cover> kept;
  for (const protocol::CheckedOut& one : listed.all) {
    if (!kept_.contains(one.number) && std::ranges::count(wanted, one.number) == 0) continue;
    kept[one.number] = cover_for(one.objects, one.files);
  }
  kept_ = std::move(kept);
}

// With no `files`, it gives the check-outs of every file.
std::vector<TakenCheckOuts::Taken*> TakenCheckOuts::naming(const Objects& objects,
                                                           const HashSet<FileId>* files) {
  std::vector<Taken*> found;
  const auto add_if = [&](auto entries, auto is_wanted) {
    for (auto entry = entries.first; entry != entries.second; ++entry, ++steps_taken) {
      if (is_wanted(*entry->second)) found.push_back(&*entry->second);
    }
  };
  for (const auto& page : objects) {
    add_if(by_page_.equal_range(page.first), [&](const Taken& taken) {
      return taken.cover.objects.at(page.first).overlap(page.second).has_value();
    });
  }
  const auto any = [](const Taken& /*taken*/) { return true; };
  if (files == nullptr) {
    add_if(std::pair(by_file_.begin(), by_file_.end()), any);
  } else {
    for (const FileId file : *files) add_if(by_file_.equal_range(file), any);
  }
  std::ranges::sort(found, {}, &Taken::number);
  found.erase(std::ranges::unique(found).begin(), found.end());
  return found;
}

std::vector<TakenCheckOuts::Taken*> TakenCheckOuts::overlapping(const Cover& cover) {
  return naming(cover.objects, &cover.files);
}

std::vector<TakenCheckOuts::Taken*> TakenCheckOuts::near(const Written& written) {
  if (written.objects.empty()) return {};
  return naming(written.objects, written.homes ? &*written.homes : nullptr);
}

void TakenCheckOuts::note_told(CheckOutNumber number) {
  if (by_number_.contains(number)) told_.insert(number);
}

std::vector<CheckOutNumber> TakenCheckOuts::told_near(const Cover& cover) {
  std::vector<CheckOutNumber> found;
  for (const CheckOutNumber number : told_) {
    const Cover& told = find(number)->cover;
    if ((!told.files.empty() && !cover.objects.empty()) ||
        (!cover.files.empty() && !told.objects.empty()) || overlap(told, cover)) {
      found.push_back(number);
    }
  }
  return found;
}

std::optional<ObjectId> TakenCheckOuts::covered(const Taken& taken, const Objects& written,
                                                const Files& files) {
  const auto part_on = [&](PageId page, const Cover& cover) {
    const FileId* file = find_in(files, page);
    if (file != nullptr && cover.files.contains(*file)) return ObjectSet::all();
    const ObjectSet* named = find_in(cover.objects, page);
    return named != nullptr ? *named : ObjectSet();
  };
  for (const auto& [page, objects] : written) {
    const ObjectSet guarded = part_on(page, taken.cover).without(part_on(page, taken.renewed));
    if (const auto serial = guarded.overlap(objects)) return object_id(page, *serial);
  }
  return std::nullopt;
}

}  // namespace strake::client
