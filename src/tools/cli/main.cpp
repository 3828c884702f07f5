// The grammar of the `strake` program. The commands themselves are in the files beside this one.
#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "accounts/accounts.hpp"
#include "cli/archive_commands.hpp"
#include "cli/backup_commands.hpp"
#include "cli/check_out_commands.hpp"
#include "cli/client_commands.hpp"
#include "cli/cluster_commands.hpp"
#include "cli/config_file.hpp"
#include "cli/exit_codes.hpp"
#include "cli/folder_commands.hpp"
#include "cli/grant_commands.hpp"
#include "cli/invitations.hpp"
#include "cli/literal_arguments.hpp"
#include "cli/local_cluster.hpp"
#include "cli/ls_command.hpp"
#include "cli/member_commands.hpp"
#include "cli/revision_commands.hpp"
#include "cli/streams.hpp"
#include "cli/trail_commands.hpp"
#include "cli/watch_commands.hpp"
#include "heap/ready_memory.hpp"
#include "net/openssl_use.hpp"
#include "net/url.hpp"

namespace strake::cli {
namespace {

constexpr std::size_t least_size = std::size_t{16} << 20;
constexpr std::size_t most_size = std::size_t{64} << 40;

struct Arguments {
  std::string folder;
  server::ServeOptions serving{.metrics = {.port = 0}};
  std::optional<std::string> config;
  std::optional<std::string> archive;
  std::size_t archive_limit = std::size_t{16} << 30;
  std::optional<std::string> address;
  std::string account{first_administrator};
  std::string role{name_of(Role::read_write)};

  std::string member;
  std::optional<std::string> invitation;
  std::optional<std::uint16_t> port;
  std::size_t local_memory = usual_local_memory;

  Target target;
  std::string name;
  std::string input = "-";
  std::string id;

  std::string path;
  std::optional<std::string> until;
  std::vector<std::string> replaced;
  bool trial = false;
  bool standby = false;

  bool erase = false;
  bool put_back = false;
  bool json = false;
  bool survey = false;
  double interval_seconds = 1;
  std::optional<unsigned> count;
  std::uint64_t session = 0;
  std::uint64_t check_out = 0;
  bool ended = false;
  std::optional<std::uint64_t> snapshot;

  std::optional<std::string> revision;
  ChangesWanted changes;
  bool in_parts = false;
  std::optional<std::uint64_t> expires_after_seconds;

  HistoryArguments history;
  CommitsArguments commits;

  NamedGrant grant;
  std::optional<std::string> grantee;
  std::vector<std::string> accounts;
};

CLI::App& folder_command(CLI::App& parent, const char* name, const char* help, Arguments& args) {
  CLI::App& command = *parent.add_subcommand(name, help);
  command.add_option("DIR", args.folder, "The database's folder")->required();
  return command;
}

CLI::Option* add_replaces_option(CLI::App& command, Arguments& args) {
  return command
      .add_option("--replaces", args.replaced,
                  "Also replace this generation, of which nothing here knows")
      ->allow_extra_args(false)
      ->option_text("URL-OR-GENERATION");
}

void add_timeout_option(CLI::App& command, Arguments& args) {
  command.add_option("--timeout", args.target.timeout_seconds, "How long to wait for the server")
      ->option_text(fmt::format("SECONDS={}", args.target.timeout_seconds))
      ->check(CLI::Range(0.001, 86'400.0));
}

void add_url_option(CLI::App& command, Arguments& args, const char* help) {
  // CLI11 also gives the variable to the commands that were not chosen.
  const auto set_url = [&](const std::string& url) {
    if (command.parsed()) args.target.url = url;
  };
  command.add_option_function<std::string>("--url", set_url, help)->envname("STRAKE_URL");
}

CLI::App& client_command(CLI::App& parent, const char* name, const char* help, Arguments& args) {
  CLI::App& command = *parent.add_subcommand(name, help);
  add_url_option(command, args, "The server and account, from `strake url`");
  add_timeout_option(command, args);
  return command;
}

void add_address_option(CLI::App& command, Arguments& args) {
  command
      .add_option("--address", args.address,
                  "Where clients reach the server; by default, where it is running or else " +
                      net::Address{}.to_string())
      ->option_text("HOST:PORT");
}

void add_size_option(CLI::App& command, const std::string& name, std::size_t& size,
                     const char* help) {
  const auto set = [name, &size](std::size_t given) {
    if (given < least_size || given > most_size) {
      throw Misuse(
          fmt::format("{} must be from {}MiB to {}TiB", name, least_size >> 20, most_size >> 40));
    }
    size = given;
  };
  command.add_option_function<std::size_t>(name, set, help)
      ->option_text(fmt::format("SIZE={}GiB", size >> 30))
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true))
      ->transform(in_decimal());
}

void add_scrub_option(CLI::App& command, Duration& period) {
  using Days = std::chrono::duration<double, std::chrono::days::period>;
  const auto set = [&period](double days) {
    const bool sound = days >= 0.001 && days <= 365;
    if (!sound) throw Misuse("--scrub-days must be from 0.001 to 365");
    period = std::chrono::duration_cast<Duration>(Days(days));
  };
  command
      .add_option_function<double>("--scrub-days", set, "How often to read every page, to find rot")
      ->option_text(fmt::format("DAYS={:g}", Days(period).count()));
}

void add_trail_options(CLI::App& command, TrailOptions& trail) {
  using std::chrono::days;
  trail.bytes = std::uint64_t{32} << 30;
  trail.age = days(3650);
  add_size_option(command, "--trail-limit", trail.bytes, "The most to keep of who changed what");
  const auto set = [&trail](unsigned count) {
    if (count > 36'500) throw Misuse("--trail-days must be from 0 to 36500");
    trail.age = days(count);
  };
  command.add_option_function<unsigned>("--trail-days", set, "How long to keep that; 0 keeps none")
      ->option_text(fmt::format("DAYS={}", std::chrono::floor<days>(trail.age).count()))
      ->transform(in_decimal());
}

template <class Address>
void add_port_option(CLI::App& command, const char* name, Address& address, const char* help) {
  const auto set = [&address](const std::string& given) { address = net::Address::parse(given); };
  command.add_option_function<std::string>(name, set, help)
      ->option_text("HOST:PORT=" + std::optional(address).value_or(net::Address()).to_string());
}

void add_serve_command(CLI::App& app, Arguments& args) {
  auto& serving = folder_command(app, "serve", "Recover a database and serve it", args);
  server::ServeOptions& options = args.serving;
  add_port_option(serving, "--listen", options.listen, "Where to listen; port 0 takes a free one");
  add_size_option(serving, "--memory", options.store.memory_bytes, "Memory for the whole server");
  add_port_option(serving, "--metrics", options.metrics, "Where to answer /metrics and /health");
  serving.add_option("--archive", args.archive, "Copy the log here, to carry backups forward")
      ->option_text("FOLDER");
  serving.add_flag_function(
      "--archive-required",
      [&options](std::int64_t count) { options.archive_required = count > 0; },
      "Confirm no commit without the archive; a single server's default");
  add_size_option(serving, "--archive-limit", args.archive_limit,
                  "The most log to keep for an archive that is stuck");
  add_size_option(serving, "--revision-limit", options.store.revision_bytes,
                  "What revisions may keep before new ones are refused");
  add_trail_options(serving, options.store.trail);
  add_scrub_option(serving, options.store.scrub_period);
  serving.add_option("--config", args.config, "A TOML file of these settings; flags override it")
      ->option_text("FILE")
      ->configurable(false);
  serving.callback([&] {
    if (args.config) apply_config_file(*args.config, serving);
    options.folder = args.folder;
    options.archive = args.archive;
    options.store.kept_log_bytes = args.archive_limit;
    cli::serve(options);
  });
}

void add_server_commands(CLI::App& app, Arguments& args) {
  folder_command(app, "init", "Create an empty database", args).callback([&] {
    init(args.folder);
  });

  add_serve_command(app, args);

  auto& adopting =
      folder_command(app, "adopt", "Say what a copied folder is, so that it is served", args);
  auto& standing = *adopting.add_option_group("What it is");
  standing.add_flag("--current")
      ->description("It holds every commit, and the original is never served again")
      ->disable_flag_override();
  const auto* new_history = standing.add_flag("--new-history")
                                ->description("It may lack commits, which are given up")
                                ->disable_flag_override();
  standing.require_option(1);
  add_replaces_option(adopting, args);
  adopting.callback([&args, new_history] {
    adopt(args.folder, new_history->count() > 0, parse_replaced(args.replaced));
  });

  folder_command(app, "rekey", "Replace a stopped database's keys, and so every URL", args)
      .callback([&] { rekey(args.folder); });

  auto& locating = folder_command(app, "url", "Print the URL that a client connects with", args);
  add_address_option(locating, args);
  locating.add_option("--account", args.account, "Whose URL")->option_text("NAME=" + args.account);
  locating.callback([&] { url(member_within(args.folder), args.account, args.address); });
}

void add_user_commands(CLI::App& app, Arguments& args) {
  CLI::App& user = *app.add_subcommand("user", "Add, list and revoke accounts");
  user.require_subcommand(1);

  auto& adding = folder_command(user, "add", "Add an account and print its URL", args);
  adding.add_option("NAME", args.account, "The account")->required();
  adding.add_option("--role", args.role, "limited, read-only, read-write or administrator")
      ->option_text("ROLE=" + args.role);
  add_address_option(adding, args);
  adding.callback(
      [&] { add_user(member_within(args.folder), args.account, args.role, args.address); });

  folder_command(user, "list", "List the accounts and their roles", args).callback([&] {
    list_users(member_within(args.folder));
  });

  auto& revoking = folder_command(user, "revoke", "Remove an account and end its sessions", args);
  revoking.add_option("NAME", args.account, "The account")->required();
  revoking.callback([&] { revoke_user(member_within(args.folder), args.account); });
}

void add_grant_commands(CLI::App& app, Arguments& args) {
  auto& giving = client_command(app, "grant", "Give a limited account or a group a right", args);
  auto& taking = client_command(app, "ungrant", "Take such a right away", args);
  for (CLI::App* command : {&giving, &taking}) {
    command->add_option("WHO", args.grant.who, "The account or group")->required();
    command->add_option("RIGHT", args.grant.right, "read, add or write")->required();
    command->add_option("FILE", args.grant.file, "The file that the right is to");
    command->add_option("--index", args.grant.index, "An index, instead of a file")
        ->option_text("NAME");
  }
  giving.callback([&] { grant(args.target, args.grant); });
  taking.callback([&] { ungrant(args.target, args.grant); });

  auto& listing = client_command(app, "grants", "List who has been granted what", args);
  listing.add_option("WHO", args.grantee, "Only this group's, or this account's and its groups'");
  listing.add_flag("--json", args.json, "Print them as JSON");
  listing.callback([&] { list_grants(args.target, args.grantee, args.json); });
}

void add_group_commands(CLI::App& app, Arguments& args) {
  CLI::App& group =
      *app.add_subcommand("group", "Keep groups of limited accounts, to grant rights to");
  group.require_subcommand(1);
  auto& adding = client_command(group, "add", "Add accounts to a group, which may be new", args);
  auto& removing = client_command(group, "remove", "Take accounts out of a group", args);
  auto& dropping = client_command(group, "drop", "Drop a group, with its grants", args);
  for (CLI::App* command : {&adding, &removing, &dropping}) {
    command->add_option("GROUP", args.name, "The group")->required();
  }
  adding.add_option("ACCOUNT", args.accounts, "Limited accounts");
  removing.add_option("ACCOUNT", args.accounts, "Its members")->required();
  adding.callback([&] { add_to_group(args.target, args.name, args.accounts); });
  removing.callback([&] { remove_from_group(args.target, args.name, args.accounts); });
  dropping.callback([&] { drop_group(args.target, args.name); });

  auto& listing = client_command(group, "list", "List the groups and their members", args);
  listing.add_flag("--json", args.json, "Print them as JSON");
  listing.callback([&] { list_groups(args.target, args.json); });
}

void add_archive_commands(CLI::App& app, Arguments& args) {
  CLI::App& archive = *app.add_subcommand("archive", "Set, stop or skip a database's archive");
  archive.require_subcommand(1);
  auto& setting = folder_command(archive, "set", "Archive in this folder from now on", args);
  setting.add_option("FOLDER", args.path, "A new archive, or where the present one now is")
      ->required();
  setting.callback([&] { set_archive(member_within(args.folder), args.path); });
  folder_command(archive, "stop", "Stop archiving", args).callback([&] {
    stop_archive(member_within(args.folder));
  });
  folder_command(archive, "skip", "Serve and commit without it, until it has caught up", args)
      .callback([&] { go_on_without_archive(member_within(args.folder)); });
}

// A command that reaches a cluster through a folder of its own, or else by a URL.
CLI::App& contact_command(CLI::App& cluster, const char* name, const char* help, Arguments& args) {
  CLI::App& command = client_command(cluster, name, help, args);
  command.add_option("DIR", args.folder, "The cluster's folder or a member's, instead of a URL");
  return command;
}

server::Contact contact_of(const Arguments& args) {
  if (args.folder.empty())
    return {net::Url::parse(args.target.required_url()), args.target.timeout()};
  return {Folder(member_within(args.folder)), args.target.timeout()};
}

void advise(const std::string& advice) { fmt::print(stderr, "{}\n", printable(advice)); }

CLI::App& invited_command(CLI::App& cluster, const char* name, const char* help, Arguments& args) {
  CLI::App& command = *cluster.add_subcommand(name, help);
  command
      .add_option("--invitation", args.invitation,
                  "From `strake cluster invite`, or - to read it from standard input")
      ->envname("STRAKE_INVITATION");
  const auto refuse = [](const std::string& /*url*/) {
    server::ask_for_invitation("an account's URL cannot make a member");
  };
  command.add_option_function<std::string>("--url", refuse)->group("");
  add_timeout_option(command, args);
  return command;
}

void add_member_commands(CLI::App& cluster, Arguments& args) {
  auto& founding = *cluster.add_subcommand("init", "Make a database a cluster's first member");
  folder_command(cluster, "invite", "Print what lets a machine join, for the next hour", args)
      .callback([&] { print_invitation(member_within(args.folder)); });
  auto& joining = invited_command(cluster, "join", "Add this machine as a member", args);
  auto& replacing = invited_command(cluster, "replace", "Take a lost member's place", args);
  replacing.add_option("NAME", args.member, "The member that is lost")->required();
  for (CLI::App* command : {&founding, &joining, &replacing}) {
    command->add_option("DIR", args.folder, "This member's folder")->required();
    command
        ->add_option("--address", args.address,
                     "Where clients reach this member; it takes the next three ports too")
        ->option_text("HOST:PORT")
        ->required();
    command->callback([&, is_first = command == &founding] {
      const auto address = net::Address::parse(args.address.value_or(""));
      advise(is_first ? init_cluster(args.folder, address)
                      : join_cluster({read_invitation(args.invitation), args.target.timeout()},
                                     args.folder, address, args.member));
    });
  }

  auto& forcing =
      folder_command(cluster, "force", "Go on from one stopped member, with a new history", args);
  add_url_option(forcing, args, "The cluster's, if the folder no longer lists the members");
  const auto* anyway =
      forcing.add_flag("--anyway")
          ->description("Even if it is damaged, or another folder is known to be better")
          ->disable_flag_override();
  forcing.callback([&args, anyway] {
    advise(force_cluster(args.folder, anyway->count() > 0, args.target.url));
  });
  folder_command(cluster, "dissolve", "Go back to one server, on the primary's folder", args)
      .callback([&] { advise(dissolve_cluster(args.folder)); });
}

void add_cluster_commands(CLI::App& app, Arguments& args) {
  CLI::App& cluster = *app.add_subcommand("cluster", "Run three servers, of which any may fail");
  cluster.require_subcommand(1);

  auto& starting = folder_command(cluster, "start", "Start a whole cluster on this machine", args);
  starting.add_option("--port", args.port, "The first of its 15 loopback ports")
      ->option_text(fmt::format("PORT={}", net::default_port))
      ->transform(in_decimal());
  add_size_option(starting, "--memory", args.local_memory, "Memory for each server");
  starting.callback([&] {
    start_cluster(
        {args.folder, args.port,
         starting.count("--memory") > 0 ? std::optional(args.local_memory) : std::nullopt});
  });
  folder_command(cluster, "stop", "Stop a cluster on this machine", args).callback([&] {
    stop_cluster(args.folder);
  });

  auto& showing = contact_command(cluster, "status", "Show each member's role and lag", args);
  showing.add_flag("--json", args.json, "Print it as JSON");
  showing.callback([&] { cluster_status(contact_of(args), args.json); });

  auto& moving = contact_command(cluster, "switchover", "Make a standby the primary", args);
  moving.add_option("--to", args.member, "Which; by default, any that is in sync")
      ->option_text("NAME");
  moving.callback([&] { switch_over(contact_of(args), args.member); });

  auto& vouching = *cluster.add_subcommand(
      "vouch", "Say that no running member's disk was put back, so that they go on");
  vouching.add_option("DIR", args.folder, "A member's folder");
  vouching.add_option("--url", args.target.url)->group("");
  add_timeout_option(vouching, args);
  vouching.callback([&] {
    if (args.folder.empty())
      throw Misuse("no account can vouch; run `strake cluster vouch DIR` on a member's folder");
    vouch(contact_of(args));
  });

  add_member_commands(cluster, args);
}

void add_client_commands(CLI::App& app, Arguments& args) {
  auto& putting =
      client_command(app, "put", "Store a file under a name, and print the transaction's id", args);
  putting.add_option("NAME", args.name, "The name; what it held is replaced")->required();
  putting.add_option("FILE", args.input, "The file; by default, standard input");
  putting.callback([&] { put(args.target, args.name, args.input); });

  auto& getting = client_command(app, "get", "Write a named object to standard output", args);
  getting.add_option("NAME", args.name, "The name")->required();
  getting.callback([&] { get(args.target, args.name); });

  auto& listing = client_command(app, "ls", "List the files and indexes, with their sizes", args);
  listing.add_flag("--json", args.json, "Print it as JSON");
  listing.add_flag("--survey", args.survey,
                   "First read what an earlier release wrote, to find whose it is");
  listing.callback([&] { list_sizes(args.target, args.json, args.survey); });

  auto& asking = client_command(app, "outcome", "Say whether a transaction committed", args);
  asking.add_option("ID", args.id, "The transaction; asking aborts an undecided one")->required();
  asking.callback([&] { outcome(args.target, args.id); });
}

void add_watch_commands(CLI::App& app, Arguments& args) {
  auto& watching =
      client_command(app, "status", "Show sessions, waits, snapshots and the log", args);
  watching.add_flag("--json", args.json, "Print all of it, as JSON");
  watching.callback([&] { status(args.target, args.json); });

  auto& following = client_command(app, "top", "Show the status live, with rates", args);
  following.add_option("--interval", args.interval_seconds, "The time between updates")
      ->option_text("SECONDS=1")
      ->check(CLI::Range(0.1, 3600.0));
  following.add_option("--count", args.count, "Stop after this many updates")
      ->option_text("N")
      ->transform(in_decimal());
  following.callback([&] { top(args.target, args.interval_seconds, args.count); });

  auto& ending = client_command(app, "end", "End a session, or one of its snapshots", args);
  ending.add_option("SESSION", args.session, "Its number, from `strake status`")
      ->required()
      ->transform(in_decimal());
  ending.add_option("--snapshot", args.snapshot, "End only this snapshot")
      ->option_text("NUMBER")
      ->transform(in_decimal());
  ending.callback([&] { end(args.target, args.session, args.snapshot); });
}

void add_trail_commands(CLI::App& app, Arguments& args) {
  HistoryArguments& wanted = args.history;
  auto& changes = client_command(app, "history", "Show who changed an object, and when", args);
  changes.add_option("NAME", wanted.name, "The object's name")->required();
  auto* index = changes.add_option("--index", wanted.index, "NAME is a key of this index")
                    ->option_text("INDEX");
  changes.add_flag("--id", wanted.by_id, "NAME is the object's id")->excludes(index);
  changes.add_option("--before", wanted.before, "Show only earlier changes")
      ->option_text("POSITION");
  changes.add_option("--count", wanted.most, "Stop after this many changes")
      ->option_text("N")
      ->transform(in_decimal());
  changes.add_flag("--json", wanted.as_json, "Print JSON");
  changes.callback([&] { history(args.target, args.history); });

  auto& listing = client_command(app, "commits", "Print the trail, as JSON Lines", args);
  listing.add_option("--after", args.commits.after, "Print only later entries")
      ->option_text("POSITION");
  listing.add_option("--file", args.commits.files, "Print only the commits to this file")
      ->allow_extra_args(false)
      ->option_text("FILE");
  listing.callback([&] { commits(args.target, args.commits); });
}

void add_check_out_commands(CLI::App& app, Arguments& args) {
  auto& parent = *app.add_subcommand("check-out", "List and break check-outs");
  parent.require_subcommand(1);
  auto& list = client_command(parent, "list", "Show each, with all that it covers", args);
  list.add_flag("--ended", args.ended, "Show ended ones that still refuse their owners' saves");
  list.callback([&] { list_check_outs(args.target, args.ended); });
  const auto add_ending = [&](const char* name, const char* help, std::function<void()> run) {
    auto& ending = client_command(parent, name, help, args);
    ending.add_option("NUMBER", args.check_out, "Its number, from `list`")
        ->required()
        ->transform(in_decimal());
    ending.callback(std::move(run));
  };
  add_ending("break", "Let others in, and tell its owner's next save",
             [&] { break_check_out(args.target, args.check_out, /*forget=*/false); });
  add_ending("forget", "Remove it, as for an owner who has left",
             [&] { break_check_out(args.target, args.check_out, /*forget=*/true); });
  add_ending("purge", "Remove an ended one, once its owner has no draft of it",
             [&] { purge_check_out(args.target, args.check_out); });
}

void add_revision_commands(CLI::App& app, Arguments& args) {
  auto& parent =
      *app.add_subcommand("revision", "Name, list, compare and drop states of the database");
  parent.require_subcommand(1);
  auto& creating = client_command(parent, "create", "Name the present state, and keep it", args);
  creating.add_option("NAME", args.name, "The revision")->required();
  const std::map<std::string, std::uint64_t> units{{"s", 1}, {"m", 60}, {"h", 3600}, {"d", 86'400}};
  creating
      .add_option("--expires-after", args.expires_after_seconds,
                  "Have the server drop it after this long, such as 90m, 12h or 7d")
      ->option_text("TIME")
      ->transform(CLI::AsNumberWithUnit(units, CLI::AsNumberWithUnit::UNIT_REQUIRED))
      ->transform(in_decimal())
      ->check(CLI::Range(std::uint64_t{1}, std::uint64_t{UINT32_MAX}));
  creating.callback([&] { create_revision(args.target, args.name, args.expires_after_seconds); });

  auto& listing = client_command(parent, "list", "Show each, with what it keeps", args);
  listing.add_flag("--json", args.json, "Print it as JSON");
  listing.callback([&] { list_revisions(args.target, args.json); });

  auto& comparing = client_command(parent, "changes", "List the objects or keys that differ", args);
  ChangesWanted& wanted = args.changes;
  comparing.add_option("FROM", wanted.from, "A revision")->required();
  comparing.add_option("TO", wanted.to, "Another; by default, the present");
  auto* file =
      comparing.add_option("--file", wanted.file, "Only this file's objects")->option_text("NAME");
  auto* index = comparing.add_option("--index", wanted.index, "This index's keys instead")
                    ->option_text("NAME");
  comparing.add_flag("--names", wanted.names, "Objects' names instead")
      ->excludes(file, index->excludes(file));
  comparing.callback([&] { list_changes(args.target, wanted); });

  auto& dropping = client_command(parent, "drop", "Give a revision up for good", args);
  dropping.add_option("NAME", args.name, "The revision")->required();
  dropping.callback([&] { drop_revision(args.target, args.name); });

  auto& reverting = client_command(app, "revert",
                                   "Put a file back as it was in a revision, dropped or not", args);
  reverting.add_option("FILE", args.name, "Its name in the revision")->required();
  reverting.add_option("--to", args.revision, "The revision")->option_text("REVISION")->required();
  reverting.add_flag("--in-parts", args.in_parts,
                     "Take several commits, for more than one can write");
  reverting.callback(
      [&] { revert(args.target, args.name, args.revision.value_or(""), args.in_parts); });
}

void add_standby_flag(CLI::App& command, Arguments& args) {
  command.add_flag("--standby", args.standby, "Read from a cluster's standby, if one can answer");
}

void add_backup_commands(CLI::App& app, Arguments& args) {
  auto& saving = client_command(app, "backup", "Copy one state of a running server", args);
  saving.add_option("DEST", args.path, "A new or empty folder")->required();
  add_standby_flag(saving, args);
  saving.callback([&] { take_backup(args.target, args.path, args.standby); });

  auto& restoring = *app.add_subcommand("restore", "Make a database from a backup");
  restoring.add_option("BACKUP", args.path, "The backup's folder")->required();
  restoring.add_option("DIR", args.folder, "A new or empty folder")->required();
  restoring.add_option("--archive", args.archive, "Carry the backup forward with this archive")
      ->option_text("FOLDER");
  restoring
      .add_option("--until", args.until,
                  "Stop after this commit, or at a time such as 2031-05-17T09:30Z")
      ->option_text("COMMIT-OR-TIME");
  restoring
      .add_flag("--trial", args.trial, "Rehearse: make another database, with URLs of its own")
      ->excludes(add_replaces_option(restoring, args));
  restoring.callback([&] {
    restore({.backup = args.path,
             .folder = args.folder,
             .archive = args.archive,
             .trial = args.trial,
             .replaced = parse_replaced(args.replaced)},
            args.until);
  });

  auto& checking =
      *app.add_subcommand("verify", "Check a backup, an archive or a stopped database");
  checking.add_option("PATH", args.path, "Its folder")->required();
  checking.callback([&] { verify(args.path); });

  auto& listing = client_command(app, "lost", "List what damaged pages have cost", args);
  auto* erase = listing.add_flag("--erase", args.erase, "Set it aside, so that backups work again");
  listing.add_flag("--put-back", args.put_back, "Bring back what reads again")->excludes(erase);
  listing.callback(
      [&] { args.put_back ? put_losses_back(args.target) : list_losses(args.target, args.erase); });

  auto& dumping =
      client_command(app, "dump", "Write one state to standard output, as JSON Lines", args);
  dumping.add_option("--revision", args.revision, "This state, and not the present one")
      ->option_text("NAME");
  add_standby_flag(dumping, args);
  dumping.callback([&] { dump(args.target, args.revision, args.standby); });

  auto& loading = *app.add_subcommand("load", "Make a database from a dump");
  loading.add_option("FILE", args.path, "The dump, or - for standard input")->required();
  loading.add_option("DIR", args.folder, "A new or empty folder")->required();
  loading.callback([&] { load(args.path, args.folder); });
}

void run(int argc, char** argv) {
  Arguments args;
  CLI::App app("Strake, a transactional object store.", "strake");
  app.set_version_flag("--version", "strake " STRAKE_VERSION);
  app.require_subcommand(0, 1);
  add_server_commands(app, args);
  add_user_commands(app, args);
  add_grant_commands(app, args);
  add_group_commands(app, args);
  add_archive_commands(app, args);
  add_cluster_commands(app, args);
  add_client_commands(app, args);
  add_watch_commands(app, args);
  add_trail_commands(app, args);
  add_check_out_commands(app, args);
  add_revision_commands(app, args);
  add_backup_commands(app, args);
  app.footer(describe_exit_codes());
  try {
    parse_literally(app, argc, argv);
    if (app.get_subcommands().empty()) throw CLI::RequiredError("A command");
  } catch (const CLI::Success& help_or_version) {
    app.exit(help_or_version);
  } catch (const CLI::ParseError& error) {
    throw Misuse(fmt::format("{}; see --help", error.what()));
  }
}

}  // namespace
}  // namespace strake::cli

int main(int argc, char** argv) {
  using namespace strake::cli;
  try {
    hold_closed_streams();
    strake::heap::use_own_settings(argv);
    strake::net::ignore_openssl_settings();
    run(argc, argv);
    return 0;
  } catch (const std::exception& error) {
    std::cerr << "strake: " << printable(without_secrets(error.what())) << '\n';
    return exit_code_of(error);
  }
}
