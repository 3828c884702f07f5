// The grammar of the `strake` program. The commands themselves are in the files beside this one.
#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "cli/backup_commands.hpp"
#include "cli/check_out_commands.hpp"
#include "cli/client_commands.hpp"
#include "cli/cluster_commands.hpp"
#include "cli/config_file.hpp"
#include "cli/exit_codes.hpp"
#include "cli/folder_commands.hpp"
#include "cli/local_cluster.hpp"
#include "cli/repair_command.hpp"
#include "cli/revision_commands.hpp"
#include "cli/streams.hpp"
#include "cli/watch_commands.hpp"
#include "folder/accounts.hpp"
#include "net/url.hpp"
#include "runtime/memory_plan.hpp"

namespace strake::cli {
namespace {

constexpr std::size_t least_size = std::size_t{16} << 20;
constexpr std::size_t most_size = std::size_t{64} << 40;

struct Arguments {
  std::string folder;
  server::ServeOptions serving{.metrics = {.port = 0}};
  std::optional<std::size_t> memory;
  std::optional<std::size_t> store_memory;
  std::optional<std::string> config;
  std::optional<std::string> archive;
  std::size_t archive_limit = std::size_t{16} << 30;
  std::optional<std::string> address;
  std::optional<std::string> revision;
  std::string account{first_administrator};
  std::string role{name_of(Role::read_write)};
  std::optional<std::uint16_t> port;
  std::string member;

  Target target;
  std::string name;
  std::string other_name;
  std::string input = "-";
  std::string id;

  std::string path;
  std::optional<std::string> until;
  repair::Options repairing;

  bool json = false;
  double interval_seconds = 1;
  std::optional<unsigned> count;
  std::uint64_t session = 0;
  std::uint64_t check_out = 0;
  std::optional<std::uint64_t> snapshot;
};

CLI::App& folder_command(CLI::App& parent, const char* name, const char* help, Arguments& args) {
  CLI::App& command = *parent.add_subcommand(name, help);
  command.add_option("DIR", args.folder, "The database's folder")->required();
  return command;
}

CLI::App& client_command(CLI::App& parent, const char* name, const char* help, Arguments& args) {
  CLI::App& command = *parent.add_subcommand(name, help);
  // CLI11 also gives the variable to the commands that were not chosen.
  const auto set_url = [&](const std::string& url) {
    if (command.parsed()) args.target.url = url;
  };
  command
      .add_option_function<std::string>("--url", set_url,
                                        "The server and account, from `strake url`")
      ->envname("STRAKE_URL");
  command.add_option("--timeout", args.target.timeout_seconds, "How long to wait for the server")
      ->option_text(fmt::format("SECONDS={}", args.target.timeout_seconds))
      ->check(CLI::Range(0.001, 86'400.0));
  return command;
}

void add_address_option(CLI::App& command, Arguments& args) {
  command
      .add_option("--address", args.address,
                  "Where clients reach the server; by default, where it is running or else " +
                      net::Address{}.to_string())
      ->option_text("HOST:PORT");
}

template <class Size>
CLI::Option* add_size_option(CLI::App& command, const std::string& name, Size& size,
                             const char* help) {
  const auto set = [name, &size](std::size_t given) {
    if (given < least_size || given > most_size) {
      throw Misuse(
          fmt::format("{} must be from {}MiB to {}TiB", name, least_size >> 20, most_size >> 40));
    }
    size = given;
  };
  const std::optional<std::size_t> usual = size;
  return command.add_option_function<std::size_t>(name, set, help)
      ->option_text(usual ? fmt::format("SIZE={}GiB", *usual >> 30) : "SIZE")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true));
}

template <class Address>
void add_port_option(CLI::App& command, const char* name, Address& address, const char* help) {
  const auto set = [&address](const std::string& given) { address = net::Address::parse(given); };
  command.add_option_function<std::string>(name, set, help)
      ->option_text("HOST:PORT=" +
                    std::optional<net::Address>(address).value_or(net::Address{}).to_string());
}

void add_serve_command(CLI::App& app, Arguments& args) {
  auto& serving = folder_command(app, "serve", "Recover a database and serve it", args);
  server::ServeOptions& options = args.serving;
  add_port_option(serving, "--listen", options.listen,
                  "Where to listen; port 0 takes a free one. A member has its own default");
  add_size_option(serving, "--memory", args.memory,
                  "Memory for the whole server; by default, half of the machine's or cgroup's");
  add_size_option(serving, "--store-memory", args.store_memory,
                  "For tests: cache and fold as if --memory were only this")
      ->configurable(false);
  add_port_option(serving, "--metrics", options.metrics, "Where to answer /metrics and /health");
  serving.add_option("--archive", args.archive, "Copy the log here, to carry backups forward")
      ->option_text("FOLDER")
      ->check([](const std::string& given) { return given.empty() ? "it names no folder" : ""; });
  add_size_option(serving, "--archive-limit", args.archive_limit,
                  "The most log to keep for an archive that is stuck");
  add_size_option(serving, "--revision-limit", options.store.revision_bytes,
                  "Refuse new revisions once the old ones keep this much");
  serving.add_option("--config", args.config, "A TOML file of these settings; flags override it")
      ->option_text("FILE")
      ->configurable(false);
  serving.callback([&] {
    if (args.config) apply_config_file(*args.config, serving);
    options.folder = args.folder;
    options.memory = server::choose_memory(args.memory, server::usable_memory());
    options.store.memory_bytes =
        std::min(server::MemoryPlan(options.memory).store, args.store_memory.value_or(most_size));
    options.archive = args.archive;
    if (args.archive) options.store.kept_log_bytes = args.archive_limit;
    cli::serve(options);
  });
}

void add_adopt_command(CLI::App& app, Arguments& args) {
  auto& adopting = folder_command(app, "adopt", "Say what a copied folder is, to serve it", args);
  auto& kinds = *adopting.add_option_group("What it is");
  kinds.add_flag("--current")->description("It has every commit, and no other copy will be served");
  const CLI::Option* new_history =
      kinds.add_flag("--new-history")
          ->description("It may be old: discard whatever was committed since");
  kinds.require_option(1);
  adopting.callback([&args, new_history] { adopt(args.folder, new_history->as<bool>()); });
}

void add_server_commands(CLI::App& app, Arguments& args) {
  folder_command(app, "init", "Create an empty database", args).callback([&] {
    init(args.folder);
  });

  add_serve_command(app, args);
  add_adopt_command(app, args);

  auto& locating = folder_command(app, "url", "Print the URL that a client connects with", args);
  add_address_option(locating, args);
  locating.add_option("--account", args.account, "Whose URL")->option_text("NAME=" + args.account);
  locating.callback([&] { url(args.folder, args.account, args.address); });
}

void add_user_commands(CLI::App& app, Arguments& args) {
  CLI::App& user = *app.add_subcommand("user", "Add, list and revoke accounts");
  user.require_subcommand(1);

  auto& adding = folder_command(user, "add", "Add an account and print its URL", args);
  adding.add_option("NAME", args.account, "The account")->required();
  adding.add_option("--role", args.role, "read-only, read-write or administrator")
      ->option_text("ROLE=" + args.role);
  add_address_option(adding, args);
  adding.callback([&] { add_user(args.folder, args.account, args.role, args.address); });

  folder_command(user, "list", "List the accounts and their roles", args).callback([&] {
    list_users(args.folder);
  });

  auto& revoking = folder_command(user, "revoke", "Remove an account and end its sessions", args);
  revoking.add_option("NAME", args.account, "The account")->required();
  revoking.callback([&] { revoke_user(args.folder, args.account); });
}

// A command that reaches a cluster through a folder of its own, or else by a URL.
CLI::App& contact_command(CLI::App& cluster, const char* name, const char* help, Arguments& args) {
  CLI::App& command = client_command(cluster, name, help, args);
  command.add_option("DIR", args.folder, "The cluster's folder or a member's, instead of a URL");
  return command;
}

Contact contact_of(const Arguments& args) {
  return args.folder.empty() ? Contact(args.target) : Contact(Folder(args.folder));
}

void add_member_options(CLI::App& command, Arguments& args) {
  command.add_option("DIR", args.folder, "The member's folder")->required();
  command
      .add_option("--address", args.address,
                  "Where the others reach this machine; it also takes the next three ports")
      ->option_text("HOST:PORT")
      ->required();
}

void add_cluster_commands(CLI::App& app, Arguments& args) {
  CLI::App& cluster = *app.add_subcommand("cluster", "Run three servers, of which any may fail");
  cluster.require_subcommand(1);

  auto& starting = folder_command(cluster, "start", "Start a whole cluster on this machine", args);
  starting.add_option("--port", args.port, "The first of its 15 loopback ports")
      ->option_text(fmt::format("PORT={}", net::default_port));
  add_size_option(starting, "--memory", args.memory,
                  "Memory for each server; by default, a sixth of the machine's");
  starting.callback([&] { start_cluster({args.folder, args.port, args.memory}); });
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

  auto& growing = *cluster.add_subcommand("init", "Make a database a cluster's first member");
  add_member_options(growing, args);
  growing.callback([&] { init_cluster(args.folder, net::Address::parse(*args.address)); });

  auto& joining = client_command(cluster, "join", "Add this machine as a member", args);
  auto& replacing = client_command(cluster, "replace", "Take a lost member's place", args);
  replacing.add_option("NAME", args.member, "The member that is lost")->required();
  for (CLI::App* command : {&joining, &replacing}) {
    add_member_options(*command, args);
    command->callback([&] {
      join_cluster(Contact(args.target), args.folder, net::Address::parse(*args.address),
                   args.member);
    });
  }

  folder_command(cluster, "force", "Go on from one stopped member, with a new history", args)
      .callback([&] { force_cluster(args.folder); });
}

void add_client_commands(CLI::App& app, Arguments& args) {
  auto& putting =
      client_command(app, "put", "Store a file under a name, and print the transaction's id", args);
  putting.add_option("NAME", args.name, "The name; what it held is replaced")->required();
  putting.add_option("FILE", args.input, "The file; by default, standard input");
  putting.callback([&] { put(args.target, args.name, args.input); });

  auto& getting = client_command(app, "get", "Write a named object to standard output", args);
  getting.add_option("NAME", args.name, "The name")->required();
  getting.add_option("--revision", args.revision, "Read it as it was in this revision")
      ->option_text("NAME");
  getting.callback([&] { get(args.target, args.name, args.revision); });

  auto& asking = client_command(app, "outcome", "Say whether a transaction committed", args);
  asking.add_option("ID", args.id, "The transaction; asking aborts an undecided one")->required();
  asking.callback([&] { outcome(args.target, args.id); });
}

void add_revision_commands(CLI::App& app, Arguments& args) {
  CLI::App& revision = *app.add_subcommand("revision", "Name states, and compare them");
  revision.require_subcommand(1);

  auto& listing = client_command(revision, "list", "List the revisions and their sizes", args);
  listing.add_flag("--json", args.json, "Print them as JSON");
  listing.callback([&] { list_revisions(args.target, args.json); });

  auto& creating = client_command(revision, "create", "Name the present state", args);
  creating.add_option("NAME", args.name, "Up to 200 bytes")->required();
  creating.callback([&] { create_revision(args.target, args.name); });

  auto& dropping = client_command(revision, "drop", "Give a revision up, for good", args);
  dropping.add_option("NAME", args.name, "The revision")->required();
  dropping.callback([&] { drop_revision(args.target, args.name); });

  auto& comparing = client_command(revision, "changes", "List the objects that differ", args);
  comparing.add_option("FROM", args.name, "One revision")->required();
  comparing.add_option("TO", args.other_name, "The other")->required();
  comparing.callback([&] { list_changes(args.target, args.name, args.other_name); });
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
  following.add_option("--count", args.count, "Stop after this many updates")->option_text("N");
  following.callback([&] { top(args.target, args.interval_seconds, args.count); });

  auto& ending = client_command(app, "end", "End a session, or one of its snapshots", args);
  ending.add_option("SESSION", args.session, "Its number, from `strake status`")->required();
  ending.add_option("--snapshot", args.snapshot, "End only this snapshot")->option_text("NUMBER");
  ending.callback([&] { end(args.target, args.session, args.snapshot); });
}

void add_check_out_commands(CLI::App& app, Arguments& args) {
  auto& parent = *app.add_subcommand("check-out", "List and break check-outs");
  parent.require_subcommand(1);
  client_command(parent, "list", "Show each, with all that it covers", args).callback([&] {
    list_check_outs(args.target);
  });
  const auto add_ending = [&](const char* name, const char* help, bool forget) {
    auto& ending = client_command(parent, name, help, args);
    ending.add_option("NUMBER", args.check_out, "Its number, from `list`")->required();
    ending.callback([&args, forget] { break_check_out(args.target, args.check_out, forget); });
  };
  add_ending("break", "Let others in, and tell its owner's next save", /*forget=*/false);
  add_ending("forget", "Remove it and tell nobody, as for an owner who has left", /*forget=*/true);
}

void add_backup_commands(CLI::App& app, Arguments& args) {
  auto& saving = client_command(app, "backup", "Copy one state of a running server", args);
  saving.add_option("DEST", args.path, "A new or empty folder")->required();
  saving.callback([&] { take_backup(args.target, args.path); });

  auto& restoring = *app.add_subcommand("restore", "Make a database from a backup");
  restoring.add_option("BACKUP", args.path, "The backup's folder")->required();
  restoring.add_option("DIR", args.folder, "A new or empty folder")->required();
  restoring.add_option("--archive", args.archive, "Carry the backup forward with this archive")
      ->option_text("FOLDER");
  restoring
      .add_option("--until", args.until,
                  "Stop after this commit, or at a time such as 2031-05-17T09:30Z")
      ->option_text("COMMIT-OR-TIME");
  restoring.callback([&] { restore(args.path, args.folder, args.archive, args.until); });

  auto& checking =
      *app.add_subcommand("verify", "Check a backup, an archive or a stopped database");
  checking.add_option("PATH", args.path, "Its folder")->required();
  checking.callback([&] { verify(args.path); });

  auto& repairing = folder_command(app, "repair", "Mend a stopped database's damaged pages", args);
  auto* source =
      repairing.add_option("--backup", args.repairing.backup, "Mend them from this backup")
          ->option_text("FOLDER");
  repairing
      .add_option("--archive", args.repairing.archive, "Carry the backup forward with this archive")
      ->option_text("FOLDER")
      ->needs(source);
  repairing.add_flag("--give-up", args.repairing.give_up, "Go on without what cannot be mended");
  repairing.add_flag("--quick", args.repairing.quick, "Trust the pages not known to be damaged");
  repairing.callback([&] {
    args.repairing.folder = args.folder;
    repair_database(args.repairing);
  });

  client_command(app, "dump", "Write one state to standard output, as JSON Lines", args)
      .callback([&] { dump(args.target); });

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
  add_cluster_commands(app, args);
  add_client_commands(app, args);
  add_revision_commands(app, args);
  add_watch_commands(app, args);
  add_check_out_commands(app, args);
  add_backup_commands(app, args);
  app.footer(describe_exit_codes());
  try {
    app.parse(argc, argv);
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
    run(argc, argv);
    return 0;
  } catch (const std::exception& error) {
    std::cerr << "strake: " << printable(without_secrets(error.what())) << '\n';
    return exit_code_of(error);
  }
}
