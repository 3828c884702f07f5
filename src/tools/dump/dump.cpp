#include "dump/dump.hpp"

#include "api/catalogue.hpp"
#include "api/index_ids.hpp"
#include "api/revisions.hpp"
#include "dump/lines.hpp"
#include "engine/page_scan.hpp"
#include "tree/cursor.hpp"

namespace strake::dump {
namespace {

constexpr std::size_t block_bytes = 256 * limits::kib;
constexpr std::size_t piece_bytes = limits::mib;
constexpr std::size_t items_between_releases = 4096;

class Dumper {
 public:
  Dumper(std::shared_ptr<client::Client> client, const std::function<void(std::string_view)>& write,
         const OnProgress& progress)
      : client_(std::move(client)), view_(*client_), write_(write), progress_(progress) {}

  void run(const std::optional<Revision>& revision) {
    if (revision) api::join(view_, *revision);
    add(HeaderLine{});
    const protocol::Inventory inventory = view_.inventory(/*credentials=*/false);
    for (ExtentIndex index = 0; const Extent& extent : inventory.extents) {
      add(ExtentLine{index++, extent.file, extent.pages, extent.next_serial});
      if (!is_system(extent.file)) pages_ += extent.pages;
    }
    for_each_item(api::roots::files, [&](const tree::Item& item) {
      add_file({static_cast<FileId>(item.value), item.key});
    });
    for_each_item(api::roots::names,
                  [&](const tree::Item& item) { add(NameLine{item.key, ObjectId{item.value}}); });
    for_each_item(api::roots::indexes, [&](const tree::Item& item) {
      add_index({static_cast<IndexId>(item.value), item.key});
    });
    add(EndLine{checksum_});
    write_(text_);
  }

 private:
  template <class Each>
  void for_each_item(PageId root, Each each) {
    tree::Cursor cursor({view_, root}, {}, std::nullopt);
    for (std::size_t count = 1; const tree::Item* item = cursor.next(); ++count) {
      each(*item);
      if (count % items_between_releases == 0) view_.release();
    }
  }

  void add_file(const FileLine& file) {
    add(file);
    for (client::PageScan scan(view_, file.file); const auto step = scan.next();) {
      for (std::size_t i = 0; i < step->page.count(); ++i) {
        const Object object = step->page[i];
        const ObjectLine line{file.file, object_id(step->id, object.serial), object.bytes};
        if (object.kind == Kind::plain) add(line);
        if (object.kind == Kind::stub) add_large(line, api::Chunks(view_, object.bytes));
      }
      progress_(++pages_done_, pages_);
    }
  }

  void add_large(const ObjectLine& object, const api::Chunks& chunks) {
    std::vector<std::byte> piece;
    const auto piece_at = [&](std::uint64_t offset) -> Bytes {
      piece.resize(std::min<std::uint64_t>(chunks.size() - offset, piece_bytes));
      chunks.read(offset, piece);
      return piece;
    };
    add(ObjectLine{object.file, object.id, piece_at(0)});
    for (std::uint64_t offset = piece_bytes; offset < chunks.size(); offset += piece_bytes) {
      add(MoreLine{object.id, offset, piece_at(offset)});
    }
  }

  void add_index(const IndexLine& index) {
    add(index);
    for_each_item(api::root_of(view_, index.index), [&](const tree::Item& item) {
      add(KeyLine{index.index, item.key, ObjectId{item.value}});
    });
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
  const std::function<void(std::string_view)>& write_;
  const OnProgress& progress_;
  std::string text_;
  std::uint64_t checksum_ = 0;
  std::uint64_t pages_ = 0;
  std::uint64_t pages_done_ = 0;
};

}  // namespace

void write_dump(std::shared_ptr<client::Client> client, const std::optional<Revision>& revision,
                const std::function<void(std::string_view)>& write, const OnProgress& progress) {
  Dumper(std::move(client), write, progress).run(revision);
}

}  // namespace strake::dump
