#include "engine/page_stream.hpp"

namespace strake::client {
namespace {

// Pages that came before an overruling were still locked, so they belong to its snapshot.
bool was_cut_short_by_overruling(const protocol::Reply& reply) {
  const auto* failure = std::get_if<protocol::Failure>(&reply);
  return failure != nullptr && failure->cause == protocol::Cause::conflict;
}

std::vector<protocol::PageReply> fill_gaps(std::vector<std::optional<protocol::PageReply>> stored,
                                           std::vector<protocol::PageReply> fetched) {
  std::vector<protocol::PageReply> pages;
  pages.reserve(stored.size());
  for (auto next = fetched.begin(); auto& page : stored) {
    pages.push_back(std::move(page ? *page : *next++));
  }
  return pages;
}

}  // namespace

void PageStream::push(PageRun pages, std::size_t page_bytes) {
  if (pages.count > 0) unasked_.push_back({pages, page_bytes});
}

std::vector<protocol::PageReply> PageStream::next() {
  Participant::Lock lock = participant_.lock();
  read_ahead(lock);
  if (asked_.empty()) return {};
  Batch& batch = asked_.front();
  auto pages = batch.call ? await(lock, batch) : std::vector<protocol::PageReply>();
  if (!batch.stored.empty()) pages = fill_gaps(std::move(batch.stored), std::move(pages));
  asked_.pop_front();
  read_ahead(lock);
  return pages;
}

std::vector<protocol::PageReply> PageStream::await(Participant::Lock& lock, Batch& batch) {
  const bool awaited = !batch.call->done();
  if (was_cut_short_by_overruling(participant_.await(lock, *batch.call))) {
    ask_for(batch);
    participant_.await(lock, *batch.call);  // A transaction is overruled only once.
  }
  auto pages = std::move(expect<protocol::Pages>(*batch.call->reply).pages);
  window_.note(batch.call->answered - batch.call->sent, awaited);
  reader_.keep_if_room(pages);
  return pages;
}

void PageStream::read_ahead(Participant::Lock& lock) {
  while (asked_.size() < ScanWindow::batches && !unasked_.empty()) {
    participant_.raise_failure();
    Batch batch{take_batch()};
    if (DiskReader* disk = reader_.disk()) batch.stored = disk->take_whole(lock, batch.pages);
    if (!batch.pages.empty()) ask_for(batch);
    asked_.push_back(std::move(batch));
  }
}

void PageStream::ask_for(Batch& batch) {
  batch.call = participant_.ask(
      protocol::Fetch{.key = participant_.footprint().key, .bulk = true, .pages = batch.pages});
}

std::vector<protocol::PageRequest> PageStream::take_batch() {
  std::vector<protocol::PageRequest> pages;
  for (std::size_t bytes = 0; !unasked_.empty() && pages.size() < limits::pages_per_fetch &&
                              bytes < window_.batch_pages() * limits::page;) {
    auto& [run, page_bytes] = unasked_.front();
    pages.push_back({run.first++});
    bytes += page_bytes;
    if (--run.count == 0) unasked_.pop_front();
  }
  return pages;
}

}  // namespace strake::client
