#include "cli/folder_commands.hpp"

#include <charconv>
#include <csignal>

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <strake/errors.hpp>

#include "cli/account_admin.hpp"
#include "cli/exit_codes.hpp"
#include "cli/exit_deadline.hpp"
#include "cli/streams.hpp"
#include "folder/anchor_verdict.hpp"
#include "folder/errors.hpp"
#include "folder/folder.hpp"
#include "folder/lineage_file.hpp"
#include "folder/member_file.hpp"
#include "heap/ready_memory.hpp"
#include "net/threads.hpp"

namespace strake::cli {
namespace {

constexpr Duration time_to_stop = std::chrono::seconds(60);  // Less than systemd allows.
constexpr Duration time_to_close = std::chrono::seconds(3);
constexpr Duration time_for_last_words = std::chrono::seconds(10);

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

net::Address address_for(const Folder& folder, const std::optional<std::string>& given) {
  if (!given) return folder.announced().value_or(net::Address{});
  auto address = net::Address::parse(*given);
  if (address.port == 0) throw Misuse("--address needs the port that the server listens on, not 0");
  return address;
}

void print_url(net::Url url, const Folder& folder, const std::optional<std::string>& given) {
  url.address = address_for(folder, given);
  if (MemberFile::is_in(folder.directory())) {
    const MemberFile file = MemberFile::read(folder.directory());
    if (!given) url = at_members(std::move(url), file.membership);
    url.cluster = file.generation;
  }
  write_output(url.to_string() + '\n');
}

void name_what_remains(AccountAdmin& admin, const std::string& account) try {
  const Holdings all = admin.holdings();
  for (const CheckOut& one : all.check_outs) {
    if (one.account != account) continue;
    fmt::print(stderr, "Its check-out {} remains, until `strake check-out forget`: {}\n",
               one.number, printable(one.label));
  }
  for (const RevisionInfo& one : all.revisions) {
    if (one.account != account) continue;
    fmt::print(stderr, "Its revision remains, until `strake revision drop`: {}\n",
               printable(one.revision.name));
  }
} catch (const std::exception& error) {
  fmt::print(stderr,
             "strake: it is revoked, but look for what remains of it in `strake check-out list` "
             "and `strake revision list`: {}\n",
             printable(error.what()));
}

// A change holds whatever becomes of the archive, since a revocation must not wait for a repair.
// One that fails may be repeating a command that was killed.
void change_accounts(const Folder& database, const std::function<void(AccountAdmin&)>& change) {
  std::ignore = std::signal(SIGXFSZ, SIG_IGN);
  AccountAdmin admin(database);
  const auto close = [&](std::string_view warning, int code) {
    admin.close([&](const std::string& why) {
      fmt::print(stderr, "strake: {}: {}\n", warning, printable(why));
      // An archive that hangs must keep out neither the next command nor a server.
      ExitDeadline().set(time_to_close, code);
    });
  };
  try {
    change(admin);
  } catch (const std::exception& error) {
    close("a restore may undo recent changes to the accounts", exit_code_of(error));
    throw;
  }
  close("the change is made, but a restore will undo it until a server has archived it", 0);
}

// No word but a new history's excuses a missing commit.
void warn_if_behind(const Folder& database) try {
  const auto objection = objection_to(database);
  if (!objection || MemberFile::is_in(database.directory())) return;
  fmt::print(stderr, "strake: but {}. It is served there only after --new-history\n",
             printable(objection->reason));
} catch (const Error&) {  // NOLINT(bugprone-empty-catch): a start says what is wrong.
}

}  // namespace

void init(const std::string& folder) {
  std::ignore = std::signal(SIGXFSZ, SIG_IGN);  // A limit on file size is then a lack of room.
  Folder::create(folder);
  fmt::print(stderr, "Made an empty database. Start it with `strake serve {}`.\n",
             printable(folder));
}

void serve(const server::ServeOptions& options) {
  // Neither a log that nobody reads nor a limit on file size may kill the server.
  for (const int ignored : {SIGPIPE, SIGXFSZ}) std::ignore = std::signal(ignored, SIG_IGN);
  net::set_cpu_aside();  // For the thread that forces commits.
  const ExitDeadline deadline;
  const ServerLog log;
  heap::keep_memory_ready(options.store.memory_bytes);
  if (options.store.memory_bytes < heap::least_limit_for_caching) {
    heap::stop_caching();
    net::begin_threads_with(heap::stop_caching);
  }
  server::ServeOptions measured = options;
  measured.store.measure_heap = heap::measure;
  // Killing the server loses nothing, so it waits only so long for a disk, or for its log's reader.
  measured.on_stopping = [deadline,
                          disk_failed = exit_code_of(DiskError(""))](const std::exception* error) {
    deadline.set(time_to_stop, error != nullptr ? exit_code_of(*error) : disk_failed,
                 "strake: gave up waiting to stop cleanly; check the disks. No acknowledged commit "
                 "is lost\n");
  };
  try {
    server::serve(measured);
    deadline.set(time_for_last_words, 0);
  } catch (const std::exception& error) {
    deadline.set(time_for_last_words, exit_code_of(error));
    throw;
  }
}

std::vector<Lineage> parse_replaced(const std::vector<std::string>& given) {
  constexpr std::size_t digits = 2 * sizeof(Generation);
  std::vector<Lineage> replaced;
  for (const std::string& text : given) {
    std::optional<Generation> generation;
    const char* end = text.data() + text.size();
    if (text.find("://") != std::string::npos) {
      generation = net::Url::parse(text).cluster;
    } else if (text.size() != digits ||
               std::from_chars(text.data(), end, generation.emplace(), 16).ptr != end) {
      generation.reset();
    }
    if (!generation) {
      throw Misuse(
          "--replaces needs a generation's 16 hexadecimal digits, as a client's error gives them, "
          "or a URL that ends with them");
    }
    replaced.push_back(lineage_implied_by(*generation));
  }
  return replaced;
}

void adopt(const std::string& folder, bool new_history, const std::vector<Lineage>& replaced) {
  const Folder database(folder);
  if (new_history && MemberFile::is_in(database.directory())) {
    throw WrongFolder(fmt::format(
        "{0} is a cluster member's folder. However old it is, start it, and it catches up. Only if "
        "the other members are gone for good, run `strake cluster force {0}`",
        folder));
  }
  if (!replaced.empty() && MemberFile::is_in(database.directory())) {
    throw Misuse("--replaces is not for a member's folder, which has its cluster's generation");
  }
  database.adopt(new_history, replaced);
  if (MemberFile::is_in(database.directory())) {
    MemberFile file = MemberFile::read(database.directory());
    if (file.membership.doubt == cluster::copied_folder_doubt) file.membership.doubt.clear();
    file.write(database.directory());
  }
  fmt::print(stderr, "Adopted{}. Start it with `strake serve {}`.\n",
             new_history ? ", as a new history. Take a new backup once it runs" : "",
             printable(folder));
  if (!new_history) return warn_if_behind(database);
  fmt::print(
      stderr,
      "Any revocation or rekey that came after this copy is undone: check `strake user list {}`.\n",
      printable(folder));
}

void rekey(const std::string& folder) {
  change_accounts(Folder(folder), [](AccountAdmin& admin) { admin.replace_keys(); });
  fmt::print(stderr,
             "Replaced the keys. Hand out new URLs from `strake url {} --account NAME`, and take a "
             "new backup.\n",
             printable(folder));
}

void url(const std::string& folder, const std::string& account,
         const std::optional<std::string>& address) {
  const Folder database(folder);
  std::ignore = address_for(database, address);
  print_url(AccountAdmin(database).url(account), database, address);
}

void add_user(const std::string& folder, const std::string& account, const std::string& role,
              const std::optional<std::string>& address) {
  const Folder database(folder);
  std::ignore = address_for(database, address);  // A bad one is refused before the change.
  change_accounts(database, [&](AccountAdmin& admin) {
    print_url(admin.add(account, role_named(role)), database, address);
  });
}

void list_users(const std::string& folder) {
  const Accounts accounts = Folder(folder).accounts();
  for (const auto& [name, account] : accounts.by_name) {
    write_output(fmt::format("{:<24} {}\n", name, name_of(account.role)));
  }
}

void revoke_user(const std::string& folder, const std::string& account) {
  change_accounts(Folder(folder), [&](AccountAdmin& admin) {
    admin.revoke(account);
    name_what_remains(admin, account);
  });
}

}  // namespace strake::cli
