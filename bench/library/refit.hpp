#pragma once
#include "bench/library/vessel_connection.hpp"

// The model of `refit` adds spools, which are lengths of pipe. An index leads to a spool's sheet,
// which lists its pieces: two surfaces that grow, and fittings that are erased and created anew.
namespace strake::bench {

void build_spools(const Loading& loading);

[[nodiscard]] std::unique_ptr<Connection> connect_refit(const std::string& url,
                                                        const SharedVessel::Ids& vessel,
                                                        Ledger& ledger);

}  // namespace strake::bench
