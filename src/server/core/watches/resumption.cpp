#include "core/watches/resumption.hpp"

namespace strake::core {

bool has_missed_nothing(const protocol::TakeWatch& watch, const Snapshot& state, const Store& store,
                        const SpaceMap& space) {
  const CommitNumber since = watch.since.value();
  if (since >= state.commit()) return since == state.commit();
  // Every client asks at once, and all else waits meanwhile.
  constexpr std::size_t most_pages = 8192;
  constexpr std::size_t most_changed_pages = 64;

  std::size_t pages = watch.objects.size();
  if (pages > most_pages) return false;
  std::size_t changed_pages = 0;
  for (const auto& [page, objects] : watch.objects) {
    if (store.head(page) <= since) continue;
    if (++changed_pages > most_changed_pages) return false;
    const auto changed = store.changed_since(page, since, state);
    if (!changed || changed->overlap(objects)) return false;
  }
  for (const FileId file : watch.files) {
    if (!space.exists(file)) return false;
    for (const ExtentIndex extent : space.extents_of(file)) {
      const PageRun run{extent * extent_pages, space[extent].pages};
      if (pages += run.count; pages > most_pages) return false;
      for (PageId page = run.first; page < run.first + run.count; ++page) {
        if (store.head(page) > since) return false;
      }
    }
  }
  return true;
}

}  // namespace strake::core
