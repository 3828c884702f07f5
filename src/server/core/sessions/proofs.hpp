#pragma once
#include <optional>
#include <string>
#include <string_view>

#include "protocol/handshake.hpp"

// The two signed statements that a Hello may bring. docs/internals/copies.md says why each has the
// key that it has.
namespace strake::core {

[[nodiscard]] std::uint64_t signature_of(const protocol::Witness& witness,
                                         std::string_view signing_key);
[[nodiscard]] Position position_of(const protocol::Witness& witness);

// Each of these two takes about 100 microseconds.
[[nodiscard]] protocol::SignedLineage sign_lineage(Lineage lineage, bool from_serving_quorum,
                                                   std::string_view tls_key);
[[nodiscard]] bool is_authentic(const protocol::SignedLineage& claim, std::string_view tls_key);

// What a member that does not serve takes from a Hello, for cluster::Member::on_witness(). The
// first is authentic. The second, which would show `own` to be replaced, has yet to be checked.
[[nodiscard]] std::optional<Evidence> position_in(const protocol::Hello& hello, const Lineage& own,
                                                  std::string_view signing_key);
[[nodiscard]] std::optional<Evidence> list_in(const protocol::Hello& hello, const Lineage& own);

// For the operator of a server whose folder `witness` has shown to be replaced.
[[nodiscard]] std::string why_replaced(const Lineage& own, const Evidence& witness);

}  // namespace strake::core
