#include "cli/owner_survey.hpp"

#include <map>

#include <fmt/format.h>
#include <nlohmann/json.hpp>
#include <strake/errors.hpp>

#include "api/catalogue.hpp"
#include "api/rerun.hpp"
#include "engine/writing/page_scan.hpp"
#include "model/remnant.hpp"

namespace strake::cli {
namespace {

constexpr std::size_t orders_per_commit = 4096;

// A page never changes owners, so whichever state refers to it tells. A limited account can only
// refer to pages that are its own, so all that the states say is true.
class Survey {
 public:
  explicit Survey(std::span<const PageId> unknown) {
    for (const PageId page : unknown) owners_.push_back({page, {}});
  }

  // It reads only the pages that have changed since the state that it last looked at.
  void look_at(client::Work& view) {
    const protocol::Inventory state = view.inventory(/*credentials=*/false);
    std::vector<PageRun> runs;
    bool lacks_chunks = false;
    for (const auto& [page, owner] : owners_) {
      lacks_chunks |= !owner.is_known() && state.extents.at(extent_of(page)).file == chunk_file;
    }
    for (PageId first = 0; const Extent& extent : state.extents) {
      const bool wanted = extent.file == tree_file || (lacks_chunks && extent.file != chunk_file);
      if (wanted && extent.pages > 0) runs.push_back({first, extent.pages});
      first += extent_pages;
    }
    const auto is_node = [&](PageId page) {
      return state.extents.at(extent_of(page)).file == tree_file;
    };
    if (!lacks_chunks) std::erase_if(damaged_, [&](const auto& it) { return !is_node(it.first); });
    client::PageScan scan(view, runs, seen_through_);
    while (const auto step = scan.next()) {
      if (!step->changed) continue;
      damaged_.erase(step->id);
      if (!step->page.whole()) note_damage(step->id, step->id);
      const Page page = Remnant::known_part(step->page);
      is_node(step->id) ? note_node(step->id, page) : note_stubs(view, step->id, page);
    }
    seen_through_ = state.commit;
  }

  // By ascending page. A damaged page of the last state may refer to any that was not found, so
  // those stay unknown. A revision may stay damaged for good, and must not bar every grant.
  [[nodiscard]] std::vector<OwnerOrder> finish() {
    bool found_all = true;
    for (auto& [page, owner] : owners_) {
      if (const auto root = root_above(page)) owner = {Owner::Kind::tree, *root};
      found_all &= owner.is_known();
      if (!owner.is_known() && damaged_.empty()) owner = {Owner::Kind::nobody, 0};
    }
    if (found_all) {
      damaged_.clear();
      met_damage_ = false;
    }
    std::erase_if(owners_, [](OwnerOrder it) { return !it.owner.is_known(); });
    return std::move(owners_);
  }
  // After that: whether damage may have hidden an owner, and a page of the last state that may.
  [[nodiscard]] bool met_damage() const { return met_damage_; }
  [[nodiscard]] std::optional<PageId> damaged() const {
    return damaged_.empty() ? std::nullopt : std::optional(damaged_.begin()->second);
  }

 private:
  void note_damage(PageId scanned, PageId damaged) {
    damaged_[scanned] = damaged;
    met_damage_ = true;
  }

  void note_node(PageId id, const Page& page) try {
    if (id == check_out_page) return;
    if (const PageId donor = tree::donor_in(page.find(tree::header_serial)); donor != 0) {
      donated_to_[donor] = id;
    }
    const auto branch = tree::branch_in(id, page.find(tree::branch_serial));
    if (!branch) return;
    if (branch->root()) roots_.insert(id);
    for (std::size_t index = 0; index < branch->count(); ++index)
      parents_[branch->page(index)] = id;
  } catch (const Corrupt&) {
    return;  // What lies below it cannot be reached either.
  }

  void note_stubs(client::Work& view, PageId id, const Page& page) {
    if (!page.has_stubs()) return;
    for (const Object& object : page.objects()) {
      if (object.kind != strake::Kind::stub) continue;
      try {
        const ObjectId stub = object_id(id, object.serial);
        for (const PageId list : api::Chunks::directory_in(object.bytes)) {
          note_owner(list, {Owner::Kind::list, stub});
          if (!view.read_page(list).whole()) note_damage(id, list);
        }
        const api::Chunks chunks(view, object.bytes);
        for (const PageId chunk : chunks.pages()) note_owner(chunk, {Owner::Kind::chunk, stub});
      } catch (const Corrupt&) {
        continue;  // Nobody can read the object.
      }
    }
    view.release();
  }

  void note_owner(PageId page, Owner owner) {
    const auto found = std::ranges::lower_bound(owners_, page, {}, &OwnerOrder::page);
    if (found != owners_.end() && found->page == page) found->owner = owner;
  }

  // A leaf that is being merged away has no parent, and is only its heir's donor.
  [[nodiscard]] std::optional<PageId> root_above(PageId page) const {
    for (unsigned steps = 0; steps <= 2 * tree::most_levels; ++steps) {
      if (roots_.contains(page)) return page;
      const PageId* next = find_in(parents_, page);
      if (next == nullptr) next = find_in(donated_to_, page);
      if (next == nullptr) break;
      page = *next;
    }
    return std::nullopt;
  }

  std::vector<OwnerOrder> owners_;
  HashSet<PageId> roots_;
  HashMap<PageId, PageId> parents_;
  HashMap<PageId, PageId> donated_to_;
  std::optional<CommitNumber> seen_through_;
  std::map<PageId, PageId> damaged_;  // In the last state, by the page that is it or leads to it.
  bool met_damage_ = false;
};

void look_at_revision(client::Client& client, const Revision& revision, Survey& survey) try {
  client::Work view(client);
  view.participant().join(revision);
  survey.look_at(view);
} catch (const NotFound&) {
  return;  // It has been dropped.
}

void commit_orders(const std::shared_ptr<client::Client>& client,
                   std::span<const OwnerOrder> rest) {
  while (!rest.empty()) {
    const auto some = rest.first(std::min(rest.size(), orders_per_commit));
    const auto name_owners = [&](const auto& attempt) {
      for (const OwnerOrder order : some) attempt->open().work.name_owner(order);
    };
    api::run_update(client, name_owners, {.label = "naming the owners of pages"});
    rest = rest.subspan(some.size());
  }
}

std::vector<PageId> pages_without_owner(client::Client& client, bool again) {
  std::vector<PageId> pages;
  client.list_owners({.again = {again}}, [&](const protocol::Owners& some) {
    for (const auto [first, count] : some.unknown) {
      for (PageId page = first; page - first < count; ++page) pages.push_back(page);
    }
  });
  std::ranges::sort(pages);  // A record may come with chunks of several ranges.
  pages.erase(std::ranges::unique(pages).begin(), pages.end());
  return pages;
}

void find_owners(const std::shared_ptr<client::Client>& client, std::span<const PageId> unknown) {
  Survey survey(unknown);
  // The present state is chosen first. So a revision that is not listed is of a later one, and
  // refers to no such page that this does not. Asking for the credentials holds it as a backup's
  // is.
  client::Work present(*client);
  const CommitNumber now = present.inventory(/*credentials=*/true).commit;
  for (const RevisionInfo& info : client->revisions().all) {
    if (info.commit <= now) look_at_revision(*client, info.revision, survey);
  }
  survey.look_at(present);

  commit_orders(client, survey.finish());
  if (const auto page = survey.damaged()) {
    throw Corrupt(fmt::format(
        "page {} is damaged, so some indexes or large objects cannot be traced to their owners. "
        "Deal with what `strake lost` lists, and run this again",
        *page));
  }
  if (survey.met_damage()) {
    fmt::print(stderr,
               "strake: a revision is damaged, so limited accounts may be denied parts of it. If "
               "it reads again, run `strake ls --survey`\n");
  }
}

}  // namespace

void name_unknown_owners(const std::shared_ptr<client::Client>& client,
                         const std::function<void()>& begin) {
  const std::vector<PageId> unknown = pages_without_owner(*client, /*again=*/false);
  if (unknown.empty()) return;
  begin();
  find_owners(client, unknown);
}

void survey_owners_again(const std::shared_ptr<client::Client>& client) {
  const std::vector<PageId> unknown = pages_without_owner(*client, /*again=*/true);
  if (!unknown.empty()) find_owners(client, unknown);
}

void give_owners_to_standbys(const std::shared_ptr<client::Client>& client) {
  if (!nlohmann::json::parse(client->status_json()).contains("cluster")) return;
  client->list_owners({.known = true}, [&](const protocol::Owners& some) {
    std::vector<OwnerOrder> orders;
    for (const auto& [extent, owners] : some.known) {
      for (PageId page = extent * extent_pages; const Owner owner : owners) {
        // An upload may be published meanwhile, and that names its owner anyway.
        if (owner.is_known() && owner.kind() != Owner::Kind::upload)
          orders.push_back({page, owner});
        ++page;
      }
    }
    commit_orders(client, orders);
  });
}

}  // namespace strake::cli
