#include "history/workload/recording.hpp"

#include <numeric>

#include <fmt/format.h>

#include "base/buffer.hpp"

namespace strake::history {

namespace {

struct Total {
  std::uint64_t mark = 0x6c61746f74206120;
  Value number = 0;
};

}  // namespace

std::vector<std::byte> total_of(Value number, std::size_t padding) {
  std::vector<std::byte> bytes(sizeof(Total) + padding);
  store(bytes.data(), Total{.number = number});
  return bytes;
}

Value value_of(std::optional<Bytes> bytes) {
  if (bytes && bytes->size() >= sizeof(Total)) {
    if (const auto total = load<Total>(bytes->data()); total.mark == Total{}.mark)
      return total.number;
  }
  return bytes ? std::hash<std::string_view>{}(text_of(*bytes)) | 1 : absent;
}

namespace {

Key key_of(ObjectId id) { return {Key::Space::object, static_cast<std::uint64_t>(id)}; }
Key key_of(FileId file) { return {Key::Space::file_size, static_cast<std::uint64_t>(file)}; }

Value value_of(std::optional<ObjectId> id) { return static_cast<Value>(id.value_or(ObjectId{})); }
Value value_of(std::optional<FileId> file) { return file ? static_cast<Value>(*file) + 1 : absent; }
Value value_of(std::optional<IndexId> index) {
  return index ? static_cast<Value>(*index) + 1 : absent;
}

// Long names, so that a few dozen of them split the tree's nodes.
std::string name_of(std::uint64_t number) {
  return fmt::format("{}/{}", number, std::string(number * 97 % 240, 'n'));
}

// Likewise, and in the order of their numbers.
std::string index_key(std::uint64_t number) {
  if (number >= first_long_key) return fmt::format("{:08}{:1000}", number, "");
  return fmt::format("{:08}{}", number, name_of(number));
}

constexpr std::string_view index_name = "keys";
constexpr Key the_index{Key::Space::index, 0};

}  // namespace

Recording::Recording(const Surroundings& world, View& view, Duration begin)
    : world_(world), view_(view), attempt_{world.machine, world.process, begin} {}

Recording::Recording(const Surroundings& world, Transaction& transaction, Duration begin)
    : Recording(world, static_cast<View&>(transaction), begin) {
  transaction_ = &transaction;
}

Recording::Recording(const Surroundings& world, View& view, const SharedView& shared)
    : Recording(world, view, Duration::min() / 2) {
  attempt_.operations = shared.reads;
}

Recording::~Recording() {
  check_held_bytes();
  attempt_.end = world_.now();
  world_.record(std::move(attempt_));
}

bool Recording::has_changed(ObjectId id) const {
  return own_.contains({Key::Space::object, key_of(id).index});
}

void Recording::try_out(const std::function<void()>& steps) {
  const Savepoint savepoint = transaction_->savepoint();
  const auto before = std::tuple(own_, growth_, added_);
  std::vector<Operation>& operations = attempt_.operations;
  const auto kept = std::ssize(operations);
  steps();
  transaction_->roll_back(savepoint);
  std::tie(own_, growth_, added_) = before;
  const auto is_change = [](const Operation& it) { return it.kind != Operation::Kind::read; };
  operations.erase(std::remove_if(operations.begin() + kept, operations.end(), is_change),
                   operations.end());
}

std::optional<Bytes> Recording::find(ObjectId id) {
  const std::optional<Bytes> bytes = view_.find(id);
  const Value value = value_of(bytes);
  saw(key_of(id), value);
  if (bytes) held_.emplace_back(*bytes, value);
  return bytes;
}

Bytes Recording::read_for_update(ObjectId id) {
  const Bytes bytes = transaction_->read_for_update(id);
  saw(key_of(id), held_.emplace_back(bytes, value_of(bytes)).second);
  return bytes;
}

void Recording::read_in_pieces(ObjectId id, std::size_t piece) {
  std::vector<std::byte> bytes(view_.size(id));
  for (std::size_t at = 0; at < bytes.size(); at += piece) {
    view_.read_range(id, at, std::span(bytes).subspan(at, std::min(piece, bytes.size() - at)));
  }
  saw(key_of(id), value_of(Bytes(bytes)));
}

void Recording::release() {
  check_held_bytes();
  view_.release();
}

std::optional<ObjectId> Recording::lookup(std::uint64_t name) {
  const std::optional<ObjectId> id = view_.lookup(name_of(name));
  saw({Key::Space::name, name}, value_of(id));
  return id;
}

void Recording::lookup_many(std::span<const std::uint64_t> names) {
  std::vector<std::string> texts(names.size());
  std::ranges::transform(names, texts.begin(), name_of);
  saw_many(Key::Space::name, names, view_.lookup_many(texts));
}

void Recording::scan_names(const std::string& prefix, std::uint64_t names, Order order) {
  std::map<std::string, std::optional<ObjectId>> found;
  for (const auto& [name, id] : view_.names(KeyRange::prefix(prefix), order)) {
    const auto [at, is_new] = found.emplace(name, id);
    const auto end = order == Order::ascending ? std::prev(found.end()) : found.begin();
    if (!is_new || at != end) complain("a scan gave a name out of order");
  }
  for (std::uint64_t number = 0; number < names; ++number) {
    const std::string name = name_of(number);
    if (name.starts_with(prefix)) saw({Key::Space::name, number}, value_of(found[name]));
  }
}

std::optional<FileId> Recording::file(std::uint64_t name) {
  const std::optional<FileId> file = view_.file(name_of(name));
  saw({Key::Space::file_name, name}, value_of(file));
  return file;
}

std::vector<ObjectId> Recording::scan(FileId file, const std::function<void()>& between) {
  std::vector<ObjectId> ids;
  for (const Entry& entry : view_.scan(file)) {
    if (!ids.empty() && entry.id <= ids.back()) complain("a scan went backwards");
    ids.push_back(entry.id);
    saw(key_of(entry.id), value_of(entry.bytes));
    between();
  }
  saw(key_of(file), ids.size() - growth_[file]);
  return ids;
}

void Recording::scan_after(FileId file, ObjectId after, std::span<const ObjectId> known) {
  std::set<ObjectId> due(known.begin(), known.end());
  due.erase(due.begin(), due.upper_bound(after));
  for (const Entry& entry : view_.scan(file, after)) {
    if (entry.id <= std::exchange(after, entry.id)) complain("a scan went backwards");
    due.erase(entry.id);
    saw(key_of(entry.id), value_of(entry.bytes));
  }
  for (const ObjectId missed : due) saw(key_of(missed), absent);
}

std::optional<FileId> Recording::create_file(std::uint64_t name) {
  try {
    const FileId made = transaction_->create_file(name_of(name));
    saw({Key::Space::file_name, name}, absent);
    set({Key::Space::file_name, name}, value_of(made));
    set(key_of(made), 0, Operation::Kind::create);
    own_.erase({Key::Space::file_size, key_of(made).index});  // `growth_` tracks its size.
    return made;
  } catch (const AlreadyExists&) {
    if (!file(name)) complain("a file's name was both taken and free");
    return std::nullopt;
  }
}

void Recording::drop_file(std::uint64_t name, FileId file) {
  for (const ObjectId id : scan(file)) set(key_of(id), absent);
  transaction_->drop_file(name_of(name));
  set({Key::Space::file_name, name}, absent);
}

void Recording::revert(std::uint64_t name, FileId file, const Revision& to,
                       const std::map<ObjectId, Value>& objects) {
  const std::optional<FileId> named = this->file(name);
  std::map<ObjectId, std::pair<Value, Value>> changes;
  if (named == file) {
    for (const ObjectId id : scan(file)) changes[id].first = value_of(find(id));
  }
  for (const auto& [id, value] : objects) changes[id].second = value;
  std::erase_if(changes, [](const auto& it) { return it.second.first == it.second.second; });
  try {
    const Reverted done = transaction_->revert(name_of(name), to);
    if (named.value_or(file) != file) complain("a revert took another file's name");
    if (done.revived + done.rewritten + done.erased != changes.size())
      complain("a revert miscounted");
  } catch (const AlreadyExists&) {
    if (named.value_or(file) == file) complain("a revert found its own name taken");
    return;
  }
  for (const auto& [id, values] : changes) set(key_of(id), values.second);
  if (!named) set({Key::Space::file_name, name}, value_of(file));
  if (!named || !changes.empty()) set(key_of(file), objects.size());
}

ObjectId Recording::create(FileId file, Bytes bytes, std::optional<ObjectId> neighbour) {
  const ObjectId id =
      neighbour ? transaction_->create_near(*neighbour, bytes) : transaction_->create(file, bytes);
  set(key_of(id), value_of(bytes), Operation::Kind::create);
  resize(file, 1);
  return id;
}

ObjectId Recording::reserve_and_create(FileId file, Bytes bytes) {
  const ObjectId id = transaction_->reserve(file, bytes.size());
  transaction_->create_at(id, bytes);
  set(key_of(id), value_of(bytes), Operation::Kind::create);
  resize(file, 1);
  return id;
}

bool Recording::revive(const Grave& grave, Bytes bytes) {
  try {
    transaction_->create_at(grave.id, bytes);
    saw(key_of(grave.id), absent);
    set(key_of(grave.id), value_of(bytes));
    resize(grave.file, 1);
    return true;
  } catch (const AlreadyExists&) {
    if (!find(grave.id)) complain("an id was both taken and free");
    return false;
  }
}

void Recording::write(ObjectId id, const Upload& upload, Bytes bytes) {
  transaction_->write(id, upload);
  set(key_of(id), value_of(bytes));
}

void Recording::write(ObjectId id, Bytes bytes) {
  transaction_->write(id, bytes);
  set(key_of(id), value_of(bytes));
}

void Recording::patch(ObjectId id, Bytes old, std::size_t offset, Bytes bytes) {
  transaction_->patch(id, offset, bytes);
  std::vector<std::byte> whole(old.begin(), old.end());
  whole.resize(std::max(old.size(), offset + bytes.size()));
  std::ranges::copy(bytes, whole.data() + offset);
  set(key_of(id), value_of(Bytes(whole)));
}

void Recording::add(ObjectId total, Value amount) {
  transaction_->add(total, offsetof(Total, number), static_cast<std::int64_t>(amount));
  const Key key = key_of(total);
  const auto own = own_.find({key.space, key.index});
  (own != own_.end() ? own->second : added_[{key.space, key.index}]) += amount;
  attempt_.operations.push_back({Operation::Kind::add, key, amount});
}

void Recording::erase(ObjectId id, FileId file) {
  transaction_->erase(id);
  set(key_of(id), absent);
  resize(file, ~Value{0});
}

bool Recording::bind(std::uint64_t name, ObjectId id) {
  try {
    transaction_->bind(name_of(name), id);
    saw({Key::Space::name, name}, absent);
    set({Key::Space::name, name}, value_of(id));
    return true;
  } catch (const AlreadyExists&) {
    if (!lookup(name)) complain("a name was both taken and free");
    return false;
  }
}

void Recording::rebind(std::uint64_t name, ObjectId id) {
  transaction_->rebind(name_of(name), id);
  set({Key::Space::name, name}, value_of(id));
}

void Recording::unbind(std::uint64_t name) {
  transaction_->unbind(name_of(name));
  set({Key::Space::name, name}, absent);
}

std::optional<IndexId> Recording::index() {
  const std::optional<IndexId> index = view_.index(index_name);
  saw(the_index, value_of(index));
  return index;
}

IndexId Recording::create_index() {
  const IndexId made = transaction_->create_index(index_name);
  set(the_index, value_of(made));
  return made;
}

void Recording::drop_index(std::uint64_t keys) {
  transaction_->drop_index(index_name);
  set(the_index, absent);
  for (std::uint64_t key = 0; key < keys; ++key) set({Key::Space::index_key, key}, absent);
}

std::optional<ObjectId> Recording::lookup(IndexId index, std::uint64_t key) {
  const std::optional<ObjectId> id = view_.lookup(index, index_key(key));
  saw({Key::Space::index_key, key}, value_of(id));
  return id;
}

void Recording::lookup_many(IndexId index, std::span<const std::uint64_t> keys) {
  std::vector<std::string> texts(keys.size());
  std::ranges::transform(keys, texts.begin(), index_key);
  saw_many(Key::Space::index_key, keys, view_.lookup_many(index, texts));
}

void Recording::scan(IndexId index, std::uint64_t from, std::uint64_t before, Order order) {
  const std::uint64_t count = before - from;
  const auto nth = [&](std::uint64_t n) {
    return Key{Key::Space::index_key, order == Order::ascending ? from + n : before - 1 - n};
  };
  std::uint64_t next = 0;
  for (const auto& [key, id] : view_.scan(index, {index_key(from), index_key(before)}, order)) {
    while (next < count && index_key(nth(next).index) != key) saw(nth(next++), absent);
    if (next == count) return complain("a scan gave a key out of order, or out of range");
    saw(nth(next++), value_of(id));
  }
  while (next < count) saw(nth(next++), absent);
}

void Recording::bind_many(IndexId index, std::uint64_t from, std::span<const ObjectId> ids) {
  std::vector<std::uint64_t> keys(ids.size());
  std::iota(keys.begin(), keys.end(), from);
  std::vector<std::string> texts(keys.size());
  std::ranges::transform(keys, texts.begin(), index_key);
  std::vector<Binding<ObjectId>> bindings(ids.size());
  for (std::size_t i = 0; i < ids.size(); ++i) bindings[i] = {texts[i], ids[i]};
  try {
    transaction_->bind_many(index, bindings);
  } catch (const AlreadyExists&) {
    // These reads also show that it bound none.
    const auto is_taken = [&](std::uint64_t key) { return lookup(index, key).has_value(); };
    if (std::ranges::count_if(keys, is_taken) == 0) complain("keys were both taken and free");
    return;
  }
  for (std::size_t i = 0; i < ids.size(); ++i) {
    saw({Key::Space::index_key, keys[i]}, absent);
    set({Key::Space::index_key, keys[i]}, value_of(ids[i]));
  }
}

void Recording::rebind(IndexId index, std::uint64_t key, ObjectId id) {
  transaction_->rebind(index, index_key(key), id);
  set({Key::Space::index_key, key}, value_of(id));
}

void Recording::unbind(IndexId index, std::uint64_t key) {
  transaction_->unbind(index, index_key(key));
  set({Key::Space::index_key, key}, absent);
}

void Recording::saw(Key key, Value value) {
  const auto own = own_.find({key.space, key.index});
  if (own == own_.end()) {
    if (const auto sum = added_.find({key.space, key.index}); sum != added_.end())
      value -= sum->second;
    attempt_.operations.push_back({Operation::Kind::read, key, value});
  } else if (own->second != value) {
    complain(
        fmt::format("it missed its own write to {}{:x}", static_cast<char>(key.space), key.index));
  }
}

void Recording::saw_many(Key::Space space, std::span<const std::uint64_t> asked,
                         const View::Found& found) {
  if (found.size() != asked.size()) return complain("a batch gave too many answers or too few");
  for (std::size_t i = 0; i < asked.size(); ++i) saw({space, asked[i]}, value_of(found[i]));
}

void Recording::set(Key key, Value value, Operation::Kind kind) {
  own_[{key.space, key.index}] = value;
  attempt_.operations.push_back({kind, key, value});
}

void Recording::resize(FileId file, Value change) {
  growth_[file] += change;
  attempt_.operations.push_back({Operation::Kind::add, key_of(file), change});
}

void Recording::check_held_bytes() {
  for (const auto& [bytes, value] : held_) {
    if (value_of(bytes) != value) complain("bytes changed after they were read");
  }
  held_.clear();
}

void Recording::complain(const std::string& text) {
  world_.record(Complaint{fmt::format("in an attempt of process {} begun at {} ns, {}",
                                      world_.process, attempt_.begin.count(), text)});
}

}  // namespace strake::history
