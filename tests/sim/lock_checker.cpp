#include "sim/lock_checker.hpp"

#include <fmt/format.h>

#include "model/revision.hpp"

namespace strake::sim {
namespace {

using core::Granule;

bool is_logged(const core::Transaction& update) {
  return update.phase == core::Transaction::Phase::logged;
}

// Its read locks go as it gets its number.
bool has_number(const core::Transaction& update) {
  const core::Lock* top = update.lock_on(Granule{});
  return is_logged(update) && (top == nullptr || top->read.empty());
}

FileId file_of(const core::Parts& core, PageId page) {
  return core.space.exists(extent_of(page)) ? core.space[extent_of(page)].file : FileId{~0U};
}

bool has_locked(const core::Parts& core, const core::Transaction& update, PageId page,
                const ObjectSet& objects) {
  const std::array granules{Granule::of(page), Granule::of(file_of(core, page)), Granule{}};
  return objects.empty() || std::ranges::any_of(granules, [&](Granule granule) {
           const core::Lock* held = update.lock_on(granule);
           return held != nullptr && held->read.objects.contains(objects);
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
  }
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
    // The server may have chosen the pages.
    for (std::size_t i = 0; i < reply->pages.size(); ++i)
      reliance.read[reply->pages[i].page].add(asked.mapped().objects.at(i));
  }
}

std::optional<std::string> LockChecker::check(const core::Parts& core) {
  decltype(updates_) open;
  std::optional<std::string> breach;
  for (const auto& entry : core.transactions.all()) {
    const core::Transaction& update = *entry.second;
    auto found = updates_.extract({update.session, update.key});
    if (found.empty() || has_number(update)) continue;
    const Reliance& reliance = open.insert(std::move(found)).position->second;
    const auto report = [&](std::string_view what, PageId page) {
      breach = fmt::format("update {} of session {} {} on page {}", update.key, update.session,
                           what, page);
    };
    for (const auto& [page, objects] : reliance.read) {
      if (!has_locked(core, update, page, objects)) report("has lost a lock", page);
    }
    for (const auto& [id, writer] : core.transactions.all()) {
      if (writer.get() == &update || !is_logged(*writer)) continue;
      writer->for_each_page([&](const PageRedo& redo) {
        if (redo.page == check_out_page || redo.page == revision_orders) return;
        const ObjectSet* read = find_in(reliance.read, redo.page);
        if (read != nullptr && read->overlap(redo.changed()))
          report("has been overwritten", redo.page);
        if (!reliance.absent.empty() && file_of(core, redo.page) == tree_file &&
            adds_any(redo, reliance.absent)) {
          report("needs a key absent that has been added", redo.page);
        }
      });
    }
  }
  updates_ = std::move(open);
  return breach;
}

}  // namespace strake::sim
