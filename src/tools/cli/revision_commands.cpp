#include "cli/revision_commands.hpp"

#include <map>

#include <fmt/format.h>
#include <nlohmann/json.hpp>
#include <strake/strake.hpp>

#include "backup/restore.hpp"
#include "cli/exit_codes.hpp"
#include "cli/streams.hpp"
#include "engine/client.hpp"

namespace strake::cli {
namespace {

Database connect_for_revisions(const Target& target) {
  return Database(open_client(target, "strake revision"));
}

std::optional<std::string> expiry_text(const RevisionInfo& info, const protocol::Revisions& list) {
  const auto time = expiry_of(info.revision.id, list.expiries);
  return time ? std::optional(backup::to_string(*time)) : std::nullopt;
}

std::string revisions_json(const protocol::Revisions& revisions) {
  using Json = nlohmann::ordered_json;
  Json list = Json::array();
  for (const RevisionInfo& info : revisions.all) {
    const auto expires = expiry_text(info, revisions);
    list.push_back({{"name", info.revision.name},
                    {"commit", info.commit},
                    {"created", backup::to_string(info.created)},
                    {"expires", expires ? Json(*expires) : Json()},
                    {"account", info.account},
                    {"bytes", info.bytes},
                    {"own_bytes", info.own_bytes}});
  }
  return list.dump(-1, ' ', true, Json::error_handler_t::replace) + '\n';
}

// The name comes last, since it may be of any width.
std::string revisions_table(const protocol::Revisions& revisions) {
  if (revisions.all.empty()) return "There are no revisions\n";
  const auto row = [](const auto&... cells) {
    return fmt::format("{:30}  {:30}  {:>10}  {:>10}  {:>10}  {:12}  {}\n", cells...);
  };
  std::string text = row("CREATED", "EXPIRES", "COMMIT", "SIZE", "OWN SIZE", "ACCOUNT", "NAME");
  for (const RevisionInfo& info : revisions.all) {
    text += row(backup::to_string(info.created), expiry_text(info, revisions).value_or("never"),
                info.commit, size_text(info.bytes), size_text(info.own_bytes),
                printable(info.account), printable(info.revision.name));
  }
  return text;
}

const char* word_for(Difference::Kind kind) {
  constexpr std::array words{"created", "changed", "erased"};
  return words.at(fmt::underlying(kind));
}

template <class T, class Line>
void write_lines(Scan<T> scan, Line line) {
  constexpr std::size_t block_bytes = 64 << 10;
  std::string text;
  for (const T& entry : scan) {
    text += line(entry);
    if (text.size() >= block_bytes) write_output(std::exchange(text, {}));
  }
  write_output(text);
}

std::string key_line(const KeyDifference& change) {
  const auto before = fmt::underlying(change.before);
  const auto after = fmt::underlying(change.after);
  const char* if_bound_before = after != 0 ? "rebound" : "unbound";
  return fmt::format("{} {} {} {}\n", before != 0 ? if_bound_before : "bound", before, after,
                     printable(change.key));
}

// What has the name in either state. That is two, if one was dropped and another took its name.
template <class Id>
std::vector<Id> in_either(std::optional<Id> before, std::optional<Id> after, const char* noun,
                          const std::string& name) {
  std::vector<Id> ids;
  if (before) ids.push_back(*before);
  if (after && after != before) ids.push_back(*after);
  if (ids.empty()) throw NotFound(fmt::format("neither state has the {} \"{}\"", noun, name), {});
  return ids;
}

// With its id, so that no later call can mean another of that name.
Revision fixed(Database& database, const std::string& name) {
  for (RevisionInfo& info : database.revisions()) {
    if (info.revision.name == name) return std::move(info.revision);
  }
  return {name};  // Its first use says what is wrong.
}

}  // namespace

void list_revisions(const Target& target, bool json) {
  const protocol::Revisions revisions = open_client(target, "strake revision")->revisions();
  write_output(json ? revisions_json(revisions) : revisions_table(revisions));
}

void create_revision(const Target& target, const std::string& name,
                     std::optional<std::uint64_t> expires_after_seconds) {
  Database database = connect_for_revisions(target);
  if (expires_after_seconds) {
    database.create_revision(name, std::chrono::seconds(*expires_after_seconds));
  } else {
    database.create_revision(name);
  }
  write_output(fmt::format("Created revision {}\n", printable(name)));
}

void drop_revision(const Target& target, const std::string& name) {
  connect_for_revisions(target).drop_revision({name});
  write_output(fmt::format("Dropped revision {}\n", printable(name)));
}

void list_changes(const Target& target, const ChangesWanted& wanted) {
  Database database = connect_for_revisions(target);
  const Revision from = fixed(database, wanted.from);
  View old = database.begin_view(from);
  View view = wanted.to ? database.begin_view(Revision{*wanted.to}) : database.begin_view();
  if (wanted.names) return write_lines(view.changed_names(from), key_line);
  if (const auto& name = wanted.index) {
    for (const IndexId index : in_either(old.index(*name), view.index(*name), "index", *name)) {
      write_lines(view.changed_keys(from, index), key_line);
    }
    return;
  }
  std::map<FileId, std::string> names;
  const auto line = [&](const Difference& change) {
    return fmt::format("{} {} {}\n", word_for(change.kind), fmt::underlying(change.object),
                       names[change.file]);
  };
  if (const auto& name = wanted.file) {
    for (const FileId file : in_either(old.file(*name), view.file(*name), "file", *name)) {
      names[file] = printable(*name);
      write_lines(view.changes(from, file), line);
    }
    return;
  }
  for (View* state : {&old, &view}) {
    for (const auto& [name, file] : state->files()) names[file] = printable(name);
  }
  write_lines(view.changes(from), line);
}

void revert(const Target& target, const std::string& file, const std::string& revision,
            bool in_parts) {
  Database database(open_client(target, "strake revert"));
  const Revision to = fixed(database, revision);
  Reverted all{.stopped_after = in_parts ? std::optional(ObjectId{}) : std::nullopt};
  try {
    for (bool more = true; more; more = all.stopped_after.has_value()) {
      const Reverted part =
          database.update([&](Transaction& tx) { return tx.revert(file, to, all.stopped_after); });
      all = {all.revived + part.revived, all.rewritten + part.rewritten, all.erased + part.erased,
             part.stopped_after};
    }
  } catch (const std::exception& error) {
    if (all.stopped_after > ObjectId{}) {
      stop_midway("part of the file has been reverted; run this again for the rest");
    }
    if (in_parts && dynamic_cast<const OutcomeUnknown*>(&error) != nullptr) {
      stop_midway("part of the file may have been reverted; run this again for the rest");
    }
    if (in_parts || to.id == 0 || dynamic_cast<const LimitExceeded*>(&error) == nullptr) throw;
    throw LimitExceeded(fmt::format(
        "{}. With --in-parts, a large file is reverted in several commits", error.what()));
  }
  write_output(fmt::format("Reverted {} to {}: {} objects revived, {} rewritten and {} erased\n",
                           printable(file), printable(revision), all.revived, all.rewritten,
                           all.erased));
}

}  // namespace strake::cli
