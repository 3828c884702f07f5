#include "serving/session.hpp"

#include <strake/errors.hpp>

#include "base/probe.hpp"
#include "core/parts.hpp"
#include "serving/attach_redo.hpp"
#include "serving/gather.hpp"

namespace strake::serving {

using coherence::Errand;
using coherence::Gathering;
using protocol::Cause;
using protocol::Failure;

// A client that has not fetched for this long may be idle, and would never read the redo.
constexpr Duration redo_outlasts_a_fetch = std::chrono::seconds(2);

void Session::welcome(std::shared_ptr<coherence::Holder> holder, const protocol::Welcome& welcome) {
  const Latched latched(latch_);
  holder_ = std::move(holder);
  outlet_->send(welcome);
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
    if (!disclosure.evicted.empty()) around_.copies.evict(*holder_, disclosure.evicted);
    if (disclosure.retains_nothing) around_.copies.demote_all(*holder_);
    seen_ = number;
  }
  if (intake_.exchange(Intake::ready) != Intake::awaited) return;
  if (const auto outlet = doorbell_.lock()) outlet->resume();
}

void Session::wake() {
  if (const auto outlet = doorbell_.lock()) outlet->wake();
}

void Session::respond() {
  while (auto errand = next_errand()) run(std::move(*errand));
}

std::optional<Errand> Session::next_errand() {
  const Latched latched(latch_);
  if (!outlet_ || !holder_) return std::nullopt;
  coherence::Mailbox& mailbox = holder_->mailbox;
  const bool congested = errands_ < most_errands && outlet_->congested(errands_);
  auto [closed, urgent, errand] = mailbox.look(errands_ < most_errands && !congested);
  if (closed) {
    auto [last, farewell] = mailbox.take_parting();
    if (last) send(std::move(*last));
    if (farewell) outlet_->send(*farewell);
    std::exchange(outlet_, nullptr)->close();
  } else if (errand) {
    ++errands_;
  } else if (auto message = urgent ? mailbox.compose(0) : std::nullopt) {
    if (congested) message->held_back = mailbox.first_waiting();
    if (!message->notices.changes.empty() && around_.host.now() < redo_until_) {
      attach_redo(around_.store, with_redo_, nullptr, message->notices.changes);
    }
    send(std::move(*message));
  }
  return std::move(errand);
}

template <class Make>
std::invoke_result_t<Make> Session::or_failure(Make make) const try {
  return make();
} catch (const SnapshotExpired& error) {
  return Failure{Cause::snapshot_expired, error.what()};
} catch (const Error& error) {
  // A read that failed may succeed next time. One that gave the wrong bytes will not.
  const bool corrupt = dynamic_cast<const Corrupt*>(&error) != nullptr;
  report_failed_read(around_.premises, error);
  return Failure{corrupt ? Cause::corrupt : Cause::unavailable, error.what()};
}

void Session::run(Errand errand) {
  const Time began = around_.host.now();
  Job job{.kind = errand.inquiry ? Job::Kind::inquiry : Job::Kind::chore};
  if (const auto* gathering = std::get_if<Gathering>(&errand.work)) {
    if (!gathering->fetch.bulk && try_finish(errand, began)) return;
    job = {.kind = gathering->fetch.bulk ? Job::Kind::scan : Job::Kind::fetch,
           .state = gathering->state.commit(),
           .pages = gathering->fetch.pages.size()};
  }
  probe<"reply made on another thread">();
  job.run = [self = shared_from_this(), errand = std::move(errand), began](const Job::Turn& turn) {
    if (const auto* chore = std::get_if<coherence::Chore>(&errand.work)) {
      const Surroundings& around = self->around_;
      self->finish_errand(
          errand, self->or_failure([&] { return (*chore)(around.store, around.premises); }));
    } else {
      self->finish_on_disk(errand, turn, began);
    }
    self->wake();
  };
  around_.host.defer(std::move(job));
}

bool Session::try_finish(const Errand& errand, Time began) {
  const auto& gathering = std::get<Gathering>(errand.work);
  auto reply = or_failure([&]() -> std::optional<protocol::Reply> {
    return try_gather(around_.store, gathering, around_.page_limit);
  });
  if (!reply) return false;
  core::Traffic& traffic = around_.traffic;
  (gathering.fetch.bulk ? traffic.fetch_scan : traffic.fetch_memory)
      .add(around_.host.now() - began);
  finish_errand(errand, std::move(*reply));
  return true;
}

void Session::finish_on_disk(const Errand& errand, const Job::Turn& turn, Time began) {
  const auto& gathering = std::get<Gathering>(errand.work);
  const bool bulk = gathering.fetch.bulk;
  // A backup also checks the stored images of pages that are in memory.
  std::vector<PageId> to_check;
  if (gathering.checks_images) {
    for (const protocol::PageRequest& request : gathering.fetch.pages) {
      to_check.push_back(request.page);
    }
  } else if (bulk && try_finish(errand, began)) {
    return;
  }
  protocol::Reply reply;
  const auto make_reply = [&](const Job::Turn& each_wait) {
    DiskAccess disk(around_.host, around_.premises, around_.images, each_wait);
    reply = or_failure([&]() -> protocol::Reply {
      around_.store.check_images(to_check);
      return gather(around_.store, gathering, around_.page_limit, disk);
    });
  };
  if (to_check.empty()) {
    make_reply(turn);
  } else {  // Each page is either checked or read, so one turn does for both.
    turn([&] { make_reply(Job::at_once); }, to_check.size());
  }
  core::Traffic& traffic = around_.traffic;
  (bulk ? traffic.fetch_scan : traffic.fetch_disk).add(around_.host.now() - began);
  finish_errand(errand, std::move(reply));
}

void Session::finish_errand(const Errand& errand, protocol::Reply reply) {
  const Latched latched(latch_);
  --errands_;
  auto message = holder_->mailbox.compose(1);
  if (!message) return;
  if (auto* pages = std::get_if<protocol::Pages>(&reply)) {
    const auto& gathering = std::get<Gathering>(errand.work);
    track(gathering, *pages);
    if (!gathering.fetch.bulk) {
      with_redo_ = gathering.fetch.with_redo;
      redo_until_ = around_.host.now() + redo_outlasts_a_fetch;
      attach_redo(around_.store, with_redo_, &gathering, message->notices.changes);
    }
  }
  message->answers.push_back({errand.request, std::move(reply)});
  send(std::move(*message));
}

void Session::track(const Gathering& gathering, protocol::Pages& pages) {
  const protocol::Fetch& fetch = gathering.fetch;
  SmallVector<coherence::CopyTable::Wish, 64> wishes;
  std::size_t sent = 0;
  const auto wish = [&](protocol::PageReply& reply, protocol::Keep keep) {
    if (reply.standing == protocol::Standing::withheld) return;
    sent += reply.covers.empty() ? 0 : 1;
    // Mending a page does not change its version, so no cache may keep what is left of it.
    if (keep != protocol::Keep::no && reply.content.whole()) {
      wishes.push_back({reply.page, keep, &reply.standing});
    }
  };
  for (std::size_t i = 0; i < pages.pages.size(); ++i) {
    wish(pages.pages[i], fetch.bulk ? protocol::Keep::no : fetch.pages[i].keep);
  }
  for (std::size_t i = 0; i < pages.upkeep.size(); ++i) wish(pages.upkeep[i], fetch.upkeep[i].keep);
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
  around_.copies.track(*holder_, {wishes.data(), wishes.size()}, gathering.state.commit(),
                       around_.host.now());
  around_.traffic.pages_sent.fetch_add(sent, std::memory_order_relaxed);
}

void Session::send(protocol::ServerMessage message) {
  message.seen = seen_;
  around_.traffic.messages_sent.fetch_add(1, std::memory_order_relaxed);
  outlet_->send(std::move(message));
}

}  // namespace strake::serving
