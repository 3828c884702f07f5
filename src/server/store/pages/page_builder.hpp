#pragma once
#include "store/pages/page_index.hpp"
#include "store/pages/scan_pace.hpp"

namespace strake::storage {

// The image that a recipe describes, which must be all in memory.
[[nodiscard]] Image cook(const Recipe& recipe);

// Turns recipes into images, reading the disk where it must. Thread-safe.
class PageBuilder {
 public:
  PageBuilder(PageIndex& index, PageFile& file, const KeptLog& log)
      : index_(index), file_(file), log_(log) {}

  // As in Store.
  [[nodiscard]] std::vector<Page> read(std::span<const PageId> ids, const Snapshot& state,
                                       bool bulk);
  // Nothing if that would wait for the disk.
  [[nodiscard]] std::optional<Image> try_build(PageId id, const Snapshot& state, bool bulk);
  // Leaves out the versions that have been dropped meanwhile.
  enum class OnDamage : std::uint8_t { give_remnant, throw_corrupt };
  [[nodiscard]] std::vector<Image> build(std::vector<Recipe> recipes,
                                         OnDamage on_damage = OnDamage::give_remnant);

  [[nodiscard]] ScanPace& scan_pace() { return scan_pace_; }

 private:
  [[nodiscard]] Recipe recipe_in(const Snapshot& state, PageId id, bool touch);
  [[nodiscard]] Image serve(const Recipe& recipe, bool bulk);
  // Tries, side by side, all the reads that the recipes need.
  void fetch(std::span<Recipe> recipes, bool scan = false);
  // The same, a few at a time.
  void fetch_for_scan(std::span<Recipe> recipes);
  [[nodiscard]] std::vector<std::optional<Page>> read_images(std::span<const ImageAddress> sources);
  // Gets what a recipe lacks after that. Fails if the version has been dropped.
  [[nodiscard]] bool complete(Recipe& recipe);
  // Makes do without a damaged start. Throws Corrupt for damaged redo.
  void take_damage(Recipe& recipe);

  PageIndex& index_;
  PageFile& file_;
  const KeptLog& log_;
  ScanPace scan_pace_;
};

}  // namespace strake::storage
