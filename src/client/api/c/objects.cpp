// Reading and writing objects, in transactions and through uploads.
#include "api/c/objects.hpp"

using namespace strake;
using namespace strake::c;

Transaction& strake_txn::update() {
  auto* found = std::get_if<Transaction>(&attempt);
  if (found == nullptr) [[unlikely]] {
    throw Misuse("this transaction is a view: use strake_update() or strake_begin()");
  }
  return *found;
}

strake_code strake_read(strake_txn* txn, strake_object_id id, strake_bytes* bytes) {
  return give(bytes, [&](Call& call) { return to_c(call.use(txn).view.read(ObjectId{id})); });
}

strake_code strake_find(strake_txn* txn, strake_object_id id, strake_bytes* bytes) {
  return give(bytes, [&](Call& call) {
    const std::optional<Bytes> found = call.use(txn).view.find(ObjectId{id});
    return found ? to_c(*found) : strake_bytes{};
  });
}

strake_code strake_read_for_update(strake_txn* txn, strake_object_id id, strake_bytes* bytes) {
  return give(bytes, [&](Call& call) {
    return to_c(call.use(txn).update().read_for_update(ObjectId{id}));
  });
}

strake_code strake_contains(strake_txn* txn, strake_object_id id, int32_t* exists) {
  return give(exists,
              [&](Call& call) { return call.use(txn).view.contains(ObjectId{id}) ? 1 : 0; });
}

strake_code strake_size(strake_txn* txn, strake_object_id id, uint64_t* size) {
  return give(size, [&](Call& call) { return call.use(txn).view.size(ObjectId{id}); });
}

strake_code strake_read_range(strake_txn* txn, strake_object_id id, uint64_t offset, void* into,
                              size_t room, size_t* copied) {
  return give(copied, [&](Call& call) {
    const auto buffer = to_span(static_cast<std::byte*>(into), room, "the buffer");
    return call.use(txn).view.read_range(ObjectId{id}, offset, buffer);
  });
}

strake_code strake_prefetch(strake_txn* txn, const strake_object_id* ids, size_t count) {
  return guarded([&](Call& call) { call.use(txn).view.prefetch(to_ids<ObjectId>(ids, count)); });
}

strake_code strake_prefetch_following(strake_txn* txn, const strake_object_id* ids, size_t count,
                                      const strake_follow* follow) {
  return guarded([&](Call& call) {
    const strake_follow given = to_options(follow);
    Follow chosen;
    if (given.depth != 0) chosen.depth = std::min<std::uint64_t>(given.depth, chosen.depth);
    if (given.bytes != 0) chosen.bytes = given.bytes;
    call.use(txn).view.prefetch(to_ids<ObjectId>(ids, count), chosen);
  });
}

strake_code strake_release(strake_txn* txn) {
  return guarded([&](Call& call) { call.use(txn).view.release(); });
}

strake_code strake_share(strake_txn* txn, char** token) {
  return give(token, [&](Call& call) { return new_text(call.use(txn).view.share()); });
}

strake_code strake_create(strake_txn* txn, strake_file_id file, strake_bytes bytes,
                          strake_object_id* id) {
  return give(id, [&](Call& call) {
    return to_c(call.use(txn).update().create(FileId{file}, to_bytes(bytes)));
  });
}

strake_code strake_create_near(strake_txn* txn, strake_object_id neighbour, strake_bytes bytes,
                               strake_object_id* id) {
  return give(id, [&](Call& call) {
    return to_c(call.use(txn).update().create_near(ObjectId{neighbour}, to_bytes(bytes)));
  });
}

strake_code strake_reserve(strake_txn* txn, strake_file_id file, size_t size,
                           strake_object_id* id) {
  return give(id,
              [&](Call& call) { return to_c(call.use(txn).update().reserve(FileId{file}, size)); });
}

strake_code strake_create_at(strake_txn* txn, strake_object_id id, strake_bytes bytes) {
  return guarded(
      [&](Call& call) { call.use(txn).update().create_at(ObjectId{id}, to_bytes(bytes)); });
}

strake_code strake_write(strake_txn* txn, strake_object_id id, strake_bytes bytes) {
  return guarded([&](Call& call) { call.use(txn).update().write(ObjectId{id}, to_bytes(bytes)); });
}

strake_code strake_patch(strake_txn* txn, strake_object_id id, uint64_t offset,
                         strake_bytes bytes) {
  return guarded(
      [&](Call& call) { call.use(txn).update().patch(ObjectId{id}, offset, to_bytes(bytes)); });
}

strake_code strake_add(strake_txn* txn, strake_object_id id, uint64_t offset, int64_t amount) {
  return guarded([&](Call& call) { call.use(txn).update().add(ObjectId{id}, offset, amount); });
}

strake_code strake_erase(strake_txn* txn, strake_object_id id) {
  return guarded([&](Call& call) { call.use(txn).update().erase(ObjectId{id}); });
}

strake_code strake_savepoint(strake_txn* txn, uint64_t* savepoint) {
  return give(savepoint, [&](Call& call) { return to_c(call.use(txn).update().savepoint()); });
}

strake_code strake_roll_back(strake_txn* txn, uint64_t savepoint) {
  return guarded([&](Call& call) { call.use(txn).update().roll_back(Savepoint{savepoint}); });
}

strake_code strake_begin_upload(strake_db* db, strake_upload** upload) {
  return give(upload, [&](Call& call) {
    strake_db& source = call.use(db);
    return open_handle(std::make_unique<strake_upload>(source.value.upload()), &source);
  });
}

strake_code strake_upload_append(strake_upload* upload, strake_bytes bytes) {
  return guarded([&](Call& call) { call.use(upload).value.append(to_bytes(bytes)); });
}

strake_code strake_upload_size(strake_upload* upload, uint64_t* size) {
  return give(size, [&](Call& call) { return call.use(upload).value.size(); });
}

strake_code strake_create_uploaded(strake_txn* txn, strake_file_id file, strake_upload* upload,
                                   strake_object_id* id) {
  return give(id, [&](Call& call) {
    return to_c(call.use(txn).update().create(FileId{file}, call.use(upload).value));
  });
}

strake_code strake_write_uploaded(strake_txn* txn, strake_object_id id, strake_upload* upload) {
  return guarded(
      [&](Call& call) { call.use(txn).update().write(ObjectId{id}, call.use(upload).value); });
}
