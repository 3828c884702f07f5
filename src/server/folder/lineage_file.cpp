#include "folder/lineage_file.hpp"

#include <fmt/core.h>
#include <strake/text.hpp>

#include "archive/earlier_takeovers.hpp"
#include "folder/anchor.hpp"
#include "folder/generation.hpp"
#include "folder/member_file.hpp"
#include "net/crypto.hpp"

namespace strake {
namespace {

constexpr std::uint64_t lineage_seed = 6;              // The format.
constexpr std::size_t most_listed_generations = 1024;  // A client's Hello carries them.

struct StoredLineage {
  Lineage newest;
  std::optional<Lineage> clusters;  // From `dissolve` or `force`, which may yet fail.
};

// Each is half of the file, in whole blocks. Nothing stands for a damaged one.
using LineageCopies = std::array<std::optional<StoredLineage>, 2>;

std::optional<StoredLineage> copy_at(const PrivateFile& file, std::uint64_t offset,
                                     std::uint64_t size) try {
  std::vector<std::byte> bytes(size);
  file.read_exactly(bytes, offset);
  const auto payload = size >= block_size ? storage::unseal(bytes, lineage_seed) : std::nullopt;
  return payload ? std::optional(decode<StoredLineage>(*payload)) : std::nullopt;
} catch (const std::runtime_error&) {
  return std::nullopt;
}

LineageCopies read_copies(const Directory& database) {
  const PrivateFile file(database, lineage_file, O_RDONLY);
  const std::uint64_t half = storage::round_up(file.size() / 2);
  return {copy_at(file, 0, half), copy_at(file, half, half)};
}

std::optional<StoredLineage> either_copy(const Directory& database) {
  if (!database.contains(lineage_file)) return std::nullopt;
  LineageCopies copies = read_copies(database);
  return copies[0] ? copies[0] : copies[1];
}

void draft_copies(const Directory& database, const StoredLineage& stored) {
  storage::Blocks memory;
  const std::string copy(text_of(storage::seal(memory, stored, lineage_seed)));
  write_draft(database, lineage_file, copy + copy);
}

[[noreturn]] void report_damaged_lineage(const Directory& database) {
  throw Corrupt(fmt::format(
      "{0} is damaged. It holds no data, so if this folder is the current one, stop its server and "
      "run `strake adopt {1} --current`",
      (database.path() / lineage_file).string(), database.path().string()));
}

// Nothing for a single server's folder, or if the member's file is damaged.
std::optional<Lineage> clusters_lineage(const Directory& database,
                                        const std::optional<StoredLineage>& stored) try {
  if (!MemberFile::is_in(database)) return std::nullopt;
  const Generation generation = MemberFile::read(database).generation;
  if (stored && stored->newest.generation == generation) return stored->newest;
  if (stored && stored->clusters && stored->clusters->generation == generation) {
    return stored->clusters;
  }
  return lineage_implied_by(generation);
} catch (const Corrupt&) {
  return std::nullopt;
}

void draft_lineage(const Directory& database, const Lineage& lineage) {
  auto clusters = clusters_lineage(database, either_copy(database));
  if (clusters && clusters->generation == lineage.generation) clusters.reset();
  draft_copies(database, {lineage, std::move(clusters)});
}

}  // namespace

Lineage lineage_implied_by(Generation generation) {
  return generation >> 63 == 0 ? Lineage::numbered(generation) : Lineage{generation};
}

Lineage lineage_of(const Directory& database) {
  auto stored = either_copy(database);
  if (auto clusters = clusters_lineage(database, stored)) return *std::move(clusters);
  if (stored) return std::move(stored->newest);
  if (database.contains(lineage_file)) report_damaged_lineage(database);
  return lineage_implied_by(numbered_generation(database));
}

void write_lineage(const Directory& database, const Lineage& lineage) {
  draft_lineage(database, lineage);
  commit_draft(database, lineage_file);
}

void check_lineage(const Directory& database) {
  if (!database.contains(lineage_file)) return;
  const LineageCopies copies = read_copies(database);
  if (copies[0] && copies[1]) return;
  if (!copies[0] && !copies[1]) report_damaged_lineage(database);
  throw Corrupt(fmt::format("{} is damaged in one of its two copies; the next start mends it",
                            (database.path() / lineage_file).string()));
}

void mend_lineage(const Directory& database) try {
  if (!database.contains(lineage_file)) return;
  const LineageCopies copies = read_copies(database);
  if (copies[0].has_value() == copies[1].has_value()) return;
  draft_copies(database, copies[0] ? *copies[0] : *copies[1]);
  commit_draft(database, lineage_file);
} catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): the sound copy will do.
}

Lineage draw_successor(std::span<const Lineage> known) {
  // Every database's first home has generation zero.
  Lineage next = Lineage().successor(net::random_number());
  for (const Lineage& one : known) next.add_replaced(one);
  // A shorter list only leaves more to an operator. What is known at second hand goes first.
  const auto is_direct = [&](Generation listed) {
    return listed == 0 || std::ranges::count(known, listed, &Lineage::generation) > 0;
  };
  std::ranges::stable_partition(next.replaced, is_direct);
  next.replaced.resize(std::min(next.replaced.size(), most_listed_generations));
  std::ranges::sort(next.replaced);
  return next;
}

Lineage renew_lineage(const Directory& database, std::string_view origin,
                      std::vector<Lineage> known) {
  Lineage next = draft_new_lineage(database, origin, std::move(known));
  commit_draft(database, lineage_file);
  return next;
}

Lineage draft_new_lineage(const Directory& database, std::string_view origin,
                          std::vector<Lineage> known) {
  const auto stored = either_copy(database);
  known.push_back(stored ? stored->newest : lineage_implied_by(numbered_generation(database)));
  if (auto clusters = clusters_lineage(database, stored)) known.push_back(*std::move(clusters));
  for (Anchor& anchor : Anchors(origin, database).all()) {
    // An archive may know a history that an earlier release began by that alone.
    const Generation seen = anchor.evidence.lineage.generation;
    if (seen != 0 && anchor.evidence.lineage == Lineage::numbered(seen)) {
      known.push_back(earlier_takeovers::stand_in_for(anchor.evidence.position.history));
    }
    known.push_back(std::move(anchor.evidence.lineage));
  }
  Lineage next = draw_successor(known);
  draft_lineage(database, next);
  return next;
}

CopyState copy_state(const Directory& database, const Store& store) {
  return copy_state(database, store.history(),
                    {store.epochs(), store.accounts(), store.newest().commit()});
}

CopyState copy_state(const Directory& database, std::uint64_t history, const LogOutline& log) {
  return {.lineage = lineage_of(database),
          .history = history,
          .epochs = log.epochs,
          .commit = log.commit,
          .accounts_revision = log.accounts ? log.accounts->revision : 0};
}

}  // namespace strake
