#include "lost/revisions.hpp"

#include <ranges>
#include <set>

#include <strake/errors.hpp>

#include "engine/writing/page_scan.hpp"

namespace strake::lost {
namespace {

constexpr unsigned most_passes = 5;

// It goes back from the present. A revision shares the next one's pages, and so their damage,
// except for those that changed between the two.
std::vector<DamagedRevision> read_revisions(client::Client& client, const Progress& progress) {
  const std::vector<RevisionInfo> all = client.revisions().all;
  std::vector<DamagedRevision> found;
  std::set<PageId> damaged;
  auto later = std::make_unique<client::Work>(client);
  std::ignore = later->inventory(/*credentials=*/false);  // This gives it a snapshot.
  for (std::uint64_t done = 0; const RevisionInfo& info : std::views::reverse(all)) {
    const auto changed = client::pages_changed_since(*later, info.commit);
    later = std::make_unique<client::Work>(client);
    later->participant().join(info.revision);
    for (client::PageScan scan(*later, changed); const auto step = scan.next();) {
      damaged.erase(step->id);
      if (!step->page.whole()) damaged.insert(step->id);
    }
    if (!damaged.empty()) found.push_back({info.revision.name, damaged.size()});
    progress(++done, all.size());
  }
  std::ranges::reverse(found);
  return found;
}

}  // namespace

std::vector<DamagedRevision> find_damaged_revisions(client::Client& client,
                                                    const Progress& progress) {
  for (unsigned passes = 1; passes < most_passes; ++passes) {
    try {
      return read_revisions(client, progress);
    } catch (const NotFound&) {
      continue;  // One was dropped before it was read,
    } catch (const SnapshotExpired&) {
      continue;  // or meanwhile.
    }
  }
  return read_revisions(client, progress);
}

}  // namespace strake::lost
