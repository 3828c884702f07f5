#include "core/status.hpp"

#include <algorithm>
#include <ctime>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

namespace strake::core {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t most_waits = 1000;

double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

Json describe(const Report::Client& client) {
  return {{"session", client.session},
          {"account", client.peer.account},
          {"address", client.peer.address},
          {"label", client.label},
          {"silent_seconds", seconds(client.silent)},
          {"transactions", client.transactions},
          {"unanswered_callbacks", client.unanswered_callbacks}};
}

Json describe(const Report::Wait& wait) {
  return {{"session", wait.session},
          {"waiter", wait.waiter},
          {"seconds", seconds(wait.waited)},
          {"object", wait.object},
          {"holder_session", wait.holder_session},
          {"holder", wait.holder}};
}

Json describe(const Report::Reader& reader) {
  return {{"session", reader.session},
          {"holder", reader.holder},
          {"commit", reader.commit},
          {"seconds", seconds(reader.age)}};
}

Json describe(const Report::Claim& claim) {
  return {{"session", claim.session},
          {"holder", claim.holder},
          {"first_object", claim.first},
          {"objects", claim.objects},
          {"seconds", seconds(claim.age)}};
}

Json describe(const StoreStatus& store) {
  return {{"log_bytes", store.log_bytes},
          {"checkpoint", store.checkpoint},
          {"checkpoints", store.checkpoints},
          {"flushes", store.flushes},
          {"log_bytes_written", store.log_bytes_written},
          {"page_bytes_written", store.page_bytes_written},
          {"live_bytes", store.live_bytes},
          {"disk_bytes", store.disk_bytes},
          {"old_version_bytes", store.old_version_bytes}};
}

template <class T>
Json describe(const std::vector<T>& items) {
  Json list = Json::array();
  for (const T& item : items) list.push_back(describe(item));
  return list;
}

}  // namespace

void Report::add_sessions(const Sessions& sessions, Time now) {
  clients.reserve(sessions.connected().size());
  for (const auto& [connection, session] : sessions.connected()) {
    clients.push_back({session->id, session->peer, session->label, now - session->heard,
                       session->transactions.size(), session->callbacks.size()});
    for (const auto& [key, reader] : session->readers) {
      snapshots.push_back(
          {session->id, describe(*session, ""), reader.snapshot.commit(), now - reader.since});
    }
  }
  std::ranges::sort(snapshots, std::greater{}, &Reader::age);
}

void Report::add_waits(const Transactions& transactions, const Sessions& sessions, Time now) {
  const auto name = [&](const Transaction& transaction) {
    const Session* session = sessions.find(transaction.session);
    return session != nullptr ? describe(*session, transaction.label) : "a client that has left";
  };
  for (const auto& [id, waiter] : transactions.all()) {
    for (const Blocker& blocker : LockTable::holders_blocking(*waiter)) {
      if (waits.size() == most_waits) return;
      const auto& holder = static_cast<const Transaction&>(*blocker.locker);
      waits.push_back({waiter->session, name(*waiter), now - waiter->waiting_since, blocker.object,
                       holder.session, name(holder)});
    }
  }
}

void Report::add_claims(const ClaimTable& table, Time now) {
  for (const auto& [owner, claim] : table.all()) {
    Claim shown{.session = owner.first, .holder = claim.holder, .age = now - claim.since};
    for (const auto& [page, objects] : claim.objects) {
      for (const auto [first, last] : objects.ranges()) {
        if (shown.objects == 0) shown.first = object_id(page, first);
        shown.objects += std::uint64_t{last} - first + 1;
      }
    }
    claims.push_back(std::move(shown));
  }
}

std::string Report::to_json(const StoreStatus& store) const {
  Json json{{"history", fmt::format("{:016x}", state.history)},
            {"epoch", fmt::format("{:016x}", state.epoch)},
            {"commit", state.commit},
            {"cpu_seconds", static_cast<double>(std::clock()) / CLOCKS_PER_SEC},
            {"store", describe(store)},
            {"sessions", describe(clients)},
            {"lock_waits", describe(waits)},
            {"snapshots", describe(snapshots)},
            {"claims", describe(claims)}};
  for (const auto& [name, value] : counters) json["counters"][name] = value;
  return json.dump(-1, ' ', true, Json::error_handler_t::replace);
}

}  // namespace strake::core
