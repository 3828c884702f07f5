#include "store/pages/page_limit.hpp"

#include <strake/text.hpp>

#include "base/containers.hpp"
#include "model/limits.hpp"

namespace strake::storage {
namespace {

// An empty page has no header, so growth does not count one.
constexpr std::uint64_t page_header = sizeof(std::uint64_t);
// Leaves room for an image's frame.
constexpr std::uint64_t largest_storable = Location::largest - Location::unit;

}  // namespace

PageLimit::PageLimit(PageIndex& index, PageBuilder& builder, bool importing)
    : index_(index),
      builder_(builder),
      limit_((importing ? largest_storable : limits::spilled_page) - page_header) {}

std::uint64_t PageLimit::lost_bytes(const PageRedo& redo) const {
  // Redo that needs the image is refused while that is lost: see PageBuilder::check_readable().
  if (redo.needs_image || index_.damage().empty()) return 0;
  std::uint64_t bytes = 0;
  for (const std::uint64_t place : index_.damage().locations(redo.page))
    bytes += Location(place).size();
  return bytes;
}

Admission PageLimit::check(const PageRedo& redo) {
  if (redo.growth == 0) return Admission::granted;
  // Growth leaves this counter only after it has entered the bound, so it is read first.
  const std::uint64_t growth = admitted(redo.page) + redo.growth;
  const std::uint64_t bound = index_.head(redo.page).size_bound();
  const auto room = [&] { return excess(limit_, lost_bytes(redo)); };
  // An image is listed as damaged before the page's size leaves it out, so this comes after.
  if (bound + growth <= room()) return Admission::granted;

  const auto size = index_.measured_size(redo.page);
  const std::uint64_t limit = room();
  if (size.value_or(0) + redo.growth > limit) return check_by_trial(redo);
  if (!size) builder_.postpone_refresh(redo.page);
  return size && *size + growth <= limit ? Admission::granted : Admission::page_awaited;
}

// The commit has locked its objects, so others that are admitted cannot alter what it adds.
Admission PageLimit::check_by_trial(const PageRedo& redo) {
  const std::uint64_t others = admitted(redo.page);
  const CommitNumber newest = index_.head(redo.page).newest;
  const std::uint64_t lost = lost_bytes(redo);
  const TrialKey key{redo.page, std::hash<std::string_view>{}(text_of(redo.records))};
  const MutexLock lock(mutex_);
  const Trial* trial = find_in(trials_, key);
  if (trial == nullptr || trial->version != newest) {
    if (!wanted_.contains(key)) wanted_[key] = Buffer::copy(redo.records);
    has_trials_ = true;
    builder_.orders().wake_reader();
    return Admission::page_awaited;
  }
  if (trial->after <= trial->before) return Admission::granted;
  const std::uint64_t limit = excess(limit_, trial->whole ? 0 : lost);
  if (trial->after <= limit) {
    return trial->after + others <= limit ? Admission::granted : Admission::page_awaited;
  }
  trials_.erase(key);
  return Admission::page_too_large;
}

bool PageLimit::run_trials() {
  if (!has_trials_) return false;
  MutexLock lock(mutex_);
  const auto next = std::ranges::find_if(wanted_, [&](const auto& wanted) STRAKE_REQUIRES(mutex_) {
    return !on_trial_.contains(wanted.first.first);
  });
  if (next == wanted_.end()) return false;
  const auto [key, records] = *next;
  on_trial_.insert(key.first);
  lock.unlock();

  const CommitNumber newest = index_.head(key.first).newest;
  const auto recipe = index_.recipe(key.first, newest, Use::no);
  const std::vector<Image> images = recipe ? builder_.build({*recipe}) : std::vector<Image>();
  std::optional<Trial> trial;  // None if a later version has replaced it.
  if (!images.empty()) {
    const Page& before = images.front().page;
    const Page after = apply_redo(before, std::array{records.bytes()});
    trial = {newest, before.size(), after.size(), after.whole()};
  }

  lock.lock();
  on_trial_.erase(key.first);
  if (!trial) return true;
  wanted_.erase(key);
  trials_[key] = *trial;
  return true;
}

void PageLimit::forget_trials(const Redo& part) {
  const MutexLock lock(mutex_);
  for (const PageRedo& redo : part.pages()) {
    trials_.erase(trials_.lower_bound({redo.page, 0}),
                  trials_.upper_bound({redo.page, ~std::size_t{0}}));
  }
  has_trials_ = !trials_.empty() || !wanted_.empty();
}

void PageLimit::admit(const Redo& part) {
  if (has_trials_) forget_trials(part);
  for (const PageRedo& redo : part.pages()) admitted(redo.page) += redo.growth;
}

}  // namespace strake::storage
