#include "client/page_scan.hpp"

#include <algorithm>

#include "model/limits.hpp"

namespace strake::client {
namespace {

constexpr std::size_t batches_in_flight = 4;
// How long the scan may make the connection's other messages queue behind its pages.
constexpr Duration queueing_allowed = std::chrono::milliseconds(10);

}  // namespace

PageScan::PageScan(Work& work, FileId file) : PageScan(work, work.reader_.list_pages(file)) {}

PageScan::PageScan(Work& view, std::span<const PageRun> runs) : work_(view) {
  std::ranges::copy_if(runs, std::back_inserter(unasked_),
                       [](PageRun run) { return run.count > 0; });
}

std::optional<PageScan::Step> PageScan::next() {
  if (next_ == arrived_.size()) {
    read_ahead();
    if (asked_.empty()) return std::nullopt;
    const auto call = work_.reader_.finish_bulk(asked_.front().pages, asked_.front().call);
    arrived_ = std::move(expect<protocol::Pages>(*call->reply).pages);
    next_ = 0;
    asked_.pop_front();
    adapt(call->answered - call->sent);
    read_ahead();
  }
  protocol::PageReply& reply = arrived_[next_++];
  work_.reader_.scanning(reply.page, reply.content);
  return Step{reply.page, work_.writes_.overlay(reply.page, std::move(reply.content))};
}

void PageScan::read_ahead() {
  while (asked_.size() < batches_in_flight && !unasked_.empty()) {
    PageRun& run = unasked_.front();
    const PageRun pages{run.first, std::min(run.count, batch_pages_)};
    asked_.push_back({pages, work_.reader_.start_bulk(pages)});
    run = {run.first + pages.count, run.count - pages.count};
    if (run.count == 0) unasked_.pop_front();
  }
}

void PageScan::adapt(Duration latency) {
  best_latency_ = std::min(best_latency_, latency);
  const std::uint32_t wanted =
      latency - best_latency_ < queueing_allowed ? batch_pages_ * 2 : batch_pages_ / 2;
  batch_pages_ = std::clamp<std::uint32_t>(wanted, 1, limits::pages_per_fetch / 2);
}

}  // namespace strake::client
