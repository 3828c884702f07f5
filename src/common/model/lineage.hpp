#pragma once
#include <vector>

#include "model/epoch.hpp"

// The one rule for whether a folder is the database's current copy. docs/internals/copies.md says
// who the witnesses are, and what each verdict leads to.
//
// A folder is current for a witness if it has that witness's generation and position, or lists that
// generation as replaced. No list excuses a commit that is missing from the same history, and a
// serving quorum outranks any list.
namespace strake {

// One home of the database. Each command that makes a folder the home draws a new one.
using Generation = std::uint64_t;

// A generation, and all those that it is known to have replaced.
struct Lineage {
  Generation generation = 0;
  std::vector<Generation> replaced;  // Ascending.
  // Formats before 6 numbered their generations, and each replaced all below it.
  Generation replaced_below = 0;

  bool operator==(const Lineage&) const = default;

  [[nodiscard]] static Lineage numbered(Generation number) { return {number, {}, number}; }
  // A new generation in the place of this one.
  [[nodiscard]] Lineage successor(std::uint64_t random) const;
  // Lists `other`, and all that it lists. Only for a generation that nobody has seen yet.
  void add_replaced(const Lineage& other);

  [[nodiscard]] bool replaces(Generation other) const;
  // Whether a client that has seen `seen` may follow this one.
  [[nodiscard]] bool continues(Generation seen) const {
    return seen == generation || replaces(seen);
  }
};

// How far a witness has seen the database go. Zero in any field but the history claims nothing.
struct Position {
  std::uint64_t history = 0;
  CommitNumber commit = 0;  // A durable one.
  std::uint64_t commit_epoch = 0;
  std::uint64_t accounts_revision = 0;
  std::uint64_t served_epoch = 0;  // One in which the generation served, with or without a commit.

  bool operator==(const Position&) const = default;
};

// What one witness knows: this machine's anchor, the archive, a member or a client. The caller has
// checked that it is authentic, and of this database.
struct Evidence {
  Lineage lineage;
  Position position;
  bool from_serving_quorum = false;  // A primary says so itself, just now. It is never stored.

  bool operator==(const Evidence&) const = default;
};

// What the folder that is judged has.
struct CopyState {
  Lineage lineage;
  std::uint64_t history = 0;
  std::vector<Epoch> epochs;
  CommitNumber commit = 0;  // The newest.
  std::uint64_t accounts_revision = 0;
  bool is_serving_quorum = false;  // It is a running primary's, and a standby confirms that.
};

enum class Currency : std::uint8_t {
  current,
  behind,     // It is an earlier state of what the witness saw, or has forked from one.
  replaced,   // The database has gone on in the witness's generation.
  unrelated,  // Neither generation knows of the other, so only an operator can choose.
};

[[nodiscard]] Currency judge_copy(const CopyState& folder, const Evidence& witness);

}  // namespace strake
