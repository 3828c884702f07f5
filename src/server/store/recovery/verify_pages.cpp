#include "store/recovery/verify_pages.hpp"

#include <future>

#include "model/remnant.hpp"

namespace strake::storage {
namespace {

std::vector<Recipe> revisions_recipes(PageIndex& index, PageId id) {
  std::vector<Recipe> recipes = index.kept_recipes(id);
  // One may see the base, though redo has since replaced all of it. If the oldest that rests on the
  // base is whole, so are the later ones.
  const auto oldest = index.revisions().oldest_from(index.base_address(id).commit);
  if (oldest && *oldest < index.head(id).newest) {
    recipes.push_back(index.recipe(id, *oldest, Use::no).value());
  }
  return recipes;
}

void verify_extent(Contents& contents, ExtentIndex extent) {
  const auto read = [&](std::vector<Recipe> recipes, const char* advice) {
    for (const Image& image : contents.builder.build(std::move(recipes))) {
      if (const auto left = Remnant::of(image.page)) throw Corrupt(left->loss.cause + advice);
    }
  };
  std::vector<Recipe> recipes;
  recipes.reserve(extent_pages);
  for (PageId page = 0; page < extent_pages; ++page) {
    const PageId id = extent * extent_pages + page;
    recipes.push_back(contents.index.recipe(id, contents.last_commit(), Use::no).value());
    read(revisions_recipes(contents.index, id), ". That version is kept for a revision");
  }
  read(std::move(recipes), "");
}

// Building it would take its second copy instead, and say nothing.
void verify_stored_check_outs(Contents& contents) {
  if (contents.index.head(check_out_page).newest == 0) return;
  const Recipe recipe =
      contents.index.recipe(check_out_page, contents.last_commit(), Use::no).value();
  if (recipe.start || !contents.second_copy.read(recipe.source)) return;
  if (contents.file.read_again(recipe.source)) return;
  throw Corrupt(contents.file.describe_damage(recipe.source) +
                ". That page has the check-outs, and the server mends it from a sound copy");
}

}  // namespace

void verify_pages(Contents& contents, std::size_t threads, const OnProgress& progress) {
  while (contents.index.sweep_kept()) {  // What only dropped revisions saw does not count.
  }
  verify_stored_check_outs(contents);
  const auto extents = contents.index.written_extents();
  std::vector<std::exception_ptr> failures(extents.size());
  std::atomic<std::size_t> next = 0;
  const auto work = [&](bool reporting) {
    for (std::size_t taken = next++; taken < extents.size(); taken = next++) {
      try {
        verify_extent(contents, extents[taken]);
        if (reporting) progress(taken + 1, extents.size());
      } catch (...) {
        failures[taken] = std::current_exception();
        next = extents.size();  // All before this one have been taken, and will be finished.
      }
    }
  };
  std::vector<std::future<void>> others;
  while (others.size() + 1 < std::min(threads, extents.size())) {
    others.push_back(std::async(std::launch::async, work, false));
  }
  work(true);
  others.clear();
  for (const std::exception_ptr& failure : failures) {
    if (failure) std::rethrow_exception(failure);
  }
}

}  // namespace strake::storage
