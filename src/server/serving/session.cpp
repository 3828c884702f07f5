#include "serving/session.hpp"

#include <strake/errors.hpp>

#include "base/probe.hpp"
#include "core/parts.hpp"
#include "protocol/packing.hpp"
#include "serving/gather.hpp"

namespace strake::serving {

using coherence::Errand;
using coherence::Gathering;
using protocol::Cause;
using protocol::Failure;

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

void Session::finish_message(protocol::MessageNumber number, std::span<const PageId> evicted) {
  {
    const Latched latched(latch_);
    if (!evicted.empty()) around_.copies.evict(*holder_, evicted);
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
  auto [closed, urgent, errand] = mailbox.look(errands_ < most_errands && !outlet_->congested());
  if (closed) {
    if (const auto farewell = mailbox.farewell()) outlet_->send(*farewell);
    std::exchange(outlet_, nullptr)->close();
  } else if (errand) {
    ++errands_;
  } else if (auto message = urgent ? mailbox.compose(0) : std::nullopt) {
    send(std::move(*message));
  }
  return std::move(errand);
}

void Session::run(Errand errand) {
  const auto* gathering = std::get_if<Gathering>(&errand.work);
  const bool bulk = gathering != nullptr && gathering->fetch.bulk;
  const Time began = around_.host.now();
  if (auto reply = gathering != nullptr && !bulk ? make_reply(errand, false) : std::nullopt) {
    around_.traffic.fetch_memory.add(around_.host.now() - began);
    return deliver(errand, std::move(*reply));
  }
  probe<"reply made on another thread">();
  around_.host.defer(
      [self = shared_from_this(), errand = std::move(errand), bulk, began] {
        protocol::Reply reply = *self->make_reply(errand, true);
        if (std::holds_alternative<Gathering>(errand.work)) {
          core::Traffic& traffic = self->around_.traffic;
          (bulk ? traffic.fetch_scan : traffic.fetch_disk).add(self->around_.host.now() - began);
        }
        self->deliver(errand, std::move(reply));
        self->wake();
      },
      bulk);
}

std::optional<protocol::Reply> Session::make_reply(const Errand& errand, bool may_wait) const try {
  if (const auto* chore = std::get_if<coherence::Chore>(&errand.work)) {
    return (*chore)(around_.store, around_.premises);
  }
  const auto& gathering = std::get<Gathering>(errand.work);
  if (may_wait) return gather(around_.store, gathering, around_.page_limit);
  return try_gather(around_.store, gathering, around_.page_limit);
} catch (const SnapshotExpired& error) {
  return Failure{Cause::snapshot_expired, error.what()};
} catch (const Error& error) {
  if (around_.premises != nullptr) around_.premises->on_damage(error.what());
  // A read that failed may succeed next time. One that gave the wrong bytes will not.
  const bool corrupt = dynamic_cast<const Corrupt*>(&error) != nullptr;
  return Failure{corrupt ? Cause::corrupt : Cause::unavailable, error.what()};
}

void Session::deliver(const Errand& errand, protocol::Reply reply) {
  auto* pages = std::get_if<protocol::Pages>(&reply);
  if (pages == nullptr || !std::get<Gathering>(errand.work).fetch.pack || !may_pack(*pages)) {
    return finish_errand(errand, std::move(reply));
  }
  around_.host.defer(
      [self = shared_from_this(), errand = errand, pages = std::move(*pages),
       began = around_.host.now()]() mutable {
        const bool paid = protocol::pack(pages);
        self->around_.packing.end(began, self->around_.host.now());
        self->latch_.lock();
        self->backoff_.note(paid);
        self->latch_.unlock();
        self->finish_errand(errand, std::move(pages));
        self->wake();
      },
      true);
}

bool Session::may_pack(const protocol::Pages& pages) {
  if (protocol::content_bytes(pages) < least_to_pack) return false;
  const Latched latched(latch_);
  return backoff_.take_turn() && around_.packing.begin(around_.host.now());
}

void Session::finish_errand(const Errand& errand, protocol::Reply reply) {
  const Latched latched(latch_);
  --errands_;
  auto message = holder_->mailbox.compose(1);
  if (!message) return;
  if (auto* pages = std::get_if<protocol::Pages>(&reply)) {
    track(std::get<Gathering>(errand.work), *pages);
  }
  message->answers.push_back({errand.request, std::move(reply)});
  send(std::move(*message));
}

void Session::track(const Gathering& gathering, protocol::Pages& pages) {
  const protocol::Fetch& fetch = gathering.fetch;
  SmallVector<coherence::CopyTable::Wish, 64> wishes;
  std::size_t sent = 0;
  const auto wish = [&](protocol::PageReply& reply, protocol::Keep keep) {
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
    wish(reply, fetch.bulk ? protocol::Keep::no : keep);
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
