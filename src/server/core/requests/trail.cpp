#include "core/requests/requests.hpp"
#include "model/grant_events.hpp"
#include "store/trail/search.hpp"

namespace strake::core {
namespace {

using trail::Item;

// Cuts each entry down to what a request wants, and its account may read.
class EntryFilter {
 public:
  EntryFilter(protocol::ListCommits list, const Rights* rights, const storage::PageOwners& owners)
      : files_(std::move(list.files)),
        objects_(std::move(list.objects)),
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
    packed.for_each_item([&](const Item& item) {
      if (item.is_of_objects()) {
        concerned |= take_objects(item, entry.items);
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

// Leaves `search(Store&)` to a thread that may wait for the disk.
template <class Search>
void reply_from_trail(const Exchange& exchange, Search search) {
  exchange.core.sessions.reply_with(
      exchange.requester,
      [search = std::move(search)](Store& store, HostServices* /*unused*/) -> protocol::Reply {
        try {
          return search(store);
        } catch (const TrailGap& gap) {
          return Failure{Cause::trail_gap, gap.what(), {}, gap.next().to_string()};
        } catch (const HistoryDiscarded& error) {
          return Failure{Cause::history_discarded, error.what()};
        }
      });
}

}  // namespace

void answer(const Exchange& exchange, protocol::ListCommits& list) {
  require(list.files.size() + list.objects.size() <= limits::watched,
          "it asks for the commits to too many files and objects");
  const CommitNumber visible = exchange.core.publisher.witness().commit;
  const trail::Bounds bounds{list.after, std::min(visible, list.through.value_or(visible)),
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
  reply_from_trail(exchange, [bounds, list = std::move(list), rights = exchange.shared_rights(),
                              reader = std::move(reader)](Store& store) {
    const EntryFilter filter(list, rights.get(), store.owners());
    trail::Reader selective = reader;
    selective.select = std::cref(filter);
    return trail::list_after(store.trail(), bounds, selective);
  });
}

void answer(const Exchange& exchange, const protocol::ListChanges& list) {
  const trail::Bounds bounds{list.before, exchange.core.publisher.witness().commit, list.entries};
  reply_from_trail(exchange, [bounds, id = list.object](Store& store) {
    trail::Listing listing = trail::list_changes(store.trail(), bounds, id);
    const std::optional<FileId> own = store.owners().file_of(page_of(id));
    for (trail::Entry& entry : listing.entries)
      std::erase_if(entry.note.dropped_files, [&](FileId file) { return file != own; });
    return listing;
  });
}

}  // namespace strake::core
