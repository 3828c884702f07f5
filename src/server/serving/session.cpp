#include "serving/session.hpp"

#include <strake/errors.hpp>

#include "base/probe.hpp"
#include "core/parts.hpp"
#include "protocol/packing.hpp"
#include "serving/gather.hpp"

namespace strake::serving {

using coherence::Gathering;
using coherence::PendingReply;
using protocol::Cause;
using protocol::Failure;

// A client that has not fetched for this long may be idle, and would never read the redo.
constexpr Duration redo_outlasts_a_fetch = std::chrono::seconds(2);

void Session::welcome(std::shared_ptr<coherence::Holder> holder, const protocol::Welcome& welcome) {
  const Latched latched(latch_);
  holder_ = std::move(holder);
  transport_->send(welcome);
}

bool Session::is_ready() {
  Intake was = Intake::busy;
  intake_.compare_exchange_strong(was, Intake::awaited);
  return was == Intake::ready;
}

void Session::finish_message(protocol::MessageNumber number,
                             const protocol::Disclosure& disclosure) {
  {
    const Latched latched(latch_);
    if (!disclosure.evicted.empty()) dependencies_.copies.evict(*holder_, disclosure.evicted);
    if (disclosure.retains_nothing) dependencies_.copies.demote_all(*holder_);
    seen_ = number;
  }
  if (intake_.exchange(Intake::ready) == Intake::awaited) resume();
}

void Session::resume() {
  if (const auto transport = doorbell_.lock()) transport->resume();
}

void Session::wake() {
  if (const auto transport = doorbell_.lock()) transport->wake();
}

void Session::respond() {
  while (auto pending_reply = next_pending_reply()) run(std::move(*pending_reply));
}

void Session::hold_view(PendingReply pending_reply) {
  held_views_.push(std::move(pending_reply));
  holds_views_ = true;
}

bool Session::start_held_view() {
  if (held_views_.empty()) return false;
  holder_->mailbox.post(held_views_.pop().value());
  respond();
  holds_views_ = !held_views_.empty();
  return holds_views_;
}

void Session::show_life() {
  latch_.lock();
  owes_message_ = true;
  latch_.unlock();
  respond();
}

std::optional<PendingReply> Session::next_pending_reply() {
  const Latched latched(latch_);
  if (!transport_ || !holder_) return std::nullopt;
  coherence::Mailbox& mailbox = holder_->mailbox;
  const bool congested =
      pending_replies_ < most_pending_replies && transport_->congested(pending_replies_);
  auto [closed, urgent, pending_reply] =
      mailbox.look(pending_replies_ < most_pending_replies && !congested,
                   [&transport = *transport_] { return transport.puts_off_large_reply(); });
  if (closed) {
    auto [last, farewell] = mailbox.take_parting();
    // Later messages may have been skipped, and the notices that they called for have been dropped.
    seen_ = told_seen_;
    if (last) send(std::move(*last));
    if (farewell) transport_->send(*farewell);
    std::exchange(transport_, nullptr)->close();
  } else if (pending_reply) {
    ++pending_replies_;
  } else if (urgent || owes_message_) {
    if (!with_redo_.empty() && dependencies_.host.now() >= redo_until_) with_redo_.clear();
    coherence::RedoWish wish(dependencies_.store, with_redo_, nullptr);
    if (auto message = mailbox.compose(0, wish)) {
      if (congested) message->held_back = mailbox.first_waiting();
      send(std::move(*message));
    }
  }
  return std::move(pending_reply);
}

template <class Make>
std::invoke_result_t<Make> Session::or_failure(Make make) const try {
  return make();
} catch (const SnapshotExpired& error) {
  return Failure{Cause::snapshot_expired, error.what()};
} catch (const Error& error) {
  // A read that failed may succeed next time. One that gave the wrong bytes will not.
  const bool corrupt = dynamic_cast<const Corrupt*>(&error) != nullptr;
  report_failed_read(dependencies_.host_services, error);
  return Failure{corrupt ? Cause::corrupt : Cause::unavailable, error.what()};
}

void Session::run(PendingReply pending_reply) {
  const Time began = dependencies_.host.now();
  Job job{.kind = pending_reply.inquiry ? Job::Kind::inquiry : Job::Kind::reply_maker};
  if (pending_reply.bulk) job.kind = Job::Kind::scan;
  if (const auto* gathering = std::get_if<Gathering>(&pending_reply.work)) {
    // An update's scan has not waited for spare time, so it is not built here.
    const bool is_for_here =
        !gathering->fetch.bulk || (pending_reply.of_large_view && !gathering->checks_images);
    if (is_for_here && try_finish(pending_reply, began)) return;
    job = {.kind = gathering->fetch.bulk ? Job::Kind::scan : Job::Kind::fetch,
           .state = gathering->state.commit(),
           .pages = gathering->fetch.pages.size()};
  }
  probe<"reply made on another thread">();
  job.run = [self = shared_from_this(), pending_reply = std::move(pending_reply),
             began](const Job::Turn& turn) {
    if (const auto* reply_maker = std::get_if<coherence::ReplyMaker>(&pending_reply.work)) {
      const Dependencies& dependencies = self->dependencies_;
      protocol::Reply reply;
      const auto make = [&] {
        reply = self->or_failure(
            [&] { return (*reply_maker)(dependencies.store, dependencies.host_services); });
      };
      pending_reply.bulk ? turn(make, {}) : make();  // With no pages, it is never postponed.
      self->finish_pending_reply(pending_reply, std::move(reply));
    } else {
      try {
        self->finish_on_disk(pending_reply, turn, began);
      } catch (const Job::Postponed&) {
        return;
      }
    }
    self->wake();
  };
  dependencies_.host.defer(std::move(job));
}

bool Session::try_finish(const PendingReply& pending_reply, Time began) {
  const auto& gathering = std::get<Gathering>(pending_reply.work);
  PartMaker::Memory memory;  // NOLINT(*-member-init): only what is written is read.
  auto reply = or_failure([&]() -> std::optional<protocol::Reply> {
    return try_gather(dependencies_.store, gathering, dependencies_.page_limit,
                      dependencies_.images, memory);
  });
  if (!reply) return false;
  core::Traffic& traffic = dependencies_.traffic;
  (gathering.fetch.bulk ? traffic.fetch_scan : traffic.fetch_memory)
      .add(dependencies_.host.now() - began);
  finish_fetch(pending_reply, std::move(*reply));
  return true;
}

void Session::finish_on_disk(const PendingReply& pending_reply, const Job::Turn& turn, Time began) {
  const auto& gathering = std::get<Gathering>(pending_reply.work);
  const bool bulk = gathering.fetch.bulk;
  // A backup also checks the stored images of pages that are in memory.
  std::vector<PageId> to_check;
  if (gathering.checks_images) {
    for (const protocol::PageRequest& request : gathering.fetch.pages) {
      to_check.push_back(request.page);
    }
  } else if (bulk && try_finish(pending_reply, began)) {
    return;
  }
  protocol::Reply reply;
  const auto make_reply = [&](const Job::Turn& each_wait) {
    DiskAccess disk(dependencies_.host, dependencies_.host_services, each_wait);
    reply = or_failure([&]() -> protocol::Reply {
      dependencies_.store.check_images(to_check);
      return gather(dependencies_.store, gathering, dependencies_.page_limit, dependencies_.images,
                    disk);
    });
  };
  if (to_check.empty()) {
    make_reply(turn);
  } else {  // Each page is either checked or read, so one turn does for both.
    turn([&] { make_reply(Job::at_once); }, to_check);
  }
  core::Traffic& traffic = dependencies_.traffic;
  (bulk ? traffic.fetch_scan : traffic.fetch_disk).add(dependencies_.host.now() - began);
  finish_fetch(pending_reply, std::move(reply));
}

void Session::finish_fetch(const PendingReply& pending_reply, protocol::Reply&& reply) {
  const bool wanted = std::get<Gathering>(pending_reply.work).fetch.pack;
  auto* pages = wanted ? std::get_if<protocol::Pages>(&reply) : nullptr;
  if (pages != nullptr && may_pack(*pages))
    return pack_and_finish(pending_reply, std::move(*pages));
  finish_pending_reply(pending_reply, std::move(reply));
}

bool Session::may_pack(const protocol::Pages& pages) {
  if (!protocol::is_worth_packing(pages)) return false;
  if (const Latched latched(latch_); !backoff_.take_turn()) return false;
  return dependencies_.packing.begin(dependencies_.host.now());
}

void Session::pack_and_finish(const PendingReply& pending_reply, protocol::Pages pages) {
  probe<"reply compressed">();
  const Time began = dependencies_.host.now();
  Buffer contents = protocol::take_contents(pages);
  auto pack = [self = shared_from_this(), pending_reply, pages = std::move(pages),
               contents = std::move(contents), began](const Job::Turn& /*unused*/) mutable {
    pages.packed = protocol::compress(contents);
    self->dependencies_.packing.end(began, self->dependencies_.host.now());
    {
      const Latched latched(self->latch_);
      self->backoff_.note(contents.size(), pages.packed->size());
    }
    self->finish_pending_reply(pending_reply, std::move(pages));
    self->wake();
  };
  dependencies_.host.defer({.kind = Job::Kind::packing, .run = std::move(pack)});
}

void Session::finish_pending_reply(const PendingReply& pending_reply, protocol::Reply reply) {
  const Latched latched(latch_);
  --pending_replies_;
  auto* pages = std::get_if<protocol::Pages>(&reply);
  const auto* gathering = pages != nullptr ? &std::get<Gathering>(pending_reply.work) : nullptr;
  std::span<const PageId> with_redo;
  if (gathering != nullptr && !gathering->fetch.bulk) {
    with_redo = with_redo_ = gathering->fetch.with_redo;
    redo_until_ = dependencies_.host.now() + redo_outlasts_a_fetch;
  }
  coherence::RedoWish wish(dependencies_.store, with_redo, gathering);
  auto message = holder_->mailbox.compose(1, wish);
  if (!message) return;
  if (pages != nullptr) track(*gathering, *pages);
  message->answers.push_back({pending_reply.request, std::move(reply)});
  send(std::move(*message));
}

void Session::track(const Gathering& gathering, protocol::Pages& pages) {
  const protocol::Fetch& fetch = gathering.fetch;
  SmallVector<coherence::CopyTable::Wish, 64> wishes;
  std::size_t sent = 0;
  const auto wish = [&](protocol::PageReply& reply, protocol::Keep keep,
                        const protocol::PageRequest* request = nullptr) {
    if (reply.standing == protocol::Standing::withheld) return;
    sent += reply.covers.empty() ? 0 : 1;
    // Mending a page does not change its version, so no cache may keep what is left of it.
    if (keep != protocol::Keep::no && reply.content.whole()) {
      wishes.push_back({reply.page, keep, &reply, request});
    }
  };
  for (std::size_t i = 0; i < pages.pages.size(); ++i) {
    wish(pages.pages[i], fetch.bulk ? protocol::Keep::no : fetch.pages[i].keep, &fetch.pages[i]);
  }
  for (std::size_t i = 0; i < pages.upkeep.size(); ++i) {
    wish(pages.upkeep[i], fetch.upkeep[i].keep, &fetch.upkeep[i]);
  }
  for (protocol::PageReply& reply : pages.reached) {
    const auto keep =
        reply.covers.is_all() ? protocol::Keep::retained_if_quiet : protocol::Keep::tracked;
    // The client may have said that the page is not worth tracking.
    const auto named = std::ranges::find(fetch.pages, reply.page, &protocol::PageRequest::page);
    const bool unwanted = named != fetch.pages.end() && named->keep == protocol::Keep::no;
    wish(reply, fetch.bulk || unwanted ? protocol::Keep::no : keep);
  }
  // N6: a guess never makes a writer wait.
  for (protocol::PageReply& reply : pages.followed) {
    wish(reply, fetch.keep_followed ? protocol::Keep::tracked : protocol::Keep::no);
  }
  dependencies_.copies.track(*holder_, {wishes.data(), wishes.size()}, gathering.state.commit(),
                             dependencies_.host.now());
  dependencies_.traffic.pages_sent.fetch_add(sent, std::memory_order_relaxed);
}

void Session::send(protocol::ServerMessage message) {
  message.seen = told_seen_ = seen_;
  if (std::exchange(owes_message_, false) || holds_views_) message.crowded.value = true;
  dependencies_.traffic.messages_sent.fetch_add(1, std::memory_order_relaxed);
  dependencies_.traffic.failures.note(message, holder_->is_limited());
  transport_->send(std::move(message));
}

}  // namespace strake::serving
