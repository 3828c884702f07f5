#include "dump/loader.hpp"

#include <fmt/format.h>

#include "api/catalogue.hpp"
#include "api/index_ids.hpp"
#include "base/codec.hpp"
#include "dump/local_client.hpp"
#include "folder/folder.hpp"

namespace strake::dump {
namespace {

using fmt::underlying;

constexpr std::size_t transaction_bytes = 4 * limits::mib;
constexpr std::size_t line_overhead = 64;

template <class... Args>
void require(bool holds, fmt::format_string<Args...> otherwise, Args&&... args) {
  if (!holds) throw Malformed(fmt::format(otherwise, std::forward<Args>(args)...));
}

}  // namespace

void Loader::take(const Line& line) {
  require(stage_ != Stage::ended, "it follows the line of type \"end\"");
  require(std::holds_alternative<HeaderLine>(line) == (stage_ == Stage::header),
          "the first line, and no other, must be of type \"{}\"", HeaderLine::type);
  std::visit([this](const auto& known) { this->add(known); }, line);
  checksum_ += digest(line);
}

void Loader::finish() {
  require(stage_ == Stage::ended, "the dump stops here, with no line of type \"end\"");
  commit_all();
  database_.finish(new_credentials());
}

void Loader::commit_all() {
  if (client_) {
    attempt_.value().commit();
    client_.reset();
    database_.take_back();
  }
  plain_.commit_to(database_);
}

api::Attempt::Open& Loader::open(std::size_t bytes) {
  stage_ = Stage::contents;
  if (!client_) {
    client_ = local_client(database_);
  } else if (attempt_bytes_ >= transaction_bytes) {
    attempt_.value().commit();
  }
  if (!attempt_ || !attempt_->is_open()) {
    attempt_.emplace(client_, client::Inheritance{});
    attempt_->open().editor = tree::Editor(/*beside_others=*/false);
    attempt_bytes_ = 0;
  }
  attempt_bytes_ += bytes + line_overhead;
  return attempt_->open();
}

void Loader::add(const HeaderLine& line) {
  require(line.version == format_version, "the dump has version {}, and this program reads {}",
          line.version, format_version);
  stage_ = Stage::extents;
}

void Loader::add(const ExtentLine& line) {
  require(stage_ == Stage::extents, "extents must come before files, objects, names and indexes");
  require(line.index == extents_.size(), "extent {} must come next", extents_.size());
  const Extent extent{line.file, line.pages, line.next_serial};
  extents_.push_back(extent);
  seen_.emplace_back();
  const bool system = line.index < system_files;
  const std::uint32_t number = underlying(line.file);
  const bool drawn = !system && number >= least_drawn_origin;
  require(drawn || (number <= line.index && extents_[number].file == line.file &&
                    (!system || number == line.index)),
          "a file's number must be that of its first extent, or at least {}", least_drawn_origin);
  if (!is_system(line.file)) files_with_extents_.insert(line.file);
  const std::uint32_t least = system ? system_pages : 0;
  require(line.pages >= least && line.pages <= extent_pages, "\"pages\" must be from {} to {}",
          least, extent_pages);
  require(line.next_serial >= first_shared_serial, "\"next_serial\" must be at least {}",
          first_shared_serial);
  database_.append({line.index, extent});
}

void Loader::add(const FileLine& line) {
  const std::uint32_t number = underlying(line.file);
  require(files_with_extents_.contains(line.file), "no extent begins a file {}", number);
  require(files_.insert(line.file).second, "file {} comes twice", number);
  api::Attempt::Open& into = open(line.name.size());
  api::insert_key(into, api::roots::files, line.name, number, "file");
  api::assign_key(into, api::roots::file_ids, api::key_of(number), 0);
}

void Loader::add(const ObjectLine& line) {
  const PageId page = page_of(line.id);
  require(files_.contains(line.file), "no earlier line names file {}", underlying(line.file));
  require(issued(extents_, line.id) && extents_[extent_of(page)].file == line.file,
          "id {} lies in no extent of file {}", underlying(line.id), underlying(line.file));
  std::vector<ObjectSet>& pages = seen_[extent_of(page)];
  pages.resize(extents_[extent_of(page)].pages);
  ObjectSet& seen = pages[page % extent_pages];
  require(!seen.contains(serial_of(line.id)), "object {} comes twice", underlying(line.id));
  const bool plain = plain_.take(line.id, line.bytes, seen.empty());
  seen.add(serial_of(line.id));
  if (!plain) open(line.bytes.size()).objects.put(line.id, std::nullopt, line.bytes);
  if (plain_.bytes() >= transaction_bytes) commit_all();
  relieve_page(line);
  ++counts_.objects;
}

void Loader::relieve_page(const ObjectLine& line) {
  if (std::exchange(last_page_.id, page_of(line.id)) != page_of(line.id)) {
    last_page_.least_bytes = 0;
    last_page_.movable.clear();
  }
  const std::size_t size = line.bytes.size();
  const std::size_t least = std::min(size, api::Chunks::stub_size(size));
  last_page_.least_bytes += Page::footprint(least);
  if (least < api::Objects::stored_size(size)) last_page_.movable.push_back(line.id);
  if (last_page_.least_bytes <= limits::spilled_page) return;

  for (const ObjectId id : std::exchange(last_page_.movable, {})) {
    if (plain_.bytes() > 0) commit_all();
    api::Attempt::Open& into = open(0);
    const Object stored = into.objects.get(id);
    if (stored.kind != Kind::plain) continue;
    api::Chunks chunks(into.work);
    chunks.add_under(id);
    chunks.assign(stored.bytes);
    into.objects.put(id, stored, std::move(chunks));
  }
}

void Loader::add(const MoreLine& line) {
  if (line.offset <= api::Objects::largest_plain && plain_.bytes() > 0) commit_all();
  api::Objects& objects = open(line.bytes.size()).objects;
  require(objects.find(line.id) && objects.size(line.id) == line.offset,
          "earlier lines must give exactly {} bytes of object {}", line.offset,
          underlying(line.id));
  objects.patch(line.id, objects.get(line.id), line.offset, line.bytes);
}

void Loader::add(const NameLine& line) { bind(api::roots::names, line.name, line.id, "name"); }

void Loader::add(const IndexLine& line) {
  const auto root = static_cast<PageId>(line.index);
  require(root >= api::least_drawn_index ||
              (root >= system_pages && issued(extents_, object_id(root, 0)) &&
               extents_[extent_of(root)].file == tree_file),
          "index {} lies in no extent of file 0", root);
  require(indexes_.insert(line.index).second, "index {} comes twice", root);
  api::Attempt::Open& into = open(line.name.size());
  api::insert_key(into, api::roots::indexes, line.name, underlying(line.index), "index");
  api::make_index_at(into, line.index);
}

void Loader::add(const KeyLine& line) {
  require(indexes_.contains(line.index), "no earlier line names index {}", underlying(line.index));
  bind(api::root_of(open(0).work, line.index), line.key, line.id, "key");
}

void Loader::bind(PageId root, std::string_view key, ObjectId id, const char* noun) {
  require(id != ObjectId{}, "no object has the id 0");
  api::insert_key(open(key.size()), root, key, underlying(id), noun);
}

void Loader::add(const LostLine& line) {
  ++counts_.losses;
  if (line.id == ObjectId{}) return;
  commit_all();
  api::Objects& objects = open(0).objects;
  const auto start = objects.find(line.id);
  require(start.has_value(), "no earlier line gives object {}", underlying(line.id));
  objects.erase(line.id, start.value());
  --counts_.objects;
}

void Loader::add(const EndLine& line) {
  require(line.checksum.value_or(checksum_) == checksum_,
          "the lines before it do not match its \"checksum\": some are lost or changed. If that is "
          "on purpose, remove the checksum");
  stage_ = Stage::ended;
}

}  // namespace strake::dump
