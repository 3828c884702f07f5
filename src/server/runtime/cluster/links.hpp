#pragma once
#include <map>

#include <boost/asio/steady_timer.hpp>

#include "protocol/handshake.hpp"
#include "runtime/cluster/greeting.hpp"
#include "runtime/cluster/wire.hpp"

namespace strake::server {

// The connections on which a member hears the others. It makes them itself, so a name is believed
// only from that member's address, and a copy of a folder that runs elsewhere counts for nothing.
// It also tries each one's other ports. For one thread.
class Links {
 public:
  struct Events {
    std::function<void(const cluster::Name& from, Post post)> on_post;
    // With what to tell that member: about once a second, and whenever it changes.
    std::function<void(const cluster::Name& member, const Reach& reach)> on_probed;
    std::function<void(const cluster::Name& from, cluster::Lane lane)> on_lost;
    // A Hello that stops a server whose folder is not current, if this member can give one.
    std::function<std::optional<protocol::Hello>()> challenge;
    // What a server of another generation has answered to that.
    std::function<void(const protocol::Members& answer)> on_other_generation;
  };

  Links(net::asio::io_context& context, cluster::Address self, std::string key, std::string secret,
        std::uint64_t process, Events events);

  void set_members(const std::vector<cluster::Address>& members);
  // That member is up. It is heard even if it is not listed, since the list may be old.
  void on_called_by(const cluster::Address& member);
  // The other members' ports that it has lately reached.
  [[nodiscard]] std::vector<Reach::Target> working() const;
  // A line for each member at whose address another generation has answered since it was heard.
  [[nodiscard]] std::vector<std::string> other_generations() const;
  // The members that last refused it for its version of the protocol.
  [[nodiscard]] cluster::Names of_other_versions() const;

 private:
  // The connection for one lane.
  struct Line {
    cluster::Lane lane;
    std::shared_ptr<Wire> wire;
    std::uint64_t bytes_read = 0;
    bool proven = false;  // This wire has carried packets as large as its lane needs.
    Time redial_at;       // Unless more has been read by then.
  };
  // A port of etcd's, to which it only connects.
  struct Knock {
    Port port;
    std::shared_ptr<net::Call> call;
    Time due;
    Time counts_until;
  };
  struct Link {
    cluster::Address member;
    bool listed = false;
    std::array<Line, 2> lines{{{cluster::Lane::prompt}, {cluster::Lane::bulk}}};
    std::string last_problem;
    bool is_alone = false;  // By its own report, it serves as a first member that has met no other.

    std::shared_ptr<Wire> probe;
    std::shared_ptr<Wire> challenge;
    std::string other_generation;
    Time probe_at;
    unsigned failed_probes = 0;   // In a row, with the one under way.
    bool probe_answered = false;  // One has, and few have failed since.
    std::array<Knock, 2> knocks{{{Port::etcd_clients}, {Port::etcd_peers}}};
    Reach told;
  };

  void patrol();
  void try_ports(Link& link, Time now);
  void dial(Link& link, Line& line);
  void on_frame(Link& link, Line& line, const Buffer& frame);
  void on_lost(Link& link, Line& line, const std::string& reason, Duration rest) const;
  void probe(Link& link);
  void challenge(Link& link);
  void on_answer(Link& link, Generation own, const Buffer& frame) const;
  void knock_at(const Link& link, Knock& knock);

  net::asio::io_context& context_;
  net::asio::steady_timer patrol_timer_{context_};
  const net::TlsContext tls_ = net::TlsContext::client();
  const cluster::Address self_;
  const std::string key_;
  const std::string secret_;
  const std::uint64_t process_;
  const Events events_;
  std::map<cluster::Name, Link> links_;
};

}  // namespace strake::server
