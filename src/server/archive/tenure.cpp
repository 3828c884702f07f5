#include "archive/tenure.hpp"

#include <charconv>

#include <fmt/core.h>
#include <strake/text.hpp>

#include "archive/earlier_takeovers.hpp"
#include "files/private_file.hpp"
#include "store/accounts.hpp"
#include "store/disk/frame.hpp"

namespace strake {
namespace {

struct TenureName {
  std::uint64_t database = 0;
  std::uint64_t history = 0;
  Generation generation = 0;

  [[nodiscard]] std::string text() const {
    return fmt::format("tenure-{:016x}-{:016x}-{:016x}", database, history, generation);
  }

  [[nodiscard]] static std::optional<TenureName> parse(const std::string& text) {
    TenureName name;
    std::size_t dash = 0;
    for (std::uint64_t* number : {&name.database, &name.history, &name.generation}) {
      dash = text.find('-', dash + 1);
      if (dash == std::string::npos) return std::nullopt;
      std::from_chars(text.data() + dash + 1, text.data() + text.size(), *number, 16);
    }
    return name.text() == text ? std::optional(name) : std::nullopt;
  }
};

Lineage lineage_in_tenure(const Directory& archive, const TenureName& name) {
  try {
    const std::string bytes = PrivateFile(archive, name.text(), O_RDONLY).read();
    const auto payload = bytes.size() >= block_size
                             ? storage::unseal(bytes_of(bytes), name.generation)
                             : std::nullopt;
    if (payload) return decode<Lineage>(*payload);
  } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): the name is enough.
  }
  return {name.generation};
}

}  // namespace

Tenures::Tenures(const Directory& archive, std::uint64_t history, std::string_view origin)
    : archive_(archive) {
  if (!origin.empty()) database_ = digest_of(origin);
  std::vector<TenureName> names;
  for (const std::string& text : archive.list()) {
    const auto name = TenureName::parse(text);
    if (name) names.push_back(*name);
    if (name && name->history == history) database_ = name->database;
  }
  for (const TenureName& name : names) {
    if (name.database != database_) continue;
    all_.push_back({name.history, lineage_in_tenure(archive, name)});
  }
  ended_ = earlier_takeovers::take_ended(archive, all_);
  // A later one may show that it has ended only by the one that it replaces.
  std::ranges::sort(ended_, std::greater(),
                    [](const Tenure& it) { return it.lineage.replaced.size(); });
}

std::vector<Tenure> Tenures::holders() const {
  std::vector<Tenure> found;
  std::ranges::copy_if(all_, std::back_inserter(found), [&](const Tenure& tenure) {
    return std::ranges::none_of(all_, [&](const Tenure& other) { return other.replaces(tenure); });
  });
  return found;
}

std::optional<Tenure> Tenures::find(std::uint64_t history, Generation generation) const {
  const auto found = std::ranges::find_if(all_, [&](const Tenure& tenure) {
    return tenure.history == history && tenure.lineage.generation == generation;
  });
  return found != all_.end() ? std::optional(*found) : std::nullopt;
}

bool Tenures::has(std::uint64_t history) const {
  return std::ranges::count(all_, history, &Tenure::history) > 0;
}

bool Tenures::replaces_all(const Tenure& tenure, std::uint64_t history) const {
  return std::ranges::all_of(all_, [&](const Tenure& other) {
    return other.history != history || tenure.replaces(other);
  });
}

bool Tenures::follows(std::uint64_t later, std::uint64_t earlier) const {
  return std::ranges::any_of(all_, [&](const Tenure& tenure) {
    return tenure.history == later && replaces_all(tenure, earlier);
  });
}

bool Tenures::went_back_from(std::uint64_t history) const {
  return std::ranges::any_of(all_, [&](const Tenure& left) {
    const auto replaced_it = [&](const Tenure& own) {
      return own.history == history && own.replaces(left);
    };
    return std::ranges::any_of(all_, replaced_it) && follows(left.history, history);
  });
}

void Tenures::write(const Tenure& tenure) const {
  if (!database_) throw DiskError("the database's accounts have yet to be read");
  for (const Tenure& old : ended_) {
    if (archive_.remove(TenureName{*database_, old.history, old.lineage.generation}.text()))
      archive_.force();
  }
  const Generation generation = tenure.lineage.generation;
  const PrivateFile file(archive_, TenureName{*database_, tenure.history, generation}.text(),
                         O_WRONLY | O_CREAT);
  file.force();
  archive_.force();
  try {
    storage::Blocks memory;
    file.write(text_of(storage::seal(memory, tenure.lineage, generation)));
    file.force();
  } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): the name is enough.
  }
}

}  // namespace strake
