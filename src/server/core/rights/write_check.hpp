#pragma once
#include <boost/icl/interval_set.hpp>

#include "core/rights/access.hpp"
#include "protocol/requests.hpp"

namespace strake::core {

// The pages of trees and chunks that a limited account's session was handed, and has yet to name an
// owner for.
using UnnamedPages = boost::icl::interval_set<PageId>;

// Why a limited account may not send this leading part. The owners of its new pages may be named in
// a later one, so the commit is judged again as a whole.
[[nodiscard]] std::optional<protocol::Failure> denial_of_part(const Rights& rights,
                                                              const Redo& part,
                                                              const UnnamedPages& unnamed);

// Why it may not commit. The pages whose owners it names leave `unnamed`, so that it cannot name
// two owners for one page in two commits that are under way together.
[[nodiscard]] std::optional<protocol::Failure> denial_of_commit(const Rights& rights,
                                                                std::span<const Redo> leading_parts,
                                                                const protocol::Commit& commit,
                                                                UnnamedPages& unnamed);

}  // namespace strake::core
