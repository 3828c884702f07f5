// The form of `strake status --json`, which docs/monitoring.md describes.
#include <algorithm>
#include <ctime>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "core/status.hpp"

namespace strake::core {
namespace {

using Json = nlohmann::ordered_json;

double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

// Many readers of JSON round a number above 2^53.
std::string in_quotes(ObjectId id) { return fmt::to_string(fmt::underlying(id)); }

Json null_if_empty(const std::string& text) { return text.empty() ? Json() : Json(text); }

Json describe(const Report::Totals& totals) {
  return {{"sessions", totals.sessions},
          {"claims", totals.claims},
          {"check_outs", totals.check_outs},
          {"snapshots", totals.snapshots},
          {"oldest_check_out_seconds", seconds(totals.oldest_check_out)},
          {"oldest_snapshot_seconds", seconds(totals.oldest_snapshot)}};
}

Json describe(const Report::Client& client) {
  return {
      {"session", client.session},           {"account", client.peer.account},
      {"address", client.peer.address},      {"label", client.label},
      {"release", client.release},           {"silent_seconds", seconds(client.silent)},
      {"transactions", client.transactions}, {"unanswered_callbacks", client.unanswered_callbacks}};
}

Json describe(const Report::Wait& wait) {
  return {{"session", wait.session},
          {"waiter", wait.waiter},
          {"seconds", seconds(wait.waited)},
          {"object", in_quotes(wait.object)},
          {"holder_session", wait.holder_session},
          {"holder", wait.holder},
          {"in", null_if_empty(wait.place)}};
}

Json describe(const Report::Rerun& rerun) {
  const ObjectId object = rerun.counts.object;
  return {{"who", rerun.counts.who},
          {"reruns", rerun.counts.reruns},
          {"last_seconds_ago", seconds(rerun.ago)},
          {"mostly_over", object != ObjectId{} ? Json(in_quotes(object)) : Json()},
          {"in", null_if_empty(rerun.place)}};
}

Json describe(const Report::Laggard& laggard) {
  return {{"session", laggard.session},
          {"holder", laggard.holder},
          {"page", laggard.page},
          {"seconds", seconds(laggard.delay)},
          {"ended_seconds_ago", laggard.ago ? Json(seconds(*laggard.ago)) : Json()}};
}

Json describe(const Report::HotPage& page) {
  return {{"page", page.counts.page},
          {"writes", page.counts.writes},
          {"copies_outdated", page.counts.outdated},
          {"last_writer", page.last_writer},
          {"in", null_if_empty(page.place)}};
}

Json describe(const Report::Reader& reader) {
  return {{"session", reader.session},
          {"snapshot", reader.key},
          {"holder", reader.holder},
          {"commit", reader.commit},
          {"seconds", seconds(reader.age)}};
}

Json describe(const Report::Claim& claim) {
  return {{"session", claim.session},
          {"holder", claim.holder},
          {"first_object", in_quotes(claim.first)},
          {"objects", claim.objects},
          {"seconds", seconds(claim.age)},
          {"in", null_if_empty(claim.place)}};
}

struct AgedCheckOut {
  const CheckedOut* check_out = nullptr;
  Duration age{};
};

Json describe(const AgedCheckOut& row) {
  const CheckedOut& check_out = *row.check_out;
  std::uint64_t objects = 0;
  for (const protocol::ObjectRun& run : check_out.objects) objects += run.count;
  return {{"number", check_out.number},
          {"account", check_out.account},
          {"label", check_out.label},
          {"files", check_out.files.size()},
          {"objects", objects},
          {"broken_by", check_out.broken_by ? Json(*check_out.broken_by) : Json()},
          {"seconds", seconds(row.age)}};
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
          {"old_version_bytes", store.old_version_bytes},
          {"scrubbed_pages", store.scrubbed_pages},
          {"trail_bytes", store.trail_bytes},
          {"trail_damaged", store.trail_damage.empty() ? 0 : 1},
          {"trail_begins", store.trail_begins},
          {"revisions", store.revisions},
          {"revision_bytes", store.revision_bytes},
          {"revision_limit_bytes", store.revision_limit},
          {"cleaner_lag_bytes", store.backlog_bytes},
          {"cleaner_lag_limit_bytes", store.backlog_limit}};
}

Json describe(const Latencies& latencies) {
  return {{"total_seconds", seconds(latencies.total)}, {"buckets", latencies.counts}};
}

Json describe(const HostReport::Threads& threads) {
  return {{"count", threads.count},
          {"running_seconds", seconds(threads.running)},
          {"runnable_seconds", seconds(threads.runnable)}};
}

Json describe(const HostReport::Link& link) {
  return {{"bytes_in", link.bytes_received},
          {"bytes_out", link.bytes_sent},
          {"round_trip_ms", std::chrono::duration<double, std::milli>(link.round_trip).count()}};
}

// The largest `rank` first.
template <class T, class Rank>
Json describe(std::vector<T> items, Rank rank) {
  std::ranges::stable_sort(items, std::greater{}, rank);
  Json list = Json::array();
  for (const T& item : items) list.push_back(describe(item));
  return list;
}

// The limit is the reason for which most wait.
Json describe(const AdmissionControl::Figures& core, LineFigures fresh_work) {
  const LineFigures cpu{core.cpu.waiting + fresh_work.waiting, core.cpu.held + fresh_work.held};
  Json json{{"limit", "none"}};
  std::uint64_t most = 0;
  for (const auto& [reason, line] :
       {std::pair("cpu", cpu), std::pair("contention", core.contention),
        std::pair("memory", core.memory), std::pair("store", core.store)}) {
    json["reasons"][reason] = {{"waiting", line.waiting}, {"held", line.held}};
    if (line.waiting > most) json["limit"] = reason;
    most = std::max(most, line.waiting);
  }
  return json;
}

Json notes(const StoreStatus& store, const HostReport& host) {
  Json list = host.notes;
  if (!store.trail_damage.empty()) list.push_back(store.trail_damage);
  return list;
}

Json problems(const StoreStatus& store, const HostReport& host) {
  Json list = host.problems;
  if (!store.damage.empty()) list.push_back(store.damage);
  if (store.disk_full) list.push_back("the disk is full, so commits are refused; free some space");
  if (store.largest_revision && store.revision_bytes > store.revision_limit / 5 * 4) {
    list.push_back(
        fmt::format("revisions keep over 80% of `revision-limit`, or of what the disk has room "
                    "for; drop one. The largest is {:?}, of account {:?}",
                    store.largest_revision->revision.name, store.largest_revision->account));
  }
  return list;
}

}  // namespace

std::string Report::to_json(const StoreStatus& store, const HostReport& host) const {
  const auto busy = [](const Client& client) {
    return std::pair(client.transactions, client.session);
  };
  Json json{{"history", fmt::format("{:016x}", state.history)},
            {"epoch", fmt::format("{:016x}", state.epoch)},
            {"commit", state.commit},
            {"release", protocol::Release::own().name},
            {"cpu_seconds", static_cast<double>(std::clock()) / CLOCKS_PER_SEC},
            {"resident_bytes", host.resident_bytes},
            {"disk_free_bytes", host.free_bytes},
            {"backup_age_seconds", host.backup_age ? Json(seconds(*host.backup_age)) : Json()},
            {"metrics", host.metrics_address},
            {"problems", problems(store, host)},
            {"notes", notes(store, host)},
            {"admission", describe(admission, host.fresh_work)},
            {"store", describe(store)}};
  if (host.archive) {
    json["archive"] = {{"commit", host.archive->through},
                       {"lag_bytes", store.kept_log_bytes},
                       {"lag_limit_bytes", store.kept_log_limit},
                       {"gaps", host.archive->gaps}};
  }
  for (const auto& [name, value] : counters) json["counters"][name] = value;
  for (const auto& [cause, count] : failures) json["failures"][cause] = count;
  json["latencies"] = {{"log_flush", describe(host.flushes)},
                       {"worker_wait", describe(host.worker_waits)},
                       {"callback", describe(callback_delays)},
                       {"core_wait", describe(core_waits)},
                       {"fetch_locks", describe(fetch_locks)},
                       {"fetch_memory", describe(fetch_memory)},
                       {"fetch_disk", describe(fetch_disk)},
                       {"fetch_scan", describe(fetch_scan)},
                       {"commit_locks", describe(commit_waits.locks)},
                       {"commit_callbacks", describe(commit_waits.callbacks)},
                       {"commit_room", describe(commit_waits.room)},
                       {"commit_log", describe(commit_waits.log)},
                       {"commit", describe(commit_waits.whole)}};
  json["threads"] = Json::object();
  for (const HostReport::Threads& threads : host.threads) {
    json["threads"][threads.kind] = describe(threads);
  }
  json["totals"] = describe(totals);
  json["lock_waits"] = describe(waits, &Wait::waited);
  json["reruns"] = describe(reruns, [](const Rerun& rerun) { return rerun.counts.reruns; });
  json["slow_callbacks"] = describe(laggards, &Laggard::delay);
  json["hot_pages"] = describe(hot_pages, [](const HotPage& page) { return page.counts.outdated; });
  json["claims"] = describe(claims, &Claim::age);
  std::vector<AgedCheckOut> aged;
  aged.reserve(check_outs.size());
  for (const auto& one : check_outs) aged.push_back({one.get(), time_of_day - one->since});
  json["check_outs"] = describe(std::move(aged), &AgedCheckOut::age);
  json["snapshots"] = describe(snapshots, &Reader::age);
  json["sessions"] = describe(clients, busy);
  const auto links =
      clients.empty() || !host.measure_links ? HostReport::Links() : host.measure_links();
  for (Json& session : json["sessions"]) {
    const auto* link = find_in(links, session["address"].get<std::string>());
    session.update(describe(link != nullptr ? *link : HostReport::Link{}));
  }
  return json.dump(-1, ' ', true, Json::error_handler_t::replace);
}

}  // namespace strake::core
