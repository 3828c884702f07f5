#include "history/workload/steps.hpp"

#include "base/codec.hpp"

namespace strake::history {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t layout_name = 1'000'000;
constexpr std::uint64_t spare_file_names = 4;
constexpr std::uint64_t shelf_name = 1000;
constexpr std::size_t shelf_objects = 4;

// Begins every object but a tiny fixture.
struct Header {
  std::uint64_t nonce;
  FileId file;
  Process writer;
};

}  // namespace

void Steps::populate(Recording& txn) {
  layout_ = {};
  for (std::uint32_t name = 0; name <= shape_.files; ++name) {
    layout_.files.push_back(txn.create_file(name).value());
  }
  const FileId own_file = layout_.files.back();
  layout_.files.pop_back();
  for (std::uint32_t i = 0; i < shape_.fixtures; ++i) {
    const FileId file = layout_.files[i * shape_.files / shape_.fixtures];
    layout_.fixtures.push_back({txn.create(file, fresh_bytes(file)), file});
    if (shape_.totals == 0 || i % 30 >= 2) continue;
    layout_.totals.push_back({txn.create(file, total_of(dice_.next(), 0)), file});
    if (i == 0) layout_.fickle = {txn.create(file, total_of(dice_.next(), 0)), file};
  }
  if (shape_.shelf > 0) {
    const FileId file = txn.create_file(shelf_name).value();
    while (layout_.shelf.size() < shelf_objects) {
      layout_.shelf.push_back({txn.create(file, fresh_bytes(file)), file});
    }
  }
  txn.bind(layout_name, txn.create(own_file, encode(layout_).bytes()));
}

void Steps::load_layout(Recording& txn) {
  const std::optional<ObjectId> id = txn.lookup(layout_name);
  const std::optional<Bytes> bytes = id ? txn.find(*id) : std::nullopt;
  if (!bytes) throw NotFound("the workload's layout is missing", id.value_or(ObjectId{}));
  layout_ = decode<Layout>(*bytes);
}

void Steps::read_everything(Recording& txn) {
  for (const FileId file : layout_.files) txn.scan(file);
  for (const Layout::Fixture& fixture : layout_.fixtures) txn.find(fixture.id);
  for (std::uint64_t name = 0; name < shape_.names; ++name) txn.lookup(name);
  for (std::uint64_t name = 0; name <= shape_.files + spare_file_names; ++name) {
    const std::optional<FileId> file = txn.file(name);
    if (file && name > shape_.files) txn.scan(*file);
  }
  if (const auto index = txn.index()) txn.scan(*index, 0, keys(), any_order());
}

void Steps::any(Recording& txn) {
  const bool writing = txn.updating() && dice_.percent(50);
  if (dice_.percent(30)) world_.sleep(dice_.scale(10us, 5ms));
  if (dice_.percent(3)) txn.release();

  if (writing && dice_.percent(3)) {
    return txn.try_out([&] {
      change_named(txn);
      if (dice_.percent(30)) change_index(txn);
      if (shape_.totals > 0) use_total(txn);
      rewrite(txn, any_fixture());
    });
  }
  if (dice_.percent(shape_.thoughts)) return think();
  if (shape_.totals > 0 && dice_.percent(shape_.totals)) return use_total(txn);
  if (shape_.long_keys > 0 && dice_.percent(80)) return use_long_keys(txn, writing);
  if (dice_.percent(shape_.scans)) return scan(txn);
  if (dice_.percent(shape_.indexed)) return writing ? change_index(txn) : read_index(txn);
  if (dice_.percent(shape_.named)) return writing ? change_named(txn) : read_named(txn);
  return writing ? rewrite(txn, any_fixture()) : read_fixtures(txn);
}

void Steps::think() {
  world_.sleep(dice_.scale(shape_.longest_thought / 50, shape_.longest_thought));
}

const Layout::Fixture& Steps::any_fixture() {
  // A third of the choices fall on a few hot objects, and a third on this process's own.
  const std::uint64_t choices[] = {dice_.below(3) * 7, world_.process * 11 + dice_.below(4),
                                   dice_.next()};
  return layout_.fixtures[dice_.pick(choices) % layout_.fixtures.size()];
}

std::optional<Process> Steps::writer_of(Bytes object) {
  if (object.size() < sizeof(Header)) return std::nullopt;
  return load<Header>(object.data()).writer;
}

void Steps::read_fixtures(Recording& txn) {
  std::vector<ObjectId> ids(dice_.scale(1, 8));
  std::ranges::generate(ids, [&] { return any_fixture().id; });
  if (dice_.percent(20)) {
    if (const auto rumoured = grapevine_.objects.hear(dice_)) ids.push_back(*rumoured);
  }
  if (dice_.percent(25)) txn.prefetch(ids);
  if (dice_.percent(15)) {
    txn.prefetch(std::span(ids).first(1), {.depth = static_cast<std::uint32_t>(dice_.below(4)),
                                           .bytes = dice_.scale(100, 100'000)});
  }
  if (dice_.percent(10)) txn.read_in_pieces(ids[0], dice_.scale(1000, 100'000));
  for (const ObjectId id : ids) txn.find(id);
}

void Steps::rewrite(Recording& txn, const Layout::Fixture& fixture) {
  if (dice_.percent(20)) {
    std::vector<std::byte> bytes = fresh_bytes(fixture.file);
    if (dice_.percent(10)) bytes.resize(dice_.below(sizeof(Header)));
    return txn.write(fixture.id, bytes);
  }
  const std::optional<Bytes> old =
      dice_.percent(25) ? txn.read_for_update(fixture.id) : txn.find(fixture.id);
  txn.write(fixture.id, changed(old.value_or(Bytes{}), fixture.file));
}

// A rewrite may make it a large object, which an add reaches in another way.
void Steps::use_total(Recording& txn) {
  const ObjectId total = dice_.pick(layout_.totals).id;
  if (!txn.updating() || dice_.percent(20)) {
    txn.find(total);
  } else if (dice_.percent(90)) {
    txn.add(total, dice_.next());
  } else {
    txn.write(total, total_of(dice_.next(), dice_.percent(30) ? 3000 : 0));
  }
}

void Steps::read_named(Recording& txn) {
  if (dice_.percent(10)) {
    use_spare_file(txn);
  } else if (dice_.percent(shape_.scans * 2)) {
    txn.scan_names(dice_.percent(30) ? "" : std::to_string(dice_.below(10)), shape_.names,
                   any_order());
  } else if (dice_.percent(15)) {
    txn.lookup_many(some_below(shape_.names));
  } else if (const auto id = txn.lookup(dice_.below(shape_.names))) {
    txn.find(*id);
    grapevine_.objects.tell(*id);
  }
}

void Steps::change_named(Recording& txn) {
  const std::uint64_t name = dice_.below(shape_.names);
  const std::optional<ObjectId> id = txn.lookup(name);
  if (!id) return add_named(txn, name, false);
  const std::optional<Bytes> old = txn.find(*id);
  if (!old || !writer_of(*old)) throw NotFound("a named object is missing or damaged", *id);
  const FileId file = load<Header>(old->data()).file;
  if (dice_.percent(30)) return txn.write(*id, changed(*old, file));
  if (old->size() < shape_.large_object && dice_.percent(20)) {
    return txn.patch(*id, *old, dice_.between(sizeof(Header), old->size()), fresh_bytes(file));
  }
  if (!txn.has_changed(*id)) grapevine_.graves.tell({*id, file});
  txn.erase(*id, file);
  return dice_.percent(50) ? txn.unbind(name) : add_named(txn, name, true);
}

void Steps::add_named(Recording& txn, std::uint64_t name, bool taken) {
  const ObjectId id = new_object(txn);
  grapevine_.objects.tell(id);
  if ((taken && dice_.percent(50)) || !txn.bind(name, id)) txn.rebind(name, id);
}

ObjectId Steps::new_object(Recording& txn) {
  if (const auto grave = grapevine_.graves.hear(dice_); grave && dice_.percent(30)) {
    if (txn.revive(*grave, fresh_bytes(grave->file))) return grave->id;
  }
  const Layout::Fixture& near = any_fixture();
  const std::vector<std::byte> bytes = fresh_bytes(near.file);
  if (dice_.percent(20)) return txn.reserve_and_create(near.file, bytes);
  return txn.create(near.file, bytes, dice_.percent(50) ? std::optional(near.id) : std::nullopt);
}

std::uint64_t Steps::any_spare_name() { return shape_.files + 1 + dice_.below(spare_file_names); }

void Steps::use_spare_file(Recording& txn) {
  const std::uint64_t name = any_spare_name();
  if (txn.updating() && dice_.percent(30)) txn.create_file(name);
  const std::optional<FileId> file = txn.file(name);
  if (!file) return;
  if (!txn.updating() || dice_.percent(25)) {
    txn.scan(*file);
  } else if (dice_.percent(30)) {
    txn.drop_file(name, *file);
  } else {
    grapevine_.objects.tell(txn.create(*file, fresh_bytes(*file)));
  }
}

void Steps::read_index(Recording& txn) {
  const std::optional<IndexId> index = txn.index();
  if (!index) return;
  const std::uint64_t key = dice_.below(keys());
  if (dice_.percent(20)) {
    txn.lookup_many(*index, some_below(keys()));
  } else if (dice_.percent(50)) {
    txn.lookup(*index, key);
  } else {
    txn.scan(*index, key, key + dice_.scale(1, keys() - key), any_order());
  }
}

// Fills or empties a run of keys, so that leaves split and merge.
void Steps::change_index(Recording& txn) {
  const std::optional<IndexId> found = txn.index();
  const IndexId index = found ? *found : txn.create_index();
  if (dice_.percent(2)) return txn.drop_index(keys());
  const std::uint64_t from = dice_.below(keys());
  const std::uint64_t before = from + dice_.scale(1, keys() - from);
  if (dice_.percent(20)) {
    std::vector<ObjectId> ids(before - from);
    std::ranges::generate(ids, [&] { return ObjectId{dice_.next() | 1}; });
    return txn.bind_many(index, from, ids);
  }
  const bool filling = dice_.percent(60);
  for (std::uint64_t key = from; key < before; ++key) {
    if (filling) {
      txn.rebind(index, key, ObjectId{dice_.next() | 1});
    } else if (txn.lookup(index, key)) {
      txn.unbind(index, key);
    }
  }
}

// A run has only the process's own keys, so it splits and merges others' leaves and conflicts with
// none of them. What they do conflict over is the few keys between those.
void Steps::use_long_keys(Recording& txn, bool writing) {
  constexpr std::uint64_t owners = 4;
  constexpr std::uint64_t contested = 6;
  std::optional<IndexId> index = txn.index();
  if (!index && !writing) return;
  if (!index) index = txn.create_index();
  if (writing && dice_.percent(1)) return txn.drop_index(keys());
  const std::uint64_t places = shape_.long_keys / (owners + 1);
  const auto key_at = [](std::uint64_t place, std::uint64_t owner) {
    return first_long_key + (place * (owners + 1)) + owner;
  };
  const auto change = [&](std::uint64_t key, bool filling) {
    if (filling) {
      txn.rebind(*index, key, ObjectId{dice_.next() | 1});
    } else if (txn.lookup(*index, key)) {
      txn.unbind(*index, key);
    }
  };
  const std::uint64_t place = dice_.below(contested) * places / contested;
  const std::uint64_t key = key_at(place, owners);
  if (dice_.percent(5)) return txn.scan(*index, key, key + owners, any_order());
  if (!writing || dice_.percent(50)) {
    const bool absent = !txn.lookup(*index, key);
    if (writing) change(key, absent);
    return;
  }
  const bool is_new = std::exchange(filled_, index) != index;  // So it may still be one leaf.
  const std::uint64_t count = dice_.percent(is_new ? 50 : 3) ? places : dice_.scale(1, 16);
  const auto run = [&, filling = is_new || dice_.percent(60)] {
    for (std::uint64_t i = 0; i < count; ++i) {
      change(key_at((place + places - (count / 2) + i) % places, world_.process % owners), filling);
    }
  };
  dice_.percent(10) ? txn.try_out(run) : run();
}

// Some may come twice.
std::vector<std::uint64_t> Steps::some_below(std::uint64_t bound) {
  std::vector<std::uint64_t> some(dice_.scale(1, 20));
  std::ranges::generate(some, [&] { return dice_.below(bound); });
  return some;
}

void Steps::scan_from_the_middle(Recording& txn) {
  const auto [after, file] = any_fixture();
  std::vector<ObjectId> known;
  for (const Layout::Fixture& fixture : layout_.fixtures) {
    if (fixture.file == file) known.push_back(fixture.id);
  }
  txn.scan_after(file, after, known);
}

void Steps::scan(Recording& txn) {
  if (dice_.percent(20)) return scan_from_the_middle(txn);
  const bool slowly = dice_.percent(30);
  txn.scan(dice_.pick(layout_.files), [&] {
    if (slowly) world_.sleep(dice_.scale(10us, 10ms));
  });
}

std::vector<std::byte> Steps::fresh_bytes(FileId file) {
  return fresh_bytes(file, dice_.percent(shape_.large)
                               ? dice_.scale(shape_.small_object, shape_.large_object)
                               : dice_.between(sizeof(Header), shape_.small_object));
}

std::vector<std::byte> Steps::fresh_bytes(FileId file, std::size_t size) {
  std::vector<std::byte> bytes(size);
  std::uint64_t word = dice_.next();
  store(bytes.data(), Header{word, file, world_.process});
  for (std::size_t at = sizeof(Header); at + sizeof word <= bytes.size(); at += sizeof word) {
    // The first few words may be references, for the server to follow.
    const bool refers = at < 2 * sizeof(Header) && !layout_.fixtures.empty() && dice_.percent(50);
    word += 0x9e3779b97f4a7c15;
    store(&bytes[at], refers ? any_fixture().id : ObjectId{word});
  }
  return bytes;
}

// Either new bytes, or a change small enough to be logged as a patch.
std::vector<std::byte> Steps::changed(Bytes old, FileId file) {
  if (old.size() < sizeof(Header) || dice_.percent(50)) return fresh_bytes(file);
  std::vector<std::byte> bytes(old.begin(), old.end());
  if (dice_.percent(50)) bytes[dice_.below(bytes.size())] ^= std::byte{1};
  store(bytes.data(), Header{dice_.next(), file, world_.process});
  return bytes;
}

}  // namespace strake::history
