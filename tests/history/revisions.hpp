#pragma once
#include <optional>
#include <string>

#include "history/states.hpp"

// Each of these says what is wrong with an answer about revisions, if anything is.
namespace strake::history {

[[nodiscard]] std::optional<std::string> fault_in(const Retrospect& view, const States& states);
[[nodiscard]] std::optional<std::string> fault_in(const Comparison& comparison,
                                                  const States& states);
// `calls` has every creation and drop.
[[nodiscard]] std::optional<std::string> fault_in_listing(const RevisionCall& listing,
                                                          std::span<const RevisionCall> calls,
                                                          Duration clock_error);

}  // namespace strake::history
