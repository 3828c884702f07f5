#pragma once
#include <compare>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace strake {

using Bytes = std::span<const std::byte>;

// A commit's place in the history. Later commits have higher numbers.
using CommitNumber = std::uint64_t;

// Names one object for ever: a history never reuses an id. docs/backup.md says what becomes of the
// ids that a restore discards. Zero is no object.
enum class ObjectId : std::uint64_t {};

// A group of objects that are stored, scanned and locked together.
enum class FileId : std::uint32_t {};

// Names a transaction to any process, before and after it commits.
class TransactionId {
 public:
  std::uint64_t history = 0;   // Changes when a backup is restored.
  std::uint64_t epoch = 0;     // Changes when the server starts.
  std::uint64_t session = 0;   // Counts connections within the epoch.
  std::uint64_t sequence = 0;  // Differs within the session, and cannot be guessed.

  [[nodiscard]] std::string to_string() const;
  // Reads what to_string() wrote, ignoring white space around it. Throws Misuse.
  [[nodiscard]] static TransactionId parse(std::string_view text);

  auto operator<=>(const TransactionId&) const = default;
};

enum class Outcome { committed = 1, aborted };

// How a transaction ended. It never changes.
struct Verdict {
  Outcome outcome = Outcome::aborted;
  std::optional<CommitNumber> commit;  // Known for at least a day after the commit.
};

}  // namespace strake
