#include "api/c/objects.hpp"

using namespace strake;
using namespace strake::c;

namespace {

void show(const Revision& revision, strake_revision_visitor visit, void* context) {
  const strake_revision shown{.ref = {to_c(bytes_of(revision.name)), revision.id},
                              .commit = revision.commit,
                              .created_ns = to_c(revision.created),
                              .account = revision.account.c_str(),
                              .bytes = revision.bytes,
                              .own_bytes = revision.own_bytes};
  call_back(visit, &shown, context);
}

std::int32_t kind_of(const Difference& difference) {
  switch (difference.kind) {
    case Difference::Kind::created: return STRAKE_CREATED;
    case Difference::Kind::erased: return STRAKE_ERASED;
    default: return STRAKE_CHANGED;
  }
}

}  // namespace

Revision strake::c::to_revision(strake_revision_ref ref) {
  return {.name = std::string(to_key(ref.name)), .id = ref.id};
}

strake_code strake_create_revision(strake_db* db, strake_bytes name, uint32_t* id) {
  return give_if_wanted(id, [&] { return hold(db)->database.create_revision(to_key(name)).id; });
}

strake_code strake_drop_revision(strake_db* db, strake_revision_ref revision) {
  return guarded([&] { hold(db)->database.drop_revision(to_revision(revision)); });
}

strake_code strake_get_revision(strake_db* db, strake_bytes name, strake_revision_visitor visit,
                                void* context) {
  return guarded([&] {
    show(hold(db)->database.revision(to_key(name)), not_null(visit, "the callback"), context);
  });
}

strake_code strake_revisions(strake_db* db, strake_revision_visitor visit, void* context) {
  return guarded([&] {
    std::ignore = not_null(visit, "the callback");
    for (const Revision& revision : hold(db)->database.revisions()) show(revision, visit, context);
  });
}

strake_code strake_changes(strake_db* db, strake_revision_ref from, strake_revision_ref to,
                           strake_difference_visitor visit, void* context) {
  return guarded([&] {
    std::ignore = not_null(visit, "the callback");
    for (const Difference& next : hold(db)->database.changes(to_revision(from), to_revision(to))) {
      const strake_difference shown{to_c(next.object), to_c(next.file), kind_of(next)};
      call_back(visit, &shown, context);
    }
  });
}
