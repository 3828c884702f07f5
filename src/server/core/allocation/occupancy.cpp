#include "core/allocation/occupancy.hpp"

#include <algorithm>

#include <strake/errors.hpp>

#include "base/probe.hpp"
#include "model/limits.hpp"

namespace strake::core {
namespace {

// A page is filled to nine tenths, so this leaves room for a useful run of neighbours.
constexpr std::size_t vacant_page = limits::page / 2;
// How many pages one request may ask the store about. That takes some 0.2 ms.
constexpr std::size_t most_gauged = 4096;
// Building one that has changed just now counts as this many.
constexpr std::size_t gauges_per_build = 16;
// A session that creates in more files than this is not followed in the rest.
constexpr std::ptrdiff_t most_files_held = 256;

void append(std::vector<PageRun>& runs, PageRun run) {
  if (run.count == 0) return;
  if (runs.empty() || runs.back().first + runs.back().count != run.first)
    return runs.push_back(run);
  runs.back().count += run.count;
}

}  // namespace

Occupancy::Occupancy(SpaceMap& space, Store& store, bool hears_of_commits)
    : space_(space), store_(store), hears_of_commits_(hears_of_commits) {
  for (ExtentIndex index = 0; index < space.all().size(); ++index) {
    if (is_system(space[index].file)) continue;
    marks_of(index).roomy = ~Pages() >> (extent_pages - space[index].pages);
    roomy_.emplace(space[index].file, index);
  }
}

Occupancy::Marks& Occupancy::marks_of(ExtentIndex extent) {
  if (extent >= marks_.size()) marks_.resize(extent + 1);
  return marks_[extent];
}

void Occupancy::suspect(PageId page) {
  const FileId file = space_[extent_of(page)].file;
  if (is_system(file)) return;
  Pages& roomy = marks_of(extent_of(page)).roomy;
  if (roomy.none()) roomy_.emplace(file, extent_of(page));
  roomy.set(page % extent_pages);
}

void Occupancy::on_commit(const PageRedo& redo) {
  Marks& marks = marks_of(extent_of(redo.page));
  marks.empty.reset(redo.page % extent_pages);
  if (!redo.erases && redo.growth == 0) return;
  marks.occupied.set(redo.page % extent_pages, redo.growth > 0);
  if (redo.erases) suspect(redo.page);
}

std::optional<std::size_t> Occupancy::gauge(PageId page, std::size_t& budget) try {
  if (store_.is_damaged(page)) return std::nullopt;
  if (const auto size = store_.page_size(page); size || budget < gauges_per_build) return size;
  budget -= gauges_per_build;
  const auto built = store_.try_read(page, store_.newest(), false);
  return built && built->whole() ? std::optional(built->size()) : std::nullopt;
} catch (const Error&) {
  return std::nullopt;
}

// The size may be that of a commit yet to be visible. If so the page is listed, and on_commit()
// takes the mark away before any state has that commit.
bool Occupancy::is_empty(PageId page, CommitNumber state, std::size_t& budget) {
  Marks& marks = marks_of(extent_of(page));
  const std::size_t place = page % extent_pages;
  if (!marks.empty[place] && !marks.occupied[place] && budget > 0) {
    --budget;
    if (const auto size = gauge(page, budget))
      (*size == 0 ? marks.empty : marks.occupied).set(place);
  }
  return marks.empty[place] && store_.head(page) <= state;
}

protocol::PageList Occupancy::list(FileId file, CommitNumber state) {
  protocol::PageList list;
  std::size_t budget = most_gauged;
  for (const ExtentIndex index : space_.extents_of(file)) {
    const PageRun all{index * extent_pages, space_[index].pages};
    if (!hears_of_commits_ || marks_of(index).occupied.count() == all.count) {
      append(list.runs, all);
      continue;
    }
    for (PageId page = all.first; page - all.first < all.count; ++page) {
      append(is_empty(page, state, budget) ? list.empty : list.runs, {page, 1});
    }
  }
  return list;
}

// The lowest pages come first, so that a file that shrinks empties its highest.
std::vector<protocol::Vacancy> Occupancy::find_vacancies(FileId file, std::uint32_t count) {
  std::vector<protocol::Vacancy> found;
  std::size_t budget = most_gauged;
  for (auto next = roomy_.lower_bound({file, 0});
       next != roomy_.end() && next->first == file && found.size() < count && budget > 0;) {
    const ExtentIndex index = next->second;
    Marks& marks = marks_[index];
    const Pages candidates = marks.roomy & ~marks.held;
    std::optional<Serial> serials;
    for (std::uint32_t place = 0; place < extent_pages && found.size() < count; ++place) {
      if (!candidates[place]) continue;
      const PageId page = index * extent_pages + place;
      const std::optional<std::size_t> size = gauge(page, budget);
      if (!size) continue;
      marks.roomy.reset(place);
      if (*size > vacant_page) continue;
      if (!serials) serials = space_.take_serials_to_refill(index);
      if (serials) found.push_back({page, *serials, static_cast<std::uint32_t>(*size)});
    }
    budget -= std::min(budget, candidates.count() + 1);
    next = marks.roomy.none() ? roomy_.erase(next) : std::next(next);
  }
  return found;
}

std::optional<protocol::FreshPages> Occupancy::take_pages(std::uint64_t session,
                                                          std::optional<FileId> file,
                                                          std::uint32_t count) {
  std::optional<protocol::FreshPages> given;
  if (file) {
    if (const auto earlier = held_.extract({session, *file})) {
      for (const PageId page : earlier.mapped())
        marks_[extent_of(page)].held.reset(page % extent_pages);
    }
    given = {.file = *file,
             .vacancies = find_vacancies(*file, std::clamp(count, 1U, extent_pages)),
             .id_origin = id_origin(space_.all())};
  }
  if (given && !given->vacancies.empty()) {
    probe<"pages filled again">();
  } else {
    given = space_.take_pages(file, count);
  }
  if (!given || is_system(given->file) ||
      std::distance(held_.lower_bound({session, {}}), held_.lower_bound({session + 1, {}})) >=
          most_files_held) {
    return given;
  }
  std::vector<PageId>& pages = held_[{session, given->file}];
  for (std::uint32_t i = 0; i < given->run.count; ++i) pages.push_back(given->run.first + i);
  for (const protocol::Vacancy& vacancy : given->vacancies) pages.push_back(vacancy.page);
  for (const PageId page : pages) marks_of(extent_of(page)).held.set(page % extent_pages);
  return given;
}

void Occupancy::on_session_end(std::uint64_t session) {
  auto next = held_.lower_bound({session, {}});
  for (; next != held_.end() && next->first.first == session; next = held_.erase(next)) {
    for (const PageId page : next->second) {
      marks_[extent_of(page)].held.reset(page % extent_pages);
      suspect(page);
    }
  }
}

}  // namespace strake::core
