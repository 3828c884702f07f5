#include "engine/reading/page_stream.hpp"

#include <strake/errors.hpp>

namespace strake::client {
namespace {

// Pages that came before an overruling were still locked, so they belong to its snapshot.
bool was_cut_short_by_overruling(const protocol::Reply& reply) {
  const auto* failure = std::get_if<protocol::Failure>(&reply);
  return failure != nullptr && failure->cause == protocol::Cause::conflict;
}

}  // namespace

void PageStream::push(PageRun pages, std::size_t page_bytes) {
  if (pages.count > 0) unasked_.push_back({pages, page_bytes});
}

std::vector<protocol::PageReply> PageStream::next() {
  Participant::Lock lock = participant_.lock();
  read_ahead();
  if (asked_.empty()) return {};
  auto pages = await(lock, asked_.front());
  asked_.pop_front();
  read_ahead();  // The lock has been held since await() found it sound, so this cannot fail.
  return pages;
}

std::vector<protocol::PageReply> PageStream::await(Participant::Lock& lock, Batch& batch) {
  const bool awaited = !batch.call->done();
  if (was_cut_short_by_overruling(participant_.await(lock, *batch.call))) {
    ask_for(batch);
    participant_.await(lock, *batch.call);  // A transaction is overruled only once.
  }
  auto& pages = expect<protocol::Pages>(*batch.call->reply).pages;
  std::size_t bytes = 0;
  for (const protocol::PageReply& page : pages) {
    if (!page.covers.is_all() && !(since_ && page.covers.empty())) {
      throw Unavailable("the server did not send what was asked for");
    }
    bytes += page.content.size();
  }
  window_.note(batch.call->sent, batch.call->answered, awaited);
  last_page_bytes_ = bytes / pages.size();
  if (keeps_) reader_.keep_if_room(pages);
  return std::move(pages);
}

void PageStream::read_ahead() {
  while (asked_.size() < ScanWindow::batches && !unasked_.empty()) {
    participant_.raise_failure();
    if (!asked_.empty() && !participant_.may_ask_ahead()) return;
    Batch batch{take_batch()};
    ask_for(batch);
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
    if (since_) pages.back().base = {*since_, ObjectSet::all()};
    bytes += std::max(page_bytes, last_page_bytes_);
    if (--run.count == 0) unasked_.pop_front();
  }
  return pages;
}

}  // namespace strake::client
