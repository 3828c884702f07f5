// Programs have these sizes compiled in. If one changes after a release, raise SOVERSION in
// cmake/ClientLibrary.cmake, or those programs will load a library that overruns their objects.
#include <strake/strake.hpp>

#if defined(__x86_64__) && defined(__GLIBCXX__) && !defined(_GLIBCXX_DEBUG)
namespace strake {

static_assert(std::string_view(STRAKE_SOVERSION) == "0.5", "the sizes below are those of 0.5");

static_assert(sizeof(Author) == 80);
static_assert(sizeof(Change) == 16);
static_assert(sizeof(CheckOut) == 168);
static_assert(sizeof(Claim) == 24);
static_assert(sizeof(ClaimLost) == 24);
static_assert(sizeof(Claimed) == 56);
static_assert(sizeof(Conflict) == 24);
static_assert(sizeof(Counters) == 80);
static_assert(sizeof(Database) == 16);
static_assert(sizeof(Difference) == 16);
static_assert(sizeof(Entry) == 24);
static_assert(sizeof(Error) == 16);
static_assert(sizeof(Follow) == 16);
static_assert(sizeof(KeyDifference) == 48);
static_assert(sizeof(KeyRange) == 72);
static_assert(sizeof(News) == 80);
static_assert(sizeof(NotFound) == 24);
static_assert(sizeof(Options) == 88);
static_assert(sizeof(OutcomeUnknown) == 48);
static_assert(sizeof(Reverted) == 40);
static_assert(sizeof(Revision) == 40);
static_assert(sizeof(RevisionInfo) == 104);
static_assert(sizeof(TrailEntry) == 256);
static_assert(sizeof(TrailGap) == 40);
static_assert(sizeof(TrailPage) == 80);
static_assert(sizeof(TrailPosition) == 24);
static_assert(sizeof(Transaction) == 16);
static_assert(sizeof(TransactionId) == 32);
static_assert(sizeof(UpdateOptions) == 72);
static_assert(sizeof(Upload) == 16);
static_assert(sizeof(Verdict) == 24);
static_assert(sizeof(View) == 16);
static_assert(sizeof(Waits) == 88);
static_assert(sizeof(Watch) == 8);
static_assert(sizeof(WatchOptions) == 32);

}  // namespace strake
#endif
