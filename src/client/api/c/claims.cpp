#include "api/c/objects.hpp"

using namespace strake;
using namespace strake::c;

struct strake_claim {
  static constexpr c::Kind kind{"strake_claim"};
  Claim claim;
};

strake_code strake_claim_objects(strake_db* db, const strake_object_id* ids, size_t count,
                                 const char* label, strake_claim** claim) {
  return give(claim, [&] {
    return open_handle<strake_claim>(
        hold(db)->database.claim(to_ids<ObjectId>(ids, count), or_empty(label)));
  });
}

strake_code strake_claim_held(strake_claim* claim, int32_t* held) {
  return give(held, [&] { return hold(claim)->claim.held() ? 1 : 0; });
}
