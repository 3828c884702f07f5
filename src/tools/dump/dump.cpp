#include "dump/dump.hpp"

#include <map>

#include <fmt/format.h>

#include "api/arguments.hpp"
#include "api/catalogue.hpp"
#include "api/index_ids.hpp"
#include "api/revisions.hpp"
#include "dump/lines.hpp"
#include "dump/readable_items.hpp"
#include "engine/writing/page_scan.hpp"
#include "lost/catalogue_repairer.hpp"

namespace strake::dump {
namespace {

constexpr std::size_t block_bytes = 256 * limits::kib;
constexpr std::size_t piece_bytes = limits::mib;

class Dumper {
 public:
  Dumper(std::shared_ptr<client::Client> client, const TextSink& write, const TextSink& lost,
         const OnProgress& progress)
      : client_(std::move(client)),
        view_(*client_),
        write_(write),
        lost_(lost),
        progress_(progress) {}

  void run(const std::optional<Revision>& revision) {
    if (revision) api::join(view_, *revision);
    add(HeaderLine{});
    const protocol::Inventory inventory = view_.inventory(/*credentials=*/false);
    for (ExtentIndex index = 0; const Extent& extent : inventory.extents) {
      add(ExtentLine{index++, extent.file, extent.pages, extent.next_serial});
      if (!is_system(extent.file)) pages_ += extent.pages;
    }
    add_files(inventory.extents);
    for_each_item(api::roots::names, "the names of objects",
                  [&](const tree::Item& item) { add(NameLine{item.key, ObjectId{item.value}}); });
    add_indexes();
    add(EndLine{checksum_});
    write_(text_);
  }

 private:
  // Says whether none was lost.
  bool for_each_item(PageId root, std::string_view what,
                     const std::function<void(const tree::Item&)>& each) {
    bool whole = true;
    for_each_readable_item({view_, root}, each, [&](const tree::Bounds& keys, const Corrupt& why) {
      whole = false;
      add_loss(fmt::format("{} from {} to {}", what, api::quoted(keys.low),
                           keys.high.empty() ? "the end" : api::quoted(keys.high)),
               why.what());
    });
    return whole;
  }

  void add_files(std::span<const Extent> extents) {
    HashSet<FileId> added;
    const bool all_named =
        for_each_item(api::roots::files, "the names of files", [&](const tree::Item& item) {
          added.insert(static_cast<FileId>(item.value));
          add_file({static_cast<FileId>(item.value), item.key});
        });
    if (all_named) return;
    for (const Extent& extent : extents) {
      if (!is_system(extent.file) && added.insert(extent.file).second && !is_empty(extent.file))
        add_file({extent.file, lost::stand_in_name("file", fmt::underlying(extent.file))});
    }
  }

  bool is_empty(FileId file) {
    for (client::PageScan scan(view_, file); const auto step = scan.next();) {
      if (!step->page.whole() || step->page.count() > 0) return false;
    }
    return true;
  }

  void add_file(const FileLine& file) {
    add(file);
    for (client::PageScan scan(view_, file.file); const auto step = scan.next();) {
      if (const auto left = Remnant::of(step->page)) {
        add_loss(fmt::format("objects of the file {} with ids from {} to {}",
                             api::quoted(file.name), fmt::underlying(object_id(step->id, 0)),
                             fmt::underlying(object_id(step->id + 1, 0)) - 1),
                 left->loss.cause);
      }
      const Page page = Remnant::known_part(step->page);
      for (const Object& object : page.objects()) {
        const ObjectLine line{file.file, object_id(step->id, object.serial), object.bytes};
        if (object.kind == Kind::plain) add(line);
        if (object.kind == Kind::stub) add_large(line);
      }
      progress_(++pages_done_, pages_);
    }
  }

  void add_large(const ObjectLine& stub) {
    ObjectId begun{};
    try {
      const api::Chunks chunks(view_, stub.bytes);
      std::vector<std::byte> piece;
      const auto piece_at = [&](std::uint64_t offset) -> Bytes {
        piece.resize(std::min<std::uint64_t>(chunks.size() - offset, piece_bytes));
        chunks.read(offset, piece);
        return piece;
      };
      add(ObjectLine{stub.file, stub.id, piece_at(0)});
      begun = stub.id;
      for (std::uint64_t offset = piece_bytes; offset < chunks.size(); offset += piece_bytes) {
        add(MoreLine{stub.id, offset, piece_at(offset)});
      }
    } catch (const Corrupt& why) {
      add_loss(fmt::format("object {}", fmt::underlying(stub.id)), why.what(), begun);
    }
  }

  void add_indexes() {
    HashSet<tree::Value> added;
    const bool all_named =
        for_each_item(api::roots::indexes, "the names of indexes", [&](const tree::Item& item) {
          added.insert(item.value);
          add_index({static_cast<IndexId>(item.value), item.key});
        });
    if (all_named) return;
    std::map<tree::Value, PageId> nameless;
    for (client::PageScan scan(view_, tree_file); const auto step = scan.next();) {
      if (!step->page.whole() || !lost::is_root_of_index(step->id, step->page)) continue;
      const tree::Value id = api::noted_id(step->page).value_or(step->id);
      if (!added.contains(id)) nameless[id] = step->id;
    }
    for (const auto& [id, root] : nameless) {
      add_index({static_cast<IndexId>(id), lost::stand_in_name("index", id)}, root);
    }
  }

  void add_index(const IndexLine& index, std::optional<PageId> root = std::nullopt) {
    add(index);
    const std::string keys = fmt::format("the keys of index {}", api::quoted(index.name));
    try {
      for_each_item(root ? *root : api::root_of(view_, index.index), keys,
                    [&](const tree::Item& item) {
                      add(KeyLine{index.index, item.key, ObjectId{item.value}});
                    });
    } catch (const Corrupt& why) {
      add_loss(keys, why.what());
    }
  }

  void add_loss(std::string_view what, std::string_view why, ObjectId begun = {}) {
    const std::string text = fmt::format("{}: {}", what, why);
    add(LostLine{text, begun});
    lost_(text);
  }

  void add(const Line& line) {
    checksum_ += digest(line);
    append_json(text_, line);
    if (text_.size() < block_bytes) return;
    write_(text_);
    text_.clear();
  }

  std::shared_ptr<client::Client> client_;
  client::Work view_;
  const TextSink& write_;
  const TextSink& lost_;
  const OnProgress& progress_;
  std::string text_;
  std::uint64_t checksum_ = 0;
  std::uint64_t pages_ = 0;
  std::uint64_t pages_done_ = 0;
};

}  // namespace

void write_dump(std::shared_ptr<client::Client> client, const std::optional<Revision>& revision,
                const TextSink& write, const TextSink& lost, const OnProgress& progress) {
  Dumper(std::move(client), write, lost, progress).run(revision);
}

}  // namespace strake::dump
