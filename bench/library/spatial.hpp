#pragma once
#include "bench/library/vessel_connection.hpp"

// The model of `spatial` adds the program's own tree, whose links are masked. Each leaf leads to 32
// assemblies and to their drawing. A transaction descends to all its runs, a level at a time, and
// reads the drawing of the first that it changes, or else of its first. An edit patches that.
namespace strake::bench {

void build_tree(const Loading& loading, std::span<const ObjectId> assemblies);

[[nodiscard]] std::unique_ptr<Connection> connect_spatial(const std::string& url,
                                                          const SharedVessel::Ids& vessel,
                                                          Ledger& ledger);

}  // namespace strake::bench
