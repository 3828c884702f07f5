#include "cluster/page_mender.hpp"

#include <fmt/format.h>

#include <strake/errors.hpp>

namespace strake::cluster {
namespace {

constexpr std::size_t most_pages_wanted = 128;
constexpr Duration look_for_damage = 200ms;

PageCopies read_copies(Store& store, const PagesWanted& wanted, std::uint64_t most_bytes) {
  const Snapshot state = store.newest();
  // Read after the state, so it is that state or a later one of the same line.
  PageCopies copies{
      .history = store.history(), .lineage = store.lineage(), .as_of = state.commit()};
  std::uint64_t bytes = 0;
  for (const PageId id : wanted.pages) {
    if (bytes >= most_bytes) break;
    try {
      Page page = store.read(id, state, true);
      bytes += page.size();
      if (page.whole()) copies.pages.push_back({id, std::move(page)});
    } catch (const Corrupt&) {
      continue;
    } catch (const SnapshotExpired&) {
      break;
    }
  }
  return copies;
}

// Gives how many were mended. The rest stay listed as damaged.
std::size_t use_copies(Store& store, const PageCopies& copies) {
  return std::ranges::count_if(copies.pages, [&](const PageCopies::Entry& copy) {
    try {
      return store.repair(copy.id, copy.page, copies.as_of);
    } catch (const StorageFull&) {
      return false;
    } catch (const LimitExceeded&) {
      return false;
    }
  });
}

}  // namespace

void PageMender::heartbeat(Time now) {
  if (mending_) return;
  if (received_ && store_.has_had(received_->lineage)) return mend();
  if (now >= next_ask_) ask(now);
}

// It asks any member for any stretch, so that pages which cannot be mended hold up no others.
void PageMender::ask(Time now) {
  received_.reset();
  next_ask_ = now + look_for_damage;
  std::vector<PageId> pages = store_.damaged_pages();
  Names others;
  for (const Address& member : parts_.configuration().members) {
    const Role role = parts_.peers[member.name].report.role;
    const bool has_store = role == Role::standby || leads(role);
    if (has_store && parts_.peers.hears(member.name, now)) others.push_back(member.name);
  }
  if (pages.empty() || others.empty()) return;
  next_ask_ = now + parts_.settings.copy_retry;
  std::ranges::rotate(pages, pages.begin() + parts_.host.random() % pages.size());
  pages.resize(std::min(pages.size(), most_pages_wanted));
  parts_.host.send(others[parts_.host.random() % others.size()], PagesWanted{std::move(pages)});
}

void PageMender::on_request(const Name& from, const PagesWanted& wanted) {
  if (wanted.pages.size() > most_pages_wanted || std::exchange(reading_, true)) return;
  parts_.jobs.run(
      owner_,
      [&store = store_, wanted, most = parts_.settings.piece_bytes] {
        return read_copies(store, wanted, most);
      },
      [this, from](PageCopies copies, Time /*now*/) {
        reading_ = false;
        parts_.host.send(from, std::move(copies));
      });
}

void PageMender::on_copies(PageCopies copies, Time now) {
  if (copies.history != store_.history() || copies.as_of > copies.lineage.commit) return;
  received_ = std::move(copies);
  heartbeat(now);
}

void PageMender::mend() {
  mending_ = true;
  parts_.jobs.run(
      owner_,
      [&store = store_, copies = *std::exchange(received_, {})] {
        return use_copies(store, copies);
      },
      [this](std::size_t mended, Time now) {
        mending_ = false;
        if (mended == 0) return;
        parts_.host.note(fmt::format("damaged pages mended from another member: {}", mended));
        next_ask_ = now;
      });
}

}  // namespace strake::cluster
