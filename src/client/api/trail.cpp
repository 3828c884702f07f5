#include <strake/database.hpp>

#include <fmt/format.h>

#include "api/arguments.hpp"
#include "api/catalogue.hpp"
#include "api/rerun.hpp"
#include "engine/trail_entries.hpp"
#include "model/limits.hpp"
#include "tree/cursor.hpp"

namespace strake {
namespace {

// A drawn id stays in the catalogue after its index is dropped.
void name_indexes(const std::shared_ptr<client::Client>& client, std::span<TrailEntry> entries) {
  const auto has_indexes = [](const TrailEntry& entry) {
    return !entry.indexes.empty() || !entry.dropped_indexes.empty();
  };
  if (std::ranges::none_of(entries, has_indexes)) return;
  HashMap<IndexId, IndexId> drawn;  // By root.
  api::run_view(client, [&](const auto& attempt) {
    tree::Cursor cursor({attempt->open().work, api::roots::index_ids}, {}, std::nullopt);
    while (const tree::Item* item = cursor.next())
      drawn[static_cast<IndexId>(item->value)] = static_cast<IndexId>(api::number_in(item->key));
  });
  for (TrailEntry& entry : entries) {
    for (std::vector<IndexId>* indexes : {&entry.indexes, &entry.dropped_indexes}) {
      for (IndexId& index : *indexes) {
        if (const IndexId* id = find_in(drawn, index)) index = *id;
      }
      std::ranges::sort(*indexes);
    }
  }
}

// The server bounds its work for each request, so it may take several to find anything. With
// `fills`, it goes on until the page is full.
template <class Ask>
TrailPage read_trail_page(const TrailPosition& from, std::size_t most, bool fills, Ask ask) {
  if (most == 0) throw Misuse("a page of the trail must have room for an entry");
  TrailPage page{.next = from, .more = true};
  while (page.more && page.entries.size() < (fills ? most : 1)) {
    const std::size_t room = std::min<std::size_t>(most - page.entries.size(), UINT32_MAX);
    trail::Listing listing;
    try {
      listing = ask(page.next, static_cast<std::uint32_t>(room));
    } catch (const TrailGap&) {
      if (page.entries.empty()) throw;
      break;  // The next call meets it.
    }
    for (trail::Entry& entry : listing.entries)
      page.entries.push_back(client::unpack(std::move(entry)));
    page.next = listing.next;
    page.more = listing.more;
    page.begins = listing.begins;
  }
  return page;
}

}  // namespace

TrailPosition Database::position() { return client()->list(protocol::ListCommits{}).newest; }

TrailPage Database::commits(const TrailPosition& after, std::span<const FileId> files,
                            std::size_t most) {
  if (files.size() > limits::watched) {
    throw LimitExceeded(fmt::format("commits() takes up to {} files", limits::watched));
  }
  TrailPage page =
      read_trail_page(after, most, false, [&](const TrailPosition& from, std::uint32_t entries) {
        return client()->list(protocol::ListCommits{from, entries, {files.begin(), files.end()}});
      });
  name_indexes(client(), page.entries);
  return page;
}

TrailPage Database::history(ObjectId object, const TrailPosition& before, std::size_t most) {
  if (object == ObjectId{}) api::no_such_object({});
  return read_trail_page(before, most, true, [&](const TrailPosition& from, std::uint32_t entries) {
    return client()->list(protocol::ListChanges{object, from, entries});
  });
}

}  // namespace strake
