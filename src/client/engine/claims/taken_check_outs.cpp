#include "engine/claims/taken_check_outs.hpp"

namespace strake::client {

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

TakenCheckOuts::Pending TakenCheckOuts::prepare(const protocol::TakeCheckOut& take) {
  Pending pending(1);
  Cover& cover = pending.front().cover;
  cover.files.insert(take.files.begin(), take.files.end());
  for (const protocol::ObjectRun& run : take.objects) {
    cover.objects[page_of(run.first)].add(
        ObjectSet::Range{serial_of(run.first), serial_of(run.last())});
  }
  return pending;
}

void TakenCheckOuts::remove(CheckOutNumber number) noexcept {
  all_.remove_if([&](const Taken& taken) { return taken.number == number; });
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
  const auto found = std::ranges::find(all_, number, &Taken::number);
  return found != all_.end() ? &*found : nullptr;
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
    kept[one.number] =
        std::move(prepare({.objects = one.objects, .files = one.files}).front().cover);
  }
  kept_ = std::move(kept);
}

std::vector<TakenCheckOuts::Taken*> TakenCheckOuts::near(const Cover& cover) {
  std::vector<Taken*> found;
  for (Taken& taken : all_) {
    if ((!taken.cover.files.empty() && !cover.objects.empty()) ||
        (!cover.files.empty() && !taken.cover.objects.empty()) || overlap(taken.cover, cover)) {
      found.push_back(&taken);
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
