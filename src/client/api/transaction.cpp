#include <strake/transaction.hpp>

#include <ranges>

#include <fmt/core.h>

#include "api/arguments.hpp"
#include "api/catalogue.hpp"
#include "api/index_ids.hpp"
#include "api/staging.hpp"
#include "engine/writing/page_scan.hpp"

namespace strake {
namespace {

using api::Objects;
using Open = api::Attempt::Open;
namespace roots = api::roots;

tree::Value value_of(ObjectId id) {
  if (id == ObjectId{}) api::no_such_object(id);
  return static_cast<tree::Value>(id);
}

ObjectId place(Open& open, FileId file, std::uint64_t size) {
  api::require_file(open, file);
  return open.work.place(file, Objects::stored_size(size));
}

ObjectId place_near(Open& open, ObjectId neighbour, std::uint64_t size) {
  // Reading the neighbour also keeps its file from being dropped meanwhile.
  if (!open.objects.find(neighbour)) {
    const auto newest_first = std::views::reverse(open.erased);
    if (std::ranges::find(newest_first, neighbour) == newest_first.end()) {
      api::no_such_object(neighbour);
    }
    api::require_file(open, open.work.file_of(page_of(neighbour)));
  }
  return open.work.place_near(neighbour, Objects::stored_size(size));
}

void erase_objects(Open& open, FileId file) {
  client::PageScan pages(open.work, file);
  while (const auto step = pages.next()) {
    const Page known = Remnant::known_part(step->page);
    for (const Object& object : known.objects()) {
      open.objects.erase(object_id(step->id, object.serial), object);
    }
    if (!step->page.whole()) {
      open.work.erase_lost(step->id, Page());
    } else if (known.count() > 0) {
      open.work.note_emptied(step->id);
    }
  }
}

// With no index, they are names.
void bind_all(Open& open, std::optional<IndexId> index,
              std::span<const Binding<ObjectId>> bindings) {
  std::vector<tree::Key> keys;
  keys.reserve(bindings.size());
  for (const auto& binding : bindings) api::check_key(keys.emplace_back(binding.key));
  const PageId root = index ? api::root_of(open, *index, keys) : roots::names;
  std::vector<tree::Item> items;
  items.reserve(bindings.size());
  for (const auto& [key, id] : bindings) items.push_back({key, value_of(id)});
  api::insert_keys(open, root, std::move(items), index ? "key" : "name");
}

}  // namespace

Transaction::Transaction(std::shared_ptr<api::Attempt> attempt) : View(std::move(attempt)) {}

TransactionId Transaction::id() const { return attempt().id(); }

Bytes Transaction::read_for_update(ObjectId id) & {
  Open& open = attempt().open();
  const client::WithChunks whole(open.work.wishes());
  return open.objects.bytes(id, open.objects.get_for_update(id));
}

FileId Transaction::create_file(std::string_view name) {
  return attempt().change([&](Open& open) {
    api::require_free(open, roots::files, name, "file");
    const FileId file = open.work.new_file();
    const auto number = static_cast<tree::Value>(file);
    api::assign_key(open, roots::files, name, number);
    api::assign_key(open, roots::file_ids, api::key_of(number), 0);
    return file;
  });
}

void Transaction::drop_file(std::string_view name) {
  attempt().change([&](Open& open) {
    const tree::Value number = api::remove_key(open, roots::files, name, "file");
    api::remove_key(open, roots::file_ids, api::key_of(number), "file");
    open.known_file.reset();
    erase_objects(open, static_cast<FileId>(number));
    open.dropped.push_back(static_cast<FileId>(number));
  });
}

ObjectId Transaction::create(FileId file, Bytes bytes) & {
  return attempt().change([&](Open& open) {
    api::check_write(bytes);
    const ObjectId id = place(open, file, bytes.size());
    open.objects.put(id, std::nullopt, bytes);
    return id;
  });
}

ObjectId Transaction::create(FileId file, const Upload& upload) & {
  return attempt().change([&](Open& open) {
    const ObjectId id = place(open, file, upload.size());
    upload.staging().publish(open, id, std::nullopt);
    return id;
  });
}

ObjectId Transaction::create_near(ObjectId neighbour, Bytes bytes) & {
  return attempt().change([&](Open& open) {
    api::check_write(bytes);
    const ObjectId id = place_near(open, neighbour, bytes.size());
    open.objects.put(id, std::nullopt, bytes);
    return id;
  });
}

ObjectId Transaction::reserve(FileId file, std::size_t size) & {
  api::check_object_size(size);
  Open& open = attempt().open();
  api::require_file(open, file);
  return open.work.reserve(file, Objects::stored_size(size));
}

void Transaction::create_at(ObjectId id, Bytes bytes) & {
  attempt().change([&](Open& open) {
    api::check_write(bytes);
    if (const auto file = open.work.take_reserved(id)) {
      api::require_file(open, *file);
    } else {
      api::require_file(open, open.work.file_of(page_of(id)));
      if (open.objects.find(id)) {
        throw AlreadyExists(fmt::format("object {} exists: write it instead", value_of(id)));
      }
      open.work.adopt(id);
    }
    open.objects.put(id, std::nullopt, bytes);
  });
}

void Transaction::write(ObjectId id, Bytes bytes) & {
  attempt().change([&](Open& open) {
    api::check_write(bytes);
    open.objects.put(id, open.objects.get(id), bytes);
  });
}

void Transaction::write(ObjectId id, const Upload& upload) & {
  attempt().change([&](Open& open) { upload.staging().publish(open, id, open.objects.get(id)); });
}

void Transaction::patch(ObjectId id, std::uint64_t offset, Bytes bytes) & {
  attempt().change([&](Open& open) {
    api::check_write(bytes);
    open.objects.patch(id, open.objects.get(id), offset, bytes);
  });
}

void Transaction::add(ObjectId id, std::uint64_t offset, std::int64_t amount) & {
  attempt().change(
      [&](Open& open) { open.objects.add(id, offset, static_cast<std::uint64_t>(amount)); });
}

void Transaction::erase(ObjectId id) & {
  attempt().change([&](Open& open) {
    open.objects.erase(id, open.objects.get(id));
    open.erased.push_back(id);
  });
}

void Transaction::bind(std::string_view name, ObjectId id) & {
  attempt().change(
      [&](Open& open) { api::insert_key(open, roots::names, name, value_of(id), "name"); });
}

void Transaction::bind_many(std::span<const Binding<ObjectId>> bindings) & {
  attempt().change([&](Open& open) { bind_all(open, std::nullopt, bindings); });
}

void Transaction::rebind(std::string_view name, ObjectId id) & {
  attempt().change([&](Open& open) { api::assign_key(open, roots::names, name, value_of(id)); });
}

void Transaction::unbind(std::string_view name) & {
  attempt().change([&](Open& open) { api::remove_key(open, roots::names, name, "name"); });
}

IndexId Transaction::create_index(std::string_view name) {
  return attempt().change([&](Open& open) {
    api::require_free(open, roots::indexes, name, "index");
    const IndexId index = api::make_index(open);
    api::assign_key(open, roots::indexes, name, static_cast<tree::Value>(index));
    return index;
  });
}

void Transaction::drop_index(std::string_view name) {
  attempt().change([&](Open& open) {
    const auto index = static_cast<IndexId>(api::remove_key(open, roots::indexes, name, "index"));
    open.key_errors.note_name(index, name);
    api::destroy_index(open, index);
  });
}

void Transaction::bind(IndexId index, std::string_view key, ObjectId id) & {
  attempt().change([&](Open& open) {
    api::insert_key(open, api::root_of(open, index, key, tree::Aim::lock), key, value_of(id),
                    "key");
  });
}

void Transaction::bind_many(IndexId index, std::span<const Binding<ObjectId>> bindings) & {
  attempt().change([&](Open& open) { bind_all(open, index, bindings); });
}

void Transaction::rebind(IndexId index, std::string_view key, ObjectId id) & {
  attempt().change([&](Open& open) {
    api::assign_key(open, api::root_of(open, index, key), key, value_of(id));
  });
}

void Transaction::unbind(IndexId index, std::string_view key) & {
  attempt().change(
      [&](Open& open) { api::remove_key(open, api::root_of(open, index, key), key, "key"); });
}

Savepoint Transaction::savepoint() { return Savepoint{attempt().savepoint()}; }

void Transaction::roll_back(Savepoint savepoint) {
  attempt().roll_back(static_cast<std::uint64_t>(savepoint));
}

CommitNumber Transaction::commit() {
  if (attempt().managed()) {
    throw Misuse("update() commits when its function returns: use begin() to commit by hand");
  }
  return attempt().commit();
}

void Transaction::abort() { attempt().abort(); }

}  // namespace strake
