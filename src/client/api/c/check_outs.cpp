#include "api/c/objects.hpp"

using namespace strake;
using namespace strake::c;

namespace {

template <class Id>
auto numbers_of(const std::vector<Id>& ids) {
  std::vector<std::underlying_type_t<Id>> numbers(ids.size());
  std::ranges::transform(ids, numbers.begin(), [](Id id) { return to_c(id); });
  return numbers;
}

}  // namespace

strake_code strake_check_out(strake_db* db, const strake_object_id* objects, size_t object_count,
                             const strake_file_id* files, size_t file_count, const char* label) {
  return guarded([&] {
    hold(db)->database.check_out(to_ids<ObjectId>(objects, object_count),
                                 to_ids<FileId>(files, file_count), or_empty(label));
  });
}

strake_code strake_check_in(strake_db* db, const strake_object_id* objects, size_t object_count,
                            const strake_file_id* files, size_t file_count) {
  return guarded([&] {
    hold(db)->database.check_in(to_ids<ObjectId>(objects, object_count),
                                to_ids<FileId>(files, file_count));
  });
}

strake_code strake_check_outs(strake_db* db, strake_check_out_visitor visit, void* context) {
  return guarded([&] {
    std::ignore = not_null(visit, "the callback");
    for (const CheckOut& next : hold(db)->database.check_outs()) {
      const auto objects = numbers_of(next.objects);
      const auto files = numbers_of(next.files);
      const strake_check_out_info shown{
          .number = next.number,
          .account = next.account.c_str(),
          .label = next.label.c_str(),
          .since_ns = to_c(next.since),
          .objects = objects.data(),
          .object_count = objects.size(),
          .files = files.data(),
          .file_count = files.size(),
          .broken_by = next.broken_by ? next.broken_by->c_str() : nullptr};
      call_back(visit, &shown, context);
    }
  });
}

strake_code strake_break_check_out(strake_db* db, uint64_t number) {
  return guarded([&] { hold(db)->database.break_check_out(number); });
}

strake_code strake_forget_check_out(strake_db* db, uint64_t number) {
  return guarded([&] { hold(db)->database.forget_check_out(number); });
}
