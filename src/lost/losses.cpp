#include "lost/losses.hpp"

#include <fmt/format.h>
#include <strake/errors.hpp>

#include "api/catalogue.hpp"
#include "api/chunks.hpp"
#include "client/page_scan.hpp"
#include "lost/tree_mender.hpp"

namespace strake::lost {
namespace {

// What a view of the whole database shows.
struct Survey {
  std::vector<Extent> extents;
  std::set<PageId> damaged;
  std::vector<ObjectId> broken;  // Large objects that have a chunk on a damaged page.
};

template <class Visit>
void for_each_page(client::Work& view, std::span<const Extent> extents, const Progress& progress,
                   Visit visit) {
  std::vector<PageRun> runs;
  std::uint64_t total = 0;
  for (const Extent& extent : extents) {
    runs.push_back({static_cast<PageId>(runs.size() * extent_pages), extent.pages});
    total += extent.pages;
  }
  client::PageScan scan(view, runs);
  for (std::uint64_t done = 0; const auto step = scan.next(); progress(++done, total)) {
    visit(step->id, step->page);
  }
}

bool is_broken(client::Work& work, const Object& object, const std::set<PageId>& damaged) {
  if (object.kind != Kind::stub) return false;
  try {
    return std::ranges::any_of(api::Chunks(work, object.bytes).pages(),
                               [&](PageId page) { return damaged.contains(page); });
  } catch (const Corrupt&) {
    return true;  // The list of its chunks is lost.
  }
}

Survey take_survey(client::Client& client, const Progress& progress) {
  client::Work view(client);
  Survey survey{view.inventory(/*credentials=*/false).extents};
  bool chunks = false;
  for_each_page(view, survey.extents, progress, [&](PageId id, const Page& page) {
    if (page.whole()) return;
    survey.damaged.insert(id);
    chunks |= survey.extents.at(extent_of(id)).file == chunk_file;
  });
  if (!chunks) return survey;
  for_each_page(view, survey.extents, progress, [&](PageId id, const Page& page) {
    const Page known = Remnant::known_part(page);
    for (const Object& object : known.objects()) {
      if (!is_broken(view, object, survey.damaged)) continue;
      survey.broken.push_back(object_id(id, object.serial));
    }
    view.release();
  });
  return survey;
}

// Names each loss, and erases it in an update that need not commit.
class Eraser {
 public:
  Eraser(client::Work& update, const Survey& survey)
      : update_(update), wreck_(update, survey.extents, survey.damaged) {
    bool trees = false;
    for (const PageId page : wreck_.damaged()) {
      const FileId file = wreck_.file_of(page);
      trees |= file == tree_file;
      if (file != tree_file && file != chunk_file) name_page(page);
    }
    for (const ObjectId id : survey.broken) erase_if_broken(id);
    if (trees) {
      for (const auto& hole : TreeMender(wreck_, update_).mend()) name_hole(hole);
    }
    if (losses_.empty() && !wreck_.damaged().empty()) {
      losses_.emplace_back("pages whose loss costs no object and no key");
    }
    for (const PageId page : wreck_.damaged()) update_.erase_lost(page);
  }

  [[nodiscard]] const std::vector<std::string>& losses() const { return losses_; }

 private:
  using Names = std::map<tree::Value, std::string>;

  static std::string title(const char* noun, tree::Value id, const Names& names) {
    const auto named = names.find(id);
    return named == names.end() ? fmt::format("{} {}", noun, id)
                                : fmt::format("{} \"{}\"", noun, named->second);
  }

  [[nodiscard]] std::string file_title(PageId page) const {
    return title("file", fmt::underlying(wreck_.file_of(page)), file_names_);
  }

  [[nodiscard]] std::string tree_title(PageId root) const {
    switch (root) {
      case api::roots::names: return "the names of objects";
      case api::roots::files: return "the names of files";
      case api::roots::indexes: return "the names of indexes";
      default:
        return root < system_pages ? "the library's own records"
                                   : title("index", root, index_names_);
    }
  }

  void name_page(PageId page) {
    losses_.push_back(
        fmt::format("{}: the objects with ids from {} to {}, except {} written since",
                    file_title(page), fmt::underlying(object_id(page, 0)),
                    fmt::underlying(object_id(page, std::numeric_limits<Serial>::max())),
                    wreck_.page(page).count()));
  }

  void name_hole(const TreeMender::Hole& hole) {
    const auto bound = [](const std::string& key, const char* otherwise) {
      return key.empty() ? otherwise : fmt::format("\"{}\"", key);
    };
    losses_.push_back(fmt::format("{}: keys from {} to {}", tree_title(hole.root),
                                  bound(hole.low, "the start"), bound(hole.high, "the end")));
  }

  void erase_if_broken(ObjectId id) {
    const auto stub = update_.find(id);
    if (!stub || !is_broken(update_, *stub, wreck_.damaged())) return;
    losses_.push_back(fmt::format("{}: object {}, of {} bytes", file_title(page_of(id)),
                                  fmt::underlying(id), api::Chunks::size_of(stub->bytes)));
    api::Chunks::erase_readable(update_, stub->bytes);
    update_.erase(id);
  }

  client::Work& update_;
  const Wreck wreck_;
  const Names file_names_ = surviving_keys(wreck_, api::roots::files);
  const Names index_names_ = surviving_keys(wreck_, api::roots::indexes);
  std::vector<std::string> losses_;
};

}  // namespace

std::vector<std::string> find_losses(client::Client& client, bool erase, const Progress& progress) {
  const Survey survey = take_survey(client, progress);
  if (survey.damaged.empty()) return {};
  client::Work update(client, {.label = "strake lost"});
  const Eraser eraser(update, survey);
  if (erase) update.commit();
  return eraser.losses();
}

}  // namespace strake::lost
