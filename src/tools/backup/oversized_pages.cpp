#include "backup/oversized_pages.hpp"

#include <fmt/format.h>

#include "model/aside.hpp"
#include "model/revision.hpp"
#include "store/pages/location.hpp"

namespace strake::backup {
namespace {

// Leaves room for an image's frame and a page's header, as the store does.
constexpr std::size_t largest_restored_page =
    storage::Location::largest - storage::Location::unit - sizeof(std::uint64_t);

// Revisions, and pages that are set aside, keep what the store has.
bool keeps_a_state(const Redo& part) {
  return std::ranges::any_of(part.pages(), [](const PageRedo& redo) {
    return redo.page == revision_orders || redo.page == set_aside_orders;
  });
}

}  // namespace

void OversizedPages::Held::add(const PageRedo& redo) {
  changed.add(redo.changed());
  changed_bytes += redo.growth;
  unfolded.push_back(Buffer::copy(redo.records));
  unfolded_bytes += redo.records.size();
  if (unfolded_bytes > page.size()) fold();
}

void OversizedPages::Held::fold() {
  std::vector<Bytes> changes;
  std::ranges::transform(unfolded, std::back_inserter(changes),
                         [](const Buffer& records) { return records.bytes(); });
  page = apply_redo(page, changes);
  unfolded.clear();
  unfolded_bytes = 0;
}

bool OversizedPages::Held::has_room_for(std::size_t growth) {
  const auto fits = [&] {
    return sizeof(std::uint64_t) + changed_bytes + growth <= largest_restored_page;
  };
  if (fits()) return true;
  fold();
  changed_bytes = page.select(changed).size();
  return fits();
}

void OversizedPages::commit(CommitNumber number, std::span<const Redo> parts) {
  if (!held_.empty() && std::ranges::any_of(parts, keeps_a_state)) store_all();
  if (!held_.empty()) store_those_without_room(parts);
  try {
    commit_around_held(parts);
  } catch (const LimitExceeded&) {  // None of it has been logged.
    hold_what_would_not_fit(number, parts);
    commit_around_held(parts);
  }
}

// So each object that is left out is in some earlier state that can be restored.
void OversizedPages::store_those_without_room(std::span<const Redo> parts) {
  std::map<PageId, std::size_t> growths;
  for (const Redo& part : parts) {
    for (const PageRedo& redo : part.pages()) {
      if (held_.contains(redo.page)) growths[redo.page] += redo.growth;
    }
  }
  for (const auto& [id, growth] : growths) {
    if (held_.at(id).has_room_for(growth)) continue;
    store(id, held_.at(id));
    held_.erase(id);
  }
}

void OversizedPages::hold_what_would_not_fit(CommitNumber number, std::span<const Redo> parts) {
  std::map<PageId, std::vector<Bytes>> changes;
  for (const Redo& part : parts) {
    for (const PageRedo& redo : part.pages()) changes[redo.page].push_back(redo.records);
  }
  const Snapshot state = database_.flush().state;
  for (const auto& [id, records] : changes) {
    if (held_.contains(id)) continue;
    const Page page = database_.store().read(id, state, /*bulk=*/true);
    if (apply_redo(page, records).size() > largest_restored_page)
      held_[id] = {.last_fitted = number - 1, .page = page};
  }
}

void OversizedPages::commit_around_held(std::span<const Redo> parts) {
  if (held_.empty()) return database_.commit(parts);
  std::vector<Redo> others;
  std::vector<const PageRedo*> withheld;
  for (const Redo& part : parts) {
    RedoBuilder rest;
    for (const PageRedo& redo : part.pages())
      held_.contains(redo.page) ? withheld.push_back(&redo) : rest.copy(redo);
    others.push_back(rest.finish());
  }
  database_.commit(others);
  for (const PageRedo* redo : withheld) held_.at(redo->page).add(*redo);
}

void OversizedPages::store_all() {
  for (auto& [id, held] : std::exchange(held_, {})) store(id, held);
}

// The lowest serials go first, since they are the oldest, and so those that the source had lost.
void OversizedPages::store(PageId id, Held& held) {
  held.fold();
  RedoBuilder redo;
  redo.clear(id);
  std::size_t size = held.page.size();
  std::vector<ObjectId> left_out;
  for (const Object& object : held.page.objects()) {
    if (size > largest_restored_page && !held.changed.contains(object.serial)) {
      size -= Page::footprint(object.bytes.size());
      left_out.push_back(object_id(id, object.serial));
    } else {
      redo.put(object_id(id, object.serial), object.kind, object.bytes);
    }
  }
  database_.commit(std::array{redo.finish()});
  if (left_out.empty()) return;
  shortfall_ = fmt::format(
      "{}Page {} has more objects than can be stored, so {} with ids from {} to {} are missing. A "
      "restore with --until {} has them",
      shortfall_ ? *shortfall_ + ". " : "", id, left_out.size(), fmt::underlying(left_out.front()),
      fmt::underlying(left_out.back()), held.last_fitted);
}

}  // namespace strake::backup
