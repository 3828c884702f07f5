#pragma once
#include "model/lineage.hpp"
#include "store/disk/directory.hpp"

// Each generation that has served with an archive records its *tenure* there: a file beside the
// histories' folders, which outlasts their pruning. Its name has all that judges a newcomer, so an
// empty one will do on a full disk. Its bytes are the lineage. Calls throw DiskError.
namespace strake {

struct Tenure {
  std::uint64_t history = 0;
  Lineage lineage;  // It lists nothing if its bytes are missing or damaged.

  [[nodiscard]] bool replaces(const Tenure& other) const {
    return lineage.replaces(other.lineage.generation);
  }
};

// The tenures of one database, among the several that may share an archive.
class Tenures {
 public:
  // `history` is any of the database's. `origin` is as in ServerIdentity, or empty if unknown.
  Tenures(const Directory& archive, std::uint64_t history, std::string_view origin);

  [[nodiscard]] const std::vector<Tenure>& all() const { return all_; }
  // Those that an earlier release has ended. They count for nothing, and go with the next write().
  [[nodiscard]] const std::vector<Tenure>& ended() const { return ended_; }
  // Those that no other replaces. There is one, unless takeovers have crossed or lists are missing.
  [[nodiscard]] std::vector<Tenure> holders() const;
  [[nodiscard]] std::optional<Tenure> find(std::uint64_t history, Generation generation) const;
  [[nodiscard]] bool has(std::uint64_t history) const;
  // Whether a generation of `later` replaced the last of `earlier`.
  [[nodiscard]] bool follows(std::uint64_t later, std::uint64_t earlier) const;
  // Whether the database went back from that history, to one that it had replaced.
  [[nodiscard]] bool went_back_from(std::uint64_t history) const;

  // Durably adds one, or gives it the list that it lacks.
  void write(const Tenure& tenure) const;

 private:
  [[nodiscard]] bool replaces_all(const Tenure& tenure, std::uint64_t history) const;

  Directory archive_;
  std::optional<std::uint64_t> database_;  // A digest of its origin.
  std::vector<Tenure> all_;
  std::vector<Tenure> ended_;
};

}  // namespace strake
