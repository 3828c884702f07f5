#pragma once
#include "archive/succession.hpp"

// The migration of takeovers from before format 6, when there were no tenures. Release 0.4 recorded
// each as `A-replaced-by-B`, and those before it recorded nothing. Their generations were times, so
// they cannot order histories. In place of that, each history stands for a generation of its own,
// which only a command that has read the archive lists. This writes nothing. Calls throw DiskError.
namespace strake::earlier_takeovers {

// The number that a database's or a history's folder has. Zero if it has none. Throws Corrupt.
[[nodiscard]] std::uint64_t read_generation(const Directory& folder);
// Zero also if it is damaged.
[[nodiscard]] std::uint64_t noted_generation(const Directory& folder);

// The generation that a history stands for.
[[nodiscard]] Lineage stand_in_for(std::uint64_t history);

// Takes out of `tenures`, and gives, those that release 0.4 ended when the database went back to
// it.
[[nodiscard]] std::vector<Tenure> take_ended(const Directory& archive,
                                             std::vector<Tenure>& tenures);
// The tenures that a folder with none of its own must answer to, besides those that are there.
[[nodiscard]] std::vector<Tenure> tenures_against(const Directory& archive, const Tenures& tenures,
                                                  const Pedigree& own);
// The database's other histories that none is recorded to have replaced.
[[nodiscard]] std::vector<std::uint64_t> live_histories(const Directory& archive,
                                                        const Pedigree& own);
// As lineages_in() and successors_of() in succession.hpp.
[[nodiscard]] std::vector<Lineage> lineages(const Directory& archive, const Tenures& tenures,
                                            const Pedigree& own);
[[nodiscard]] std::vector<std::uint64_t> successors(const Directory& archive,
                                                    std::uint64_t history);
// Whether the database went back from the `later` history: on an operator's word, to an ancestor,
// or to `earlier`.
[[nodiscard]] bool was_given_up(const Directory& archive, const Pedigree& later,
                                std::uint64_t earlier);

}  // namespace strake::earlier_takeovers
