#pragma once
#include <strake/errors.hpp>

#include "client/page_scan.hpp"
#include "lost/losses.hpp"

// How the command reads the database, and how it changes it.
namespace strake::lost {

template <class Visit>
void for_each_page(client::Work& view, std::span<const Extent> extents, const Progress& progress,
                   Visit visit) {
  std::vector<PageRun> runs;
  std::uint64_t total = 0;
  for (const Extent& extent : extents) {
    runs.push_back({static_cast<PageId>(runs.size() * extent_pages), extent.pages});
    total += extent.pages;
  }
  client::PageScan scan(view, runs);
  for (std::uint64_t done = 0; const auto step = scan.next(); progress(++done, total)) {
    visit(step->id, step->page);
  }
}

// Runs `body` again after a conflict. It commits for itself, or not at all.
template <class Body>
auto run_update(client::Client& client, Body body) {
  constexpr unsigned most_runs = 30;
  for (client::Lineage lineage{.label = "strake lost", .born = client.now()};; ++lineage.retries) {
    try {
      client::Work update(client, lineage);
      return body(update);
    } catch (const Conflict&) {
      if (lineage.retries == most_runs) throw;
    }
  }
}

}  // namespace strake::lost
