#include "cli/trail_commands.hpp"

#include <charconv>

#include <fmt/format.h>
#include <nlohmann/json.hpp>
#include <strake/strake.hpp>

#include "backup/restore.hpp"
#include "cli/streams.hpp"
#include "engine/client.hpp"

namespace strake::cli {
namespace {

using EntryJson = nlohmann::ordered_json;

constexpr std::size_t changes_per_request = 1000;

EntryJson author_json(const TrailEntry& entry) {
  return {{"position", entry.position.to_string()},
          {"commit", entry.position.commit},
          {"time", backup::to_string(entry.time)},
          {"account", entry.account},
          {"label", entry.label}};
}

std::string entry_text(const EntryJson& json) {
  return json.dump(-1, ' ', true, EntryJson::error_handler_t::replace);
}

template <class Id>
Id named_or_missing(std::optional<Id> id, const char* noun, const std::string& name) {
  if (!id) throw NotFound(fmt::format("there is no {} {:?}", noun, name), {});
  return *id;
}

ObjectId object_meant(Database& db, const HistoryArguments& arguments) {
  const std::string& name = arguments.name;
  if (!arguments.by_id) {
    return db.view([&](View& view) {
      if (!arguments.index) return named_or_missing(view.lookup(name), "name", name);
      const IndexId index =
          named_or_missing(view.index(*arguments.index), "index", *arguments.index);
      return named_or_missing(view.lookup(index, name), "key", name);
    });
  }
  std::uint64_t id = 0;
  const auto [end, error] = std::from_chars(name.data(), name.data() + name.size(), id);
  if (error != std::errc() || end != name.data() + name.size()) {
    throw Misuse("with --id, give an object's id in decimal");
  }
  return ObjectId{id};
}

const char* kind_of_change(const TrailEntry& entry) {
  if (!entry.objects.empty()) return "changed";
  return entry.dropped_files.empty() ? "erased" : "dropped";
}

// The label comes last, since it may be of any width.
template <class... Cells>
std::string change_row(const Cells&... cells) {
  return fmt::format("{:30}  {:>10}  {:7}  {:12}  {}\n", cells...);
}

std::string change_as_text(const TrailEntry& entry, bool first) {
  return (first ? change_row("TIME", "COMMIT", "CHANGE", "ACCOUNT", "LABEL") : "") +
         change_row(backup::to_string(entry.time), entry.position.commit, kind_of_change(entry),
                    printable(entry.account), printable(entry.label));
}

std::string change_as_json(const TrailEntry& entry, bool first) {
  EntryJson json = author_json(entry);
  json["change"] = kind_of_change(entry);
  return (first ? "[" : ",\n") + entry_text(json);
}

std::string commit_as_json(const TrailEntry& entry) {
  EntryJson json = author_json(entry);
  json["event"] = entry.event;
  // As in a dump, an id is text, since many readers of JSON would round it.
  EntryJson& objects = json["objects"] = EntryJson::array();
  for (const ObjectId id : entry.objects) objects.push_back(fmt::to_string(fmt::underlying(id)));
  json["emptied_files"] = entry.emptied_files;
  json["dropped_files"] = entry.dropped_files;
  json["indexes"] = entry.indexes;
  json["dropped_indexes"] = entry.dropped_indexes;
  json["catalogue"] = entry.catalogue;
  return entry_text(json) + '\n';
}

// Whoever lists the whole trail has read nothing that a restore undid, so only a real gap stops it.
TrailPage across_histories(client::Client& client, Database& db, const TrailPosition& after,
                           std::span<const FileId> files) try {
  return db.commits(after, files);
} catch (const TrailGap& gap) {
  // Asked as a backup asks, the server reports only entries that are missing.
  protocol::ListCommits rest{after, 1, {files.begin(), files.end()}, {}, UINT64_MAX};
  const auto has_crossed = [&] {
    return rest.after.history == gap.next().history && rest.after.commit == gap.next().commit;
  };
  for (bool more = true; more && !has_crossed();) {
    const trail::Listing listing = client.list(rest);
    if (!listing.entries.empty()) throw;
    rest.after = listing.next;
    more = listing.more;
  }
  if (!has_crossed()) throw;
  return {.next = gap.next(), .more = true};
}

std::string closing_line(const TrailPage& last, std::size_t shown) {
  if (last.more)
    return fmt::format("For earlier changes, add --before {}\n", last.next.to_string());
  if (last.begins.commit > 0) {
    return fmt::format("The trail begins after {}, and knows of no {}change\n",
                       last.begins.to_string(), shown > 0 ? "earlier " : "");
  }
  return shown == 0 ? "No commit has changed it\n" : "";
}

}  // namespace

void history(const Target& target, const HistoryArguments& arguments) {
  TrailPage page{.next = TrailPosition::parse(arguments.before), .more = true};
  Database db(open_client(target, "strake history"));
  const ObjectId object = object_meant(db, arguments);
  const std::size_t most = arguments.most > 0 ? arguments.most : SIZE_MAX;
  std::size_t shown = 0;
  const auto end_list = [&] {
    if (arguments.as_json) write_output(shown == 0 ? "[]\n" : "]\n");
  };
  while (page.more && shown < most) {
    try {
      page = db.history(object, page.next, std::min(most - shown, changes_per_request));
    } catch (const Error&) {
      if (shown > 0) end_list();
      throw;
    }
    std::string text;
    for (const TrailEntry& entry : page.entries) {
      text +=
          arguments.as_json ? change_as_json(entry, shown == 0) : change_as_text(entry, shown == 0);
      ++shown;
    }
    write_output(text);
  }
  end_list();
  if (!arguments.as_json) write_output(closing_line(page, shown));
}

void commits(const Target& target, const CommitsArguments& arguments) {
  const TrailPosition after = TrailPosition::parse(arguments.after);
  const auto client = open_client(target, "strake commits");
  Database db(client);
  const std::vector<FileId> files = db.view([&](View& view) {
    std::vector<FileId> found;
    found.reserve(arguments.files.size());
    for (const std::string& name : arguments.files)
      found.push_back(named_or_missing(view.file(name), "file", name));
    return found;
  });
  // It stops with the commits that there are now, however fast others come.
  const TrailPosition end = db.position();
  for (TrailPosition next = after;;) {
    const TrailPage page =
        after ? db.commits(next, files) : across_histories(*client, db, next, files);
    std::string text;
    for (const TrailEntry& entry : page.entries) text += commit_as_json(entry);
    write_output(text);
    next = page.next;
    if (!page.more || (next.history == end.history && next.commit > end.commit)) return;
  }
}

}  // namespace strake::cli
