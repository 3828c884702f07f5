#include "cli/member_commands.hpp"

#include <thread>

#include <fmt/format.h>

#include "cli/cluster_commands.hpp"
#include "cli/cut_log.hpp"
#include "cli/stopped_database.hpp"
#include "cluster/member.hpp"
#include "etcd/home.hpp"
#include "folder/anchor_verdict.hpp"
#include "folder/errors.hpp"
#include "folder/first_start.hpp"
#include "folder/generation.hpp"
#include "folder/kinds.hpp"
#include "net/crypto.hpp"
#include "net/errand.hpp"
#include "runtime/archive/archive_reading.hpp"
#include "runtime/cluster/overview.hpp"
#include "runtime/listener/listener.hpp"
#include "store/replica/replica.hpp"
#include "store/state/pairing.hpp"
#include "store/state/root.hpp"

namespace strake::cli {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using server::Contact;
using server::serving_primary;

constexpr Duration time_to_answer = 10s;
constexpr Duration time_to_be_heard = 2s;
constexpr Duration time_to_take_over = 10s;
constexpr Duration time_to_read_archive = 20s;
constexpr Duration time_to_retire = 60s;
constexpr std::size_t verifying_threads = 8;
constexpr std::string_view undone_revocations =
    "Any revocation that this folder lacked is undone: check `strake user list`.";

// Gives the folder's turn.
Descriptor require_stopped(const Folder& database) {
  Descriptor turn = database.take_turn();
  if (!database.announced()) return turn;
  throw FolderInUse(fmt::format("a server is using {}; stop it first", database.path().string()));
}

StoppedDatabase::State migrate(const Folder& database, bool ask_archive) {
  StoppedDatabase stopped(database, require_stopped(database));
  StoppedDatabase::State state = stopped.migrate(ask_archive);
  stopped.close([](const std::string& why) {  // Otherwise a server will catch the archive up.
    if (why.ends_with("so this is an old disk")) throw Halted(why);
  });
  return state;
}

StoppedDatabase::State migrate_current(const Folder& database) {
  StoppedDatabase::State state = migrate(database, /*ask_archive=*/true);
  if (!state.unread_archive) return state;
  throw DiskError(
      fmt::format("the archive must be read first, since this disk may be older: {}. To go on "
                  "without that check, run `strake archive skip {}`",
                  *state.unread_archive, database.path().string()));
}

// It replaces any earlier MemberFile in one step.
MemberFile make_first_member(const Folder& database, const cluster::Address& self,
                             std::uint64_t history) {
  const Lineage lineage = renew_lineage(database.directory(), database.origin());
  MemberFile file{.cluster_id = net::random_hex(net::secret_bytes),
                  .generation = lineage.generation,
                  .self = self,
                  .membership = {.history = history,
                                 .name = self.name,
                                 .members = {self},
                                 .stage = cluster::Stage::alone}};
  const PosixDisk lock(database.directory());
  file.write(database.directory());
  MemberFile::reinstate(database.directory());
  return file;
}

void allow_first_start(const Folder& database, const MemberFile& file,
                       const StoppedDatabase::State& state) {
  const PosixDisk lock(database.directory());
  grant_first_start(database.directory(), file, {state.commit, state.accounts_revision});
}

std::uint64_t stored_history(const Folder& database) {
  PosixDisk disk(database.directory(), PosixDisk::Access::peek);
  return storage::read_root(disk).identity.history;
}

std::vector<cluster::Address> members_in(const cluster::Status& status) {
  std::vector<cluster::Address> members;
  std::ranges::transform(status.members, std::back_inserter(members),
                         &cluster::MemberStatus::address);
  return members;
}

void require_place(const cluster::Status& status, const net::Address& address,
                   const std::string& replaced) {
  std::vector<cluster::Address> staying = members_in(status);
  const auto is_replaced = [&](const cluster::Address& member) { return member.name == replaced; };
  if (!replaced.empty() && std::erase_if(staying, is_replaced) == 0) report_no_member(replaced);
  for (const cluster::Address& member : staying) {
    if (member.for_clients != address.to_string()) continue;
    throw AlreadyExists(fmt::format(
        "{0} has that address; to take its place, run `strake cluster replace {0}`", member.name));
  }
  if (staying.size() >= cluster::full_cluster) {
    throw Misuse("the cluster has all its members; to change one, run `strake cluster replace`");
  }
}

// It may have only just been started.
std::vector<server::Overview> await_survey(const Contact& contact) {
  for (const Time deadline = LeaseClock::now() + contact.timeout();;
       std::this_thread::sleep_for(50ms)) {
    try {
      return contact.census();
    } catch (const Unavailable&) {
      if (LeaseClock::now() > deadline) throw;
    }
  }
}

// Whether a change of members that has been asked for can no longer be written.
bool has_lost_quorum(const cluster::Status& status) {
  return !status.register_answers &&
         std::ranges::count_if(status.members, &cluster::MemberStatus::votes) < 2 &&
         std::ranges::count(status.members, cluster::Role::unknown, &cluster::MemberStatus::role) <
             2;
}

// Whether members that have finished starting can go on only with an operator's help.
bool awaits_operator(const cluster::Status& status) {
  return has_lost_quorum(status) && status.waiting_for.find("`strake ") != std::string::npos &&
         std::ranges::count(status.members, cluster::Role::recovering,
                            &cluster::MemberStatus::role) == 0;
}

// Has the primary add `self`, and waits until that is on its disk. But there may be no primary
// until the replaced member is back. Then `self` becomes the member that is listed at its address.
server::Bootstrap await_admission(const Contact& contact, cluster::Address& self,
                                  const std::string& replaced) {
  bool asked = false;
  Time stuck_since = never;
  const auto attempt = [&] {
    const server::Overview overview = contact.survey().front();
    const cluster::Status& status = overview.status;
    const std::vector<cluster::Address> members = members_in(status);
    stuck_since = awaits_operator(status) ? std::min(stuck_since, LeaseClock::now()) : never;
    auto giver = serving_primary(status);
    cluster::Address admitted = self;
    if (!giver) {
      const auto place =
          std::ranges::find(members, self.for_clients, &cluster::Address::for_clients);
      const auto informant = std::ranges::find(members, overview.name, &cluster::Address::name);
      if (replaced.empty() || place == members.end() || informant == members.end() ||
          (asked && !has_lost_quorum(status))) {
        throw Unavailable(server::obstacle_in(status));
      }
      admitted = *place;
      giver = *informant;
    } else if (std::ranges::count(members, self) == 0) {
      asked = true;
      std::ignore = contact.ask(*giver, server::AddMember{self, replaced});
    }
    auto bootstrap = contact.ask(*giver, server::AskBootstrap{}).bootstrap.value();
    if (std::ranges::count(bootstrap.sender.membership.members, admitted) == 0) report_no_effect();
    self = admitted;
    return bootstrap;
  };
  return retry_for(contact.timeout(), attempt,
                   [&] { return LeaseClock::now() - time_to_be_heard > stuck_since; });
}

void require_no_data(const fs::path& path) {
  const auto folder = Directory::find(path);
  if (!folder) return;
  PosixDisk disk(*folder, PosixDisk::Access::peek);
  const auto has_files = [&](const char* part) {
    return std::ranges::any_of(
        disk.list(part), [](const std::string& name) { return !name.ends_with("/lost+found"); });
  };
  if (Folder::is_in(*folder) || holds_backup(*folder) || holds_archive(*folder) ||
      std::ranges::any_of(store_folders, has_files)) {
    throw WrongFolder(
        fmt::format("{} holds data; a new member needs an empty folder", path.string()));
  }
}

// Gives the word of each member that runs.
std::vector<server::Overview> require_no_member_serves(const Contact& contact) {
  for (const Time deadline = LeaseClock::now() + time_to_take_over;;
       std::this_thread::sleep_for(50ms)) {
    std::vector<server::Overview> overviews;
    try {
      overviews = contact.census();
    } catch (const Error& error) {
      if (std::string_view(error.what()).find("of the members' protocol") ==
          std::string_view::npos) {
        if (!contact.is_by_account() || dynamic_cast<const Denied*>(&error) == nullptr) return {};
        throw Denied(
            fmt::format("a member is running, and may be serving, but says: {}", error.what()));
      }
      throw Misuse(
          fmt::format("{}, and may be serving. Stop all members, and start them with one release",
                      error.what()));
    }
    if (const auto primary = serving_primary(overviews.front().status)) {
      throw Misuse(primary->name + " is serving, so the cluster needs no forcing");
    }
    // Two that run may be in the middle of a takeover.
    if (overviews.size() == 1 || LeaseClock::now() > deadline) return overviews;
  }
}

// Likewise. The forced member will list only itself, so no other copy would ever meet it.
std::vector<server::Overview> require_nobody_serves(const Contact& contact) {
  std::vector<server::Overview> running = require_no_member_serves(contact);
  if (const auto other = contact.find_other_copy()) {
    throw Misuse(fmt::format(
        "a server of this database is running at {}, and does not answer as a member of this "
        "folder's cluster. If the database has gone on there, empty this folder. Otherwise stop "
        "that server first",
        other->to_string()));
  }
  return running;
}

// For a folder that has lost its MemberFile.
Contact contact_with_former_members(const Folder& folder, const std::string& given_url) {
  if (const auto spare = MemberFile::directions_in(folder.directory()))
    return {folder, *spare, time_to_answer};
  if (given_url.empty()) {
    throw Misuse(
        "this folder no longer lists its cluster's members, which may be serving. Give an "
        "administrator's URL that names them all, in STRAKE_URL, so that they can be asked");
  }
  const auto url = net::Url::parse(given_url);
  if (url.server_key != net::public_key_of(folder.keys().tls)) {
    throw Misuse("that URL is not for this folder's database; give its cluster's");
  }
  if (url.other_addresses.empty()) {
    throw Misuse(
        "that URL names only one member. Add the others' addresses after commas, or repeat its "
        "own if the cluster never had another");
  }
  return {url, time_to_answer};
}

void require_best_copy(const Folder& folder, const std::vector<server::Overview>& running) {
  MemberFile::require_active(folder.directory());
  PosixDisk disk(folder.directory(), PosixDisk::Access::read);
  // The cluster's history. The store has another already, if an earlier `force` was cut short.
  const std::uint64_t history = MemberFile::read(folder.directory()).membership.history;
  try {
    Store::verify(disk, [](auto /*done*/, auto /*all*/) {}, verifying_threads);
    // That one had passed this check, and a start since then has doubted only its history.
    if (stored_history(folder) == history) MemberFile::require_no_loss(folder.directory());
  } catch (const Corrupt& damage) {
    throw Corrupt(fmt::format(
        "this folder is damaged, so force another member, or add --anyway if none is left: {}",
        damage.what()));
  }
  if (const auto address = last_anchored_address(folder)) {
    const auto objection =
        objection_to(copy_state(folder.directory(), history, outline_of_log(disk)),
                     Anchors(folder.origin(), folder.directory()).at(*address));
    if (objection) {
      throw Misuse(objection->reason + ", so force another member. To give that up, add --anyway");
    }
  }
  const LogRank own = rank_of_log(disk);
  for (const server::Overview& overview : running) {
    for (const cluster::MemberStatus& member : overview.status.members) {
      if (member.role == cluster::Role::unknown || member.rank <= own) continue;
      throw Misuse(
          fmt::format("{} has a better log, so stop and force that member. To give up what only it "
                      "has, add --anyway",
                      member.address.name));
    }
  }
  const net::Errand<std::optional<std::string>> look(
      "strake-lookout", [folder, history, log = outline_of_log(disk)] {
        return server::lack_shown_by_archive(folder, history, log);
      });
  if (!look.ends_within(time_to_read_archive)) {
    throw Misuse(
        "the archive does not answer, and may have commits that this folder lacks. To go on "
        "without it, add --anyway");
  }
  if (const auto lack = look.result()) {
    throw Misuse(
        *lack + ", so force another member or see `strake restore`. To give that up, add --anyway");
  }
}

bool has_sound_log(const Folder& folder) try {
  PosixDisk disk(folder.directory());
  std::ignore = outline_of_log(disk);
  return true;
} catch (const Error&) {
  return false;
}

// Keeps the log as far as it can be read.
void give_up_damaged_end(const Folder& folder) {
  PosixDisk disk(folder.directory());
  const Store opened(disk, server::with_log_kept_for_archive({.memory_bytes = 256 * limits::mib}),
                     AsMember{.in_doubt = true, .may_lose_end = true});
}

// Gives what to tell of the log's end. It refuses before it has changed anything.
std::string begin_history_anyway(const Folder& folder, std::optional<MemberFile> file) {
  const bool must_cut = !has_sound_log(folder);
  if (must_cut) {
    try {
      PosixDisk disk(folder.directory(), PosixDisk::Access::read);
      require_sound_up_to_checkpoint(disk);
    } catch (const Corrupt& damage) {
      throw Corrupt(
          fmt::format("nothing was changed, since the damage is in the last checkpoint or before "
                      "it, where the log cannot be cut. Another member may yet mend it: start the "
                      "two together. Otherwise force another, or restore a backup ({})",
                      damage.what()));
    }
  }
  std::string kept = keep_end_of_damaged_log(folder);
  if (must_cut && file) {
    file->membership.doubt = "`cluster force --anyway` was begun on it";
    file->write(folder.directory());
  }
  try {
    if (must_cut) give_up_damaged_end(folder);
  } catch (const Corrupt&) {  // NOLINT(bugprone-empty-catch): only a new history gets past it.
  }
  folder.adopt(/*new_history=*/true);
  if (must_cut && !has_sound_log(folder)) give_up_damaged_end(folder);
  return kept;
}

bool has_lost_member_file(const Folder& folder) {
  try {
    std::ignore = MemberFile::read(folder.directory());
    return false;
  } catch (const Corrupt&) {
    return true;
  }
}

[[noreturn]] void give_up_dissolving(const cluster::Name& member, const std::string& cause = {}) {
  throw Unavailable(fmt::format(
      "{} did not stop as expected{}. Remove any file named `retired` from the members' folders, "
      "start them, and try again",
      member, cause));
}

// It serves meanwhile.
void require_sound_store(const Contact& contact, const cluster::Address& member) {
  try {
    ask_while(contact, member, server::CheckStore{net::random_number()},
              cluster::Member::still_checking);
  } catch (const Unavailable& error) {
    throw Unavailable(
        fmt::format("nothing was stopped, since the folder that would stay did not pass its "
                    "check ({}). Try again, or switch over and dissolve onto another member. For "
                    "a page that none of them has, see `strake lost`",
                    error.what()));
  }
}

// Gives its last word.
cluster::Status retire(const Contact& contact, const cluster::Address& member) {
  try {
    return contact.ask(member, server::Dissolve{}).status;
  } catch (const Unavailable&) {
    give_up_dissolving(member.name);
  }
}

// The member checked the files that it had open, which may no longer have been the folder's.
void require_what_was_served(const Folder& database, const cluster::Address& self,
                             const cluster::Status& status) {
  const auto served = std::ranges::find(status.members, self, &cluster::MemberStatus::address);
  try {
    PosixDisk disk(database.directory(), PosixDisk::Access::read);
    storage::require_paired(disk, /*member=*/true);
    if (outline_of_log(disk).commit < served->commit) throw Corrupt("it lacks commits");
  } catch (const Error& error) {
    give_up_dissolving(self.name,
                       fmt::format(", since its folder is not what it served ({})", error.what()));
  }
}

// The standbys that answered, with one that knows the primary's term last, if any does.
std::vector<cluster::Address> standbys_in(const std::vector<server::Overview>& overviews) {
  std::vector<cluster::Address> standbys;
  for (auto overview = overviews.rbegin(); overview + 1 != overviews.rend(); ++overview) {
    std::ranges::copy_if(
        members_in(overviews.front().status), std::back_inserter(standbys),
        [&](const cluster::Address& member) { return member.name == overview->name; });
  }
  return standbys;
}

// A primary's lease lapses whenever its last standby stalls, which is no reason to move it.
std::vector<server::Overview> census_with_lease(const Contact& contact, const cluster::Name& self) {
  for (const Time deadline = LeaseClock::now() + time_to_take_over;;
       std::this_thread::sleep_for(50ms)) {
    std::vector<server::Overview> overviews = contact.census();
    // Without its lease it need not come first, and the others may not know yet.
    const auto own = std::ranges::find(overviews, self, &server::Overview::name);
    const bool leads = own != overviews.end() && own->status.role == cluster::Role::primary;
    if (!leads || serving_primary(own->status)) return overviews;
    if (LeaseClock::now() > deadline) {
      throw Unavailable("neither standby follows it; see `strake cluster status`");
    }
  }
}

// Gives a census in which `self` serves from this folder, and a standby follows it.
std::vector<server::Overview> require_dissolvable(const Contact& contact, const Folder& database,
                                                  const cluster::Address& self) {
  std::vector<server::Overview> overviews = census_with_lease(contact, self.name);
  const cluster::Status& status = overviews.front().status;
  if (overviews.front().name != self.name || serving_primary(status) != self) {
    throw Misuse(fmt::format("{0} does not serve; first run `strake cluster switchover --to {0}`",
                             self.name));
  }
  if (!database.announced()) {
    throw WrongFolder(
        fmt::format("{} is not the folder that {} serves", database.path().string(), self.name));
  }
  if (status.members.size() > 1 &&
      (standbys_in(overviews).empty() || overviews[1].status.term != status.term)) {
    throw Unavailable("neither standby follows it; see `strake cluster status`");
  }
  return overviews;
}

}  // namespace

void require_servable(const Folder& database) { migrate_current(database); }

void require_free_ports(const net::Address& first, const char* flag) {
  net::asio::io_context context;
  for (const Port port : {Port::clients, Port::members, Port::etcd_clients, Port::etcd_peers}) {
    std::ignore = server::listen_on(context, listening_for(port_of(first, port)), flag);
  }
}

void furnish(const fs::path& folder, const server::Bootstrap& bootstrap,
             const cluster::Address& self, bool emptied) {
  const cluster::Membership& senders = bootstrap.sender.membership;
  const MemberFile file{.cluster_id = bootstrap.sender.cluster_id,
                        .generation = bootstrap.sender.generation,
                        .self = self,
                        .membership = {.history = senders.history,
                                       .name = self.name,
                                       .members = senders.members,
                                       .version = senders.version,
                                       .doubt = emptied ? "its folder was emptied" : ""}};
  make_folder(folder);
  const Directory directory(folder);
  file.write(directory);
  write_lineage(directory, bootstrap.lineage);
  Folder::complete(directory, bootstrap.keys);
}

std::string init_cluster(const fs::path& folder, const net::Address& address) {
  const cluster::Address self = member_at(1, address);
  const auto found = Directory::find(folder);
  if (found && MemberFile::is_in(*found)) {
    throw WrongFolder(fmt::format("{} belongs to a cluster already", folder.string()));
  }
  const bool exists = found && Folder::is_in(*found);
  if (exists) require_stopped(Folder(folder));
  require_free_ports(address, "--address");
  etcd::require_installed();
  if (!exists) Folder::create(folder);
  const Folder database(folder);
  const StoppedDatabase::State state = migrate_current(database);
  if (const auto objection = objection_to(database, address)) {
    refuse_old_folder(database.directory(), *objection);
  }
  allow_first_start(database, make_first_member(database, self, state.history), state);
  return fmt::format(
      "This is {0}. Start it with `strake serve {1}`, and then run `strake cluster join` on two "
      "more "
      "machines, with what `strake cluster invite {1}` prints.",
      self.name, folder.string());
}

std::string join_cluster(const Contact& contact, const fs::path& folder,
                         const net::Address& address, const std::string& replaced) {
  require_no_data(folder);
  etcd::require_installed();
  const std::vector<server::Overview> overviews = await_survey(contact);
  if (std::ranges::count(overviews, replaced, &server::Overview::name) > 0) {
    throw Misuse(fmt::format("{} is running; stop it first", replaced));
  }
  const cluster::Status& status = overviews.front().status;
  require_place(status, address, replaced);
  require_free_ports(address, "--address");

  // A machine that returns after it was replaced then takes no part.
  cluster::Address self = member_at(highest_number(members_in(status)) + 1, address);
  const server::Bootstrap bootstrap = await_admission(contact, self, replaced);
  // A joiner that the first member has never counted had nothing to lose.
  const bool counted = bootstrap.sender.membership.stage != cluster::Stage::alone;
  furnish(folder, bootstrap, self, /*emptied=*/!replaced.empty() && counted);
  return fmt::format("This is {}. Start it with `strake serve {}`, and it will copy the database.",
                     self.name, folder.string());
}

std::string force_cluster(const fs::path& folder, bool anyway, const std::string& url) {
  const Folder database(folder);
  if (anyway && has_lost_member_file(database)) {
    require_stopped(database);
    require_nobody_serves(contact_with_former_members(database, url));
    const std::string kept = begin_history_anyway(database, std::nullopt);
    MemberFile::remove(database.directory());
    return fmt::format(
        "{}{} no longer knew its address, so it is now a single server's, with a new history. "
        "Serve it, or run `strake cluster init` on it, and take a new backup. {}",
        kept, folder.string(), undone_revocations);
  }
  const MemberFile file = MemberFile::read(database.directory());
  const cluster::Address& self = file.self;
  require_stopped(database);
  const std::vector<server::Overview> running =
      require_nobody_serves({database, file, time_to_answer});
  std::string kept;
  if (anyway) {
    kept = begin_history_anyway(database, file);
  } else {
    require_best_copy(database, running);
    database.adopt(/*new_history=*/true);
  }
  // The folder is a member's throughout, so the command can be repeated wherever it is cut short.
  const MemberFile first = make_first_member(database, self, stored_history(database));
  // The archive knows nothing of this history, and may hang.
  allow_first_start(database, first, migrate(database, /*ask_archive=*/false));
  return fmt::format(
      "{}{} now has a new history, which needs a new backup. Start it with `strake serve {}`. "
      "Empty the other members' folders, and bring them back with `strake cluster join`. {}",
      kept, self.name, folder.string(), undone_revocations);
}

// F19. A commit that the primary lacks was made in a later term, which both standbys knew. So it is
// enough that one of them is still in the primary's term after that has stopped. The other stops
// first, so that no takeover can come between.
std::string dissolve_cluster(const fs::path& folder) {
  const Folder database(folder);
  const cluster::Address self = MemberFile::read(database.directory()).self;
  const Contact contact(database, time_to_answer);
  require_dissolvable(contact, database, self);
  fmt::print(stderr, "Reading all of the database, and mending it from the other members.\n");
  require_sound_store(contact, self);
  const std::vector<server::Overview> overviews = require_dissolvable(contact, database, self);
  const cluster::Status& status = overviews.front().status;
  const std::vector<cluster::Address> standbys = standbys_in(overviews);

  // It needs room, so nobody has been stopped yet.
  renew_lineage(database.directory(), database.origin());
  if (standbys.size() > 1) retire(contact, standbys.front());
  const cluster::Status last_word = retire(contact, self);
  if (last_word.term != status.term || (last_word.members.size() > 1 && standbys.empty())) {
    give_up_dissolving(self.name);
  }
  for (const Time deadline = LeaseClock::now() + time_to_retire;
       database.announced() && LeaseClock::now() < deadline;) {
    std::this_thread::sleep_for(20ms);
  }
  const Descriptor turn = require_stopped(database);  // And so has its etcd.
  require_what_was_served(database, self, status);
  if (!standbys.empty() && retire(contact, standbys.back()).term != status.term) {
    give_up_dissolving(standbys.back().name);
  }
  MemberFile::remove(database.directory());
  std::string unreached;
  for (const cluster::Address& member : members_in(status)) {
    if (member == self || std::ranges::count(standbys, member) > 0) continue;
    unreached =
        fmt::format(" {} did not answer: stop it yourself, and never force it.", member.name);
  }
  return fmt::format(
      "The cluster has stopped for good. Start the single server with `strake serve {} --listen "
      "{}`. URLs that name {} still work, and `strake url` prints new ones for any that do not. "
      "The other members' folders can be emptied.{}",
      folder.string(), listening_for(port_of(self, Port::clients)).to_string(), self.for_clients,
      unreached);
}

}  // namespace strake::cli
