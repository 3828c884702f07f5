#include "cli/backup_commands.hpp"

#include <ctime>
#include <regex>

#include <fmt/core.h>
#include <strake/errors.hpp>

#include "backup/restore.hpp"
#include "backup/take.hpp"
#include "backup/verify.hpp"
#include "cli/progress_bar.hpp"
#include "cli/streams.hpp"
#include "dump/dump.hpp"
#include "dump/load.hpp"
#include "folder/accounts.hpp"
#include "lost/losses.hpp"

namespace strake::cli {
namespace {

std::optional<backup::WallTime> parse_time(const std::string& text) {
  const std::regex form(
      R"((\d{4}-\d\d-\d\d)[T ](\d\d:\d\d)(:\d\d)?([.,]\d{1,9})? ?(Z|[+-]\d\d(?::?\d\d)?)?)");
  std::smatch part;
  if (!std::regex_match(text, part, form)) return std::nullopt;
  const bool zoned = part[5].matched;
  const std::string whole =
      fmt::format("{} {}{} {}", part.str(1), part.str(2), part[3].matched ? part.str(3) : ":00",
                  zoned ? part.str(5) : "Z");
  std::tm fields{.tm_isdst = -1};
  if (strptime(whole.c_str(), "%F %T %z", &fields) == nullptr) return std::nullopt;
  const std::tm given = fields;
  const std::time_t second = zoned ? timegm(&fields) - given.tm_gmtoff : std::mktime(&fields);
  constexpr int last_year = 2200 - 1900;  // Later ones overflow the clock.
  if (fields.tm_mday != given.tm_mday || second < 0 || given.tm_year > last_year)
    return std::nullopt;
  const std::string fraction = (part.str(4) + "0000000000").substr(1, 9);
  return std::chrono::system_clock::from_time_t(second) +
         std::chrono::nanoseconds(std::stol(fraction));
}

backup::Until parse_until(const std::string& text) {
  if (std::regex_match(text, std::regex(R"(\d{1,19})"))) return CommitNumber{std::stoull(text)};
  if (const auto time = parse_time(text)) return *time;
  throw Misuse(fmt::format(
      "--until takes a commit's number, or a time such as 2031-05-17T09:30:00Z, not \"{}\"", text));
}

}  // namespace

void take_backup(const Target& target, const std::string& destination) {
  const auto client = open_client(target, "strake backup");
  const auto manifest = backup::take(*client, destination, ProgressBar("Backing up").listener());
  write_output(fmt::format("Backed up commit {} to {}\n", manifest.inventory.commit,
                           printable(destination)));
}

void restore(const std::string& source, const std::string& folder,
             const std::optional<std::string>& archive, const std::optional<std::string>& until) {
  backup::RestoreOptions options{source, folder, archive};
  if (until) options.until = parse_until(*until);
  const auto restored = backup::restore(options, ProgressBar("Restoring").listener());
  write_output(
      fmt::format("Restored commit {} of {} to {}, as a new history.\n"
                  "Its accounts are those of the backup: check them with `strake user list`.\n",
                  restored.commit, backup::to_string(restored.time), printable(folder)));
}

void verify(const std::string& path) {
  const std::string found = backup::verify(path, ProgressBar("Verifying").listener());
  write_output(found);
}

void list_losses(const Target& target, bool erase) {
  const auto client = open_client(target, "strake lost");
  const auto losses = lost::find_losses(*client, erase, ProgressBar("Reading").listener());
  if (losses.empty()) return write_output("No page is damaged\n");
  for (const std::string& loss : losses) {
    write_output(fmt::format("{}: {}\n", erase ? "Erased" : "Lost", printable(loss)));
  }
  if (erase) return;
  throw Corrupt("pages are damaged. Restore a backup, or give up what is listed with --erase");
}

void dump(const Target& target) {
  dump::write_dump(open_client(target, "strake dump"), write_output,
                   ProgressBar("Dumping").listener());
}

void load(const std::string& path, const std::string& folder) {
  Input input(path);
  std::error_code unknown;
  const std::uint64_t size = std::filesystem::file_size(path, unknown);
  std::optional<ProgressBar> bar("Loading");
  const auto read = [&, progress = bar->listener(), done = std::uint64_t{0}]() mutable {
    const std::string_view block = input.read();
    progress(done += block.size(), unknown ? 0 : size);
    return block;
  };
  const std::uint64_t objects = dump::load_dump(read, input.name(), folder);
  bar.reset();
  write_output(fmt::format("Loaded {} objects into {}, with new keys and one account, {}\n",
                           objects, printable(folder), first_administrator));
}

}  // namespace strake::cli
