#pragma once
#include <map>
#include <utility>

#include "base/containers.hpp"
#include "cluster/messages.hpp"
#include "cluster/stalls.hpp"

namespace strake::cluster {

[[nodiscard]] constexpr bool leads(Role role) {
  return role == Role::opening || role == Role::primary || role == Role::leaving;
}

[[nodiscard]] constexpr bool has_open_store(Role role) {
  return role == Role::standby || role == Role::candidate || leads(role);
}

// What the other members last said of themselves.
class Peers {
 public:
  struct Peer {
    Report report;
    Time heard = Time::min();
    std::uint64_t durable = 0;  // The most that it has reported.
  };

  explicit Peers(const Settings& settings) : settings_(settings) {}

  void on_heard(const Name& name, Time now) {
    stalls_.on_silence(std::exchange(peers_[name].heard, now), now);
  }
  void on_report(const Name& name, const Report& report) {
    Peer& peer = peers_[name];
    peer.report = report;
    // It has no need to keep what a primary's log lacks.
    peer.durable = report.trusted && has_open_store(report.role)
                       ? report.durable
                       : std::max(peer.durable, report.durable);
  }

  // It belongs to another history, so nothing that it says counts.
  void on_foreign(const Name& name, Time now) {
    peers_.erase(name);
    foreign_[name] = now;
  }
  [[nodiscard]] bool is_foreign(const Name& name, Time now) const {
    const Time* heard = find_in(foreign_, name);
    return heard != nullptr && now < *heard + settings_.standby_silence;
  }

  // With no role, if it has never reported.
  [[nodiscard]] const Peer& operator[](const Name& name) const {
    static const Peer stranger;
    const Peer* peer = find_in(peers_, name);
    return peer != nullptr ? *peer : stranger;
  }
  [[nodiscard]] bool hears(const Name& name, Time now) const {
    return now < (*this)[name].heard + standby_silence(now);
  }
  // As in Settings, or longer while members keep stalling.
  [[nodiscard]] Duration standby_silence(Time now) const {
    return settings_.standby_silence + stalls_.slack(now);
  }
  [[nodiscard]] Duration primary_silence(Time now) const {
    return settings_.primary_silence + stalls_.slack(now);
  }
  [[nodiscard]] Duration longest_stall(Time now) const {
    return settings_.longest_stall + stalls_.slack(now);
  }
  // Who has won `term`, and still seems able to use it.
  [[nodiscard]] std::optional<Name> leader(Term term, Time now) const {
    for (const auto& [name, peer] : peers_) {
      const Report& report = peer.report;
      if (report.term == term && (leads(report.role) || report.role == Role::candidate) &&
          !report.wants_primary && now < peer.heard + primary_silence(now)) {
        return name;
      }
    }
    return std::nullopt;
  }

 private:
  const Settings& settings_;
  std::map<Name, Peer> peers_;
  std::map<Name, Time> foreign_;
  Stalls stalls_;
};

}  // namespace strake::cluster
