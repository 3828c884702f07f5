#include "api/c/objects.hpp"

using namespace strake;
using namespace strake::c;

struct strake_revision_list : Holder<std::vector<RevisionInfo>> {
  static constexpr c::Kind kind{"strake_revision_list"};
  using Holder::Holder;

  std::size_t given = 0;
  strake_revision_info info{};  // The last of those.
};

Revision c::to_revision(const strake_revision* given) {
  return {std::string(to_key(not_null(given, "the revision")->name)), given->id};
}

strake_code strake_create_revision(strake_db* db, strake_bytes name, uint32_t* id) {
  return give_if_wanted(
      id, [&](Call& call) { return call.use(db).value.create_revision(to_key(name)).id; });
}

strake_code strake_create_expiring_revision(strake_db* db, strake_bytes name,
                                            uint64_t expires_after_ms, uint32_t* id) {
  return give_if_wanted(id, [&](Call& call) {
    return call.use(db).value.create_revision(to_key(name), to_milliseconds(expires_after_ms)).id;
  });
}

strake_code strake_drop_revision(strake_db* db, const strake_revision* revision) {
  return guarded([&](Call& call) { call.use(db).value.drop_revision(to_revision(revision)); });
}

strake_code strake_revisions(strake_db* db, strake_revision_list** list) {
  return give(list, [&](Call& call) {
    strake_db& source = call.use(db);
    return open_handle(std::make_unique<strake_revision_list>(source.value.revisions()), &source);
  });
}

strake_code strake_revisions_next(strake_revision_list* list, const strake_revision_info** info) {
  return give(info, [&](Call& call) -> const strake_revision_info* {
    strake_revision_list& open = call.use(list);
    if (open.given == open.value.size()) return nullptr;
    const RevisionInfo& next = open.value[open.given++];
    open.info = {.revision = {to_c(bytes_of(next.revision.name)), next.revision.id},
                 .commit = next.commit,
                 .created_ns = std::chrono::nanoseconds(next.created.time_since_epoch()).count(),
                 .account = next.account.c_str(),
                 .bytes = next.bytes,
                 .own_bytes = next.own_bytes};
    return &open.info;
  });
}

strake_code strake_revert(strake_txn* txn, strake_bytes file, const strake_revision* to,
                          const strake_object_id* part_after, strake_reverted* done) {
  // It may point into `done`, which is cleared first.
  const auto after = part_after != nullptr ? std::optional(ObjectId{*part_after}) : std::nullopt;
  return give_if_wanted(done, [&](Call& call) {
    const Reverted it = call.use(txn).update().revert(to_key(file), to_revision(to), after);
    return strake_reverted{it.revived, it.rewritten, it.erased, to_c(it.stopped_after)};
  });
}
