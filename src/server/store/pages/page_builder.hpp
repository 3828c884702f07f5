#pragma once
#include <forward_list>

#include "store/pages/page_index.hpp"
#include "store/pages/page_version.hpp"
#include "store/pages/read_orders.hpp"
#include "store/pages/second_copy.hpp"

namespace strake::storage {

// Builds a version of a page from its recipe: an earlier image, which it may have to read from the
// disk, and the redo since. An image that cannot be read is recorded as damage, and is replaced by
// a remnant (model/remnant.hpp). Thread-safe.
class PageBuilder {
 public:
  using FileOf = std::function<std::optional<FileId>(PageId)>;
  PageBuilder(PageIndex& index, PageFile& file, const SecondCopy& second_copy, const KeptLog& log,
              FileOf file_of)
      : index_(index),
        file_(file),
        second_copy_(second_copy),
        log_(log),
        file_of_(std::move(file_of)) {}

  // Gives readers, and commits that need a page, a place to turn to if it is damaged. It may wait.
  // Only while no other thread uses the builder.
  using Rescue = std::function<PageCopy(const PageVersion&)>;
  void rescue_with(Rescue rescue) { rescue_ = std::move(rescue); }

  // For a recipe that is all in memory.
  [[nodiscard]] static Image cook(const Recipe& recipe);
  // As in Store.
  [[nodiscard]] std::vector<Page> read(std::span<const PageId> ids, const Snapshot& state,
                                       bool bulk);
  [[nodiscard]] std::size_t fitting(std::span<const PageId> ids, const Snapshot& state,
                                    std::size_t bytes);
  [[nodiscard]] std::optional<Page> try_read(PageId id, const Snapshot& state, bool bulk);
  // As in PageReader, for a caller that holds a guard. An image that is not live goes into `built`.
  [[nodiscard]] std::optional<PageView> view(PageId id, const Snapshot& state, bool bulk,
                                             std::forward_list<Page>& built);
  // For a version that is to be stored. If its page is live, this has the version itself for a
  // start. Nothing if it has been stored or dropped meanwhile.
  [[nodiscard]] std::optional<Recipe> recipe_to_store(PageChange version);
  // Leaves out the versions that have been dropped meanwhile, or folded past and left in the log.
  [[nodiscard]] std::vector<Image> build(std::vector<Recipe> recipes, Retry retry = Retry::yes);
  // For a remnant that build() has given. Throws DiskError if the whole disk fails.
  [[nodiscard]] bool is_damaged(const Image& image);
  // Reads the pages' stored images, whatever memory has, and lists those that are damaged.
  // False in an outage, which says nothing of them.
  bool check_images(std::span<const PageId> ids);
  // Likewise, those that they keep for revisions.
  bool check_kept_images(std::span<const PageId> ids);
  [[nodiscard]] AsidePages read_aside(std::optional<PageId> id);
  // Asks the other members for one such version, unless it can be read here.
  [[nodiscard]] PageCopy::Result rescue_aside(const PageVersion& wanted);
  // One such version, for another member.
  [[nodiscard]] PageCopy copy_aside(const PageVersion& wanted);

  // Builds a page's newest version, so that the index learns its size and readers find it ready.
  // Never waits for the disk: what needs that is left for refresh_postponed().
  void refresh(PageId id);
  // The same, for a commit that waits to have the page measured.
  void postpone_refresh(PageId id);
  bool refresh_postponed();
  [[nodiscard]] ReadOrders& orders() { return orders_; }
  // Whether the page's newest version is in memory, or has been read whole for this commit and not
  // found damaged since. The read is left for refresh_postponed().
  [[nodiscard]] Admission check_readable(const PageRedo& redo, PageChecks& page_checks);

 private:
  bool check_stored(std::span<const ImageAddress> addresses);
  [[nodiscard]] Recipe recipe_in(const Snapshot& state, PageId id, Use use);
  // Makes the page whole, if it is not and can be.
  [[nodiscard]] PageCopy::Result rescue(const PageVersion& version, Page& page);
  // Tries, in one batch, to read the starts that the recipes lack.
  void fetch_starts(std::span<Recipe> recipes, bool for_reader, Retry retry,
                    Untried* untried = nullptr);
  // Reads what a recipe lacks after that. Fails if the version has been dropped. Only a reader has
  // old redo read from the log, and gets DiskError if the whole disk fails. For others that sets
  // `outage`, after which no image is tried twice.
  [[nodiscard]] bool fetch(Recipe& recipe, bool for_reader, Retry retry, bool& outage,
                           Untried* untried = nullptr);
  // For one that has just failed. Says whether the disk works.
  [[nodiscard]] bool fetch_start_again(Recipe& recipe, bool for_reader, Retry retry,
                                       Untried* untried);
  // Tries, in one batch, to read the old redo of the recipes that have their starts.
  void fetch_changes(std::span<Recipe> recipes);
  void report_damaged_log(const Recipe& recipe);
  // To stand in for its source. Nothing if that has moved.
  [[nodiscard]] std::optional<Page> remnant_for(const Recipe& recipe, bool confirmed);
  // As much of the page as can be had now that its damaged image has been tried again. Only a
  // reader gets DiskError if the whole disk fails.
  [[nodiscard]] Page try_to_mend(PageId id, Page page, bool for_reader, Retry retry,
                                 Untried* untried = nullptr);
  [[nodiscard]] std::optional<Recipe> newest_recipe(PageId id);
  // Not whole if it cannot be read. Throws DiskError if the whole disk fails.
  [[nodiscard]] Page read_kept(PageId id, const KeptVersion& version);

  PageIndex& index_;
  PageFile& file_;
  const SecondCopy& second_copy_;
  const KeptLog& log_;
  const FileOf file_of_;
  Rescue rescue_;
  ReadOrders orders_;
};

}  // namespace strake::storage
