#include "cli/folder_commands.hpp"

#include <csignal>

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <strake/errors.hpp>

#include "cli/cluster_commands.hpp"
#include "cli/streams.hpp"
#include "folder/archive_place.hpp"
#include "folder/folder.hpp"
#include "folder/revocations.hpp"
#include "heap/ready_memory.hpp"
#include "runtime/memory_plan.hpp"
#include "store/new_history.hpp"
#include "store/posix_disk.hpp"

namespace strake::cli {
namespace {

// Sends the log to standard error from a thread of its own, so that no other waits for a terminal.
class ServerLog {
 public:
  ServerLog() {
    spdlog::set_default_logger(std::make_shared<spdlog::async_logger>(
        "strake", std::make_shared<spdlog::sinks::stderr_color_sink_mt>(), writer_,
        spdlog::async_overflow_policy::overrun_oldest));
    spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %^%l%$ %v", spdlog::pattern_time_type::utc);
  }

 private:
  // Writes what is queued before it is destroyed.
  std::shared_ptr<spdlog::details::thread_pool> writer_ =
      std::make_shared<spdlog::details::thread_pool>(/*q_max_items=*/1024, /*threads_n=*/1);
};

net::Addresses address_for(const Folder& folder, const std::optional<std::string>& given) {
  if (!given) {
    const auto membership = Membership::of(folder.path());
    if (!membership) return folder.announced().value_or(net::Address{});
    const auto members = ports_of(membership->members, Port::clients);
    return {members.begin(), members.end()};
  }
  auto addresses = net::Addresses::parse(*given);
  if (std::ranges::count(addresses, 0, &net::Address::port) > 0) {
    throw Misuse("--address needs the port that the server listens on, not 0");
  }
  return addresses;
}

// In a cluster, a change that reached only this folder would not take effect.
template <class Change>
void change_accounts(const Folder& folder, Change change) {
  share_accounts(folder);
  change();
  share_accounts(folder);
}

// A stopped server might never archive them. A copy's are no concern of the original's archive.
void send_revocations_to_archive(const Folder& folder) {
  const auto place = last_archived_to(folder.path());
  if (!place || folder.was_copied()) return;
  try {
    archive_revocations(*place, folder.account_book());
  } catch (const DiskError& error) {
    fmt::print(stderr,
               "It is revoked, but a restore would bring it back until a server has told the "
               "archive: {}\n",
               printable(error.what()));
  }
}

void take_revocations_from_archive(const Folder& folder) {
  if (const auto place = last_archived_to(folder.path())) {
    folder.merge_accounts(archived_revocations(place->parent_path()));
  }
}

}  // namespace

void init(const std::string& folder) {
  Folder::create(folder);
  fmt::print(stderr, "Made an empty database. Start it with `strake serve {}`.\n",
             printable(folder));
}

void serve(const server::ServeOptions& options) {
  // Neither a log that nobody reads nor a limit on file size may kill the server.
  for (const int ignored : {SIGPIPE, SIGXFSZ}) std::ignore = std::signal(ignored, SIG_IGN);
  const ServerLog log;
  heap::keep_memory_ready(server::MemoryPlan(options.memory).heap, options.folder);
  server::ServeOptions measured = options;
  measured.store.measure_heap = heap::measure;
  server::serve(measured);
}

void adopt(const std::string& folder, bool new_history) {
  const Folder database(folder);
  require_single_server(folder);
  database.require_unused();
  PosixDisk disk(folder);  // Keeps a server from starting meanwhile.
  if (new_history) {
    take_revocations_from_archive(database);
    begin_new_history(disk);
    forget_archive(folder);
  }
  database.adopt();
  fmt::print(stderr, "{} Start it with `strake serve {}`.\n",
             new_history ? "It has a new history, which needs a new backup."
                         : "It is the current folder. Serve no other copy.",
             printable(folder));
}

void url(const std::string& folder, const std::string& account,
         const std::optional<std::string>& address) {
  const Folder database(folder);
  write_output(database.url(account, address_for(database, address)).to_string() + '\n');
}

void add_user(const std::string& folder, const std::string& account, const std::string& role,
              const std::optional<std::string>& address) {
  const Folder database(folder);
  const net::Addresses where = address_for(database, address);
  change_accounts(database, [&] { database.add_account(account, role_named(role)); });
  write_output(database.url(account, where).to_string() + '\n');
}

void list_users(const std::string& folder) {
  for (const auto& [name, account] : Folder(folder).accounts()) {
    write_output(fmt::format("{:<24} {}\n", name, name_of(account.role)));
  }
}

void revoke_user(const std::string& folder, const std::string& account) {
  const Folder database(folder);
  change_accounts(database, [&] { database.revoke_account(account); });
  send_revocations_to_archive(database);
}

}  // namespace strake::cli
