#include "history/workload/recording.hpp"

#include <fmt/format.h>

namespace strake::history {
namespace {

Key key_of(ObjectId id) { return {Key::Space::object, static_cast<std::uint64_t>(id)}; }
Key key_of(FileId file) { return {Key::Space::file_size, static_cast<std::uint64_t>(file)}; }

Value value_of(std::optional<Bytes> bytes) {
  return bytes ? std::hash<std::string_view>{}(text_of(*bytes)) | 1 : absent;
}
Value value_of(std::optional<ObjectId> id) { return static_cast<Value>(id.value_or(ObjectId{})); }
Value value_of(std::optional<FileId> file) { return file ? static_cast<Value>(*file) + 1 : absent; }

// Long names, so that a few dozen of them split the tree's nodes.
std::string name_of(std::uint64_t number) {
  return fmt::format("{}/{}", number, std::string(number * 97 % 240, 'n'));
}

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

void Recording::try_out(const std::function<void()>& steps) {
  const Savepoint savepoint = transaction_->savepoint();
  const auto before = std::pair(own_, growth_);
  std::vector<Operation>& operations = attempt_.operations;
  const auto kept = std::ssize(operations);
  steps();
  transaction_->roll_back(savepoint);
  std::tie(own_, growth_) = before;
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

void Recording::scan_names(const std::string& prefix, std::uint64_t names) {
  std::map<std::string, std::optional<ObjectId>> found;
  for (const auto& [name, id] : view_.names(KeyRange::prefix(prefix)))
    found[std::string(name)] = id;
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

void Recording::scan(FileId file, const std::function<void()>& between) {
  Value count = 0;
  ObjectId last{};
  for (const Entry& entry : view_.scan(file)) {
    if (entry.id <= last) complain("a scan went backwards");
    last = entry.id;
    ++count;
    saw(key_of(entry.id), value_of(entry.bytes));
    between();
  }
  saw(key_of(file), count - growth_[file]);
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

ObjectId Recording::create(FileId file, Bytes bytes, std::optional<ObjectId> neighbour) {
  const ObjectId id =
      neighbour ? transaction_->create_near(*neighbour, bytes) : transaction_->create(file, bytes);
  set(key_of(id), value_of(bytes), Operation::Kind::create);
  resize(file, 1);
  return id;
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

void Recording::saw(Key key, Value value) {
  const auto own = own_.find({key.space, key.index});
  if (own == own_.end()) {
    attempt_.operations.push_back({Operation::Kind::read, key, value});
  } else if (own->second != value) {
    complain(
        fmt::format("it missed its own write to {}{:x}", static_cast<char>(key.space), key.index));
  }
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
