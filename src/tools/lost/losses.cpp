#include "lost/losses.hpp"

#include <fmt/format.h>
#include <strake/errors.hpp>

#include "api/catalogue.hpp"
#include "api/chunks.hpp"
#include "api/staging.hpp"
#include "lost/catalogue_repairer.hpp"
#include "lost/orphans.hpp"
#include "lost/passes.hpp"
#include "lost/tree_repairer.hpp"

namespace strake::lost {
namespace {

// Of users' pages. A short commit is not overruled by the editors of what is left of them.
constexpr std::size_t pages_per_commit = 16;
constexpr unsigned most_surveys = 5;
constexpr Duration longest_wait_for_a_turn = std::chrono::minutes(10);

// What a view of the whole database shows.
struct Survey {
  std::vector<Extent> extents;
  std::set<PageId> damaged;
  std::set<FileId> filled;       // Users' files that have objects.
  std::vector<ObjectId> broken;  // Large objects and uploads that have a chunk on a damaged page.
  std::set<ObjectId> uploads;    // The records of the latter.
  bool chunks = false;           // Whether any is damaged.
};

// A damaged chunk may belong to an object that the survey did not see: an upload has ended since,
// or a page can be read again.
struct Outdated : std::exception {};

// Only the `damaged` pages get confirmed, so the failure of any other is no ground for erasing.
bool is_broken(client::Work& work, Bytes stub, const std::set<PageId>& damaged) {
  const auto is_damaged = [&](PageId page) { return damaged.contains(page); };
  const std::vector<PageId> list = api::Chunks::directory_in(stub);
  if (std::ranges::any_of(list, is_damaged)) return true;
  try {
    const auto is_gone = [&](PageId page) { return !work.read_page(page).find(chunk_serial); };
    return std::ranges::any_of(list, is_gone) ||
           std::ranges::any_of(api::Chunks(work, stub).pages(), is_damaged);
  } catch (const Corrupt&) {
    throw Outdated{};
  }
}

Survey take_survey(client::Client& client, const Progress& progress) {
  client::Work view(client);
  Survey survey{view.inventory(/*credentials=*/false).extents};
  for_each_page(view, survey.extents, progress, [&](PageId id, const Page& page) {
    const FileId file = survey.extents.at(extent_of(id)).file;
    if (!is_system(file) && Remnant::known_part(page).count() > 0) survey.filled.insert(file);
    if (page.whole()) return;
    survey.damaged.insert(id);
    survey.chunks |= file == chunk_file;
  });
  if (!survey.chunks) return survey;
  for_each_page(view, survey.extents, progress, [&](PageId id, const Page& page) {
    if (!page.whole() && !survey.damaged.contains(id)) throw Outdated{};
    const Page known = Remnant::known_part(page);
    for (const Object& object : known.objects()) {
      const bool upload = api::is_record(survey.extents.at(extent_of(id)).file, object);
      if (!upload && object.kind != Kind::stub) continue;
      if (!is_broken(view, object.bytes, survey.damaged)) continue;
      survey.broken.push_back(object_id(id, object.serial));
      if (upload) survey.uploads.insert(survey.broken.back());
    }
    view.release();
  });
  return survey;
}

// Only one thread of the server at a time tries a page that is slow to fail. This waits its turn.
bool fails_on_the_disk(client::Client& client, PageId page) {
  const Time deadline = client.now() + longest_wait_for_a_turn;
  for (unsigned retries = 0; !client.over(deadline); client.back_off(++retries)) {
    const auto left = Remnant::of(client::Work(client).read_page(page));
    if (!left || left->loss.commit != Remnant::Loss::untried) return left.has_value();
  }
  throw Conflict("other readers keep a damaged page busy. Stop them, and run the command again",
                 object_id(page, 0));
}

// Users see what is erased as gone, so damage must be steady. If any has passed, the rest may pass
// too.
void confirm_damage(client::Client& client, const Survey& survey) {
  for (unsigned reads = 0; reads < reads_before_erasing; ++reads) {
    for (const PageId page : survey.damaged) {
      if (!fails_on_the_disk(client, page)) throw Outdated{};
    }
  }
}

// Names the losses of some pages, and erases them in an update that need not commit. The pages are
// either users', or all that are damaged of the library's.
class Eraser {
 public:
  Eraser(client::Work& update, const Survey& survey, const std::set<PageId>& pages)
      : update_(update), salvage_view_(update, survey.extents, with_trees(survey, pages)) {
    std::vector<PageId> damaged;
    std::ranges::set_intersection(pages, salvage_view_.damaged(), std::back_inserter(damaged));
    if (survey.chunks && damaged.size() < pages.size()) throw Outdated{};
    if (damaged.empty()) return;
    if (is_system(salvage_view_.file_of(damaged.front()))) {
      erase_in_system(survey, damaged);
      return;
    }
    for (const PageId page : damaged) {
      name_page(page);
      erase_lost(page);
    }
  }

  [[nodiscard]] const std::vector<std::string>& losses() const { return losses_; }

 private:
  using Names = std::map<tree::Value, std::string>;

  // Names are looked up in trees, which may be damaged too.
  static std::set<PageId> with_trees(const Survey& survey, std::set<PageId> pages) {
    for (const PageId page : survey.damaged) {
      if (survey.extents.at(extent_of(page)).file == tree_file) pages.insert(page);
    }
    return pages;
  }

  void set_aside(PageId page) { update_.erase(order_to_set_aside(page)); }

  void erase_lost(PageId page) {
    if (page == check_out_page) {
      losses_.emplace_back("check-outs: all that were taken before their page was damaged");
    }
    set_aside(page);
    update_.erase_lost(page, salvage_view_.page(page));
  }

  // The leaves that now cover the lost keys. The server then notes what users do to them.
  void set_heirs_of_lost_keys_aside() {
    salvage_view_.for_each_tree_page([&](PageId id) {
      const Page page = update_.read_page(id);
      const auto leaf = tree::Leaf::parse(id, page.find(tree::header_serial));
      if (!leaf) return;
      const bool changed = update_.own_page(id).find(tree::header_serial).has_value();
      if (changed || salvage_view_.damaged().contains(leaf->donor)) set_aside(id);
    });
  }

  void erase_in_system(const Survey& survey, std::span<const PageId> damaged) {
    const bool trees = std::ranges::any_of(
        damaged, [&](PageId page) { return salvage_view_.file_of(page) == tree_file; });
    std::vector<ObjectId> uploads;
    for (const ObjectId id : survey.broken) {
      const bool upload = survey.uploads.contains(id);
      if (erase_if_broken(id, upload) && upload) uploads.push_back(id);
    }
    TreeRepairer repairer(salvage_view_, update_);
    std::vector<TreeRepairer::Hole> holes;
    if (trees) {
      index_names_ = surviving_keys(salvage_view_, api::roots::indexes);
      holes = repairer.mend();
    }
    for (const PageId page : damaged) erase_lost(page);
    repairer.recover_bequests();
    for (const ObjectId id : uploads) {
      tree::Editor().erase({update_, api::roots::uploads}, api::key_of(fmt::underlying(id)));
    }
    if (trees) {
      const bool files =
          std::ranges::count(holes, api::roots::file_ids, &TreeRepairer::Hole::root) > 0;
      const MendedCatalogue catalogue =
          mend_catalogue(salvage_view_, update_, files ? survey.filled : std::set<FileId>(),
                         repairer.may_have_lost_a_name());
      for (const auto& hole : holes) name_hole(hole, catalogue);
      if (repairer.may_have_lost_an_index()) {
        losses_.emplace_back("perhaps all keys of an index whose name is lost");
      }
      std::ranges::copy(catalogue.news, std::back_inserter(losses_));
      set_heirs_of_lost_keys_aside();
    }
    if (losses_.empty()) losses_.emplace_back("pages whose loss costs no object and no key");
  }

  static std::string title(const char* noun, tree::Value id, const Names& names) {
    const auto named = names.find(id);
    return named == names.end() ? fmt::format("{} {}", noun, id)
                                : fmt::format("{} \"{}\"", noun, named->second);
  }

  [[nodiscard]] std::string file_title(PageId page) const {
    return title("file", fmt::underlying(salvage_view_.file_of(page)), file_names_);
  }

  [[nodiscard]] std::string tree_title(PageId root, const MendedCatalogue& catalogue) const {
    switch (root) {
      case api::roots::names: return "the names of objects";
      case api::roots::files: return "the names of files";
      case api::roots::indexes: return "the names of indexes";
      default:
        return root < system_pages ? "the library's own records"
                                   : title("index", catalogue.index_at(root), index_names_);
    }
  }

  void name_page(PageId page) {
    losses_.push_back(
        fmt::format("{}: the objects with ids from {} to {}, except {} written since",
                    file_title(page), fmt::underlying(object_id(page, 0)),
                    fmt::underlying(object_id(page, std::numeric_limits<Serial>::max())),
                    salvage_view_.page(page).count()));
  }

  void name_hole(const TreeRepairer::Hole& hole, const MendedCatalogue& catalogue) {
    if (hole.root == api::roots::file_ids || hole.root == api::roots::index_ids)
      return;  // Rebuilt.
    const auto bound = [](const std::string& key, const char* otherwise) {
      return key.empty() ? otherwise : fmt::format("\"{}\"", key);
    };
    losses_.push_back(fmt::format("{}: keys from {} to {}", tree_title(hole.root, catalogue),
                                  bound(hole.low, "the start"), bound(hole.high, "the end")));
  }

  bool erase_if_broken(ObjectId id, bool upload) {
    const auto stub = update_.find(id);
    if (!stub && upload) throw Outdated{};
    if (!stub || (!upload && stub->kind != Kind::stub)) return false;
    if (!is_broken(update_, stub->bytes, salvage_view_.damaged())) return false;
    const std::string title =
        upload ? "an unfinished upload"
               : fmt::format("{}: object {}", file_title(page_of(id)), fmt::underlying(id));
    losses_.push_back(fmt::format("{}, of {} bytes", title, api::Chunks::size_of(stub->bytes)));
    // An object's other chunks stay for as long as it may be put back.
    upload ? api::Chunks::erase_readable(update_, stub->bytes) : set_aside(page_of(id));
    update_.erase(id);
    return true;
  }

  client::Work& update_;
  const SalvageView salvage_view_;
  const Names file_names_ = surviving_keys(salvage_view_, api::roots::files);
  Names index_names_;
  std::vector<std::string> losses_;
};

std::vector<std::string> settle(client::Client& client, const Survey& survey,
                                const std::set<PageId>& pages, bool erase) {
  std::vector<std::string> losses;
  run_update(client, /*trial=*/!erase,
             [&](client::Work& update) { losses = Eraser(update, survey, pages).losses(); });
  return losses;
}

void settle_all(client::Client& client, const Survey& survey, bool erase,
                const std::function<void(const std::string&)>& found) {
  // The library's pages come last. A chunk must stay while a stub that lists it may turn up.
  std::vector<std::set<PageId>> batches(1);
  std::set<PageId> system;
  for (const PageId page : survey.damaged) {
    if (batches.back().size() == pages_per_commit) batches.emplace_back();
    (is_system(survey.extents.at(extent_of(page)).file) ? system : batches.back()).insert(page);
  }
  batches.push_back(system);
  for (const auto& pages : batches) {
    if (pages.empty()) continue;
    for (const std::string& loss : settle(client, survey, pages, erase)) found(loss);
  }
}

}  // namespace

void find_losses(client::Client& client, bool erase, const Progress& progress,
                 const std::function<void(const std::string&)>& found) {
  std::set<std::string> told;
  for (unsigned surveys = 0; surveys < most_surveys; ++surveys) {
    const auto tell = [&, earlier = told](const std::string& loss) {
      if (!earlier.contains(loss)) found(loss);
      told.insert(loss);
    };
    try {
      const Survey survey = take_survey(client, progress);
      if (erase) confirm_damage(client, survey);
      settle_all(client, survey, erase, tell);
      if (erase) erase_orphans(client, progress);
      return;
    } catch (const Outdated&) {
      continue;
    }
  }
  throw Conflict("the damage keeps changing. Check the disk, and run the command again", {});
}

}  // namespace strake::lost
