#pragma once
#include "bench/library/vessel_connection.hpp"

// In the model of `reissue` every part has a key in each of four indexes. Its keys follow from its
// place and its serial number, so a part that is replaced takes four keys with it, and its
// successor brings four new ones.
namespace strake::bench {

enum class PartIndex : std::uint8_t {
  name,    // By block and run.
  guid,    // In no order.
  serial,  // By the time of issue.
  type,    // Likewise, within each of a few types, of which the first has half of the parts.
};
inline constexpr std::array part_indexes{PartIndex::name, PartIndex::guid, PartIndex::serial,
                                         PartIndex::type};
[[nodiscard]] const char* name_of(PartIndex index);

// `parts` has those of each run in turn.
void index_parts(const Loading& loading, std::span<const ObjectId> parts);

[[nodiscard]] std::unique_ptr<Connection> connect_reissue(const std::string& url,
                                                          const SharedVessel::Ids& vessel,
                                                          Ledger& ledger);

}  // namespace strake::bench
