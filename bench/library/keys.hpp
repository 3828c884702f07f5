#pragma once
#include "bench/library/vessel_connection.hpp"

// The model of `keys` adds two indexes. One has every part's name, and a transaction finds some of
// its parts there, one by one. An assembly's masked links must agree with it. The other has an
// entry for each edit, newest first.
namespace strake::bench {

inline constexpr const char* names_index = "names";
inline constexpr const char* edits_index = "edits";
[[nodiscard]] std::string name_of_part(RunNumber run, std::uint32_t slot);

// `parts` has those of each run in turn.
void name_parts(const Loading& loading, std::span<const ObjectId> assemblies,
                std::span<const ObjectId> parts);

[[nodiscard]] std::unique_ptr<Connection> connect_keys(const std::string& url,
                                                       const SharedVessel::Ids& vessel,
                                                       Ledger& ledger);

}  // namespace strake::bench
