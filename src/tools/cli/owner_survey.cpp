#include "cli/owner_survey.hpp"

#include <map>

#include <strake/errors.hpp>

#include "api/catalogue.hpp"
#include "api/rerun.hpp"
#include "engine/writing/page_scan.hpp"
#include "model/remnant.hpp"

namespace strake::cli {
namespace {

constexpr std::size_t orders_per_commit = 4096;

// A page never changes owners, so whichever state refers to it tells. No limited account has yet
// been granted anything, so all that the states say is true.
class Survey {
 public:
  explicit Survey(std::span<const PageRun> unknown) {
    for (const auto [first, count] : unknown) {
      for (PageId page = first; page - first < count; ++page) owners_.push_back({page, {}});
    }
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
    client::PageScan scan(view, runs, seen_through_);
    while (const auto step = scan.next()) {
      if (!step->changed) continue;
      const Page page = Remnant::known_part(step->page);
      state.extents[extent_of(step->id)].file == tree_file ? note_node(step->id, page)
                                                           : note_stubs(view, step->id, page);
    }
    seen_through_ = state.commit;
  }

  // By ascending page.
  [[nodiscard]] std::vector<OwnerOrder> finish() && {
    for (auto& [page, owner] : owners_) {
      if (const auto root = root_above(page)) owner = {Owner::Kind::tree, *root};
      if (!owner.is_known()) owner = {Owner::Kind::nobody, 0};
    }
    return std::move(owners_);
  }

 private:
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
};

void look_at_revision(client::Client& client, const Revision& revision, Survey& survey) try {
  client::Work view(client);
  view.participant().join(revision);
  survey.look_at(view);
} catch (const NotFound&) {
  return;  // It has been dropped.
}

}  // namespace

void name_unknown_owners(const std::shared_ptr<client::Client>& client,
                         const std::function<void()>& begin) {
  const std::vector<PageRun> unknown = client->owners(/*known=*/false).unknown;
  if (unknown.empty()) return;
  begin();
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

  const std::vector<OwnerOrder> orders = std::move(survey).finish();
  for (std::span rest(orders); !rest.empty();) {
    const auto some = rest.first(std::min(rest.size(), orders_per_commit));
    const auto name_owners = [&](const auto& attempt) {
      for (const OwnerOrder order : some) attempt->open().work.name_owner(order);
    };
    api::run_update(client, name_owners, {.label = "naming the owners of pages"});
    rest = rest.subspan(some.size());
  }
}

}  // namespace strake::cli
