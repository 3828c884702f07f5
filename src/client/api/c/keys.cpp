// Files, indexes and names.
#include "api/c/objects.hpp"

using namespace strake;
using namespace strake::c;

namespace {

// In these two, `index` is an IndexId, or nothing for names.
strake_code lookup_keys(strake_txn* txn, const strake_bytes* keys, std::size_t count,
                        strake_object_id* ids, auto... index) {
  return guarded([&] {
    const auto results = to_span(ids, count, "the array of ids");
    std::ranges::fill(results, 0);
    const View::Found found = reading(txn).lookup_many(index..., to_keys(keys, count));
    std::ranges::transform(found, results.begin(), [](const auto& id) { return to_c(id); });
  });
}

strake_code bind_keys(strake_txn* txn, const strake_bytes* keys, std::size_t count,
                      const strake_object_id* ids, auto... index) {
  return guarded([&] {
    std::vector<Binding<ObjectId>> bindings;
    std::ranges::transform(
        to_keys(keys, count), to_ids<ObjectId>(ids, count), std::back_inserter(bindings),
        [](std::string_view key, ObjectId id) { return Binding<ObjectId>{key, id}; });
    writing(txn).bind_many(index..., bindings);
  });
}

}  // namespace

strake_code strake_file(strake_txn* txn, strake_bytes name, strake_file_id* file) {
  return give(file, [&] { return to_c(reading(txn).file(to_key(name))); });
}

strake_code strake_create_file(strake_txn* txn, strake_bytes name, strake_file_id* file) {
  return give(file, [&] { return to_c(writing(txn).create_file(to_key(name))); });
}

strake_code strake_drop_file(strake_txn* txn, strake_bytes name) {
  return guarded([&] { writing(txn).drop_file(to_key(name)); });
}

strake_code strake_index(strake_txn* txn, strake_bytes name, strake_index_id* index) {
  return give(index, [&] { return to_c(reading(txn).index(to_key(name))); });
}

strake_code strake_create_index(strake_txn* txn, strake_bytes name, strake_index_id* index) {
  return give(index, [&] { return to_c(writing(txn).create_index(to_key(name))); });
}

strake_code strake_drop_index(strake_txn* txn, strake_bytes name) {
  return guarded([&] { writing(txn).drop_index(to_key(name)); });
}

strake_code strake_lookup(strake_txn* txn, strake_bytes name, strake_object_id* id) {
  return give(id, [&] { return to_c(reading(txn).lookup(to_key(name))); });
}

strake_code strake_bind(strake_txn* txn, strake_bytes name, strake_object_id id) {
  return guarded([&] { writing(txn).bind(to_key(name), ObjectId{id}); });
}

strake_code strake_rebind(strake_txn* txn, strake_bytes name, strake_object_id id) {
  return guarded([&] { writing(txn).rebind(to_key(name), ObjectId{id}); });
}

strake_code strake_unbind(strake_txn* txn, strake_bytes name) {
  return guarded([&] { writing(txn).unbind(to_key(name)); });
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
  return give(id, [&] { return to_c(reading(txn).lookup(IndexId{index}, to_key(key))); });
}

strake_code strake_index_bind(strake_txn* txn, strake_index_id index, strake_bytes key,
                              strake_object_id id) {
  return guarded([&] { writing(txn).bind(IndexId{index}, to_key(key), ObjectId{id}); });
}

strake_code strake_index_rebind(strake_txn* txn, strake_index_id index, strake_bytes key,
                                strake_object_id id) {
  return guarded([&] { writing(txn).rebind(IndexId{index}, to_key(key), ObjectId{id}); });
}

strake_code strake_index_unbind(strake_txn* txn, strake_index_id index, strake_bytes key) {
  return guarded([&] { writing(txn).unbind(IndexId{index}, to_key(key)); });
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
