#pragma once
#include <set>

#include "store/pages/page_index.hpp"

namespace strake::storage {

// Turns recipes into images, reading the disk where it must. Thread-safe.
class PageBuilder {
 public:
  PageBuilder(PageIndex& index, PageFile& file, const KeptLog& log)
      : index_(index), file_(file), log_(log) {}

  // As Store::read, but gives nothing rather than wait for the disk unless `may_wait`.
  [[nodiscard]] std::optional<Page> read(PageId id, const Snapshot& state, bool bulk,
                                         bool may_wait);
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
  // Reads what a recipe lacks. Fails if the version has been dropped.
  [[nodiscard]] bool fetch(Recipe& recipe);
  [[nodiscard]] bool try_fetch(Recipe& recipe);
  [[noreturn]] void report_damage(const Recipe& recipe) const;
  [[nodiscard]] std::optional<Recipe> newest_recipe(PageId id);

  PageIndex& index_;
  PageFile& file_;
  const KeptLog& log_;
  std::mutex mutex_;
  std::set<PageId> postponed_;
};

}  // namespace strake::storage
