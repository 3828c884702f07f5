#include <strake/view.hpp>

#include "api/arguments.hpp"
#include "api/catalogue.hpp"
#include "api/file_cursor.hpp"
#include "api/index_ids.hpp"
#include "api/stream.hpp"
#include "api/token.hpp"
#include "tree/cursor.hpp"

namespace strake {
namespace {

using api::Attempt;
using api::Stream;

template <class Id>
class BindingCursor {
 public:
  BindingCursor(tree::Tree tree, KeyRange range, Order order, tree::Editor* editor)
      : items_(tree, range.from, std::move(range.before), order, editor) {}

  const Binding<Id>* next() {
    const tree::Item* item = items_.next();
    if (item == nullptr) return nullptr;
    binding_ = {item->key, static_cast<Id>(item->value)};
    return &binding_;
  }

 private:
  tree::Cursor items_;
  Binding<Id> binding_;
};

template <class Id>
Scan<Binding<Id>> scan_keys(const std::shared_ptr<Attempt>& attempt, PageId root, KeyRange range,
                            Order order) {
  using Cursor = BindingCursor<Id>;
  if (!attempt) api::moved_from("transaction");
  const tree::Tree tree(attempt->open().work, root);
  tree::Editor* editor = attempt->is_update() ? &attempt->open().editor : nullptr;
  if (editor != nullptr && editor->draft().count() > 0) {
    attempt->change(
        [&](auto& /*open*/) { editor->place(tree, {range.from, range.before.value_or("")}); });
  }
  return Scan<Binding<Id>>(std::make_unique<Stream<Binding<Id>, Cursor>>(
      attempt, std::make_shared<Cursor>(tree, std::move(range), order, editor)));
}

template <class Id>
std::optional<Id> find_id(Attempt& attempt, PageId root, std::string_view key) {
  const auto value = api::find_key(attempt.open(), root, key);
  return value ? std::optional(static_cast<Id>(*value)) : std::nullopt;
}

// With no index, they are names.
template <class Text>
std::vector<std::optional<ObjectId>> find_ids(Attempt& attempt, std::optional<IndexId> index,
                                              std::span<const Text> texts) {
  const std::vector<tree::Key> keys(texts.begin(), texts.end());
  std::ranges::for_each(keys, api::check_key);
  const PageId root = index ? api::root_of(attempt.open(), *index, keys) : api::roots::names;
  tree::Tree(attempt.open().work, root).prefetch(keys);
  std::vector<std::optional<ObjectId>> ids;
  ids.reserve(keys.size());
  for (const tree::Key key : keys) ids.push_back(find_id<ObjectId>(attempt, root, key));
  return ids;
}

}  // namespace

View::View(std::shared_ptr<Attempt> attempt) : attempt_(std::move(attempt)) {}

View::View(View&& other) noexcept = default;

View& View::operator=(View&& other) noexcept {
  View taken(std::move(other));
  attempt_.swap(taken.attempt_);
  return *this;
}

View::~View() {
  if (attempt_ && !attempt_->managed()) attempt_->end();
}

Attempt& View::attempt() const {
  if (!attempt_) [[unlikely]] {
    api::moved_from("transaction");
  }
  return *attempt_;
}

Bytes View::read(ObjectId id) & {
  Attempt::Open& open = attempt().open();
  const client::WithChunks whole(open.work.wishes());
  return open.objects.bytes(id, open.objects.get(id));
}

std::optional<Bytes> View::find(ObjectId id) & {
  Attempt::Open& open = attempt().open();
  const client::WithChunks whole(open.work.wishes());
  const auto stored = open.objects.find(id);
  return stored ? std::optional(open.objects.bytes(id, *stored)) : std::nullopt;
}

bool View::contains(ObjectId id) { return attempt().open().objects.find(id).has_value(); }

std::uint64_t View::size(ObjectId id) { return attempt().open().objects.size(id); }

std::size_t View::read_range(ObjectId id, std::uint64_t offset, std::span<std::byte> into) {
  Attempt::Open& open = attempt().open();
  const std::size_t count = open.objects.read_range(id, offset, into);
  if (!into.empty() || open.objects.size(id) == 0) open.work.note_read(id);
  return count;
}

void View::prefetch(std::span<const ObjectId> ids) { attempt().open().objects.prefetch(ids); }

void View::prefetch(std::span<const ObjectId> ids, Follow follow) {
  attempt().open().work.follow(ids, follow.depth, follow.bytes);
  prefetch(ids);
}

void View::release() { attempt().open().objects.release(); }

std::string View::share() {
  if (attempt().is_update()) throw Misuse("an update cannot be shared: share a view instead");
  return api::to_token(attempt().open().work.share());
}

std::optional<ObjectId> View::lookup(std::string_view name) {
  return find_id<ObjectId>(attempt(), api::roots::names, name);
}

View::Found View::lookup_many(std::span<const std::string_view> names) {
  return find_ids(attempt(), std::nullopt, names);
}

View::Found View::lookup_many(std::span<const std::string> names) {
  return find_ids(attempt(), std::nullopt, names);
}

std::optional<FileId> View::file(std::string_view name) {
  return find_id<FileId>(attempt(), api::roots::files, name);
}

Scan<Entry> View::scan(FileId file, ObjectId after) & {
  Attempt::Open& open = attempt().open();
  api::require_file(open, file);
  return Scan<Entry>(std::make_unique<Stream<Entry, api::FileCursor>>(
      attempt_, std::make_shared<api::FileCursor>(open.work, file, after)));
}

std::optional<IndexId> View::index(std::string_view name) {
  const auto found = find_id<IndexId>(attempt(), api::roots::indexes, name);
  if (found && attempt().is_update()) attempt().open().key_errors.note_name(*found, name);
  return found;
}

std::optional<ObjectId> View::lookup(IndexId index, std::string_view key) {
  return find_id<ObjectId>(attempt(), api::root_of(attempt().open(), index, key), key);
}

View::Found View::lookup_many(IndexId index, std::span<const std::string_view> keys) {
  return find_ids(attempt(), index, keys);
}

View::Found View::lookup_many(IndexId index, std::span<const std::string> keys) {
  return find_ids(attempt(), index, keys);
}

Scan<Binding<ObjectId>> View::scan(IndexId index, KeyRange range, Order order) & {
  const std::string first = tree::Cursor::first_key(range.from, range.before, order);
  const PageId root = api::root_of(attempt().open(), index, first, tree::Aim::scan);
  return scan_keys<ObjectId>(attempt_, root, std::move(range), order);
}

Scan<Binding<ObjectId>> View::names(KeyRange range, Order order) & {
  return scan_keys<ObjectId>(attempt_, api::roots::names, std::move(range), order);
}

Scan<Binding<FileId>> View::files(KeyRange range, Order order) & {
  return scan_keys<FileId>(attempt_, api::roots::files, std::move(range), order);
}

Scan<Binding<IndexId>> View::indexes(KeyRange range, Order order) & {
  return scan_keys<IndexId>(attempt_, api::roots::indexes, std::move(range), order);
}

}  // namespace strake
