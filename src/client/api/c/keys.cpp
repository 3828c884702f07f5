// Files, indexes and names.
#include "api/c/objects.hpp"

using namespace strake;
using namespace strake::c;

namespace {

std::vector<std::string_view> to_keys(const strake_bytes* first, std::size_t count) {
  const auto given = to_span(first, count, "the array of keys");
  std::vector<std::string_view> keys(count);
  std::ranges::transform(given, keys.begin(), to_key);
  return keys;
}

// In these two, `index` is an IndexId, or nothing for names.
strake_code lookup_keys(strake_txn* txn, const strake_bytes* keys, std::size_t count,
                        strake_object_id* ids, auto... index) {
  return guarded([&](Call& call) {
    const auto results = to_span(ids, count, "the array of ids");
    std::ranges::fill(results, 0);
    const View::Found found = call.use(txn).view.lookup_many(index..., to_keys(keys, count));
    std::ranges::transform(found, results.begin(), [](const auto& id) { return to_c(id); });
  });
}

strake_code bind_keys(strake_txn* txn, const strake_bytes* keys, std::size_t count,
                      const strake_object_id* ids, auto... index) {
  return guarded([&](Call& call) {
    std::vector<Binding<ObjectId>> bindings;
    std::ranges::transform(
        to_keys(keys, count), to_ids<ObjectId>(ids, count), std::back_inserter(bindings),
        [](std::string_view key, ObjectId id) { return Binding<ObjectId>{key, id}; });
    call.use(txn).update().bind_many(index..., bindings);
  });
}

}  // namespace

strake_code strake_file(strake_txn* txn, strake_bytes name, strake_file_id* file) {
  return give(file, [&](Call& call) { return to_c(call.use(txn).view.file(to_key(name))); });
}

strake_code strake_create_file(strake_txn* txn, strake_bytes name, strake_file_id* file) {
  return give(file,
              [&](Call& call) { return to_c(call.use(txn).update().create_file(to_key(name))); });
}

strake_code strake_drop_file(strake_txn* txn, strake_bytes name) {
  return guarded([&](Call& call) { call.use(txn).update().drop_file(to_key(name)); });
}

strake_code strake_index(strake_txn* txn, strake_bytes name, strake_index_id* index) {
  return give(index, [&](Call& call) { return to_c(call.use(txn).view.index(to_key(name))); });
}

strake_code strake_create_index(strake_txn* txn, strake_bytes name, strake_index_id* index) {
  return give(index,
              [&](Call& call) { return to_c(call.use(txn).update().create_index(to_key(name))); });
}

strake_code strake_drop_index(strake_txn* txn, strake_bytes name) {
  return guarded([&](Call& call) { call.use(txn).update().drop_index(to_key(name)); });
}

strake_code strake_lookup(strake_txn* txn, strake_bytes name, strake_object_id* id) {
  return give(id, [&](Call& call) { return to_c(call.use(txn).view.lookup(to_key(name))); });
}

strake_code strake_bind(strake_txn* txn, strake_bytes name, strake_object_id id) {
  return guarded([&](Call& call) { call.use(txn).update().bind(to_key(name), ObjectId{id}); });
}

strake_code strake_rebind(strake_txn* txn, strake_bytes name, strake_object_id id) {
  return guarded([&](Call& call) { call.use(txn).update().rebind(to_key(name), ObjectId{id}); });
}

strake_code strake_unbind(strake_txn* txn, strake_bytes name) {
  return guarded([&](Call& call) { call.use(txn).update().unbind(to_key(name)); });
}

strake_code strake_lookup_many(strake_txn* txn, const strake_bytes* names, size_t count,
                               strake_object_id* ids) {
  return lookup_keys(txn, names, count, ids);
}

strake_code strake_bind_many(strake_txn* txn, const strake_bytes* names, size_t count,
                             const strake_object_id* ids) {
  return bind_keys(txn, names, count, ids);
}

strake_code strake_index_lookup(strake_txn* txn, strake_index_id index, strake_bytes key,
                                strake_object_id* id) {
  return give(
      id, [&](Call& call) { return to_c(call.use(txn).view.lookup(IndexId{index}, to_key(key))); });
}

strake_code strake_index_bind(strake_txn* txn, strake_index_id index, strake_bytes key,
                              strake_object_id id) {
  return guarded(
      [&](Call& call) { call.use(txn).update().bind(IndexId{index}, to_key(key), ObjectId{id}); });
}

strake_code strake_index_rebind(strake_txn* txn, strake_index_id index, strake_bytes key,
                                strake_object_id id) {
  return guarded([&](Call& call) {
    call.use(txn).update().rebind(IndexId{index}, to_key(key), ObjectId{id});
  });
}

strake_code strake_index_unbind(strake_txn* txn, strake_index_id index, strake_bytes key) {
  return guarded([&](Call& call) { call.use(txn).update().unbind(IndexId{index}, to_key(key)); });
}

strake_code strake_index_lookup_many(strake_txn* txn, strake_index_id index,
                                     const strake_bytes* keys, size_t count,
                                     strake_object_id* ids) {
  return lookup_keys(txn, keys, count, ids, IndexId{index});
}

strake_code strake_index_bind_many(strake_txn* txn, strake_index_id index, const strake_bytes* keys,
                                   size_t count, const strake_object_id* ids) {
  return bind_keys(txn, keys, count, ids, IndexId{index});
}
