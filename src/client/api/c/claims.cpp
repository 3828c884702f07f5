#include "api/c/objects.hpp"

using namespace strake;
using namespace strake::c;

struct strake_claim : Holder<Claim> {
  static constexpr c::Kind kind{"strake_claim"};
  using Holder::Holder;
};

strake_code strake_claim_objects(strake_db* db, const strake_object_id* ids, size_t count,
                                 const char* label, strake_claim** claim) {
  return give(claim, [&](Call& call) {
    strake_db& source = call.use(db);
    Claim granted = source.value.claim(to_ids<ObjectId>(ids, count), or_empty(label));
    return open_handle(std::make_unique<strake_claim>(std::move(granted)), &source);
  });
}

strake_code strake_claim_held(strake_claim* claim, int32_t* held) {
  return give(held, [&](Call& call) {
    if (call.use(claim).value.held()) return 1;
    if (call.gave_up()) throw Cancelled();  // It does not know.
    return 0;
  });
}

strake_code strake_claim_release(strake_claim* claim) {
  return guarded([&](Call& call) { call.use_even_if_cancelled(claim).value.release(); });
}
