#include "engine/writing/page_scan.hpp"

#include "model/limits.hpp"
#include "model/remnant.hpp"

namespace strake::client {
namespace {

// An update thereby locks the file, after which it may fetch its pages without more locks.
protocol::PageList list_pages(Participant& participant, FileId file) {
  for (Participant::Lock lock = participant.lock();;) {
    participant.raise_failure();
    Footprint& footprint = participant.footprint();
    footprint.scanned_file = object_id(~(static_cast<PageId>(file) * extent_pages), 0);
    const bool locking = footprint.locking;
    const auto call = participant.ask(protocol::ListPages{footprint.key, file});
    protocol::Reply& reply = participant.await(lock, *call);
    if (footprint.locking == locking) return std::move(expect<protocol::PageList>(reply));
  }
}

bool has_page(std::span<const PageRun> runs, PageId page) {
  const auto after = std::ranges::upper_bound(runs, page, {}, &PageRun::first);
  return after != runs.begin() && page - after[-1].first < after[-1].count;
}

// An empty page may have the transaction's own objects.
std::vector<PageRun> pages_to_visit(protocol::PageList list, const WriteSet& writes) {
  if (list.empty.empty()) return std::move(list.runs);
  for (const PageId page : writes.pages()) {
    if (has_page(list.empty, page)) list.runs.push_back({page, 1});
  }
  std::ranges::sort(list.runs, {}, &PageRun::first);
  return std::move(list.runs);
}

}  // namespace

PageScan::PageScan(Work& view, std::span<const PageRun> runs, std::optional<CommitNumber> since)
    : work_(view) {
  stream_.read_once(since);
  for (const PageRun run : runs) stream_.push(run, limits::page);
}

PageScan::PageScan(Work& work, FileId file, PageId first) : work_(work) {
  for (const PageRun run : pages_to_visit(list_pages(work.participant_, file), work.writes_)) {
    const PageId skipped = std::min(first - std::min(first, run.first), run.count);
    stream_.push({run.first + skipped, run.count - skipped}, limits::page);
  }
}

std::vector<ObjectId> PageScan::lock(Work& update, FileId file, Work& other) {
  const auto runs = pages_to_visit(list_pages(update.participant_, file), update.writes_);
  std::vector<ObjectId> written;
  for (const PageId page : update.writes_.pages()) {
    if (!has_page(runs, page)) continue;
    update.writes_.list_written(page, written);
    if (!update.writes_.is_cleared(page)) continue;
    const Page others = other.read_page(page);
    if (const auto remnant = Remnant::of(others)) remnant->loss.raise();
    for (const Object& object : others.objects()) written.push_back(object_id(page, object.serial));
  }
  std::ranges::sort(written);
  written.erase(std::ranges::unique(written).begin(), written.end());
  return written;
}

std::optional<PageScan::Step> PageScan::next() {
  if (next_ == arrived_.size()) {
    arrived_ = stream_.next();
    next_ = 0;
    if (arrived_.empty()) return std::nullopt;
    for (const protocol::PageReply& reply : arrived_) {
      if (preview_) preview_(reply.page, reply.content);
    }
  }
  protocol::PageReply& reply = arrived_[next_];
  Step step{reply.page, Page(), /*changed=*/!reply.covers.empty()};
  if (step.changed) {
    work_.reader_.scanning(reply.page, reply.content);
    step.page = work_.with_changes(reply.page, reply.content);
  }
  arrived_[next_++].content = {};
  return step;
}

std::vector<PageRun> pages_changed_since(Work& view, CommitNumber since, std::uint64_t begin,
                                         std::uint64_t end) {
  std::vector<PageRun> runs;
  Participant& state = view.participant();
  for (std::uint64_t next = begin; next < end;) {
    const auto some = state.compare(
        state, {.what = protocol::Compare::Pages{since}, .first = static_cast<PageId>(next)});
    for (const PageId page : some.pages) {
      if (page < end) runs.push_back({page, 1});
    }
    next = some.next ? *some.next : all_pages;
  }
  return runs;
}

}  // namespace strake::client
