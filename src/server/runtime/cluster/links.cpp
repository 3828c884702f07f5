#include "runtime/cluster/links.hpp"

#include <spdlog/spdlog.h>

#include "base/codec.hpp"
#include "protocol/replies.hpp"
#include "runtime/listener/routing.hpp"

namespace strake::server {
namespace {

using namespace std::chrono_literals;

constexpr auto links_patrol = 50ms;
// Every member sends heartbeats, and TCP's retries grow far apart.
constexpr Duration longest_link_silence = 1s;
constexpr Duration rest_after_refusal = 1s;
constexpr Duration probe_interval = 1s;
constexpr unsigned most_failed_probes = 3;
// One that has connected may be waiting for its handshake, behind a crowd of clients.
constexpr unsigned most_queued_probes = 15;
// Smaller parts of a message are copied, so that none keeps a large frame alive.
constexpr std::size_t least_shared_part = 64 << 10;

bool speaks_another_version(const std::string& refusal) {
  return refusal.find(of_the_members_protocol) != std::string::npos;
}

// A single server of generation zero sends no Members, and goes straight to its verdict.
std::optional<protocol::Members> introduction_in(const protocol::ServerFrame& first) {
  if (const auto* members = std::get_if<protocol::Members>(&first)) return *members;
  const auto* failure = std::get_if<protocol::Failure>(&first);
  if (failure != nullptr && failure->cause != protocol::Cause::unavailable &&
      failure->cause != protocol::Cause::denied)
    return std::nullopt;
  return protocol::Members();
}

}  // namespace

Links::Links(net::asio::io_context& context, cluster::Address self, std::string key,
             std::string secret, std::uint64_t process, Events events)
    : context_(context),
      self_(std::move(self)),
      key_(std::move(key)),
      secret_(std::move(secret)),
      process_(process),
      events_(std::move(events)) {
  patrol();
}

void Links::set_members(const std::vector<cluster::Address>& members) {
  for (auto& [name, link] : links_) link.listed = false;
  for (const cluster::Address& member : members) {
    if (member.name == self_.name) continue;
    Link& link = links_[member.name];
    link.listed = true;
    if (std::exchange(link.member, member) == member) continue;
    for (Line& line : link.lines) dial(link, line);
  }
}

void Links::on_called_by(const cluster::Address& member) {
  if (member.name == self_.name) return;
  Link& link = links_.try_emplace(member.name, Link{member}).first->second;
  for (Line& line : link.lines) {
    if (!line.wire) dial(link, line);
  }
}

cluster::Names Links::of_other_versions() const {
  cluster::Names found;
  for (const auto& [name, link] : links_) {
    if (link.listed && speaks_another_version(link.last_problem)) {
      found.push_back(name);
    }
  }
  return found;
}

std::vector<Reach::Target> Links::working() const {
  std::vector<Reach::Target> found;
  for (const auto& [name, link] : links_) {
    if (link.probe_answered) found.push_back({name, Port::clients});
    const auto works = [](const Line& line) { return line.wire && line.proven; };
    if (link.last_problem.empty() && std::ranges::all_of(link.lines, works)) {
      found.push_back({name, Port::members});
    }
    for (const Knock& knock : link.knocks) {
      if (LeaseClock::now() < knock.counts_until) found.push_back({name, knock.port});
    }
  }
  return found;
}

std::vector<std::string> Links::other_generations() const {
  std::vector<std::string> found;
  for (const auto& [name, link] : links_) {
    if (link.listed && !link.other_generation.empty()) found.push_back(link.other_generation);
  }
  return found;
}

void Links::patrol() {
  const Time now = LeaseClock::now();
  for (auto& [name, link] : links_) {
    for (Line& line : link.lines) {
      const std::uint64_t bytes = line.wire ? line.wire->bytes_read() : line.bytes_read;
      if (std::exchange(line.bytes_read, bytes) != bytes)
        line.redial_at = now + longest_link_silence;
      if (now >= line.redial_at) on_lost(link, line, "it does not answer", {});
      if (link.listed && now >= line.redial_at) dial(link, line);
    }
    if (link.listed) try_ports(link, now);
  }
  std::erase_if(links_, [](const auto& entry) {
    return !entry.second.listed && !entry.second.lines.front().wire;
  });
  patrol_timer_.expires_after(links_patrol);
  patrol_timer_.async_wait([this](boost::system::error_code /*error*/) { patrol(); });
}

void Links::try_ports(Link& link, Time now) {
  for (Knock& knock : link.knocks) {
    if (now >= knock.due) knock_at(link, knock);
  }
  const bool due = now >= link.probe_at;
  if (due) probe(link);
  if (std::exchange(link.told.working, working()) != link.told.working || due) {
    events_.on_probed(link.member.name, link.told);
  }
}

void Links::dial(Link& link, Line& line) {
  Wire::Events events{.on_frame = [&](const Buffer& frame) { on_frame(link, line, frame); },
                      .on_end = [&](const std::string& why) { on_lost(link, line, why, {}); }};
  line.redial_at = LeaseClock::now() + longest_link_silence;
  line.bytes_read = 0;
  line.proven = false;
  line.wire =
      std::make_shared<Wire>(context_, tls_, cluster::most_message_bytes + 1, std::move(events));
  const OpenLink request{self_, link.member.name, line.lane, process_};
  line.wire->dial(port_of(link.member, Port::members), key_,
                  encode(Greeting{.secret = secret_, .request = request}));
}

void Links::on_frame(Link& link, Line& line, const Buffer& frame) {
  const cluster::Name from = link.member.name;
  auto post = decode<Post>(Decoder(frame, least_shared_part));
  if (std::holds_alternative<UnknownPost>(post)) return;
  if (const auto* refusal = std::get_if<protocol::Failure>(&post)) {
    return on_lost(link, line, refusal->message, rest_after_refusal);
  }
  if (line.lane == cluster::Lane::prompt && !std::exchange(link.last_problem, {}).empty()) {
    spdlog::info("{} is heard", from);
    link.probe_at = {};
    link.other_generation.clear();
  }
  if (const auto* report = std::get_if<cluster::Report>(std::get_if<cluster::Message>(&post))) {
    link.is_alone = report->membership.stage == cluster::Stage::alone && report->serving;
  }
  const auto* idle = std::get_if<Idle>(&post);
  line.proven |= line.lane == cluster::Lane::prompt || (idle != nullptr && !idle->ballast.empty());
  if (line.lane == cluster::Lane::prompt || idle == nullptr) events_.on_post(from, std::move(post));
}

void Links::on_lost(Link& link, Line& line, const std::string& reason, Duration rest) const {
  if (std::exchange(line.wire, nullptr) == nullptr) return;
  line.redial_at = LeaseClock::now() + rest;
  const cluster::Name& name = link.member.name;
  events_.on_lost(name, line.lane);
  if (line.lane != cluster::Lane::prompt) return;
  link.failed_probes = 0;  // They say nothing of its port while the machine is out of reach.
  if (std::exchange(link.last_problem, reason) != reason) {
    spdlog::warn("no link to {} at {}: {}", name, link.member.for_members, reason);
  }
}

void Links::probe(Link& link) {
  const bool queued = link.failed_probes > 0 && link.probe && link.probe->connected();
  link.told.reached = link.failed_probes++ <= (queued ? most_queued_probes : most_failed_probes);
  link.probe_answered &= link.told.reached;
  link.probe_at = LeaseClock::now() + probe_interval;
  if (queued && link.failed_probes % most_queued_probes != 0) return;
  Wire::Events events{.on_frame =
                          [this, &link](const Buffer& /*echo*/) {
                            link.failed_probes = 0;
                            link.probe_answered = true;
                            if (!link.last_problem.empty() || link.is_alone) challenge(link);
                          },
                      .on_end = [](const std::string& /*why*/) {}};
  link.probe = std::make_shared<Wire>(context_, tls_, most_greeting_bytes, std::move(events));
  link.probe->dial(port_of(link.member, Port::clients), key_, encode(probe_hello));
}

// What has the database's key at a member's port for clients, and is not heard as a member, may be
// another generation: a folder from before the cluster, a restore, or a member that was forced. A
// member that serves alone is on an old disk.
void Links::challenge(Link& link) {
  const auto hello = events_.challenge();
  if (!hello) return;
  const Generation own = hello->lineage.lineage.generation;
  const auto hear_first = [this, &link, own, heard = false](const Buffer& frame) mutable {
    if (!std::exchange(heard, true)) on_answer(link, own, frame);
  };
  Wire::Events events{.on_frame = hear_first, .on_end = [](const std::string& /*why*/) {}};
  link.challenge = std::make_shared<Wire>(context_, tls_, most_reply_bytes, std::move(events));
  link.challenge->dial(port_of(link.member, Port::clients), key_, encode(*hello));
}

void Links::on_answer(Link& link, Generation own, const Buffer& frame) const {
  const auto answer = introduction_in(decode<protocol::ServerFrame>(frame.bytes()));
  if (!answer || answer->signed_lineage.lineage.generation == own) return;
  // A member of another release denies the Hello, whatever its generation.
  if (answer->signed_lineage.signature.empty() && speaks_another_version(link.last_problem)) return;
  const std::string problem = fmt::format(
      "generation {:016x} of this database has answered at {}, the address of {}, and has been "
      "told that this cluster serves as generation {:016x}. Stop it if it still runs. Its folder "
      "may have saves that the cluster lacks",
      answer->signed_lineage.lineage.generation, link.member.for_clients, link.member.name, own);
  if (std::exchange(link.other_generation, problem) != problem) spdlog::warn("{}", problem);
  events_.on_other_generation(*answer);
}

void Links::knock_at(const Link& link, Knock& knock) {
  knock.due = LeaseClock::now() + probe_interval;
  knock.call = net::Call::start(context_, port_of(link.member, knock.port),
                                [&knock](boost::system::error_code error, net::Socket /*socket*/) {
                                  const Time now = LeaseClock::now();
                                  if (error) knock.due = now + probe_interval / 5;
                                  if (!error)
                                    knock.counts_until = now + most_failed_probes * probe_interval;
                                });
}

}  // namespace strake::server
