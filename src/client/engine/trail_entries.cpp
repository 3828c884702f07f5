#include "engine/trail_entries.hpp"

#include "engine/client.hpp"

namespace strake::client {

trail::Listing Client::list(protocol::ListCommits request) {
  Lock lock(mutex_);
  return insist<trail::Listing>(lock, std::move(request));
}

trail::Listing Client::list(protocol::ListChanges request) {
  Lock lock(mutex_);
  return insist<trail::Listing>(lock, request);
}

TrailEntry unpack(trail::Entry entry) {
  using enum trail::Item::Kind;
  TrailEntry unpacked{.position = entry.position,
                      .time = entry.time,
                      .account = std::move(entry.note.account),
                      .label = std::move(entry.note.label),
                      .event = std::move(entry.note.event),
                      .dropped_files = std::move(entry.note.dropped_files)};
  for (const auto [kind, page, first, last] : entry.items) {
    if (kind == objects) {
      for (std::uint64_t serial = first; serial <= last; ++serial)
        unpacked.objects.push_back(object_id(page, static_cast<Serial>(serial)));
    } else if (kind == emptied) {
      unpacked.emptied_files.push_back(FileId{first});
    } else if (page != 0 && page < system_pages) {
      unpacked.catalogue = true;
    } else {
      (kind == dropped_tree ? unpacked.dropped_indexes : unpacked.indexes).push_back(IndexId{page});
    }
  }
  std::ranges::sort(unpacked.objects);
  std::vector<FileId>& files = unpacked.emptied_files;
  std::ranges::sort(files);
  files.erase(std::ranges::unique(files).begin(), files.end());
  std::erase_if(unpacked.indexes, [&](IndexId index) {
    return std::ranges::binary_search(unpacked.dropped_indexes, index);
  });
  return unpacked;
}

}  // namespace strake::client
