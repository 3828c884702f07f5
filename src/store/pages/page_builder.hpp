#pragma once
#include <set>

#include "store/pages/page_index.hpp"

namespace strake::storage {

// Turns recipes into images, reading the disk where it must. Thread-safe.
class PageBuilder {
 public:
  PageBuilder(PageIndex& index, PageFile& file, const KeptLog& log)
      : index_(index), file_(file), log_(log) {}

  // As in Store.
  [[nodiscard]] std::vector<Page> read(std::span<const PageId> ids, const Snapshot& state,
                                       bool bulk);
  [[nodiscard]] std::optional<Page> try_read(PageId id, const Snapshot& state, bool bulk);
  // Leaves out the versions that have been dropped meanwhile.
  enum class OnDamage : std::uint8_t { mark_image, throw_corrupt };
  [[nodiscard]] std::vector<Image> build(std::vector<Recipe> recipes,
                                         OnDamage on_damage = OnDamage::mark_image);

  // Builds a page's newest version, so that the index learns its size and readers find it ready.
  // Never waits for the disk: what needs that is left for refresh_postponed().
  void refresh(PageId id);
  void postpone_refresh(PageId id);
  bool refresh_postponed();

 private:
  [[nodiscard]] Recipe recipe_in(const Snapshot& state, PageId id, Use use);
  [[nodiscard]] Page serve(Recipe recipe);
  // Tries, in one batch, to read the starts that the recipes lack.
  void fetch_starts(std::span<Recipe> recipes);
  // Reads what a recipe lacks after that. Fails if the version has been dropped.
  [[nodiscard]] bool fetch(Recipe& recipe);
  // Says whether the recipe is then all in memory.
  [[nodiscard]] bool fetch_changes(Recipe& recipe);
  [[noreturn]] void report_damage(const Recipe& recipe) const;
  [[nodiscard]] std::optional<Recipe> newest_recipe(PageId id);

  PageIndex& index_;
  PageFile& file_;
  const KeptLog& log_;
  std::mutex mutex_;
  std::set<PageId> postponed_;
};

}  // namespace strake::storage
