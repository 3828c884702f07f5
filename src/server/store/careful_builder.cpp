#include "store/careful_builder.hpp"

namespace strake::storage {
namespace {

constexpr Duration between_tries = std::chrono::seconds(1);
constexpr Duration longest_unreadable = std::chrono::minutes(1);

}  // namespace

CarefulBuilder::Built CarefulBuilder::build(std::vector<Recipe> recipes) {
  const auto has_failed = [&](const Recipe& recipe) {
    return !recipe.start && failure_at(recipe.source);
  };
  Built built;
  if (std::ranges::any_of(recipes, has_failed) || !read_together(recipes)) {
    std::vector<Recipe> readable;
    for (Recipe& recipe : recipes) {
      if (recipe.start || read_alone(recipe)) readable.push_back(std::move(recipe));
    }
    built.complete = readable.size() == recipes.size();
    recipes = std::move(readable);
  }
  try {
    built.images = contents_.builder.build(std::move(recipes));
  } catch (const DiskError&) {
    built.complete = false;  // It read the log, or an image that had moved or failed its checksum.
  }
  return built;
}

bool CarefulBuilder::read_together(std::span<Recipe> recipes) try {
  std::vector<ImageAddress> sources;
  for (const Recipe& recipe : recipes) {
    if (!recipe.start) sources.push_back(recipe.source);
  }
  if (sources.empty()) return true;
  auto pages = contents_.file.read(sources);
  for (auto next = pages.begin(); Recipe & recipe : recipes) {
    if (recipe.start) continue;
    if (auto& page = *next++) recipe.start = {recipe.id, recipe.source.commit, std::move(*page)};
  }
  return true;
} catch (const DiskError&) {
  return false;
}

bool CarefulBuilder::read_alone(Recipe& recipe) {
  const ImageAddress& source = recipe.source;
  const Time now = contents_.file.disk().steady_now();
  const auto earlier = failure_at(source);
  if (earlier && now - earlier->last < between_tries) return false;

  bool settled = read_together({&recipe, 1});
  if (!settled) {
    contents_.index.note_damage(source, true);
    const bool overdue = earlier && now - earlier->first >= longest_unreadable;
    // The builder makes a remnant of a page that is damaged and cannot be read.
    settled = overdue && contents_.file.answers_reads();
  }
  const Latched held(latch_);
  if (settled) {
    failures_.erase(source.id);
  } else {
    failures_[source.id] = {source.location, earlier ? earlier->first : now, now};
  }
  return settled;
}

std::optional<CarefulBuilder::Failure> CarefulBuilder::failure_at(
    const ImageAddress& address) const {
  const Latched held(latch_);
  const Failure* failure = find_in(failures_, address.id);
  return failure && failure->location == address.location ? std::optional(*failure) : std::nullopt;
}

}  // namespace strake::storage
