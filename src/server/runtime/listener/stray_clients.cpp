#include "runtime/listener/stray_clients.hpp"

#include <utility>

#include <strake/text.hpp>

#include "base/codec.hpp"
#include "protocol/handshake.hpp"

namespace strake::server {
namespace {

using namespace std::chrono_literals;

// Clients that share one can only hide each other's trouble.
constexpr std::uint32_t hello_hashes = 4096;
constexpr unsigned excuses_per_arrival = 4;
constexpr unsigned most_excuses = 20;  // More than two standbys report in `time_to_arrive`.
constexpr Duration sample_counts_for = 1s;
constexpr Duration time_to_arrive = 2s;
constexpr Duration shortest_spell = 2s;
constexpr Duration longest_gap_in_spell = 10s;
// Long enough for both other members to be tried before this one leads again.
constexpr Duration desertion_counts_for = 30s;

std::uint32_t hash_of(std::string_view text) {
  return std::hash<std::string_view>()(text) % hello_hashes;
}

}  // namespace

SentOn SentOn::with(Bytes hello, std::string_view from) {
  const auto said = decode<protocol::Hello>(hello);
  const std::string host(from.substr(0, from.rfind(':')));
  return {hash_of(said.account + said.label + host), hash_of(text_of(hello))};
}

StrayClients::StrayClients()
    : arrivals_(hello_hashes, Time::min()), connected_(hello_hashes), excuses_(hello_hashes) {}

void StrayClients::on_hello(const Buffer& hello, std::string_view from, bool sent_on, Time now) {
  const SentOn client = SentOn::with(hello.bytes(), from);
  const MutexLock lock(mutex_);
  arrivals_[client.caller] = now;
  Excuses& excuses = excuses_[client.hello];
  excuses = {now, std::min(excuses.left + excuses_per_arrival, most_excuses)};
  deserted_until_ = Time::min();
  if (!sent_on) return;
  sample_ = {hello, client};
  sampled_ = now;
}

std::shared_ptr<const void> StrayClients::on_admitted(Bytes hello, std::string_view from,
                                                      std::shared_ptr<const void> seat) {
  const MutexLock lock(mutex_);
  std::weak_ptr<void>& known = connected_[SentOn::with(hello, from).caller];
  std::shared_ptr<void> sign = known.lock();
  if (!sign) known = sign = std::make_shared<bool>();
  return std::make_shared<std::pair<decltype(seat), decltype(sign)>>(std::move(seat),
                                                                     std::move(sign));
}

std::optional<StrayClients::Sample> StrayClients::take_sample(Time now) {
  const MutexLock lock(mutex_);
  if (now > sampled_ + sample_counts_for) sample_.reset();
  return std::exchange(sample_, {});
}

void StrayClients::expect(SentOn client, Time now) {
  const MutexLock lock(mutex_);
  expected_.push_back({client, now});
}

bool StrayClients::account_for(const Expected& expected) {
  const Time lately = expected.since - time_to_arrive;
  const std::uint32_t caller = expected.client.caller % hello_hashes;
  // One whose session is silent for a moment looks for another primary, but keeps that session.
  if (arrivals_[caller] >= lately || !connected_[caller].expired()) return true;
  Excuses& excuses = excuses_[expected.client.hello % hello_hashes];
  if (excuses.last < lately || excuses.left == 0) return false;
  --excuses.left;
  return true;
}

void StrayClients::judge(bool serving, bool has_clients, Time now) {
  const MutexLock lock(mutex_);
  if (!serving) {
    expected_.clear();
    last_missed_ = found_until_ = Time::min();
  }
  for (; !expected_.empty() && now >= expected_.front().since + time_to_arrive;
       expected_.pop_front()) {
    if (account_for(expected_.front())) continue;
    const Time since = expected_.front().since;
    if (std::exchange(last_missed_, since) < since - longest_gap_in_spell) first_missed_ = since;
    if (since < first_missed_ + shortest_spell) continue;
    found_until_ = now + longest_gap_in_spell;
    if (!has_clients) deserted_until_ = now + desertion_counts_for;
  }
}

bool StrayClients::found(Time now) const {
  const MutexLock lock(mutex_);
  return now < found_until_;
}

bool StrayClients::nobody_arrives(Time now) const {
  const MutexLock lock(mutex_);
  return now < deserted_until_;
}

}  // namespace strake::server
