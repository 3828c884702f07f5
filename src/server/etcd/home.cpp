#include "etcd/home.hpp"

#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <utility>

#include <fmt/format.h>
#include <boost/asio/ip/address.hpp>

#include "etcd/certificates.hpp"
#include "files/private_file.hpp"
#include "folder/member_file.hpp"
#include "net/crypto.hpp"

namespace strake::etcd {
namespace {

namespace fs = std::filesystem;

constexpr const char* home_prefix = "strake-etcd-";
constexpr const char* shared_memory = "/dev/shm";
constexpr const char* link_name = "etcd";
constexpr const char* key_name = "key.pem";
constexpr std::uintmax_t most_log_bytes = 256 << 10;

fs::path runtime_directory() {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing changes the environment.
  const char* const given = std::getenv("RUNTIME_DIRECTORY");
  const std::string_view paths = given != nullptr && *given != '\0' ? given : shared_memory;
  return fs::absolute(paths.substr(0, paths.find(':')));
}

// None if another process has the lock, or the folder is another user's.
Descriptor try_lock(const fs::path& folder) {
  Descriptor opened(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  return opened && flock(opened.get(), LOCK_EX | LOCK_NB) == 0 ? std::move(opened) : Descriptor();
}

// One that is empty may be about to be locked.
void remove_abandoned_homes(const fs::path& parent) {
  for (const fs::path& path : fs::directory_iterator(parent)) {
    if (!path.filename().string().starts_with(home_prefix)) continue;
    std::error_code ignored;
    if (fs::is_empty(path, ignored)) continue;
    if (const Descriptor lock = try_lock(path)) fs::remove_all(path, ignored);
  }
}

fs::path make_home(const fs::path& parent) {
  fs::create_directories(parent);
  remove_abandoned_homes(parent);
  std::string path = parent / (std::string(home_prefix) + "XXXXXX");
  if (mkdtemp(path.data()) == nullptr) throw_disk_error("make a folder in", parent);
  return path;
}

std::string url_of(const net::Address& address) { return "https://" + address.to_string(); }

// A run that was killed says nothing about what is installed.
bool write_version_to(const fs::path& output) {
  constexpr int most_runs = 5;
  for (int run = 0; run < most_runs; ++run) {
    Child child({{"etcd", "--version"}, output, std::vector<std::string>()});
    if (const auto code = child.exit_code()) return *code == 0;
  }
  return false;
}

// etcd ignores a variable that it does not know, and 3.6 takes either name but not both.
std::string setting_for_any_source(const fs::path& scratch) {
  constexpr std::pair renamed_in{3, 7};
  std::ignore = write_version_to(scratch);
  std::ifstream said(scratch);
  std::pair version{0, 0};
  char dot = 0;
  said.ignore(std::numeric_limits<std::streamsize>::max(), ':');  // "etcd Version: 3.4.23"
  said >> version.first >> dot >> version.second;
  fs::remove(scratch);
  return fmt::format("ETCD_{}PEER_SKIP_CLIENT_SAN_VERIFICATION=true",
                     version >= renamed_in ? "" : "EXPERIMENTAL_");
}

}  // namespace

void require_installed() {
  if (write_version_to("/dev/null")) return;
  throw Error("a cluster needs etcd, 3.4 or later, on the PATH; install the package etcd-server");
}

// Routers discard what is sent to 100::/64 (RFC 6666), so no machine has such an address.
net::Address alias_of(const cluster::Address& member) {
  net::Address address = port_of(member, Port::etcd_peers);
  boost::system::error_code is_a_name;
  std::ignore = boost::asio::ip::make_address(address.host, is_a_name);
  if (!is_a_name) return address;
  const std::string digits = net::derive_secret(std::exchange(address.host, "100:"), "alias");
  for (std::size_t at = 0; at < 16; at += 4) address.host += ':' + digits.substr(at, 4);
  return address;
}

std::string peer_url(const cluster::Address& member) { return url_of(alias_of(member)); }

Home::Home(Directory database, cluster::Address member)
    : database_(std::move(database)), member_(std::move(member)) {
  make(runtime_directory());
}

Home::~Home() {
  std::error_code left_for_the_next;
  fs::remove_all(path_, left_for_the_next);
  unlinkat(database_.descriptor(), link_name, 0);  // Or it would fail a copy that follows links.
}

void Home::make(const fs::path& parent) {
  path_ = make_home(parent);
  lock_ = try_lock(path_);
  unlinkat(database_.descriptor(), link_name, 0);
  // It only leads an operator to the log and the certificates, so a full disk may refuse it.
  std::ignore = symlinkat(path_.c_str(), database_.descriptor(), link_name);
}

void Home::tend() const {
  if (!fs::exists(path_ / key_name)) throw Error("its folder has been removed");
  std::error_code no_log;
  if (fs::file_size(log(), no_log) > most_log_bytes) fs::resize_file(log(), 0, no_log);
}

Program Home::prepare(const Start& start) {
  // Under a new name, since another user may have taken the old one.
  if (struct stat held{}; fstat(lock_.get(), &held) != 0 || held.st_nlink == 0) {
    try {
      make(runtime_directory());
    } catch (const std::runtime_error&) {  // Perhaps only root may make that again.
      make(shared_memory);
    }
  }
  fs::remove_all(path_ / "data");
  fs::remove(log());
  const net::Address for_clients = port_of(member_, Port::etcd_clients);
  const Certificates certificates =
      certify(start.secret, {for_clients.host, alias_of(member_).host});
  const auto written = [folder = Directory(path_)](const char* name, const std::string& text) {
    replace_file(folder, name, text);
    return (folder.path() / name).string();
  };
  const std::string authority = written("authority.pem", certificates.authority);
  const std::string own = written("certificate.pem", certificates.own);
  const std::string key = written(key_name, certificates.key);

  std::vector<std::string> command = {
      "etcd",
      "--name=" + member_.name,
      "--data-dir=" + (path_ / "data").string(),
      "--listen-client-urls=" + url_of(etcd_listening_for(for_clients)),
      "--advertise-client-urls=" + url_of(for_clients),
      "--listen-peer-urls=" + url_of(etcd_listening_for(port_of(member_, Port::etcd_peers))),
      "--initial-advertise-peer-urls=" + peer_url(member_),
      fmt::format("--initial-cluster={}", fmt::join(start.seats, ",")),
      fmt::format("--initial-cluster-state={}", start.founds ? "new" : "existing"),
      "--initial-cluster-token=" + net::derive_secret(start.secret, "token"),
      "--heartbeat-interval=25",
      "--election-timeout=250",
      "--pre-vote",  // A voter that returns does not unseat the leader.
      // It would make each new voter wait 5 s, against a danger that learners do not pose.
      "--strict-reconfig-check=false",
      "--auto-compaction-retention=1h",
      "--logger=zap",
      "--log-level=error",
  };
  for (const char* side : {"", "peer-"}) {
    command.insert(command.end(), {fmt::format("--{}client-cert-auth", side),
                                   fmt::format("--{}trusted-ca-file={}", side, authority),
                                   fmt::format("--{}cert-file={}", side, own),
                                   fmt::format("--{}key-file={}", side, key)});
  }
  // It inherits nothing, such as a proxy or another etcd's settings. The authority's signature is
  // proof enough, from whichever address a peer calls.
  return {std::move(command), log(),
          std::vector<std::string>{setting_for_any_source(path_ / "version"), "GOMAXPROCS=2"}};
}

}  // namespace strake::etcd
