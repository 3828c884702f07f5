#pragma once
#include "cluster/membership.hpp"
#include "etcd/program.hpp"
#include "net/url.hpp"
#include "store/disk/directory.hpp"

namespace strake::etcd {

// Throws Error unless etcd can be run.
void require_installed();
// How other voters reach this member's. etcd looks up every name that it is given before it starts,
// and gives up if that is slow. So it gets a made-up number instead, which the Switchboard knows.
[[nodiscard]] net::Address alias_of(const cluster::Address& member);
[[nodiscard]] std::string peer_url(const cluster::Address& member);

// The folder of a member's etcd. No voter's data is used twice, so it lies in
// memory, where neither a full disk nor a frozen one stops a vote: in $RUNTIME_DIRECTORY, or else
// in /dev/shm. Calls throw std::runtime_error.
class Home {
 public:
  // Also removes those that killed members have left.
  Home(Directory database, cluster::Address member);
  Home(const Home&) = delete;
  Home& operator=(const Home&) = delete;
  ~Home();

  struct Start {
    std::string secret;              // Only voters with the same one can talk.
    std::vector<std::string> seats;  // As NAME=URL.
    bool founds = false;             // A new cluster.
  };
  // Discards the last voter's data, and gives the program that runs the next.
  [[nodiscard]] Program prepare(const Start& start);
  // For now and then, while that runs. It keeps the log short. Throws if the voter's files have
  // been removed, as logind does at a logout.
  void tend() const;
  [[nodiscard]] std::filesystem::path log() const { return path_ / "etcd.log"; }

 private:
  void make(const std::filesystem::path& parent);

  const Directory database_;
  const cluster::Address member_;
  std::filesystem::path path_;
  Descriptor lock_;
};

}  // namespace strake::etcd
