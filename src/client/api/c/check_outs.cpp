#include "api/c/objects.hpp"

using namespace strake;
using namespace strake::c;

struct strake_check_out_list : Holder<std::vector<CheckOut>> {
  static constexpr c::Kind kind{"strake_check_out_list"};
  using Holder::Holder;

  std::size_t given = 0;
  // The last that was given, and what it points to.
  strake_check_out_info info{};
  std::vector<strake_object_id> objects;
  std::vector<strake_file_id> files;
  std::vector<strake_bytes> file_names;
};

strake_code strake_check_out(strake_db* db, const strake_object_id* objects, size_t object_count,
                             const strake_file_id* files, size_t file_count, const char* label,
                             uint64_t* number) {
  return give(number, [&](Call& call) {
    return call.use(db).value.check_out(to_ids<ObjectId>(objects, object_count),
                                        to_ids<FileId>(files, file_count), or_empty(label));
  });
}

strake_code strake_check_in(strake_db* db, uint64_t number) {
  return guarded([&](Call& call) { call.use(db).value.check_in(number); });
}

strake_code strake_require_check_out(strake_txn* txn, uint64_t number) {
  return guarded([&](Call& call) { call.use(txn).update().require_check_out(number); });
}

strake_code strake_break_check_out(strake_db* db, uint64_t number) {
  return guarded([&](Call& call) { call.use(db).value.break_check_out(number); });
}

strake_code strake_forget_check_out(strake_db* db, uint64_t number) {
  return guarded([&](Call& call) { call.use(db).value.forget_check_out(number); });
}

strake_code strake_check_outs(strake_db* db, strake_check_out_list** list) {
  return give(list, [&](Call& call) {
    strake_db& source = call.use(db);
    return open_handle(std::make_unique<strake_check_out_list>(source.value.check_outs()), &source);
  });
}

strake_code strake_check_outs_next(strake_check_out_list* list,
                                   const strake_check_out_info** info) {
  return give(info, [&](Call& call) -> const strake_check_out_info* {
    strake_check_out_list& open = call.use(list);
    if (open.given == open.value.size()) return nullptr;
    CheckOut& next = open.value[open.given];
    escape_nuls(next.label);
    open.objects.clear();
    open.files.clear();
    open.file_names.clear();
    for (const ObjectId id : next.objects) open.objects.push_back(to_c(id));
    for (const auto& [id, name] : next.files) {
      open.files.push_back(to_c(id));
      open.file_names.push_back({name.data(), name.size()});
    }
    open.info = {.number = next.number,
                 .account = next.account.c_str(),
                 .label = next.label.c_str(),
                 .since_ns = std::chrono::nanoseconds(next.since.time_since_epoch()).count(),
                 .objects = open.objects.data(),
                 .object_count = open.objects.size(),
                 .files = open.files.data(),
                 .file_names = open.file_names.data(),
                 .file_count = open.files.size(),
                 .broken_by = next.broken_by ? next.broken_by->c_str() : nullptr};
    ++open.given;
    return &open.info;
  });
}
