#include "cli/backup_commands.hpp"

#include <ctime>
#include <regex>

#include <fmt/core.h>
#include <strake/errors.hpp>

#include "accounts/accounts.hpp"
#include "backup/restore.hpp"
#include "backup/take.hpp"
#include "backup/verify.hpp"
#include "cli/dump_omissions.hpp"
#include "cli/exit_codes.hpp"
#include "cli/owner_survey.hpp"
#include "cli/progress_bar.hpp"
#include "cli/streams.hpp"
#include "dump/dump.hpp"
#include "dump/load.hpp"
#include "lost/aside.hpp"
#include "lost/revisions.hpp"
#include "net/url.hpp"

namespace strake::cli {
namespace {

// The moments at which a clock in that zone showed `given`: none, one or, when it went back, two.
std::vector<std::time_t> moments_of(const std::tm& given, bool zoned) {
  std::tm utc = given;
  const std::time_t as_utc = timegm(&utc);
  if (utc.tm_mday != given.tm_mday) return {};
  if (zoned) return {as_utc - given.tm_gmtoff};

  tzset();
  const auto offset_at = [](std::time_t moment) {
    std::tm local{};
    return localtime_r(&moment, &local) != nullptr ? local.tm_gmtoff : 0;
  };
  constexpr std::time_t day = std::chrono::seconds(std::chrono::days(1)).count();
  std::vector<std::time_t> moments;
  for (const auto offset : {offset_at(as_utc - day), offset_at(as_utc), offset_at(as_utc + day)}) {
    const std::time_t moment = as_utc - offset;
    if (offset_at(moment) == offset && std::ranges::count(moments, moment) == 0) {
      moments.push_back(moment);
    }
  }
  return moments;
}

std::vector<backup::WallTime> parse_time(const std::string& text) {
  const std::regex form(
      R"((\d{4}-\d\d-\d\d)[T ](\d\d:\d\d)(:\d\d)?([.,]\d{1,9})? ?(Z|[+-]\d\d(?::?\d\d)?)?)");
  std::smatch part;
  if (!std::regex_match(text, part, form)) return {};
  const bool zoned = part[5].matched;
  const std::string whole =
      fmt::format("{} {}{} {}", part.str(1), part.str(2), part[3].matched ? part.str(3) : ":00",
                  zoned ? part.str(5) : "Z");
  std::tm fields{};
  constexpr int last_year = 2200 - 1900;  // Later ones overflow the clock.
  if (strptime(whole.c_str(), "%F %T %z", &fields) == nullptr || fields.tm_year > last_year) {
    return {};
  }
  const std::chrono::nanoseconds fraction(std::stol((part.str(4) + "0000000000").substr(1, 9)));
  std::vector<backup::WallTime> times;
  for (const std::time_t second : moments_of(fields, zoned)) {
    if (second >= 0) times.push_back(std::chrono::system_clock::from_time_t(second) + fraction);
  }
  return times;
}

std::string describe(backup::WallTime time, const backup::RestoreOptions& options) {
  try {
    return fmt::format("{} (commit {})", backup::to_string(time), backup::commit_at(time, options));
  } catch (const Misuse& refusal) {
    return fmt::format("{} ({})", backup::to_string(time), refusal.what());
  }
}

backup::Until parse_until(const std::string& text, const backup::RestoreOptions& options) {
  if (std::regex_match(text, std::regex(R"(\d{1,19})"))) return CommitNumber{std::stoull(text)};
  const auto times = parse_time(text);
  if (times.size() == 1) return times.front();
  if (times.empty()) {
    throw Misuse(fmt::format(
        "--until takes a commit's number, or a time such as 2031-05-17T09:30:00Z, not \"{}\"",
        text));
  }
  throw Misuse(fmt::format("{} is ambiguous, as the local time came twice; give --until {} or {}",
                           text, describe(times.front(), options),
                           describe(times.back(), options)));
}

enum class Aside : std::uint8_t { nothing, damage, sound_data };

// Like the backup that follows, it outlives a lost connection.
Aside look_aside(client::Client& client) {
  for (unsigned breaks = 0;; ++breaks) {
    try {
      if (lost::list_aside(client).empty()) return Aside::nothing;
      return lost::can_put_back(client) ? Aside::sound_data : Aside::damage;
    } catch (const Unavailable&) {
      if (client.timed_out() || breaks == client::most_breaks) throw;
    }
  }
}

void report_aside(Aside aside, std::string_view copy) {
  if (aside == Aside::nothing) return;
  fmt::print(stderr, "strake: the {} has nothing that `strake lost` lists as set aside\n", copy);
  if (aside == Aside::sound_data) {
    throw Incomplete(fmt::format(
        "some of that can be read again. Run `strake lost --put-back`, and take another {}", copy));
  }
}

void report_use_of_primary(client::Client& source) {
  if (!source.has_used_primary()) return;
  fmt::print(stderr,
             "strake: for some or all of the time no standby answered, so the primary did\n");
}

// For the forms of `strake lost` that change the database, each in many commits.
template <class Steps>
auto in_many_commits(Steps steps) {
  constexpr std::string_view unfinished = "this may be partly done; run it again for the rest";
  try {
    return steps();
  } catch (const Unavailable&) {
    stop_midway(unfinished);
  } catch (const OutcomeUnknown&) {
    stop_midway(unfinished);
  }
}

void report_losses(client::Client& client, bool erase) {
  bool any = false;
  // First, as a server that cannot set pages aside refuses this, and must not erase them.
  const std::vector<std::string> aside = lost::list_aside(client);
  for (const std::string& page : aside) write_output(fmt::format("Set aside: {}\n", page));
  lost::find_losses(client, erase, ProgressBar("Reading").listener(), [&](const std::string& loss) {
    any = true;
    write_output(fmt::format("{}: {}\n", erase ? "Erased" : "Lost", printable(loss)));
  });
  if (any && erase && lost::list_aside(client) != aside)
    write_output("It is set aside, for --put-back\n");
  const auto revisions =
      lost::find_damaged_revisions(client, ProgressBar("Reading revisions").listener());
  for (const auto& [name, pages] : revisions) {
    write_output(
        fmt::format("Lost: revision \"{}\": {} of its old pages\n", printable(name), pages));
  }
  if (any && !erase) {
    throw Corrupt(
        "pages are damaged. Restore a backup, or go on without what is listed with --erase");
  }
  if (!revisions.empty()) {
    throw Corrupt(
        "revisions are damaged, though the present is not. Keep an earlier backup that has them, "
        "and then `strake revision drop` each");
  }
  if (!any) write_output("No page is damaged\n");
}

}  // namespace

void take_backup(const Target& target, const std::string& destination, bool from_standby) {
  const auto client = open_client(target, "strake backup");
  const auto source = from_standby ? open_client(target, "strake backup", true) : client;
  const Aside aside = look_aside(*client);
  const auto [manifest, left_out, unreported, gaps_in_trail] =
      backup::take(*client, *source, destination, ProgressBar("Backing up").listener());
  if (from_standby) report_use_of_primary(*source);
  for (const auto& revision : left_out) {
    fmt::print(stderr, "strake: {}\n", printable(revision.warning()));
  }
  for (const std::string& gap : gaps_in_trail) fmt::print(stderr, "strake: {}\n", gap);
  if (unreported) {
    fmt::print(stderr,
               "strake: the backup is whole, but the server was not told of it, and may go on "
               "asking for one: {}\n",
               printable(*unreported));
  }
  write_output(fmt::format("Backed up commit {} to {}\n", manifest.inventory.commit,
                           printable(destination)));
  report_aside(aside, "backup");
  if (!left_out.empty()) {
    throw Incomplete("the backup lacks the revisions named above, so keep your earlier ones");
  }
}

void restore(backup::RestoreOptions options, const std::optional<std::string>& until) {
  const std::string folder = options.folder;
  if (until) options.until = parse_until(*until, options);
  const auto restored = backup::restore(options, ProgressBar("Restoring").listener());
  for (const std::string& warning : restored.warnings) {
    fmt::print(stderr, "strake: {}\n", printable(warning));
  }
  if (!restored.has_administrator) {
    fmt::print(stderr,
               "strake: no administrator remains. Add one with `strake user add {} NAME --role "
               "administrator`\n",
               printable(folder));
  }
  write_output(fmt::format("Restored commit {} of {} to {}, as {}.\n", restored.commit,
                           backup::to_string(restored.time), printable(folder),
                           options.trial ? "a trial" : "a new history"));
  write_output(
      options.trial
          ? fmt::format("It is another database, with no archive. No URL of the original works "
                        "there: `strake url {}` prints its own.\n",
                        printable(folder))
          : fmt::format("It cannot know of a change to the accounts that {}: check them with "
                        "`strake user list`.\nThis restore is real: once it is served, it replaces "
                        "the original. To rehearse, add --trial.\n",
                        options.archive ? "never reached this archive" : "came after the backup"));
  if (restored.shortfall) throw Incomplete(*restored.shortfall);
}

void verify(const std::string& path) {
  const std::string found = backup::verify(path, ProgressBar("Verifying").listener());
  write_output(found);
}

void list_losses(const Target& target, bool erase) {
  const auto client = open_client(target, "strake lost");
  const auto report = [&] { report_losses(*client, erase); };
  erase ? in_many_commits(report) : report();
}

void put_losses_back(const Target& target) {
  const auto tell = [](const lost::Finding& finding) {
    const char* fate = finding.fate == lost::Fate::put_back     ? "Put back"
                       : finding.fate == lost::Fate::superseded ? "Not wanted"
                                                                : "Left aside";
    write_output(fmt::format("{}: {}\n", fate, printable(finding.what)));
  };
  const auto client = open_client(target, "strake lost");
  const bool settled = in_many_commits(
      [&] { return lost::put_back(*client, ProgressBar("Putting back").listener(), tell); });
  survey_owners_again(client);  // A survey saw nothing of what was aside.
  if (!settled) {
    throw Corrupt("some is still set aside. It is kept in case it reads again, so try again later");
  }
  write_output("Nothing is set aside\n");
}

void dump(const Target& target, const std::optional<std::string>& revision, bool from_standby) {
  bool whole = true;
  const auto lost = [&](std::string_view what) {
    whole = false;
    fmt::print(stderr, "strake: the dump lacks {}\n", printable(what));
  };
  const auto client = open_client(target, "strake dump");
  const std::string omitted = omitted_by_dump(client, net::Url::parse(target.url).account);
  const auto source = from_standby ? open_client(target, "strake dump", true) : client;
  dump::write_dump(source, revision ? std::optional(Revision{*revision}) : std::nullopt,
                   write_output, lost, ProgressBar("Dumping").listener());
  if (from_standby) report_use_of_primary(*source);
  if (!omitted.empty()) {
    fmt::print(stderr, "strake: the dump leaves out {}. A backup keeps them\n", omitted);
  }
  if (!whole) throw Incomplete("the dump has all but what is named above");
  if (!revision) report_aside(look_aside(*client), "dump");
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
  const auto [objects, losses] = dump::load_dump(read, input.name(), folder);
  bar.reset();
  write_output(fmt::format("Loaded {} objects into {}, with new keys and one account, {}\n",
                           objects, printable(folder), first_administrator));
  if (losses > 0) {
    throw Incomplete(
        "the dump was of a damaged database, and lacks what its lines of type \"lost\" name");
  }
}

}  // namespace strake::cli
