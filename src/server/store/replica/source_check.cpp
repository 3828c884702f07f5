#include "store/replica/source_check.hpp"

#include "store/log/reader.hpp"

namespace strake::storage {
namespace {

using namespace std::chrono_literals;

// The member asks the others for its damaged pages twice a second.
constexpr Duration patience_for_a_mend = 3s;
constexpr Duration longest_answer = 2s;  // As Awaited waits.

}  // namespace

bool SourceCheck::step() {
  if (!std::exchange(begun_, true)) begin();
  if (!extents_.empty()) {
    check_extent(extents_.back());
    extents_.pop_back();
    return false;
  }
  if (!receipts_.empty()) {
    receipts_sound_ &= parts_.contents.ledger.receipts().mend(receipts_.back());
    receipts_.pop_back();
    return false;
  }
  if (!aside_.empty()) {
    const PageVersion version = aside_.back();
    aside_.pop_back();
    check_aside(version);
    return false;
  }
  return await_mending() && check_some_log();
}

std::string SourceCheck::unmended() const {
  if (!pages_are_sound()) return "a page is damaged";
  if (!unsettled_.empty()) {
    return "a page that is set aside cannot be read here, and another member may have it. Bring "
           "back or replace any that is out";
  }
  return receipts_sound_ ? "" : "a file of receipts is damaged";
}

void SourceCheck::begin() {
  extents_ = parts_.contents.index.written_extents();
  std::ranges::reverse(extents_);
  receipts_ = parts_.contents.ledger.receipts().files();
  for (const AsideImage& image : parts_.contents.index.aside().list().images) {
    if (image.about.taken.empty()) continue;
    aside_.push_back({image.about.page, image.about.commit, /*aside=*/true});
  }
}

void SourceCheck::check_aside(const PageVersion& version) {
  PageBuilder& builder = parts_.contents.builder;
  const Time began = parts_.disk.steady_now();
  const PageCopy::Result result = builder.rescue_aside(version);
  if (result == PageCopy::Result::damaged) return;
  // The copy that came may not have been stored.
  if (builder.copy_aside(version).result == PageCopy::Result::whole) return;
  unsettled_.push_back(version);
  // Nobody answers, and a cluster may be waiting for this copy.
  if (result == PageCopy::Result::not_yet && parts_.disk.steady_now() >= began + longest_answer) {
    unsettled_.insert(unsettled_.end(), aside_.begin(), aside_.end());
    aside_.clear();
  }
}

void SourceCheck::check_extent(ExtentIndex extent) {
  if (scrub_pages(parts_.contents, extent * extent_pages, extent_pages).outage) {
    throw DiskError("cannot read " + parts_.disk.path(PageFile::name));
  }
}

bool SourceCheck::pages_are_sound() const {
  const Damage& damage = parts_.contents.index.damage();
  return damage.empty() && parts_.checkpoints.saved_mends() == damage.mends();
}

bool SourceCheck::await_mending() {
  const Damage& damage = parts_.contents.index.damage();
  if (pages_are_sound()) return true;
  const Time now = parts_.disk.steady_now();
  if (std::exchange(mends_, damage.mends()) != mends_ || !mending_ends_) {
    mending_ends_ = now + patience_for_a_mend;
  }
  if (now >= *mending_ends_) return true;
  parts_.disk.sleep(20ms);
  return false;
}

bool SourceCheck::check_some_log() {
  if (!log_end_) {
    check_journal();
    log_end_ = parts_.writer.durable();
  }
  // Damage that a checkpoint has passed is of no account.
  const auto skip_ahead = [&] {
    const LogPoint resume = parts_.checkpoints.root().replay.resume;
    return resume.address > checked_.address && std::exchange(checked_, resume) != resume;
  };
  skip_ahead();
  const std::uint64_t enough = std::min(*log_end_, checked_.address + step_bytes_);
  try {
    LogReader reader(parts_.segments, parts_.identity, checked_, log_end_);
    for (; checked_.address < enough; checked_ = reader.point()) {
      if (!reader.next()) parts_.segments.report_damage(checked_.address, "a group is unreadable");
    }
  } catch (const Error& error) {
    if (!skip_ahead()) throw DamagedLog(error.what(), checked_);
  }
  return checked_.address >= *log_end_;
}

void SourceCheck::check_journal() const {
  for (;;) {
    const Root root = parts_.checkpoints.root();
    try {
      return read_journal(parts_.disk, root, [](const JournalEntry& /*entry*/) {});
    } catch (const Corrupt&) {
      if (parts_.checkpoints.root().journal != root.journal) continue;
      parts_.checkpoints.note_damage();
      throw;
    }
  }
}

}  // namespace strake::storage
