#include "core/outgoing.hpp"

#include <strake/errors.hpp>

namespace strake::core {
namespace {

using protocol::Cause;

protocol::Reply& reply_in(protocol::ServerFrame& frame) {
  return std::get<protocol::ServerMessage>(frame).reply;
}

protocol::Failure expired() {
  return {Cause::snapshot_expired,
          "the view lasted too long for the server to keep its old versions; run it again"};
}

// Fills in pages for as long as `read(page)` gives them, and says whether the reply is finished.
template <class Read>
bool fill_pages(Outgoing& outgoing, Read read) {
  protocol::Reply& reply = reply_in(outgoing.frame);
  try {
    for (auto& pages = std::get<protocol::Pages>(reply).pages; outgoing.pages_filled < pages.size();
         ++outgoing.pages_filled) {
      protocol::PageReply& page = pages[outgoing.pages_filled];
      if (page.replaces.empty()) continue;
      std::optional<Page> image = read(page.page);
      if (!image) return false;
      page.content = page.replaces.is_all() ? std::move(*image) : image->select(page.replaces);
    }
    // The versions that the core looked up mean nothing if it has expired.
    if (outgoing.pages_from->expired()) reply = expired();
  } catch (const SnapshotExpired&) {
    reply = expired();
  }
  outgoing.pages_from.reset();
  return true;
}

}  // namespace

bool Outgoing::try_complete(Store& store) {
  if (!pages_from) return !verdict_of && !status && !with_credentials;
  return fill_pages(*this, [&](PageId page) { return store.try_read(page, *pages_from, bulk); });
}

void Outgoing::complete(Store& store, Premises* premises) {
  try {
    if (pages_from) {
      fill_pages(*this, [&](PageId page) { return store.read(page, *pages_from, bulk); });
    } else if (verdict_of) {
      reply_in(frame) = store.outcome(*verdict_of);
    } else if (status) {
      const HostReport host = premises != nullptr ? premises->report() : HostReport{};
      reply_in(frame) = protocol::Status{status(store.status(), host)};
    } else if (with_credentials && premises != nullptr) {
      std::get<protocol::Inventory>(reply_in(frame)).credentials = premises->credentials();
    }
  } catch (const Error& error) {
    if (premises != nullptr) premises->on_damage(error.what());
    // A read that failed may succeed next time. One that gave the wrong bytes will not.
    const bool corrupt = dynamic_cast<const Corrupt*>(&error) != nullptr;
    reply_in(frame) =
        protocol::Failure{corrupt ? Cause::corrupt : Cause::unavailable, error.what()};
  }
  *this = Outgoing{.frame = std::move(frame), .bulk = bulk};
}

}  // namespace strake::core
