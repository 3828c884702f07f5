#include "store/absorber.hpp"

namespace strake::storage {
namespace {

// The images that one step frees are still in the processor's cache when the next reuses them.
constexpr std::size_t changes_per_step = 32;

}  // namespace

bool Absorber::step(Time time) {
  std::vector<PageId> pages = contents_.backlog.take_unabsorbed(changes_per_step, time);
  if (pages.empty()) return false;
  sort_unique(pages);
  const LiveStates live = contents_.snapshots->live();
  contents_.index.warm(pages);
  for (std::size_t i = 0; i < pages.size(); ++i) {
    if (i + 1 < pages.size()) contents_.index.warm_image(pages[i + 1]);
    absorb(pages[i], live);
  }
  contents_.index.trim(PageIndex::Trim::ahead);
  return true;
}

void Absorber::absorb(PageId page, const LiveStates& live) {
  auto step = contents_.index.absorb(page, nullptr, live);
  while (step.next) {
    const Image built = cook(*step.next);
    step = contents_.index.absorb(page, &built, live);
  }
  if (step.overdue) contents_.backlog.hurry(page);
}

}  // namespace strake::storage
