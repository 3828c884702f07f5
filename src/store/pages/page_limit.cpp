#include "store/pages/page_limit.hpp"

#include "model/limits.hpp"

namespace strake::storage {
namespace {

// An empty page has no header, so growth does not count one.
constexpr std::uint64_t limit = limits::spilled_page - sizeof(std::uint64_t);

}  // namespace

Admission PageLimit::check(const PageRedo& redo) {
  if (redo.growth == 0) return Admission::granted;
  // Growth leaves this counter only after it has entered the bound, so it is read first.
  const std::uint64_t growth = admitted(redo.page) + redo.growth;
  if (index_.head(redo.page).size_bound() + growth <= limit) return Admission::granted;

  const auto size = index_.measured_size(redo.page);
  if (size.value_or(0) + redo.growth > limit) return Admission::page_too_large;
  if (!size) builder_.postpone_refresh(redo.page);
  return size && *size + growth <= limit ? Admission::granted : Admission::later;
}

void PageLimit::admit(const Redo& part) {
  std::uint64_t sum = 0;
  for (const PageRedo& redo : part.pages()) {
    admitted(redo.page) += redo.growth;
    if (redo.needs_image) builder_.stop_vouching(redo.page);
    sum += redo.growth;
  }
  total_ += sum;
}

void PageLimit::indexed(const Redo& part) {
  std::uint64_t sum = 0;
  for (const PageRedo& redo : part.pages()) {
    admitted(redo.page) -= redo.growth;
    sum += redo.growth;
  }
  total_ -= sum;
}

}  // namespace strake::storage
