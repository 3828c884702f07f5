// The grammar of the `strake` program. The commands themselves are in the files beside this one.
#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "cli/client_commands.hpp"
#include "cli/exit_codes.hpp"
#include "cli/folder_commands.hpp"
#include "cli/streams.hpp"
#include "net/url.hpp"
#include "server/accounts.hpp"
#include "store/store.hpp"

namespace strake::cli {
namespace {

constexpr std::size_t least_memory = std::size_t{16} << 20;
constexpr std::size_t most_memory = std::size_t{64} << 40;

struct Arguments {
  std::string folder;
  std::string listen = net::Address{}.to_string();
  std::size_t memory_bytes = StoreOptions{}.memory_bytes;
  std::optional<std::string> address;
  std::string account{server::first_administrator};
  std::string role{server::name_of(core::Role::read_write)};

  Target target;
  std::string name;
  std::string input = "-";
  std::string id;
  bool json = false;
};

CLI::App& folder_command(CLI::App& parent, const char* name, const char* help, Arguments& args) {
  CLI::App& command = *parent.add_subcommand(name, help);
  command.add_option("DIR", args.folder, "The database's folder")->required();
  return command;
}

CLI::App& client_command(CLI::App& parent, const char* name, const char* help, Arguments& args) {
  CLI::App& command = *parent.add_subcommand(name, help);
  command.add_option("--url", args.target.url, "The server and account, from `strake url`")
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

void add_server_commands(CLI::App& app, Arguments& args) {
  folder_command(app, "init", "Create an empty database", args).callback([&] {
    init(args.folder);
  });

  auto& serving = folder_command(app, "serve", "Recover a database and serve it", args);
  serving.add_option("--listen", args.listen, "Where to listen; port 0 takes a free one")
      ->option_text("HOST:PORT=" + args.listen);
  serving.add_option("--memory", args.memory_bytes, "Memory for pages and recent commits")
      ->option_text(fmt::format("SIZE={}GiB", args.memory_bytes >> 30))
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true));
  serving.callback([&] {
    if (args.memory_bytes < least_memory || args.memory_bytes > most_memory) {
      throw Misuse(fmt::format("--memory must be from {}MiB to {}TiB", least_memory >> 20,
                               most_memory >> 40));
    }
    serve(args.folder, args.listen, args.memory_bytes);
  });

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

void add_client_commands(CLI::App& app, Arguments& args) {
  auto& putting =
      client_command(app, "put", "Store a file under a name, and print the transaction's id", args);
  putting.add_option("NAME", args.name, "The name; what it held is replaced")->required();
  putting.add_option("FILE", args.input, "The file; by default, standard input");
  putting.callback([&] { put(args.target, args.name, args.input); });

  auto& getting = client_command(app, "get", "Write a named object to standard output", args);
  getting.add_option("NAME", args.name, "The name")->required();
  getting.callback([&] { get(args.target, args.name); });

  auto& asking = client_command(app, "outcome", "Say whether a transaction committed", args);
  asking.add_option("ID", args.id, "The transaction; asking aborts an undecided one")->required();
  asking.callback([&] { outcome(args.target, args.id); });

  auto& watching =
      client_command(app, "status", "Show sessions, waits, snapshots and the log", args);
  watching.add_flag("--json", args.json, "Print all of it, as JSON");
  watching.callback([&] { status(args.target, args.json); });
}

void run(int argc, char** argv) {
  Arguments args;
  CLI::App app("Strake, a transactional object store.", "strake");
  app.set_version_flag("--version", "strake " STRAKE_VERSION);
  app.require_subcommand(0, 1);
  add_server_commands(app, args);
  add_user_commands(app, args);
  add_client_commands(app, args);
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
