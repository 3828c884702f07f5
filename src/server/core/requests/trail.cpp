#include <fmt/format.h>

#include "core/requests/requests.hpp"
#include "model/grant_events.hpp"
#include "store/trail/search.hpp"

namespace strake::core {
namespace {

using trail::Item;

// A mirror reads its objects in the present history, whatever its position. So a position that is
// handed out has a *stamp*, which is added to its step in this unit.
constexpr std::uint64_t stamp_unit = 1'000'000'000'000;
// For one in an earlier history, in case the database goes back to that.
constexpr std::uint64_t told_by_a_later_history = 1;

TrailPosition without_stamp(TrailPosition position) {
  position.step %= stamp_unit;
  return position;
}

// One from before the database last came back to this history says that its holder knows of that.
TrailPosition stamped(TrailPosition position, const Store& store) {
  const HistoryChanges& changes = store.history_changes();
  if (position.history != store.history()) {
    position.step += told_by_a_later_history * stamp_unit;
  } else if (changes.returns > 0 && position.commit <= changes.returned_at) {
    position.step += (told_by_a_later_history + changes.returns) * stamp_unit;
  }
  return position;
}

// The trail may no longer have any entry of a history that the database came from.
bool was_trimmed(const TrailPosition& position, Store& store) {
  const trail::Shelf shelf = store.trail().shelf();
  const auto is_its = [&](const trail::Volume& it) { return it.name.history == position.history; };
  if (shelf.volumes.front().name.after.commit == 0 || std::ranges::any_of(shelf.volumes, is_its))
    return false;
  std::vector<RestoreSource> sources = store.accounts().value_or(Accounts()).server.sources;
  for (const auto& [history, last] : store.history_changes().ended)
    sources.push_back({history, last.commit});
  const auto last = std::ranges::find(sources.rbegin(), sources.rend(), position.history,
                                      &RestoreSource::history);
  return last != sources.rend() && position.commit <= last->commit;
}

std::size_t runs_in(const protocol::ListCommits& list) {
  std::size_t runs = list.files.size();
  for (const auto& [page, objects] : list.objects)
    runs += std::max<std::size_t>(objects.ranges().size(), 1);
  return runs;
}

// Cuts each entry down to what a request wants, and its account may read.
class EntryFilter {
 public:
  EntryFilter(protocol::ListCommits list, const Rights* rights, const storage::PageOwners& owners)
      : files_(std::move(list.files)),
        objects_(std::move(list.objects)),
        most_runs_(list.most_runs.value.value_or(UINT32_MAX)),
        history_(list.after.history),
        is_for_backup_(list.through.has_value()),
        rights_(rights),
        owners_(owners) {
    std::ranges::sort(files_);
    std::ranges::sort(objects_, {}, &protocol::PageObjects::page);
  }

  [[nodiscard]] bool wants_all() const { return files_.empty() && objects_.empty(); }

  std::optional<trail::Entry> operator()(const trail::PackedEntry& packed) const {
    trail::Entry entry{.time = packed.time};
    bool concerned = wants_all() && rights_ == nullptr;
    bool changes_catalogue = false;
    PageId emptied = 0;
    packed.for_each_item([&](const Item& item) {
      if (item.is_of_objects()) {
        // A drop may erase millions, which a client would unpack one by one.
        if (item.page == emptied) return;
        Item told = item;
        if (item.is_itemized() && !is_for_backup_) {
          emptied = item.page;
          told.last = told.first;  // With no items after it, it must stand for the whole page.
        }
        concerned |= take_objects(told, entry.items);
        if (entry.items.size() > most_runs_)
          throw TrailGap("a commit changed too much to be listed", packed.mark.in(history_));
      } else if (item.page != 0 && item.page < system_pages) {
        changes_catalogue = true;
        entry.items.push_back(item);
      } else if (may_read(rights_, Resource{Resource::Kind::tree, item.page})) {
        concerned |= wants_all();
        entry.items.push_back(item);
      }
    });
    // Even the drop of an empty file changes the catalogue.
    if (!concerned && !changes_catalogue) return std::nullopt;
    entry.note = packed.unpacked_note();
    std::erase_if(entry.note.dropped_files, [&](FileId file) { return !wants(file); });
    if (!concerned && entry.note.dropped_files.empty()) return std::nullopt;
    return entry;
  }

 private:
  [[nodiscard]] bool wants(FileId file) const {
    return (wants_all() || std::ranges::binary_search(files_, file)) && may_read(rights_, file);
  }

  // Says whether it took any.
  bool take_objects(const Item& item, std::vector<Item>& taken) const {
    const std::size_t before = taken.size();
    const auto named =
        std::ranges::lower_bound(objects_, item.page, {}, &protocol::PageObjects::page);
    if (wants(owners_.file_of(item.page).value_or(chunk_file))) {
      taken.push_back(item);
    } else if (named != objects_.end() && named->page == item.page &&
               may_read(rights_, item.page)) {
      if (item.kind == Item::Kind::emptied) {
        taken.push_back(item);
      } else {
        ObjectSet changed;
        changed.add({item.first, item.last});
        const ObjectSet wanted = changed.within(named->objects);
        for (const auto [first, last] : wanted.ranges())
          taken.push_back({item.kind, item.page, first, last});
      }
    }
    return taken.size() > before;
  }

  std::vector<FileId> files_;
  std::vector<protocol::PageObjects> objects_;
  std::size_t most_runs_;
  std::uint64_t history_;
  bool is_for_backup_;
  const Rights* rights_;
  const storage::PageOwners& owners_;
};

// What a limited account is told of all commits depends on its rights. So a mirror that it has made
// under others is wrong.
void stop_at_changes_of_rights(const Exchange& exchange, trail::Reader& reader) {
  const Accounts& accounts = exchange.core.authority.accounts();
  reader.is_voided_by = [grantees = accounts.grants.grantees_for(exchange.session.peer.account)](
                            const trail::PackedEntry& step) {
    return may_change_reading(step.unpacked_note().event, grantees);
  };
  reader.known_step = accounts.revision - (exchange.core.account_changer.is_changing() ? 1 : 0);
}

Failure failure_for_gap(const TrailGap& gap) {
  return {Cause::trail_gap, gap.what(), {}, gap.next().to_string()};
}

// Leaves `search(Store&)` to a thread that may wait for the disk.
template <class Search>
void reply_from_trail(const Exchange& exchange, const trail::Bounds& bounds, std::size_t weight,
                      Search search) {
  auto make = [search = std::move(search)](Store& store,
                                           HostServices* /*unused*/) -> protocol::Reply {
    try {
      return search(store);
    } catch (const TrailGap& gap) {
      return failure_for_gap(gap);
    } catch (const HistoryDiscarded& error) {
      return Failure{Cause::history_discarded, error.what()};
    }
  };
  Sessions& sessions = exchange.core.sessions;
  // The trail's ends are in memory.
  if (bounds.entries == 0)
    return sessions.reply_to_inquiry(exchange.requester, std::move(make), weight);
  sessions.reply_in_bulk(exchange.requester, std::move(make), weight);
}

// As trail::list_after(), for a client.
trail::Listing list_for_client(Store& store, const trail::Bounds& bounds,
                               const trail::Reader& reader) {
  const auto next = [&](const TrailPosition& position) {
    return reader.crosses_histories ? position : stamped(position, store);
  };
  try {
    trail::Listing listing = trail::list_after(store.trail(), bounds, reader);
    if (bounds.entries > 0) listing.next = next(listing.next);
    listing.newest = next(listing.newest);
    if (listing.begins.history == store.history()) listing.begins = next(listing.begins);
    return listing;
  } catch (const TrailGap& gap) {
    throw TrailGap(gap.what(), next(gap.next()));
  } catch (const HistoryDiscarded&) {
    if (!was_trimmed(bounds.position, store)) throw;
    const TrailPosition begins = store.trail().status().begins;
    throw TrailGap(trail::trimmed_message(bounds.position, begins), next(begins));
  }
}

}  // namespace

void answer(const Exchange& exchange, protocol::ListCommits& list) {
  const std::size_t runs = runs_in(list);
  require(runs <= limits::watched, "it asks for the commits to too many files and objects");
  const TrailPosition after = without_stamp(list.after);
  // A watch that has been stopped asks for no entries, to learn where to go on.
  const bool follows = list.entries > 0 && !list.through;
  if (const TrailPosition known = stamped(after, exchange.core.store);
      follows && after.history == exchange.core.store.history() && list.after != known) {
    return exchange.reply(failure_for_gap(
        {fmt::format("a history that may have been served since this position has been given up, "
                     "so a mirror must read everything again. Go on from {}",
                     known.to_string()),
         known}));
  }
  const CommitNumber visible = exchange.core.publisher.witness().commit;
  const trail::Bounds bounds{after, std::min(visible, list.through.value_or(visible)),
                             list.entries};
  const bool wants_all = list.files.empty() && list.objects.empty();
  trail::Reader reader{.steps = exchange.is_administrator() && wants_all,
                       .crosses_histories = list.through.has_value()};
  if (exchange.rights() != nullptr && wants_all) {
    // A crash could yet undo that loss, and nothing would then tell of what was left out.
    if (exchange.core.account_changer.is_taking_from(exchange.session.peer.account))
      return exchange.reply(
          Failure{Cause::unavailable, "the account is losing a right; try again"});
    stop_at_changes_of_rights(exchange, reader);
  }
  const std::size_t weight =
      list.objects.capacity() * sizeof(protocol::PageObjects) + runs * sizeof(ObjectSet::Range);
  reply_from_trail(exchange, bounds, weight,
                   [bounds, list = std::move(list), rights = exchange.shared_rights(),
                    reader = std::move(reader)](Store& store) {
                     const EntryFilter filter(list, rights.get(), store.owners());
                     trail::Reader selective = reader;
                     selective.select = std::cref(filter);
                     return list_for_client(store, bounds, selective);
                   });
}

void answer(const Exchange& exchange, const protocol::ListChanges& list) {
  const trail::Bounds bounds{without_stamp(list.before), exchange.core.publisher.witness().commit,
                             list.entries};
  reply_from_trail(exchange, bounds, 0, [bounds, id = list.object](Store& store) {
    trail::Listing listing = trail::list_changes(store.trail(), bounds, id);
    const std::optional<FileId> own = store.owners().file_of(page_of(id));
    for (trail::Entry& entry : listing.entries)
      std::erase_if(entry.note.dropped_files, [&](FileId file) { return file != own; });
    return listing;
  });
}

}  // namespace strake::core
