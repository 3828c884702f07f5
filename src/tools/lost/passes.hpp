#pragma once
#include <strake/errors.hpp>

#include "engine/writing/page_scan.hpp"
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

// Runs `body` again after a conflict, and commits what it wrote. A `trial` runs in a view instead,
// which locks nothing and so cannot lose to a writer.
template <class Body>
void run_update(client::Client& client, bool trial, Body body) {
  constexpr unsigned most_runs = 30;
  for (client::Inheritance inherited{.label = "strake lost", .born = client.now()};;
       ++inherited.retries) {
    try {
      client::Work work = trial ? client::Work(client) : client::Work(client, inherited);
      body(work);
      if (!trial) work.commit();
      return;
    } catch (const Conflict&) {
      if (inherited.retries == most_runs) throw;
    }
  }
}

}  // namespace strake::lost
