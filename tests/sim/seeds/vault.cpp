#include "sim/seeds/vault.hpp"

#include <spdlog/spdlog.h>

namespace strake::sim {

// The archive's part of one run of the server.
class Vault::Run final : public Follower, private server::ArchiveGate::Clock {
 public:
  Run(Vault& vault, ServerProcess& process, const server::Archiver::Setup& setup)
      : vault_(vault),
        process_(process),
        changed_(vault.scheduler_),
        archiver_(setup, process.store(), gate_, alarm_) {
    vault_.runs_.push_back(this);
    if (setup.reign < vault_.reign_) return;
    vault_.reign_ = setup.reign;
    vault_.run_ = this;
  }
  Run(const Run&) = delete;
  Run& operator=(const Run&) = delete;
  ~Run() override {
    std::ignore = problems();
    std::erase(vault_.runs_, this);
    if (is_newest()) vault_.run_ = nullptr;
  }

  void start() override {
    // Nobody took the backup of commit 0, so an archive that has never had a file owes it nothing.
    if (process_.store().epochs().back().after > 0 && !vault_.has_files()) {
      vault_.scheduler_.trace("the archive begins late");
      vault_.has_gap_ = true;
    }
    threads_ = 2;
    process_.thread([this] {
      archiver_.run();
      --threads_;
      if (is_newest()) alarm_.rethrow_if_sounded();
    });
    archiver_.open_gate();
    process_.store().tail().require_follower(vault_.required_);
    gate_.insist(vault_.required_);
    note_promise(process_.store().newest().commit());
    process_.thread([this] {
      keep_backing_up();
      --threads_;
    });
  }

  void await(CommitNumber forced) override {
    gate_.let_through(forced);
    note_promise(forced);
    if (vault_.required_) vault_.confirmable_ = std::max(vault_.confirmable_, gate_.stored());
  }

  void leave() override {
    leaving_ = true;
    archiver_.close_gate();
    while (threads_ > 0) process_.rest(100us);
  }
  void on_end() override { wake_all(); }
  [[nodiscard]] ServerProcess& process() const { return process_; }

  [[nodiscard]] std::vector<std::string> problems() {
    core::HostReport report;
    gate_.add_to(report);
    vault_.has_gap_ |= report.archive && report.archive->gaps > 0;
    return report.problems;
  }

  void back_up() {
    gate_.before_backup();
    Copy backup = copy_of(process_.store());
    if (!is_newest()) return;
    const CommitNumber commit = backup.commit.number;
    vault_.scheduler_.trace("a backup has commit {}", commit);
    vault_.backups_.push_back(std::move(backup));
    gate_.on_backup(commit);
  }

 private:
  [[nodiscard]] bool is_newest() const { return vault_.run_ == this; }
  Time now() override { return process_.machine().now(); }
  void wake_all() override { changed_.notify(vault_.options_.thread_latency); }

  void sleep(std::unique_lock<std::mutex>& lock, Time deadline) override {
    lock.unlock();
    if (!process_.ended()) changed_.wait(process_.machine().until(deadline));
    lock.lock();
    if (process_.ended()) throw Killed{};
  }

  void note_promise(CommitNumber commit) {
    if (!problems().empty() || process_.ended() || !is_newest()) return;
    vault_.promised_ = commit;
    vault_.promised_from_ = vault_.backups_.size() - 1;
  }

  void keep_backing_up() {
    for (Dice& dice = vault_.scheduler_.dice(); !vault_.auditing_ && !leaving_;) {
      try {
        if (vault_.backups_.size() == 1 || dice.percent(30)) back_up();
      } catch (const Error& error) {
        vault_.scheduler_.trace("a backup fails: {}", error.what());
      }
      vault_.try_newest_backup();
      const Time due = now() + dice.scale(vault_.backup_interval_ / 4, vault_.backup_interval_);
      while (now() < due && !leaving_) process_.rest(std::min<Duration>(20ms, due - now()));
    }
  }

  Vault& vault_;
  ServerProcess& process_;
  Signal changed_;
  int threads_ = 0;
  bool leaving_ = false;
  Alarm alarm_{[] {}};
  server::ArchiveGate gate_{this};
  server::Archiver archiver_;
};

Vault::Vault(Scheduler& scheduler, ServerOptions& options, Complain complain)
    : scheduler_(scheduler),
      options_(options),
      complain_(std::move(complain)),
      folder_(scheduler_.dice()),
      setup_{.archive = {folder_.path() / "archive"},
             .database = Directory(folder_.path()).make_child("database"),
             .file_bytes = scheduler_.dice().scale(8, 512) * block_size,
             .tail_bytes = scheduler_.dice().scale(4, 256) * block_size,
             .slow_work = std::launch::deferred},
      stall_odds_(scheduler_.dice().scale(100, 100'000)),
      read_failure_odds_(scheduler_.dice().percent(50) ? scheduler_.dice().scale(20, 2000) : 0),
      required_(scheduler_.dice().percent(40)),
      backup_interval_(scheduler_.dice().scale(300ms, 20s)),
      backups_(1) {
  Dice& dice = scheduler_.dice();
  spdlog::set_level(spdlog::level::off);
  folder_.before_read = [this] {
    if (!faults_last() || restoring_ || read_failure_odds_ == 0) return false;
    const bool fails = scheduler_.dice().below(read_failure_odds_) == 0;
    if (fails) scheduler_.trace("a read of the archive fails");
    return fails;
  };
  options_.store.kept_log_bytes = dice.percent(70) ? 1 << 30 : dice.scale(1 << 12, 1 << 20);
  options_.follower = [this](ServerProcess& process) {
    server::Archiver::Setup setup = setup_;
    if (cluster_ != nullptr) setup.reign = process.store().replica().log().progress().term;
    return std::make_unique<Run>(*this, process, setup);
  };
}

Vault::Vault(World& world, Complain complain)
    : Vault(world.scheduler(), world.server().options, std::move(complain)) {
  server_ = &world.server();
  server_->after_stop = [this](Crash how) {
    if (how == Crash::power_loss) folder_.cut_power();
    try_newest_backup();
  };
  // The archive gets well ahead of the log, and while faults last the server may die just then.
  server_->disk().before = [this, &dice = scheduler_.dice()](const SimDisk::Operation& operation) {
    if (operation.kind == SimDisk::Operation::Kind::write && operation.name.starts_with("log/") &&
        server_->serving() && !auditing_ && dice.percent(3)) {
      scheduler_.sleep(dice.scale(1ms, 200ms));
      if (server_->before_disk && dice.percent(20)) server_->crash(Crash::kill);
    }
    return server_->on_disk_operation(operation);
  };
  folder_.before = [this](const SimDisk::Operation& operation) {
    maybe_stall();
    return server_->on_disk_operation(operation);
  };
}

Vault::Vault(Cluster& cluster, Complain complain)
    : Vault(cluster.scheduler, cluster.options, std::move(complain)) {
  cluster_ = &cluster;
  cluster.after_power_cut = [this] {
    folder_.cut_power();
    try_newest_backup();
  };
  folder_.before = std::bind_front(&Vault::on_members_operation, this);
}

Vault::~Vault() {
  if (cluster_ != nullptr) {
    cluster_->after_power_cut = nullptr;
    for (Node& node : cluster_->nodes) node.crash(Crash::kill);
    for (Node& node : cluster_->nodes) node.stop(Crash::kill);
  } else {
    server_->after_stop = nullptr;
    server_->stop(Crash::kill);
    server_->disk().before = std::bind_front(&Server::on_disk_operation, server_);
  }
  options_.follower = nullptr;
  options_.store.kept_log_bytes = 0;
}

bool Vault::has_files() const {
  std::error_code missing;
  return std::ranges::any_of(
      std::filesystem::recursive_directory_iterator(setup_.archive.path, missing),
      [](const auto& entry) { return entry.path().extension() == ".log"; });
}

bool Vault::faults_last() const {
  return (cluster_ != nullptr ? cluster_->nodes.front().before_disk : server_->before_disk) !=
         nullptr;
}

void Vault::maybe_stall() {
  if (required_ && !faults_last()) return;  // It would be a fault for the auditor too.
  if (auditing_ || scheduler_.dice().below(stall_odds_) != 0) return;
  scheduler_.trace("the archive's disk stalls");
  scheduler_.sleep(scheduler_.dice().scale(10ms, required_ ? 8s : 3s));
}

bool Vault::on_members_operation(const SimDisk::Operation& operation) {
  maybe_stall();
  return cluster_->node(scheduler_.current_task()->machine->name()).on_disk_operation(operation);
}

Vault::Copy Vault::copy_of(Store& store) {
  const Snapshot state = store.newest().for_backup();
  Copy copy{{state.commit(), epoch_of(state.commit(), store.epochs())}, store.recovered_extents()};
  for (PageId first = 0; const Extent& extent : copy.extents) {
    for (PageId id = first; id < first + extent.pages; ++id) {
      Page page = store.read(id, state, /*bulk=*/true);
      if (page.count() > 0) copy.pages[id] = std::move(page);
    }
    first += extent_pages;
  }
  return copy;
}

void Vault::apply(const WholeCommit& commit, Copy& backup) {
  const std::uint64_t print = storage::checksum(encode(commit).bytes(), 0);
  if (restored_.emplace(commit.number, print).first->second != print) {
    complain_(fmt::format("two restores differ in commit {}", commit.number));
  }
  for (const Redo& part : commit.parts) {
    for (const PageRedo& redo : part.pages()) {
      if (!issued(backup.extents, object_id(redo.page, redo.objects.ranges().back().last))) {
        throw Corrupt("the archive lacks a grant of ids");
      }
      backup.pages[redo.page] = apply_redo(backup.pages[redo.page], {&redo.records, 1});
    }
  }
  backup.commit = {commit.number};
}

void Vault::restore(Copy& backup) {
  const auto histories = Directory::find(setup_.archive.path)
                             ? archived_histories(Directory(setup_.archive.path))
                             : std::vector<std::uint64_t>();
  const auto archive = histories.empty()
                           ? std::nullopt
                           : backup::ArchiveReader::open(setup_.archive.path, histories[0]);
  if (!archive) return;
  const auto visit = [&](const ArchiveRecord& record) {
    if (const auto* commit = std::get_if<WholeCommit>(&record)) apply(*commit, backup);
    if (const auto* grant = std::get_if<ExtentRecord>(&record)) merge_grant(backup.extents, *grant);
    if (const auto* all = std::get_if<std::vector<Extent>>(&record)) {
      for (ExtentIndex i = 0; i < all->size(); ++i) merge_grant(backup.extents, {i, (*all)[i]});
    }
    return true;
  };
  if (!has_gap_) std::ignore = archive->verify([](auto, auto) {});
  const CommitNumber from = backup.commit.number;
  archive->read(backup.commit, visit, [](auto, auto) {});
  if (backup.commit.number > std::max(from, note_ends(*archive))) {
    complain_("a restore went past both the files and the end");
  }
  std::erase_if(backup.pages, [](const auto& entry) { return entry.second.count() == 0; });
}

CommitNumber Vault::note_ends(const backup::ArchiveReader& archive) {
  const Directory folder(setup_.archive.path / history_folder_name(archive.history()));
  const ArchiveEnd end = archive.end().value_or(ArchiveEnd{});
  archived_.emplace(end.through.number, end.through.epoch);
  CommitNumber last = end.through.number;
  for (const CommitNumber file : archived_files(folder)) {
    if (file < end.file_after) continue;
    try {
      ArchiveFileReader reader(folder, archive.history(), file,
                               file == end.file_after ? read_tail(folder, end) : SpareFrames{});
      while (reader.next()) {
        const auto [number, epoch] = reader.through();
        last = std::max(last, number);
        archived_.emplace(number, epoch);
      }
    } catch (const Damage&) {  // NOLINT(bugprone-empty-catch): the restore has judged it.
    }
  }
  return last;
}

void Vault::try_newest_backup() {
  for (Run* run : runs_) std::ignore = run->problems();
  Copy copy = backups_.at(promised_from_);
  restoring_ = true;
  try {
    restore(copy);
  } catch (const Error& error) {
    if (!has_gap_ || !std::string_view(error.what()).starts_with("the archive lacks commits")) {
      complain_(fmt::format("a restore fails: {}", error.what()));
    }
  }
  restoring_ = false;
  const CommitNumber reached = copy.commit.number;
  if (!has_gap_ && reached < confirmable_) {
    complain_(fmt::format("a restore ends at commit {}, and a required archive let {} be confirmed",
                          reached, confirmable_));
  }
  scheduler_.trace("a restore reaches commit {}", reached);
  if (reached < promised_) {
    complain_(fmt::format("a restore ends at commit {}, and {} was confirmed with no problem",
                          reached, promised_));
  }
}

void Vault::audit() {
  auditing_ = true;
  const auto finish = [this](Action job) {
    const auto task = scheduler_.spawn(run_->process().machine(), std::move(job));
    scheduler_.wait_until([&] { return task->done(); }, 1h);
  };
  scheduler_.sleep(10s);
  if (run_ == nullptr) return complain_("with no fault, nobody writes the archive");
  const auto asks_for_a_backup = [&](const std::string& problem) {
    return (has_gap_ && problem.find("has a gap") != std::string::npos) ||
           problem.find("has no backup") != std::string::npos;
  };
  if (std::ranges::any_of(run_->problems(), asks_for_a_backup)) finish([&] { run_->back_up(); });
  scheduler_.wait_until([&] { return run_->problems().empty(); }, 1min);
  for (const std::string& problem : run_->problems()) complain_("with no fault, " + problem);

  Copy truth;
  finish([&] { truth = copy_of(run_->process().store()); });
  const auto same = [](const auto& one, const auto& other) {
    return one.first == other.first &&
           std::ranges::equal(one.second.encoded().bytes(), other.second.encoded().bytes());
  };
  for (const Copy& backup : {backups_.back(), has_gap_ ? backups_.back() : backups_.front()}) {
    Copy copy = backup;
    restore(copy);
    if (copy.commit.number != truth.commit.number ||
        !std::ranges::equal(copy.pages, truth.pages, same)) {
      complain_(fmt::format("the backup of commit {} restores wrongly", backup.commit.number));
    }
  }
  for (const auto& [number, epoch] : archived_) {
    if (number > truth.commit.number ||
        epoch != epoch_of(number, run_->process().store().epochs())) {
      complain_(fmt::format("a restore had a commit {} that the database aborted", number));
    }
  }
}

}  // namespace strake::sim
