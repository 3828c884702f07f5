#include "store/pages/page_builder.hpp"

#include "base/check.hpp"
#include "model/remnant.hpp"

namespace strake::storage {
namespace {

[[noreturn]] void report_expiry() {
  throw SnapshotExpired(
      "the server gave this snapshot up to keep old versions within their limit. Run the view "
      "again, or split it into shorter ones");
}

}  // namespace

Image cook(const Recipe& recipe) {
  const Image& start = *recipe.start;
  if (recipe.deltas.empty()) return start;
  SmallVector<Bytes, 8> redo;
  for (const Delta& delta : recipe.deltas) redo.push_back(delta.redo.bytes());
  Image image{recipe.id, recipe.commit,
              apply_redo(start.page, {redo.data(), redo.size()}, recipe.commit)};
  if (!image.page.whole()) return image;

  SmallVector<Stamps::Change, 8> changes;
  for (const Delta& delta : recipe.deltas) {
    changes.push_back({delta.commit, serials_in(delta.redo.bytes())});
  }
  image.stamps = start.stamps.after(start.commit, {changes.data(), changes.size()}, image.page);
  return image;
}

std::vector<Page> PageBuilder::read(std::span<const PageId> ids, const Snapshot& state, bool bulk) {
  std::vector<Recipe> recipes;
  recipes.reserve(ids.size());
  for (const PageId id : ids) recipes.push_back(recipe_in(state, id, !bulk));
  bulk ? fetch_for_scan(recipes) : fetch(recipes);

  std::vector<Page> pages;
  pages.reserve(ids.size());
  for (Recipe& recipe : recipes) {
    if (!complete(recipe)) report_expiry();
    const auto left = Remnant::of(pages.emplace_back(serve(recipe, bulk).page));
    if (left && left->known().empty()) file_.report_damage(recipe.source);
  }
  return pages;
}

std::optional<Image> PageBuilder::try_build(PageId id, const Snapshot& state, bool bulk) {
  const Recipe recipe = recipe_in(state, id, !bulk);
  return recipe.in_memory() ? std::optional(serve(recipe, bulk)) : std::nullopt;
}

Recipe PageBuilder::recipe_in(const Snapshot& state, PageId id, bool touch) {
  auto recipe = index_.recipe(id, state.commit(), touch);
  // Versions go only after their snapshot has expired, so this vouches for the recipe.
  if (state.expired()) report_expiry();
  check(recipe.has_value(), "a live snapshot's versions are kept");
  return std::move(*recipe);
}

Image PageBuilder::serve(const Recipe& recipe, bool bulk) {
  Image image = cook(recipe);
  if (!bulk && (recipe.source.commit != 0 || !recipe.deltas.empty())) {
    index_.remember(image);
    if (index_.room() == 0) index_.trim(PageIndex::Trim::if_over);
  }
  return image;
}

void PageBuilder::fetch_for_scan(std::span<Recipe> recipes) {
  while (!recipes.empty()) {
    std::size_t count = 0;
    for (std::size_t left = scan_pace_.pages(); left > 0 && count < recipes.size(); ++count) {
      if (!recipes[count].in_memory()) --left;
    }
    fetch(recipes.first(count), true);
    recipes = recipes.subspan(count);
  }
}

void PageBuilder::fetch(std::span<Recipe> recipes, bool scan) {
  std::vector<ImageAddress> sources;
  std::vector<LogPlace> places;
  for (const Recipe& recipe : recipes) {
    if (!recipe.start) sources.push_back(recipe.source);
    for (const Delta& delta : recipe.deltas) {
      if (delta.only_in_log()) places.push_back(delta.place);
    }
  }
  if (sources.empty() && places.empty()) return;
  const Time began = file_.disk().steady_now();
  auto starts = read_images(sources);
  auto redo = log_.read(places);
  scan_pace_.note_wait(file_.disk().steady_now() - began, scan);

  auto start = starts.begin();
  auto piece = redo.begin();
  for (Recipe& recipe : recipes) {
    if (!recipe.start) {
      if (auto& page = *start++) recipe.start = {recipe.id, recipe.source.commit, std::move(*page)};
    }
    for (Delta& delta : recipe.deltas) {
      if (delta.only_in_log()) delta.redo = std::move(*piece++);
    }
  }
}

// An error may pass, so it loses a page only once the scrub has met it too.
std::vector<std::optional<Page>> PageBuilder::read_images(std::span<const ImageAddress> sources) {
  if (sources.empty()) return {};
  const auto damaged = [&](const ImageAddress& source) { return index_.damaged(source.id); };
  if (std::ranges::none_of(sources, damaged)) return file_.read(sources);
  std::vector<std::optional<Page>> pages(sources.size());
  for (std::size_t i = 0; i < sources.size(); ++i) {
    try {
      pages[i] = file_.read(sources.subspan(i, 1)).front();
    } catch (const DiskError&) {
      if (!damaged(sources[i])) throw;
    }
  }
  return pages;
}

bool PageBuilder::complete(Recipe& recipe) {
  // What it reads may move, and its place be reused, meanwhile. What stays put is damaged.
  for (int misses_here = 0; !recipe.in_memory();) {
    auto again = index_.recipe(recipe.id, recipe.commit);
    if (!again || again->commit != recipe.commit) return false;
    const bool same = again->source.location == recipe.source.location &&
                      again->deltas.size() == recipe.deltas.size();
    misses_here = same ? misses_here + 1 : 0;
    if (misses_here == 2) {
      take_damage(recipe);
      break;
    }
    recipe = std::move(*again);
    fetch({&recipe, 1});
  }
  return true;
}

void PageBuilder::take_damage(Recipe& recipe) {
  if (!recipe.start) {
    index_.note_damage(recipe.source, true);
    const CommitNumber lost = recipe.source.commit;
    recipe.start = {recipe.id, lost, Remnant{.lost_through = lost}.as_page()};
  }
  if (recipe.in_memory()) return;
  log_.report_damage(std::ranges::find_if(recipe.deltas, &Delta::only_in_log)->place);
}

std::vector<Image> PageBuilder::build(std::vector<Recipe> recipes, OnDamage on_damage) {
  fetch(recipes);
  std::vector<Image> images;
  images.reserve(recipes.size());
  for (Recipe& recipe : recipes) {
    if (!complete(recipe)) continue;
    const bool whole = images.emplace_back(cook(recipe)).page.whole();
    if (!whole && on_damage == OnDamage::throw_corrupt) file_.report_damage(recipe.source);
  }
  return images;
}

}  // namespace strake::storage
