#include "core/allocation/occupancy.hpp"

#include <algorithm>

#include <strake/errors.hpp>

#include "base/probe.hpp"
#include "base/steps.hpp"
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
constexpr std::size_t extents_per_stretch = 256;
// How many outdated stretches one request may survey again.
constexpr std::size_t most_surveyed = 4;

}  // namespace

Occupancy::Occupancy(SpaceMap& space, Store& store, bool hears_of_commits)
    : space_(space), store_(store), hears_of_commits_(hears_of_commits) {
  for (ExtentIndex index = 0; index < space.all().size(); ++index) {
    surveys_of(space[index].file);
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
  if (redo.erases || marks.empty[redo.page % extent_pages]) outdate(extent_of(redo.page));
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
bool Occupancy::gauge_unknown(ExtentIndex extent, std::size_t& budget) {
  Marks& marks = marks_of(extent);
  const std::uint32_t pages = space_[extent].pages;
  const auto knows_all = [&] { return (marks.empty | marks.occupied).count() == pages; };
  if (!hears_of_commits_ || knows_all()) return true;
  for (std::uint32_t place = 0; place < pages && budget > 0; ++place) {
    if (marks.empty[place] || marks.occupied[place]) continue;
    ++steps_taken;
    --budget;
    if (const auto size = gauge(extent * extent_pages + place, budget))
      (*size == 0 ? marks.empty : marks.occupied).set(place);
  }
  return knows_all();
}

std::pair<std::shared_ptr<const Stretch>, bool> Occupancy::survey(FileId file, std::size_t number,
                                                                  CommitNumber visible,
                                                                  std::size_t& budget) {
  const auto& extents = space_.extents_of(file);
  const std::size_t end = std::min(extents.size(), (number + 1) * extents_per_stretch);
  Stretch stretch{.visible = visible};
  bool knows_all = true;
  for (std::size_t i = number * extents_per_stretch; i < end; ++i) {
    ++steps_taken;
    knows_all &= gauge_unknown(extents[i], budget);
    const PageRun all{extents[i] * extent_pages, space_[extents[i]].pages};
    const Pages& empty = marks_[extents[i]].empty;
    if (empty.none() || empty.count() == all.count) {
      stretch.append(all, empty.any());
      continue;
    }
    for (std::uint32_t place = 0; place < all.count; ++place)
      stretch.append({all.first + place, 1}, empty[place]);
  }
  return {std::make_shared<const Stretch>(std::move(stretch)), knows_all};
}

Occupancy::Surveys* Occupancy::surveys_of(FileId file) {
  const std::size_t count = (space_.extents_of(file).size() - 1) / extents_per_stretch;
  if (count == 0) return nullptr;
  Surveys& surveys = surveys_[file];
  for (std::size_t number = surveys.stretches.size(), budget = 0; number < count; ++number) {
    surveys.stretches.push_back(survey(file, number, 0, budget).first);
    surveys.outdated.insert(number);
  }
  return &surveys;
}

void Occupancy::outdate(ExtentIndex extent) {
  const FileId file = space_[extent].file;
  Surveys* const surveys = find_in(surveys_, file);
  if (surveys == nullptr) return;
  const auto& extents = space_.extents_of(file);
  const auto place = std::ranges::lower_bound(extents, extent) - extents.begin();
  const std::size_t number = static_cast<std::size_t>(place) / extents_per_stretch;
  if (number < surveys->stretches.size()) surveys->outdated.insert(number);
}

PageListing Occupancy::listing(FileId file, CommitNumber visible) {
  PageListing listing;
  std::size_t budget = most_gauged;
  if (Surveys* const surveys = surveys_of(file)) {
    auto& [stretches, outdated, next] = *surveys;
    for (std::size_t left = std::min(most_surveyed, outdated.size()); left > 0 && budget > 0;
         --left) {
      const auto later = outdated.lower_bound(next);
      const std::size_t number = later != outdated.end() ? *later : *outdated.begin();
      auto [stretch, knows_all] = survey(file, number, visible, budget);
      stretches[number] = std::move(stretch);
      if (knows_all) outdated.erase(number);
      next = number + 1;
    }
    listing.stretches = stretches;
    steps_taken += stretches.size();
  }
  listing.stretches.push_back(survey(file, listing.stretches.size(), visible, budget).first);
  return listing;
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
  if (given) surveys_of(given->file);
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
