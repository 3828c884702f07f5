#pragma once
#include "store/directory.hpp"
#include "store/log_position.hpp"

// How one history's folder passes from each primary of a cluster to the next. The earlier one may
// be frozen at any point, and wake at any time.
//
// 1. Each primary makes an empty folder there, named after its term, and reaches every name through
//    that. Its successor removes it, so the earlier one can open, make or remove nothing more.
// 2. If the earlier one still has files open, its successor puts copies in their place.
namespace strake {

// Gives the folder as this primary must use it. Throws Error if a later one has it.
[[nodiscard]] Directory claim_archive(const Directory& folder, Term term);
// Whether a writer has files open there.
[[nodiscard]] bool has_writer(const Directory& folder);
// Nothing that such a writer does counts from now on.
void evict_writer(const Directory& claimed);

}  // namespace strake
