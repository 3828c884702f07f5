#include "repair/losses.hpp"

#include <fmt/core.h>
#include <strake/errors.hpp>

#include "api/catalogue.hpp"
#include "api/chunks.hpp"
#include "repair/tree_mender.hpp"

namespace strake::repair {
namespace {

class Assessor {
 public:
  Assessor(const Wreck& wreck, client::Client& client)
      : wreck_(wreck), view_(client), update_(client, {.label = "repair"}) {}

  std::vector<std::string> run(bool give_up) {
    std::set<FileId> files;
    for (const auto& [page, left] : wreck_.damaged()) {
      files.insert(wreck_.file_of(page));
      if (!is_system(wreck_.file_of(page))) name_page(page, left);
    }
    if (files.contains(chunk_file)) erase_broken_objects();
    if (files.contains(tree_file)) {
      for (const auto& hole : TreeMender(wreck_, update_).mend()) name_hole(hole);
    }
    if (give_up) update_.commit();
    return std::move(losses_);
  }

 private:
  static std::uint64_t number(ObjectId id) { return static_cast<std::uint64_t>(id); }

  static std::string title(const char* noun, tree::Value id,
                           const std::map<tree::Value, std::string>& names) {
    const auto named = names.find(id);
    return named == names.end() ? fmt::format("{} {}", noun, id)
                                : fmt::format("{} \"{}\"", noun, named->second);
  }

  [[nodiscard]] std::string file_title(PageId page) const {
    return title("file", static_cast<tree::Value>(wreck_.file_of(page)), file_names_);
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

  void name_page(PageId page, const Remnant& left) {
    losses_.push_back(fmt::format("{}: the objects with ids from {} to {}, except {} written since",
                                  file_title(page), number(object_id(page, 0)),
                                  number(object_id(page, std::numeric_limits<Serial>::max())),
                                  left.objects.count()));
  }

  void name_hole(const TreeMender::Hole& hole) {
    const auto bound = [](const std::string& key, const char* otherwise) {
      return key.empty() ? otherwise : fmt::format("\"{}\"", key);
    };
    losses_.push_back(fmt::format("{}: keys from {} to {}", tree_title(hole.root),
                                  bound(hole.low, "the start"), bound(hole.high, "the end")));
  }

  void erase_broken_objects() {
    wreck_.for_each_page(std::not_fn(is_system), [&](PageId id) {
      const Page page = wreck_.page(id);
      for (const Object& object : page.objects()) {
        if (object.kind != Kind::stub || readable(object.bytes)) continue;
        const ObjectId broken = object_id(id, object.serial);
        losses_.push_back(fmt::format("{}: object {}, of {} bytes", file_title(id), number(broken),
                                      api::Chunks::size_of(object.bytes)));
        erase_chunks(object.bytes);
        update_.erase(broken);
      }
    });
  }

  bool readable(Bytes stub) {
    const auto listed = api::Chunks::listed_in(stub);
    const auto damaged = [&](ObjectId chunk) { return wreck_.damaged().contains(page_of(chunk)); };
    if (!listed.empty() && std::ranges::none_of(listed, damaged)) return true;
    try {
      const api::Chunks chunks(view_, stub);
      std::vector<std::byte> piece;
      for (std::uint64_t offset = 0; offset < chunks.size(); offset += piece.size()) {
        piece.resize(std::min<std::uint64_t>(chunks.size() - offset, limits::mib));
        chunks.read(offset, piece);
      }
      view_.release();
      return true;
    } catch (const Corrupt&) {
      return false;
    }
  }

  void erase_chunks(Bytes stub) {
    try {
      api::Chunks(update_, stub).erase();
    } catch (const Corrupt&) {
      return;  // The list of them is what is lost.
    }
  }

  const Wreck& wreck_;
  client::Work view_;
  client::Work update_;
  const std::map<tree::Value, std::string> file_names_ = surviving_keys(wreck_, api::roots::files);
  const std::map<tree::Value, std::string> index_names_ = surviving_indexes(wreck_);
  std::vector<std::string> losses_;
};

}  // namespace

std::vector<std::string> settle_losses(const Wreck& wreck, client::Client& client, bool give_up) {
  return Assessor(wreck, client).run(give_up);
}

}  // namespace strake::repair
