#include "store/revisions/folding.hpp"

#include "base/probe.hpp"

namespace strake::storage {

std::vector<Image> versions_to_store_before(std::span<const Image> images, Contents& contents) {
  if (contents.revisions.newest() == 0) return {};
  std::vector<Recipe> recipes;
  for (const Image& image : images) {
    CommitNumber last = contents.index.base(image.id).commit;
    for (const CommitNumber revision : contents.revisions.seeing(image.id, last, image.commit)) {
      auto recipe = contents.index.recipe(image.id, revision);
      if (!recipe || recipe->stored || recipe->commit <= last) continue;
      probe<"version folded for a revision">();
      last = recipe->commit;
      recipes.push_back(std::move(*recipe));
    }
  }
  return contents.builder.build(std::move(recipes));
}

bool is_seen_by_revision(PageId id, CommitNumber version, Contents& contents) {
  const auto revision = contents.revisions.oldest_from(version);
  return revision && contents.index.version(id, *revision) == version;
}

}  // namespace strake::storage
