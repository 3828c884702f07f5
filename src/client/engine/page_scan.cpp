#include "engine/page_scan.hpp"

#include <algorithm>

#include "model/limits.hpp"

namespace strake::client {
namespace {

constexpr std::size_t batches_in_flight = 4;

// An update thereby locks the file, after which it may fetch its pages without more locks.
std::vector<PageRun> list_pages(Participant& participant, FileId file) {
  for (Participant::Lock lock = participant.lock();;) {
    participant.raise_failure();
    const Footprint& footprint = participant.footprint();
    const bool locking = footprint.locking;
    const auto call = participant.ask(protocol::ListPages{footprint.key, file});
    protocol::Reply& reply = participant.await(lock, *call);
    if (footprint.locking == locking) return std::move(expect<protocol::PageList>(reply).runs);
  }
}

std::shared_ptr<Call> ask_for(Participant& participant, PageRun pages,
                              std::optional<CommitNumber> since) {
  protocol::Fetch request{.bulk = true};
  for (std::uint32_t i = 0; i < pages.count; ++i) request.pages.push_back({pages.first + i, since});
  const Participant::Lock lock = participant.lock();
  participant.raise_failure();
  request.key = participant.footprint().key;
  return participant.ask(std::move(request));
}

bool may_ask_ahead(Participant& participant) {
  const Participant::Lock lock = participant.lock();
  return participant.may_ask_ahead();
}

// Says whether the request was cut short by an overruling, and so must be made again. Pages that
// came before one were still locked, so they belong to its snapshot.
bool await_overruled(Participant& participant, Call& call) {
  Participant::Lock lock = participant.lock();
  const auto* failure = std::get_if<protocol::Failure>(&participant.await(lock, call));
  return failure != nullptr && failure->cause == protocol::Cause::conflict;
}

}  // namespace

PageScan::PageScan(Work& work, FileId file) : PageScan(work, list_pages(work.participant_, file)) {}

PageScan::PageScan(Work& view, std::span<const PageRun> runs, std::optional<CommitNumber> since)
    : work_(view), since_(since) {
  std::ranges::copy_if(runs, std::back_inserter(unasked_),
                       [](PageRun run) { return run.count > 0; });
}

std::optional<PageScan::Step> PageScan::next() {
  if (next_ == arrived_.size()) {
    read_ahead();
    if (asked_.empty()) return std::nullopt;
    auto [pages, call] = asked_.front();
    if (await_overruled(work_.participant_, *call)) {
      call = ask_for(work_.participant_, pages, since_);
      await_overruled(work_.participant_, *call);  // A transaction is overruled only once.
    }
    arrived_ = std::move(expect<protocol::Pages>(*call->reply).pages);
    next_ = 0;
    asked_.pop_front();
    adapt(call->answered - call->sent);
    read_ahead();
  }
  protocol::PageReply& reply = arrived_[next_++];
  if (since_ && reply.replaces.empty()) return Step{reply.page, Page(), /*changed=*/false};
  work_.reader_.scanning(reply.page, reply.content);
  return Step{reply.page, work_.writes_.overlay(reply.page, std::move(reply.content))};
}

void PageScan::read_ahead() {
  while (asked_.size() < batches_in_flight && !unasked_.empty()) {
    if (!asked_.empty() && !may_ask_ahead(work_.participant_)) return;
    PageRun& run = unasked_.front();
    const PageRun pages{run.first, std::min(run.count, batch_pages_)};
    asked_.push_back({pages, ask_for(work_.participant_, pages, since_)});
    run = {run.first + pages.count, run.count - pages.count};
    if (run.count == 0) unasked_.pop_front();
  }
}

void PageScan::adapt(Duration latency) {
  best_latency_ = std::min(best_latency_, latency);
  const std::uint32_t wanted =
      latency - best_latency_ < queueing_allowed_ ? batch_pages_ * 2 : batch_pages_ / 2;
  std::size_t bytes = 0;
  for (const protocol::PageReply& page : arrived_) bytes += page.content.size();
  const std::size_t fitting = limits::reply_bytes / std::max(bytes / arrived_.size(), limits::page);
  static_assert(limits::reply_bytes / limits::page <= limits::pages_per_fetch);
  batch_pages_ = std::max<std::uint32_t>(std::min<std::size_t>(wanted, fitting), 1);
}

}  // namespace strake::client
