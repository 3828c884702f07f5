#include "store/pages/page_builder.hpp"

#include <boost/container/small_vector.hpp>

#include "base/check.hpp"
#include "base/probe.hpp"
#include "model/limits.hpp"

namespace strake::storage {
namespace {

[[noreturn]] void report_expiry() {
  throw SnapshotExpired(
      "the server gave this snapshot up to keep old versions within their limit, or its revision "
      "was dropped. Run the view again, or split it into shorter ones");
}

// Only the store has a use for the means of mending a page, which may be large.
Page for_a_reader(Page page, bool untried) {
  auto left = Remnant::of(page);
  if (!left) return page;
  left->loss.commit = untried ? Remnant::Loss::untried : 0;
  left->loss.location = 0;
  left->loss.records.clear();
  return left->as_page();
}

void note_shapes(const Page& page, PageReport& report) {
  if (!page.whole() || report.asked_about.empty()) return;
  const Page asked = page.select(report.asked_about);
  for (std::size_t index = 0; index < asked.count(); ++index) {
    const Object object = asked[index];
    report.shapes[object.serial] = {object.kind, object.bytes.size()};
  }
}

}  // namespace

Image PageBuilder::cook(const Recipe& recipe) {
  boost::container::small_vector<Bytes, Chain::milestone_interval> changes;
  for (const Change& change : recipe.changes) changes.push_back(change.redo.bytes());
  return {recipe.id, recipe.commit, apply_redo(*recipe.start, {changes.data(), changes.size()})};
}

std::vector<Page> PageBuilder::read(std::span<const PageId> ids, const Snapshot& state, bool bulk) {
  std::vector<Recipe> recipes;
  recipes.reserve(ids.size());
  for (const PageId id : ids) recipes.push_back(recipe_in(state, id, bulk ? Use::no : Use::yes));
  Untried untried;
  fetch_starts(recipes, /*for_reader=*/true, Retry::yes, &untried);
  fetch_changes(recipes);

  std::vector<Page> pages;
  pages.reserve(ids.size());
  for (bool outage = false; Recipe & recipe : recipes) {
    if (!fetch(recipe, /*for_reader=*/true, Retry::yes, outage, &untried)) report_expiry();
    if (!bulk && recipe.source.commit != 0) {
      index_.remember({recipe.id, recipe.source.commit, *recipe.start});
    }
    recipe.start = for_a_reader(std::move(*recipe.start), untried.contains(recipe.id));
    const PageVersion version{recipe.id, recipe.commit};
    const auto rescued = rescue(version, pages.emplace_back(cook(recipe).page));
    if (rescued == PageCopy::Result::replaced) report_expiry();
    if (rescued == PageCopy::Result::not_yet) {
      throw DiskError("a page is damaged here, and no other member has sent it yet; try again");
    }
  }
  return pages;
}

std::size_t PageBuilder::fitting(std::span<const PageId> ids, const Snapshot& state,
                                 std::size_t bytes) {
  if (ids.size() <= 1) return ids.size();
  std::size_t count = 0;
  for (std::size_t needed = 0; count < ids.size() && needed <= bytes; ++count) {
    const Recipe recipe = recipe_in(state, ids[count], Use::no);
    needed += recipe.start ? recipe.start->size() : recipe.source.location.size();
    for (const Change& change : recipe.changes) needed += change.place.size;
  }
  return count;
}

PageCopy::Result PageBuilder::rescue(const PageVersion& version, Page& page) {
  if (page.whole()) return PageCopy::Result::whole;
  if (!rescue_) return PageCopy::Result::damaged;
  const PageCopy copy = rescue_(version);
  if (copy.result == PageCopy::Result::whole) page = copy.page;
  return copy.result;
}

std::optional<Page> PageBuilder::try_read(PageId id, const Snapshot& state, bool bulk) {
  const Reclaimer::Guard guard(index_.reclaimer());
  std::forward_list<Page> built;
  const auto found = view(id, state, bulk, built);
  return found ? std::optional(found->build()) : std::nullopt;
}

std::optional<PageView> PageBuilder::view(PageId id, const Snapshot& state, bool bulk,
                                          std::forward_list<Page>& built) {
  if (state.expired()) report_expiry();
  const LivePage* live = index_.find_live(id);
  if (live == nullptr && !bulk) live = index_.make_live(id);
  if (live != nullptr) {
    if (!bulk) live->note_read();
    if (auto found = live->view(state.commit())) return found;
    probe<"state older than its live page">();
  }
  const Recipe recipe = recipe_in(state, id, bulk ? Use::no : Use::yes);
  if (!recipe.in_memory()) return std::nullopt;
  Image image = cook(recipe);
  // Then the page can be live, or else the next reader of this version need not build it.
  if (!bulk && !recipe.changes.empty()) index_.remember(image);
  return PageView(built.emplace_front(std::move(image.page)));
}

Recipe PageBuilder::recipe_in(const Snapshot& state, PageId id, Use use) {
  auto recipe = index_.recipe(id, state.commit(), use);
  // Versions go only after their snapshot has expired, so this proves the recipe valid.
  if (state.expired()) report_expiry();
  check(recipe.has_value(), "a live snapshot's versions are kept");
  return std::move(*recipe);
}

void PageBuilder::fetch_starts(std::span<Recipe> recipes, bool for_reader, Retry retry,
                               Untried* untried) {
  std::vector<ImageAddress> sources;
  for (const Recipe& recipe : recipes) {
    if (!recipe.start) sources.push_back(recipe.source);
  }
  if (sources.empty()) return;
  auto starts = file_.read(sources, retry, untried);
  for (auto start = starts.begin(); Recipe & recipe : recipes) {
    if (recipe.start) continue;
    if (auto& page = *start++) {
      recipe.start = try_to_mend(recipe.id, std::move(*page), for_reader, retry, untried);
    } else if (auto copy = second_copy_.read(recipe.source)) {
      std::ignore = remnant_for(recipe, /*confirmed=*/false);  // So it is stored anew.
      recipe.start = std::move(copy);
    }
  }
}

bool PageBuilder::fetch(Recipe& recipe, bool for_reader, Retry retry, bool& outage,
                        Untried* untried) {
  // What it reads may move, and its place be reused, meanwhile. What stays put is damaged.
  for (int misses_here = 0;;) {
    if (!for_reader && std::ranges::any_of(recipe.changes, &Change::only_in_log)) return false;
    fetch_changes({&recipe, 1});
    if (recipe.in_memory()) return true;
    auto again = index_.recipe(recipe.id, recipe.commit, Use::no);
    if (!again || again->commit != recipe.commit) return false;
    const bool same = again->source.location == recipe.source.location &&
                      again->changes.size() == recipe.changes.size();
    misses_here = same ? misses_here + 1 : 0;
    if (misses_here == 1 && !outage && !again->start) {
      recipe = std::move(*again);
      outage = !fetch_start_again(recipe, for_reader, retry, untried);
      continue;
    }
    if (misses_here == 2) {
      report_damaged_log(recipe);
      again->start = remnant_for(recipe, /*confirmed=*/!outage);
      misses_here = 0;
    }
    recipe = std::move(*again);
    fetch_starts({&recipe, 1}, for_reader, retry, untried);
  }
}

void PageBuilder::report_damaged_log(const Recipe& recipe) {
  if (!recipe.start) return;  // It is the image that could not be read.
  // A member mends the log that it has any other use for.
  if (rescue_)
    throw SnapshotExpired("this member's log of an old version is damaged. Run the view again");
  log_.report_damage(std::ranges::find_if(recipe.changes, &Change::only_in_log)->place);
}

bool PageBuilder::fetch_start_again(Recipe& recipe, bool for_reader, Retry retry,
                                    Untried* untried) {
  try {
    if (auto page = file_.read_again(recipe.source)) {
      recipe.start = try_to_mend(recipe.id, std::move(*page), for_reader, retry, untried);
    }
    return true;
  } catch (const DiskError&) {
    if (for_reader) throw;
    return false;
  }
}

void PageBuilder::fetch_changes(std::span<Recipe> recipes) {
  std::vector<Change*> changes;
  std::vector<LogPlace> places;
  for (Recipe& recipe : recipes) {
    for (Change& change : recipe.changes) {
      if (!recipe.start || !change.only_in_log()) continue;
      changes.push_back(&change);
      places.push_back(change.place);
    }
  }
  if (places.empty()) return;
  for (auto change = changes.begin(); Buffer & redo : log_.read(places))
    (*change++)->redo = std::move(redo);
}

std::optional<Page> PageBuilder::remnant_for(const Recipe& recipe, bool confirmed) {
  const ImageAddress& damaged = recipe.source;
  const Remnant left{.loss = {.cause = file_.describe_damage(damaged),
                              .one_object = file_of_(damaged.id) == chunk_file,
                              .commit = damaged.commit,
                              .location = damaged.location.bits()}};
  if (!index_.note_damage(recipe, confirmed ? left.loss.cause : "")) return std::nullopt;
  probe<"damaged image met">();
  return left.as_page();
}

Page PageBuilder::try_to_mend(PageId id, Page page, bool for_reader, Retry retry,
                              Untried* untried) {
  if (page.whole()) return page;
  // Each of these rests on the next, and the last on `bottom`.
  std::vector<Remnant> layers;
  std::optional bottom = page;
  for (std::set<std::uint64_t> seen{0}; bottom && !bottom->whole();) {
    const Remnant::Loss& loss = layers.emplace_back(Remnant::parse(bottom->encoded())).loss;
    const ImageAddress address{id, loss.commit, Location(loss.location)};
    const bool fresh = seen.insert(loss.location).second;
    bottom = fresh ? file_.read({&address, 1}, retry, untried).front() : std::nullopt;
    if (!fresh || bottom || !for_reader) continue;
    bottom = file_.read_again(address);
    if (!bottom) index_.damage().confirm({id, loss.location, loss.cause});
  }
  if (!bottom) {
    // Layers that hold only records are of no use yet, and stay as they are.
    while (!layers.empty() && !layers.back().tells_anything()) layers.pop_back();
    if (layers.size() < 2) return page;
    bottom = layers.back().as_page();
    layers.pop_back();
  }
  const DamagedImage lowest{id, layers.back().loss.location, layers.back().loss.cause};
  for (; !layers.empty(); layers.pop_back()) bottom = mend(layers.back(), *bottom);
  // What was written meanwhile may have filled the page twice over.
  const std::uint64_t room = bottom->whole() ? Location::largest : limits::spilled_page;
  if (PageFile::stored_size({.page = Remnant::known_part(*bottom)}) > room) {
    index_.damage().confirm(lowest);  // It stays lost, however well the disk works.
    return page;
  }
  probe<"damaged image read after all">();
  return *bottom;
}

std::optional<Recipe> PageBuilder::recipe_to_store(PageChange version) {
  const auto [id, commit] = version;
  const Reclaimer::Guard guard(index_.reclaimer());
  const LivePage* live = index_.find_live(id);
  if (live != nullptr && commit > live->folded()) {
    if (const auto view = live->view(commit)) {
      probe<"live page folded">();
      return Recipe{.id = id, .commit = commit, .start = view->build()};
    }
  }
  auto recipe = index_.recipe(id, commit, Use::no);
  return recipe && recipe->commit == commit && !recipe->stored ? std::move(recipe) : std::nullopt;
}

std::vector<Image> PageBuilder::build(std::vector<Recipe> recipes, Retry retry) {
  fetch_starts(recipes, /*for_reader=*/false, retry);
  std::vector<Image> images;
  images.reserve(recipes.size());
  for (bool outage = false; Recipe & recipe : recipes) {
    if (fetch(recipe, /*for_reader=*/false, retry, outage)) images.push_back(cook(recipe));
  }
  return images;
}

bool PageBuilder::is_damaged(const Image& image) {
  return !try_to_mend(image.id, image.page, /*for_reader=*/true, Retry::yes).whole();
}

bool PageBuilder::check_images(std::span<const PageId> ids) {
  std::vector<ImageAddress> addresses;
  for (const PageId id : ids) {
    const ImageAddress base = index_.base_address(id);
    if (base.location.size() > 0) addresses.push_back(base);
  }
  return check_stored(addresses);
}

bool PageBuilder::check_kept_images(std::span<const PageId> ids) {
  constexpr std::size_t images_per_read = 32;
  std::vector<ImageAddress> addresses;
  for (const PageId id : ids) {
    for (const Recipe& recipe : index_.kept_recipes(id)) {
      if (!recipe.start) addresses.push_back(recipe.source);
      if (addresses.size() == images_per_read && !check_stored(std::exchange(addresses, {})))
        return false;
    }
  }
  return check_stored(addresses);
}

bool PageBuilder::check_stored(std::span<const ImageAddress> addresses) {
  if (addresses.empty()) return true;
  const auto pages = file_.read(addresses, Retry::yes);
  for (auto page = pages.begin(); const ImageAddress& base : addresses) {
    try {
      if (*page++ || file_.read_again(base)) continue;
    } catch (const DiskError&) {
      return false;  // An outage says nothing of these images.
    }
    // One that has moved meanwhile is not noted.
    std::ignore =
        remnant_for({.id = base.id, .commit = base.commit, .source = base}, /*confirmed=*/true);
  }
  return true;
}

AsidePages PageBuilder::read_aside(std::optional<PageId> id) {
  AsideImages list = index_.aside().list(id);
  AsidePages found{list.through};
  for (auto& [about, version] : list.images) {
    if (id) {
      Page page = about.taken.empty() ? Page() : read_kept(*id, version);
      std::ignore = rescue({*id, about.commit, /*aside=*/true}, page);
      if (page.whole()) about.objects = page.select(about.taken);
    }
    found.pages.push_back(std::move(about));
  }
  return found;
}

PageCopy::Result PageBuilder::rescue_aside(const PageVersion& wanted) {
  const PageCopy::Result own = copy_aside(wanted).result;
  return own == PageCopy::Result::whole || !rescue_ ? own : rescue_(wanted).result;
}

PageCopy PageBuilder::copy_aside(const PageVersion& wanted) try {
  for (const auto& [about, version] : index_.aside().list(wanted.page).images) {
    if (about.commit != wanted.commit) continue;
    Page page = read_kept(wanted.page, version);
    if (page.whole()) return {wanted, PageCopy::Result::whole, std::move(page)};
  }
  return {wanted};
} catch (const DiskError&) {
  return {wanted};
}

Page PageBuilder::read_kept(PageId id, const KeptVersion& version) {
  const ImageAddress base{id, version.base_commit, Location(version.base_location)};
  auto start = base.location.size() == 0 ? Page() : file_.read({&base, 1}, Retry::yes).front();
  if (!start) start = file_.read_again(base);
  if (!start) start = Remnant{.loss = {.one_object = file_of_(id) == chunk_file}}.as_page();
  const std::vector<Bytes> changes(version.changes.begin(), version.changes.end());
  return apply_redo(try_to_mend(id, std::move(*start), /*for_reader=*/true, Retry::yes), changes);
}

std::optional<Recipe> PageBuilder::newest_recipe(PageId id) {
  return index_.recipe(id, std::numeric_limits<CommitNumber>::max(), Use::yes);
}

void PageBuilder::refresh(PageId id) {
  const auto recipe = newest_recipe(id);
  if (recipe->start) {
    index_.remember(cook(*recipe));
  } else {
    orders_.order(id, ReadOrders::refreshes);
  }
}

void PageBuilder::postpone_refresh(PageId id) { orders_.order(id, ReadOrders::measurements); }

bool PageBuilder::refresh_postponed() {
  const ReadOrders::Batch batch = orders_.begin();
  const std::map<PageId, PageCheck>& pages = batch.pages;
  if (pages.empty()) return false;
  std::vector<Recipe> recipes;
  std::set<PageId> listed;
  recipes.reserve(pages.size());
  for (const auto& [id, page_check] : pages) {
    if (index_.damage().has(id)) listed.insert(id);
    recipes.push_back(*newest_recipe(id));
  }
  std::vector<Image> images = build(std::move(recipes));
  bool unanswered = false;  // Then the damage may yet be mended, as an outage may pass.
  for (Image& image : images) {
    unanswered =
        unanswered || rescue({image.id, image.commit}, image.page) == PageCopy::Result::not_yet;
  }
  const bool all_whole = std::ranges::all_of(images, [](const Image& i) { return i.page.whole(); });
  bool disk_works = all_whole || (!unanswered && file_.disk_works());
  for (const Image& image : images) {
    index_.remember(image);
    const Finding if_whole = listed.contains(image.id) ? Finding::healed : Finding::whole;
    // build() makes a remnant in an outage too.
    const auto fails_alone = [&] {
      try {
        return disk_works && is_damaged(image);
      } catch (const DiskError&) {
        disk_works = false;
        return false;
      }
    };
    PageReport& report = *pages.at(image.id);
    note_shapes(image.page, report);
    if (image.id == check_out_page && image.page.whole()) report.check_outs = image.page;
    report.finding = image.page.whole() ? if_whole
                     : fails_alone()    ? Finding::damaged
                                        : Finding::disk_failed;
  }
  orders_.end(batch);
  return true;
}

Admission PageBuilder::check_readable(const PageRedo& redo, PageChecks& page_checks) {
  const PageId id = redo.page;
  if (index_.in_memory(id)) return Admission::granted;
  if (page_checks.queue == 0) page_checks.queue = orders_.new_queue();
  PageCheck& page_check = page_checks.of_pages[id];
  // A page that has been listed since it was read may have rotted, or only have met an outage.
  if (!page_check || page_check->finding == Finding::replaced ||
      (page_check->finding == Finding::whole && index_.damage().has(id))) {
    page_check = orders_.order(id, page_checks.queue, added_to_by(redo));
  }
  const Finding finding = page_check->finding;
  if (finding == Finding::none_yet || finding == Finding::replaced) return Admission::page_awaited;
  if (finding == Finding::disk_failed) return Admission::disk_failing;
  return finding == Finding::damaged ? Admission::page_damaged : Admission::granted;
}

}  // namespace strake::storage
