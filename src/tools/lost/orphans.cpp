#include "lost/orphans.hpp"

#include <strake/errors.hpp>

#include "api/chunks.hpp"
#include "api/staging.hpp"
#include "lost/passes.hpp"

namespace strake::lost {
namespace {

constexpr std::size_t chunks_per_commit = 1024;

// A chunk is listed by the commit that makes it, and its page is never handed out again. So one
// that a state does not list is listed by no later state of that history.
std::vector<PageId> find_orphans(client::Work& view, std::span<const Extent> extents,
                                 const Progress& progress) {
  std::vector<bool> stored(extents.size() * extent_pages);
  std::vector<bool> listed(stored.size());
  for_each_page(view, extents, progress, [&](PageId id, const Page& page) {
    if (!page.whole()) throw Corrupt("a damaged page may list any chunk");
    const FileId file = extents[extent_of(id)].file;
    for (const Object& object : page.objects()) {
      if (file == chunk_file && object.serial == chunk_serial) stored[id] = true;
      if (object.kind != Kind::stub && !api::is_record(file, object)) continue;
      const api::Chunks chunks(view, object.bytes);
      for (const auto pages : {chunks.pages(), chunks.directory()}) {
        for (const PageId chunk : pages) listed.at(chunk) = true;
      }
    }
    view.release();
  });
  std::vector<PageId> orphans;
  for (std::size_t id = 0; id < stored.size(); ++id) {
    if (stored[id] && !listed[id]) orphans.push_back(static_cast<PageId>(id));
  }
  return orphans;
}

}  // namespace

void erase_orphans(client::Client& client, const Progress& progress) {
  std::uint64_t history = 0;
  std::vector<PageId> orphans;
  try {
    client::Work view(client);
    const protocol::Inventory inventory = view.inventory(/*credentials=*/false);
    history = inventory.history;
    // What was set aside in the view's state may list any chunk, and may be put back.
    const AsidePages aside = view.aside();
    if (!aside.pages.empty() || aside.changed > inventory.commit) return;
    orphans = find_orphans(view, inventory.extents, progress);
  } catch (const Corrupt&) {
    return;  // The server reports it, and the command is run again.
  }
  for (std::span left(orphans); !left.empty();) {
    const auto batch = left.first(std::min(left.size(), chunks_per_commit));
    run_update(client, /*trial=*/false, [&](client::Work& update) {
      if (update.id().history != history) {
        throw HistoryDiscarded("the database was replaced meanwhile; run the command again");
      }
      for (const PageId page : batch) update.erase(object_id(page, chunk_serial));
    });
    left = left.subspan(batch.size());
  }
}

}  // namespace strake::lost
