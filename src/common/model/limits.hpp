#pragma once
#include <cstddef>
#include <cstdint>

// Limits that both ends enforce. docs/limits.md lists them for users.
namespace strake::limits {

inline constexpr std::size_t kib = 1024;
inline constexpr std::size_t mib = 1024 * kib;

// What a page is meant to hold. Concurrent edits may spill it up to `spilled_page`.
inline constexpr std::size_t page = 8 * kib;
inline constexpr std::size_t spilled_page = 4 * mib;
// The most that a page stores for one object: a chunk of a large one.
inline constexpr std::size_t stored_object = 64 * kib;
inline constexpr std::size_t chunks_per_object = 64 * kib;

// A transaction's redo travels and is logged in parts of about `redo_part` bytes.
inline constexpr std::size_t redo_part = 256 * kib;
// A commit whose leading parts take no more than this need not wait behind a larger one.
inline constexpr std::size_t small_commit = mib;
inline constexpr std::size_t transaction_redo = 128 * mib;
// Beside that, the ends of uploads that a transaction carries itself. Any that would fit in a
// transaction as plain writes must fit here: sending one ahead costs a commit, and can fail.
inline constexpr std::size_t upload_tails = transaction_redo;
// The owners of a transaction's new pages count against neither. Their orders travel in one frame.
inline constexpr std::size_t owner_orders = 380'000;
inline constexpr std::size_t commit_redo = transaction_redo + upload_tails + 8 * mib;
// The core looks at each page that a commit adds to. Past these, a client reads and writes instead.
inline constexpr std::size_t pages_added_to = 1024;

inline constexpr std::size_t client_frame = 8 * mib;
inline constexpr std::size_t pages_per_fetch = 128;
// Once a reply has this many bytes of pages, it withholds the rest.
inline constexpr std::size_t reply_bytes = 512 * kib;
inline constexpr std::size_t server_frame = (pages_per_fetch + 8) * spilled_page;
inline constexpr std::size_t upkeep_per_fetch = 1024;
inline constexpr std::size_t follow_bytes = 4 * mib;
inline constexpr std::size_t leads_per_fetch = 65536;
inline constexpr std::size_t seeks_per_fetch = 1024;
inline constexpr std::uint32_t excerpt_keys = 256;
inline constexpr std::uint32_t neighbourhood_pages = 64;
inline constexpr std::size_t neighbourhoods_per_fetch = 64;
inline constexpr std::size_t narrow_ranges = 128;   // Of serials, that a narrow copy holds.
inline constexpr std::size_t expected_pages = 64;   // That an update says it is likely to read,
inline constexpr std::size_t expected_ranges = 16;  // and the runs of objects on each.
inline constexpr std::size_t reserved_ranges =
    16384;  // Of serials, that one rerun locks in advance.
inline constexpr std::size_t enclosing_updates = 128;
inline constexpr std::size_t open_transactions = 1024;  // Per session.
// Per session: those, and the commits that its client has stopped waiting for.
inline constexpr std::size_t unfinished_transactions = 4 * open_transactions;
inline constexpr std::size_t waiting_requests = 8192;    // Per session.
inline constexpr std::size_t claimed_objects = 200'000;  // Per session; neighbours count once.
inline constexpr std::size_t watches = 1024;             // Per session.
inline constexpr std::size_t watched = 200'000;          // Objects and files, per session.
inline constexpr std::size_t watch_backlog = 100'000;    // Changes that one watch keeps waiting.
inline constexpr std::size_t label = 200;

inline constexpr std::size_t checked_out = 200'000;       // Objects and files, in one check-out.
inline constexpr std::size_t check_out_runs = 50'000;     // Likewise, but neighbours count once.
inline constexpr std::size_t required_check_outs = 1024;  // By one transaction.
// All check-outs, as stored. The rest of their page is room to rewrite the largest.
inline constexpr std::size_t check_out_bytes = spilled_page - mib;

inline constexpr std::size_t revisions = 1024;
inline constexpr std::size_t revision_name = 200;

}  // namespace strake::limits
