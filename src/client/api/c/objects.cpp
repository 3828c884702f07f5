// Reading and writing objects, in transactions and through uploads.
#include "api/c/objects.hpp"

using namespace strake;
using namespace strake::c;

// NOLINTNEXTLINE(bugprone-exception-escape): its scans are open, so closing them cannot fail.
strake_txn::~strake_txn() {
  // Each takes itself out of `scans` as it ends.
  for (const void* scan : std::exchange(scans, {})) handles::close(scan, Closer::library);
}

Transaction& strake::c::writing(strake_txn* txn) {
  auto* update = std::get_if<Transaction>(&find(txn).attempt);
  if (update == nullptr) [[unlikely]] {
    throw Misuse("this transaction is a view: use strake_update() or strake_begin()");
  }
  return *update;
}

strake_code strake_read(strake_txn* txn, strake_object_id id, strake_bytes* bytes) {
  return give(bytes, [&] { return to_c(reading(txn).read(ObjectId{id})); });
}

strake_code strake_find(strake_txn* txn, strake_object_id id, strake_bytes* bytes) {
  return give(bytes, [&] {
    const std::optional<Bytes> found = reading(txn).find(ObjectId{id});
    return found ? to_c(*found) : strake_bytes{};
  });
}

strake_code strake_read_for_update(strake_txn* txn, strake_object_id id, strake_bytes* bytes) {
  return give(bytes, [&] { return to_c(writing(txn).read_for_update(ObjectId{id})); });
}

strake_code strake_contains(strake_txn* txn, strake_object_id id, int32_t* exists) {
  return give(exists, [&] { return reading(txn).contains(ObjectId{id}) ? 1 : 0; });
}

strake_code strake_size(strake_txn* txn, strake_object_id id, uint64_t* size) {
  return give(size, [&] { return reading(txn).size(ObjectId{id}); });
}

strake_code strake_read_range(strake_txn* txn, strake_object_id id, uint64_t offset, void* into,
                              size_t room, size_t* copied) {
  return give(copied, [&] {
    const auto buffer = to_span(static_cast<std::byte*>(into), room, "the buffer");
    return reading(txn).read_range(ObjectId{id}, offset, buffer);
  });
}

strake_code strake_prefetch(strake_txn* txn, const strake_object_id* ids, size_t count) {
  return guarded([&] { reading(txn).prefetch(to_ids<ObjectId>(ids, count)); });
}

strake_code strake_prefetch_following(strake_txn* txn, const strake_object_id* ids, size_t count,
                                      const strake_follow* follow) {
  return guarded([&] {
    const strake_follow given = to_options(follow);
    Follow chosen;
    if (given.depth != 0) chosen.depth = std::min<std::uint64_t>(given.depth, chosen.depth);
    if (given.bytes != 0) chosen.bytes = given.bytes;
    reading(txn).prefetch(to_ids<ObjectId>(ids, count), chosen);
  });
}

strake_code strake_release(strake_txn* txn) {
  return guarded([&] { reading(txn).release(); });
}

strake_code strake_share(strake_txn* txn, char** token) {
  return give(token, [&] { return new_text(reading(txn).share()); });
}

strake_code strake_create(strake_txn* txn, strake_file_id file, strake_bytes bytes,
                          strake_object_id* id) {
  return give(id, [&] { return to_c(writing(txn).create(FileId{file}, to_bytes(bytes))); });
}

strake_code strake_create_near(strake_txn* txn, strake_object_id neighbour, strake_bytes bytes,
                               strake_object_id* id) {
  return give(id,
              [&] { return to_c(writing(txn).create_near(ObjectId{neighbour}, to_bytes(bytes))); });
}

strake_code strake_reserve(strake_txn* txn, strake_file_id file, size_t size,
                           strake_object_id* id) {
  return give(id, [&] { return to_c(writing(txn).reserve(FileId{file}, size)); });
}

strake_code strake_create_at(strake_txn* txn, strake_object_id id, strake_bytes bytes) {
  return guarded([&] { writing(txn).create_at(ObjectId{id}, to_bytes(bytes)); });
}

strake_code strake_write(strake_txn* txn, strake_object_id id, strake_bytes bytes) {
  return guarded([&] { writing(txn).write(ObjectId{id}, to_bytes(bytes)); });
}

strake_code strake_patch(strake_txn* txn, strake_object_id id, uint64_t offset,
                         strake_bytes bytes) {
  return guarded([&] { writing(txn).patch(ObjectId{id}, offset, to_bytes(bytes)); });
}

strake_code strake_add(strake_txn* txn, strake_object_id id, uint64_t offset, int64_t amount) {
  return guarded([&] { writing(txn).add(ObjectId{id}, offset, amount); });
}

strake_code strake_erase(strake_txn* txn, strake_object_id id) {
  return guarded([&] { writing(txn).erase(ObjectId{id}); });
}

strake_code strake_savepoint(strake_txn* txn, uint64_t* savepoint) {
  return give(savepoint, [&] { return to_c(writing(txn).savepoint()); });
}

strake_code strake_roll_back(strake_txn* txn, uint64_t savepoint) {
  return guarded([&] { writing(txn).roll_back(Savepoint{savepoint}); });
}

strake_code strake_begin_upload(strake_db* db, strake_upload** upload) {
  return give(upload, [&] { return open_handle<strake_upload>(hold(db)->database.upload()); });
}

strake_code strake_upload_append(strake_upload* upload, strake_bytes bytes) {
  return guarded([&] { hold(upload)->upload.append(to_bytes(bytes)); });
}

strake_code strake_upload_size(strake_upload* upload, uint64_t* size) {
  return give(size, [&] { return hold(upload)->upload.size(); });
}

strake_code strake_create_uploaded(strake_txn* txn, strake_file_id file, strake_upload* upload,
                                   strake_object_id* id) {
  return give(id, [&] { return to_c(writing(txn).create(FileId{file}, hold(upload)->upload)); });
}

strake_code strake_write_uploaded(strake_txn* txn, strake_object_id id, strake_upload* upload) {
  return guarded([&] { writing(txn).write(ObjectId{id}, hold(upload)->upload); });
}
