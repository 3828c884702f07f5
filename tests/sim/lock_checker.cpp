#include "sim/lock_checker.hpp"

#include <fmt/format.h>

#include "model/remnant.hpp"
#include "model/revision.hpp"

namespace strake::sim {
namespace {

using core::Granule;

bool is_logged(const core::Transaction& update) {
  return update.phase == core::Transaction::Phase::logged;
}

FileId file_of(const core::Parts& core, PageId page) {
  return core.space.exists(extent_of(page)) ? core.space[extent_of(page)].file : FileId{~0U};
}

bool has_locked(const core::Parts& core, const core::Transaction& update, PageId page,
                const ObjectSet& objects) {
  const std::array granules{Granule::of(page), Granule::of(file_of(core, page)), Granule{}};
  return objects.empty() || std::ranges::any_of(granules, [&](Granule granule) {
           const auto held = core.transactions.locks().lock_of(update, granule);
           return held && held->read.objects.contains(objects);
         });
}

bool adds_any(const PageRedo& redo, const std::set<tree::KeyPrint>& keys) {
  const Page leaf = apply_redo({}, {&redo.records, 1});
  for (const Object& bucket : leaf.objects()) {
    if (bucket.serial < tree::first_bucket_serial) continue;
    for (Bytes rest = bucket.bytes; !rest.empty();) {
      if (keys.contains(tree::print_of(bucket.serial, tree::take<tree::Value>(rest).second)))
        return true;
    }
  }
  return false;
}

// K3: whether these are the only pages where the key can be.
bool settles(const protocol::PageReply& leaf, const protocol::PageReply& donor, tree::Key key) {
  const auto stored = leaf.content.whole() ? leaf.content.find(tree::header_serial) : std::nullopt;
  if (!stored || stored->kind != Kind::internal) return false;
  const auto header = tree::LeafHeader::parse(stored->bytes);
  return header.bounds.covers(key) && (header.donor == 0 || header.donor == donor.page);
}

}  // namespace

void LockChecker::on_message(core::SessionId session, const protocol::ClientMessage& message) {
  Client& client = clients_[session];
  ++client.sent;
  for (const protocol::Progress& progress : message.disclosure.progress) {
    client.unseen.emplace(client.sent, progress);
    for (const protocol::Trade& trade : progress.trades) {
      updates_[{session, progress.key}].read[trade.leaf].remove(
          {tree::header_serial, tree::header_serial});
    }
  }
  if (const auto* fetch = std::get_if<protocol::Fetch>(&message.request)) {
    Fetch& asked = client.unanswered[client.sent] = {fetch->key};
    for (const protocol::PageRequest& page : fetch->pages) asked.objects.push_back(page.objects);
    if (fetch->descent && fetch->descent->locks_keys.value == true)
      asked.locked_keys = fetch->descent;
  }
  if (const auto* commit = std::get_if<protocol::Commit>(&message.request); commit && on_commit)
    on_commit(commit->sequence, locked_for(session, commit->key));
}

LockChecker::Locked LockChecker::locked_for(core::SessionId session, protocol::Key key) {
  Locked locked = updates_[{session, key}].read;
  for (const auto& [number, progress] : clients_[session].unseen) {
    if (progress.key != key) continue;
    for (const auto& [page, objects] : progress.read) locked[page].add(objects);
  }
  return locked;
}

void LockChecker::on_message(core::SessionId session, const protocol::ServerMessage& message) {
  auto& [sent, unseen, unanswered] = clients_[session];
  for (; !unseen.empty() && unseen.begin()->first <= message.seen; unseen.erase(unseen.begin())) {
    const protocol::Progress& progress = unseen.begin()->second;
    Reliance& reliance = updates_[{session, progress.key}];
    for (const auto& [page, objects] : progress.read) reliance.read[page].add(objects);
    for (const protocol::Trade& trade : progress.trades)
      reliance.absent.insert(trade.absent.begin(), trade.absent.end());
  }
  for (const protocol::Answer& answer : message.answers) {
    const auto asked = unanswered.extract(answer.request);
    const auto* reply = std::get_if<protocol::Pages>(&answer.reply);
    if (asked.empty() || reply == nullptr) continue;
    Reliance& reliance = updates_[{session, asked.mapped().key}];
    const std::optional<protocol::Descent>& descent = asked.mapped().locked_keys;
    // The server may have chosen the pages.
    for (std::size_t i = 0; i < reply->pages.size(); ++i) {
      if (Remnant::is_denial(reply->pages[i].content)) continue;
      ObjectSet objects = asked.mapped().objects.at(i);
      if (descent) objects.remove({tree::header_serial, tree::header_serial});
      reliance.read[reply->pages[i].page].add(objects);
    }
    for (std::size_t i = 0; descent && i < descent->count(); ++i) {
      const tree::Key key = descent->key_at(i);
      const Serial bucket = tree::bucket_serial(descent->from, key);
      if (settles(reply->pages.at(2 * i), reply->pages.at((2 * i) + 1), key))
        reliance.absent.insert(tree::print_of(bucket, key));
    }
  }
}

std::optional<std::string> LockChecker::Reliance::breach(const core::Parts& core,
                                                         const core::Transaction& update) const {
  for (const auto& [page, objects] : read) {
    if (!has_locked(core, update, page, objects))
      return fmt::format("has lost a lock on page {}", page);
  }
  std::optional<std::string> found;
  const auto look_at = [&](const PageRedo& redo) {
    if (redo.page == check_out_page || redo.page == revision_orders) return;
    const ObjectSet* objects = find_in(read, redo.page);
    if (objects != nullptr && objects->overlap(redo.changed()))
      found = fmt::format("has been overwritten on page {}", redo.page);
    if (!absent.empty() && file_of(core, redo.page) == tree_file && adds_any(redo, absent))
      found = fmt::format("needs a key absent that has been added on page {}", redo.page);
  };
  for (const auto& [id, writer] : core.transactions.all()) {
    if (writer.get() != &update && is_logged(*writer)) writer->for_each_page(look_at);
  }
  return found;
}

std::optional<std::string> LockChecker::check(const core::Parts& core) {
  auto known = std::exchange(updates_, {});
  for (const auto& [id, update] : core.transactions.all()) {
    auto found = known.extract({update->session, update->key});
    // Its read locks go as it gets its number.
    if (found.empty() || (is_logged(*update) && update->has_released_reads())) continue;
    if (const auto breach = found.mapped().breach(core, *update))
      return fmt::format("update {} of session {} {}", update->key, update->session, *breach);
    updates_.insert(std::move(found));
  }
  return std::nullopt;
}

}  // namespace strake::sim
