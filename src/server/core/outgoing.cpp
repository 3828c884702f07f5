#include "core/outgoing.hpp"

#include <ranges>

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

// The reply's pages that still lack their content.
auto unfilled(Outgoing& outgoing) {
  auto& pages = std::get<protocol::Pages>(reply_in(outgoing.frame)).pages;
  return std::span(pages).subspan(outgoing.pages_filled) |
         std::views::filter([](const protocol::PageReply& page) { return !page.replaces.empty(); });
}

void fill(protocol::PageReply& page, Page image, std::size_t& room) {
  if (room == 0) {
    page = {.page = page.page, .standing = protocol::Standing::withheld};
    return;
  }
  if (!image.whole()) page.replaces = ObjectSet::all();
  page.content = page.replaces.is_all() ? std::move(image) : image.select(page.replaces);
  room -= std::min(room, page.content.size());
}

bool fill_from_memory(Outgoing& outgoing, Store& store) {
  const auto& all = std::get<protocol::Pages>(reply_in(outgoing.frame)).pages;
  for (protocol::PageReply& page : unfilled(outgoing)) {
    outgoing.pages_filled = &page - all.data();
    std::optional<Page> image =
        outgoing.room == 0 ? Page()
                           : store.try_read(page.page, *outgoing.pages_from, outgoing.bulk);
    if (!image) return false;
    fill(page, std::move(*image), outgoing.room);
  }
  return true;
}

void fill_from_disk(Outgoing& outgoing, Store& store) {
  std::vector<PageId> ids;
  for (const protocol::PageReply& page : unfilled(outgoing)) ids.push_back(page.page);
  auto images = store.read(ids, *outgoing.pages_from, outgoing.bulk);
  for (auto image = images.begin(); protocol::PageReply & page : unfilled(outgoing)) {
    fill(page, std::move(*image++), outgoing.room);
  }
}

enum class Source : std::uint8_t { memory, disk };

// Says whether the reply is finished.
bool fill_pages(Outgoing& outgoing, Store& store, Source source) {
  try {
    if (source == Source::disk) {
      fill_from_disk(outgoing, store);
    } else if (!fill_from_memory(outgoing, store)) {
      return false;
    }
    // The versions that the core looked up mean nothing if it has expired.
    if (outgoing.pages_from->expired()) reply_in(outgoing.frame) = expired();
  } catch (const SnapshotExpired&) {
    reply_in(outgoing.frame) = expired();
  }
  outgoing.pages_from.reset();
  return true;
}

void note_backup(Outgoing& outgoing, Premises& premises) {
  if (auto* date = std::get_if<protocol::BackupDate>(&reply_in(outgoing.frame))) {
    date->time = premises.time_of_day();
  }
  const auto& backup = outgoing.backup.value();
  if (backup.stage == protocol::BackupStage::coming) premises.before_backup();
  if (backup.stage == protocol::BackupStage::finished) premises.on_backup(backup.commit);
}

}  // namespace

bool Outgoing::try_complete(Store& store) {
  if (!pages_from) return !verdict_of && !status && !credentials_of && !backup && !aside;
  return fill_pages(*this, store, Source::memory);
}

void Outgoing::complete(Store& store, Premises* premises) {
  try {
    if (pages_from) {
      fill_pages(*this, store, Source::disk);
      if (premises != nullptr) premises->on_read(std::nullopt);
    } else if (verdict_of) {
      reply_in(frame) = store.outcome(*verdict_of);
    } else if (aside) {
      reply_in(frame) = store.read_aside(aside->page);
    } else if (status) {
      const HostReport host = premises != nullptr ? premises->report() : HostReport{};
      reply_in(frame) = protocol::Status{status(store.status(), host)};
    } else if (credentials_of && premises != nullptr) {
      std::get<protocol::Inventory>(reply_in(frame)).credentials =
          premises->credentials(store.accounts_at(*credentials_of));
    } else if (backup && premises != nullptr) {
      note_backup(*this, *premises);
    }
  } catch (const Error& error) {
    // A read that failed may succeed next time. One that gave the wrong bytes will not.
    const bool corrupt = dynamic_cast<const Corrupt*>(&error) != nullptr;
    if (premises != nullptr) {
      corrupt ? premises->on_damage(error.what()) : premises->on_read(error.what());
    }
    reply_in(frame) =
        protocol::Failure{corrupt ? Cause::corrupt : Cause::unavailable, error.what()};
  }
  *this = Outgoing{.frame = std::move(frame), .bulk = bulk};
}

}  // namespace strake::core
