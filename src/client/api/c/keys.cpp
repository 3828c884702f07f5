// Files, indexes and names.
#include "api/c/objects.hpp"

using namespace strake;
using namespace strake::c;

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
