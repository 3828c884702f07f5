#pragma once
#include "history/tellings.hpp"

namespace strake::history {

// The pairs of tenures in which two processes surely held one object at the same moment.
[[nodiscard]] std::vector<std::pair<Tenure, Tenure>> overlaps(std::vector<Tenure> tenures,
                                                              Duration clock_error);

// Whether `writer`, whose commit was known at `answer`, surely wrote the object during the tenure.
[[nodiscard]] bool intrudes(const Attempt& writer, const Answer& answer, const Tenure& tenure,
                            Duration clock_error);

// The attempt of another process whose write `save`, as commit `commit`, replaced unseen, or null.
// Values are compared, so a write that put back what the saver knew is no loss.
[[nodiscard]] const Attempt* overwritten_by(const Save& save, CommitNumber commit, Writers writers);

}  // namespace strake::history
