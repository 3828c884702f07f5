#pragma once
#include <string>
#include <vector>

#include "core/host/host_services.hpp"
#include "core/parts.hpp"

namespace strake::core {

// What `strake status` shows, gathered in the core and formatted outside it.
struct Report {
  struct Client {
    SessionId session = 0;
    Peer peer;
    std::string label;
    std::string release;
    Duration silent{};
    std::size_t transactions = 0;
    std::size_t unanswered_callbacks = 0;
  };
  struct Wait {
    SessionId session = 0;
    std::string waiter;
    Duration waited{};
    ObjectId object{};
    SessionId holder_session = 0;
    std::string holder;
    std::string place{};  // The object's file or index.
  };
  struct Rerun {
    RerunTally::Row counts;
    Duration ago{};
    std::string place{};
  };
  struct Laggard {
    SessionId session = 0;
    std::string holder;
    PageId page = 0;
    Duration delay{};
    std::optional<Duration> ago;  // Unless writers are still waiting.
  };
  struct HotPage {
    HotPages::Page counts;
    std::string last_writer;
    std::string place{};
  };
  struct Reader {
    SessionId session = 0;
    Key key = 0;
    std::string holder;
    CommitNumber commit = 0;
    Duration age{};
  };
  struct Claim {
    SessionId session = 0;
    std::string holder;
    ObjectId first{};
    std::uint64_t objects = 0;
    std::size_t ranges = 0;
    Duration age{};
    std::string place{};
  };

  struct Totals {
    std::size_t sessions = 0;
    std::size_t claims = 0;
    std::size_t check_outs = 0;
    std::size_t snapshots = 0;
    Duration oldest_check_out{};
    Duration oldest_snapshot{};
  };
  // A monitor asks often, and needs no row for each session, claim, check-out or snapshot.
  enum class Detail : std::uint8_t { rows, totals };

  Report() = default;  // Of a server that does not serve.
  Report(Parts& core, Time now, Detail detail = Detail::rows);
  [[nodiscard]] std::string to_json(const StoreStatus& store, const HostReport& host) const;
  // About the bytes that it takes, or that were read to make it.
  [[nodiscard]] std::size_t weight() const;

  protocol::Witness state;
  Totals totals;
  std::vector<Client> clients;
  std::vector<Wait> waits;
  std::vector<Rerun> reruns;
  std::vector<Laggard> laggards;
  std::vector<HotPage> hot_pages;
  std::vector<Reader> snapshots;
  std::vector<Claim> claims;
  std::vector<CheckOutTable::Entry> check_outs;
  std::chrono::system_clock::time_point time_of_day;
  Latencies callback_delays;
  Latencies core_waits;
  Latencies fetch_locks;
  Latencies fetch_memory;
  Latencies fetch_disk;
  Latencies fetch_scan;
  CommitTimes::Histograms commit_waits;
  AdmissionControl::Figures admission;
  std::vector<std::pair<const char*, std::uint64_t>> counters;
  std::vector<std::pair<const char*, std::uint64_t>> failures = FailureCounts().all();

 private:
  void add_totals(const Parts& core, Time now);
  void add_session(const Session& session, Time now);
  void add_waits(const Transactions& transactions, const Sessions& sessions, Time now);
  void add_claims(const ClaimTable& table, Time now);
  void add_places(CatalogueNames& names, const storage::PageOwners& owners);
};

}  // namespace strake::core
