#include "core/outgoing.hpp"

#include <strake/errors.hpp>

#include "core/status.hpp"

namespace strake::core {
namespace {

protocol::Reply& reply_in(protocol::ServerFrame& frame) {
  return std::get<protocol::ServerMessage>(frame).reply;
}

Failure expired() {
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
  } catch (const Corrupt& error) {
    reply = Failure{Cause::corrupt, error.what()};
  }
  outgoing.pages_from.reset();
  return true;
}

}  // namespace

bool Outgoing::try_complete(Store& store) {
  if (!pages_from) return !verdict_of && !report;
  return fill_pages(*this, [&](PageId page) { return store.try_read(page, *pages_from, bulk); });
}

void Outgoing::complete(Store& store) {
  if (pages_from)
    fill_pages(*this, [&](PageId page) { return store.read(page, *pages_from, bulk); });
  if (report)
    reply_in(frame) = protocol::Status{std::exchange(report, {})->to_json(store.status())};
  if (!verdict_of) return;
  try {
    reply_in(frame) = store.outcome(*verdict_of);
  } catch (const Corrupt& error) {
    reply_in(frame) = Failure{Cause::corrupt, error.what()};
  }
  verdict_of.reset();
}

}  // namespace strake::core
