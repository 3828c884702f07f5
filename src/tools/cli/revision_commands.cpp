#include "cli/revision_commands.hpp"

#include <fmt/format.h>
#include <nlohmann/json.hpp>
#include <strake/strake.hpp>

#include "backup/restore.hpp"
#include "cli/streams.hpp"

namespace strake::cli {
namespace {

Database connect_for_revisions(const Target& target) {
  return Database(open_client(target, "strake revision"));
}

std::string revisions_json(const std::vector<Revision>& revisions) {
  using Json = nlohmann::ordered_json;
  Json list = Json::array();
  for (const Revision& revision : revisions) {
    list.push_back({{"name", revision.name},
                    {"commit", revision.commit},
                    {"created", backup::to_string(revision.created)},
                    {"account", revision.account},
                    {"bytes", revision.bytes},
                    {"own_bytes", revision.own_bytes}});
  }
  return list.dump(-1, ' ', true, Json::error_handler_t::replace) + '\n';
}

// The name comes last, since it may be of any width.
std::string revisions_table(const std::vector<Revision>& revisions) {
  if (revisions.empty()) return "There are no revisions\n";
  const auto row = [](const auto&... cells) {
    return fmt::format("{:24}  {:>10}  {:>10}  {:>10}  {:12}  {}\n", cells...);
  };
  std::string text = row("CREATED", "COMMIT", "SIZE", "OWN SIZE", "ACCOUNT", "NAME");
  for (const Revision& revision : revisions) {
    text +=
        row(backup::to_string(revision.created), revision.commit, size_text(revision.bytes),
            size_text(revision.own_bytes), printable(revision.account), printable(revision.name));
  }
  return text;
}

}  // namespace

void list_revisions(const Target& target, bool json) {
  const std::vector<Revision> revisions = connect_for_revisions(target).revisions();
  write_output(json ? revisions_json(revisions) : revisions_table(revisions));
}

void create_revision(const Target& target, const std::string& name) {
  const Revision made = connect_for_revisions(target).create_revision(name);
  write_output(fmt::format("Created revision {} at commit {}\n", printable(name), made.commit));
}

void drop_revision(const Target& target, const std::string& name) {
  connect_for_revisions(target).drop_revision(name);
  write_output(fmt::format("Dropped revision {}\n", printable(name)));
}

void list_changes(const Target& target, const std::string& from, const std::string& to) {
  constexpr std::array<const char*, 3> kinds{"created", "changed", "erased"};
  constexpr std::size_t block_bytes = 64 << 10;
  std::string text;
  for (const auto& [object, file, kind] : connect_for_revisions(target).changes(from, to)) {
    text += fmt::format("{} {} in file {}\n", kinds.at(fmt::underlying(kind)),
                        fmt::underlying(object), fmt::underlying(file));
    if (text.size() >= block_bytes) write_output(std::exchange(text, {}));
  }
  write_output(text);
}

}  // namespace strake::cli
