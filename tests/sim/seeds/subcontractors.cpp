#include "sim/seeds/subcontractors.hpp"

#include "model/grant_events.hpp"

namespace strake::sim {
namespace {

using history::Recording;
using Fixture = history::Layout::Fixture;

constexpr const char* group = "welders";
constexpr unsigned most_steps = 80;  // Of each thread.

Resource resource_of(FileId file) { return {Resource::Kind::file, fmt::underlying(file)}; }

// No grant could cover the library's own files, or a page of its own that has no owner yet.
bool is_fair_denial(const std::string& complaint) {
  const auto says = [&](const char* words) { return complaint.find(words) != std::string::npos; };
  if (says("only an administrator may")) return true;
  return says(" may not ") && !says("change a page that belongs to no") && !says("change file 0") &&
         !says("change file 1;");
}

// It leaves out what a limited account may never do.
history::Shape for_limited(history::Shape shape) {
  shape.named = shape.revisions = 0;
  shape.crates = false;
  return shape;
}

}  // namespace

// One thread of a limited account. Half of its work is any worker's. In the rest it goes on after
// it has been denied, and asks for the right meanwhile.
class Subcontractors::Hand {
 public:
  Hand(Subcontractors& firm, Workstation& station, std::string account, Database& database,
       Database* reader)
      : firm_(firm),
        account_(std::move(account)),
        database_(database),
        reader_(reader != nullptr ? *reader : database),
        world_(firm.crew_.surroundings(station)),
        worker_(database, excusing_denials(), firm.crew_.grapevine(), shape_, dice_.next()) {
    if (reader != nullptr) worker_.share_views_with(*reader);
  }

  void step() try {
    if (dice_.percent(50)) return (void)worker_.step();
    if (!steps_.has_layout()) return view([&](Recording& txn) { steps_.load_layout(txn); });
    if (dice_.percent(70)) return edit();
    view([&](Recording& txn) {
      if (const auto index = txn.index())
        firm_.index_ = {Resource::Kind::tree, fmt::underlying(*index)};
      read_some(txn);
    });
  } catch (const Denied&) {
    return;
  } catch (const Claimed&) {
    return;
  } catch (const ClaimLost& error) {  // It is the news of another thread's claim.
    worker_.note_refusal(error, began_);
  } catch (const OutcomeUnknown&) {
    return;  // The auditor asks.
  } catch (const Error& error) {
    if (!error.retryable()) complain(error.what());
  }

 private:
  [[nodiscard]] history::Surroundings excusing_denials() const {
    history::Surroundings excusing = world_;
    excusing.record = [record = world_.record](history::Event event) {
      const auto* complaint = std::get_if<history::Complaint>(&event);
      if (complaint == nullptr || !is_fair_denial(complaint->text)) record(std::move(event));
    };
    return excusing;
  }

  void complain(const std::string& text) const {
    world_.record(history::Complaint{fmt::format("{}: {}", account_, text)});
  }
  [[nodiscard]] Grant right_to(Right right, const Fixture& fixture) const {
    return {account_, resource_of(fixture.file), right};
  }
  void pause() {
    if (dice_.percent(70)) world_.sleep(dice_.scale(100us, 4 * firm_.plan_.slowest_route + 20ms));
  }
  void ask_for(const Fixture& fixture) {
    if (firm_.record_.surely(right_to(Right::read, fixture), began_)) return;
    firm_.wanted_ = right_to(Right::write, fixture);
    firm_.asked_.notify(firm_.plan_.slowest_route);
  }

  void view(const std::function<void(Recording&)>& body) {
    began_ = world_.now();
    View view = (dice_.percent(50) ? reader_ : database_).begin_view();
    Recording txn(world_, view, began_);
    body(txn);
  }

  // Says whether it was allowed to.
  bool read(Recording& txn, const Fixture& fixture) {
    const Grant needed = right_to(Right::read, fixture);
    try {
      txn.find(fixture.id);
    } catch (const Denied& error) {
      if (firm_.record_.surely(needed, began_)) complain(error.what());
      return false;
    }
    if (!firm_.record_.possibly(needed, began_))
      complain(fmt::format("it read o{:x} with no right to", fmt::underlying(fixture.id)));
    return true;
  }

  // Mostly neighbours. Gives those that it could read.
  std::vector<Fixture> read_some(Recording& txn) {
    const std::vector<Fixture>& all = steps_.layout().fixtures;
    std::vector<Fixture> some{steps_.any_fixture()};
    for (auto next = dice_.below(all.size()), left = dice_.between(1, 3); left > 0; --left)
      some.push_back(all[next++ % all.size()]);
    std::vector<ObjectId> ids(some.size());
    std::ranges::transform(some, ids.begin(), &Fixture::id);
    const bool asks_early = dice_.percent(50);
    if (asks_early) ask_for(some.back());
    if (dice_.percent(60)) txn.prefetch(ids);
    if (dice_.percent(30)) std::ranges::for_each(some, [&](const auto& one) { read(txn, one); });
    if (!asks_early) ask_for(some.back());
    pause();
    std::erase_if(some, [&](const Fixture& fixture) { return !read(txn, fixture); });
    return some;
  }

  void edit() {
    began_ = world_.now();
    Transaction transaction = database_.begin();
    const TransactionId id = transaction.id();
    std::vector<Fixture> known;
    std::optional<Fixture> target;
    {
      Recording txn(world_, transaction, began_);
      known = read_some(txn);
      if (known.empty()) return;
      pause();
      target = dice_.pick(known);
      txn.write(target->id, steps_.fresh_bytes(target->file));
      txn.offer();
    }
    const Grant needed = right_to(Right::write, *target);
    try {
      const CommitNumber commit = transaction.commit();
      world_.record(
          history::Answer{world_.machine, world_.now(), id, {Outcome::committed, commit}});
    } catch (const Denied& error) {
      if (firm_.record_.surely(needed, began_)) complain(error.what());
      throw;
    }
    if (!firm_.record_.possibly(needed, began_))
      complain(fmt::format("it wrote o{:x} with no right to", fmt::underlying(target->id)));
    check_locked(known, firm_.locked_[id.sequence]);
  }

  void check_locked(std::span<const Fixture> known, LockChecker::Locked& locked) const {
    for (const auto& [id, file] : known) {
      if (locked[page_of(id)].contains(serial_of(id))) continue;
      complain(fmt::format("it read o{:x} with no lock, and committed", fmt::underlying(id)));
    }
  }

  Subcontractors& firm_;
  const std::string account_;
  Database& database_;
  Database& reader_;
  Dice& dice_ = firm_.dice_;
  const history::Surroundings world_;
  const history::Shape shape_ = for_limited(firm_.plan_.shape);
  history::Worker worker_;
  history::Steps steps_{world_, firm_.crew_.grapevine(), shape_, dice_};
  Duration began_{};  // Its present transaction.
};

Subcontractors::Subcontractors(World& world, Crew& crew, const Plan& plan, ServerOptions& options,
                               FindPrimary find_primary)
    : world_(world), crew_(crew), plan_(plan), find_primary_(std::move(find_primary)) {
  if (plan.subcontractors == 0) return;
  options.on_commit = [this](std::uint64_t sequence, const LockChecker::Locked& locked) {
    locked_[sequence] = locked;
  };
  options.on_message_to_limited = [this](const ClientSocket::Limited& to, const Store& store,
                                         const protocol::ServerMessage& message) {
    if (const auto page = record_.forbidden_page_in(message, store.owners(), to.account, to.opened))
      complain(fmt::format("{} was told of page {}, which it may not read", to.account, *page));
  };
}

void Subcontractors::complain(std::string text) {
  crew_.history().emplace_back(history::Complaint{std::move(text)});
}

void Subcontractors::start() {
  for (unsigned i = 0; i < plan_.subcontractors; ++i) {
    const std::string account = accounts_.emplace_back(fmt::format("limited-{}", i));
    crew_.hire([this, account](Workstation& station) { run_process(station, account); });
  }
  if (!accounts_.empty()) crew_.hire(std::bind_front(&Subcontractors::administer, this));
}

void Subcontractors::run_process(Workstation& station, const std::string& account) {
  client::Settings settings{
      .account = account,
      .cache_bytes = dice_.percent(30) ? dice_.scale(1, 64 * limits::kib) : 4 * limits::mib,
      .timeout = dice_.percent(30) ? dice_.scale(300ms, 5s) : 30s};
  const std::shared_ptr<Database> database = crew_.connect(station, settings);
  settings.prefers_standby = true;
  const auto reader = plan_.reads_from_standbys ? crew_.connect(station, settings) : nullptr;
  if (!database) return;
  std::uint64_t working = dice_.between(1, 3);
  const auto work = [&] {
    Hand hand(*this, station, account, *database, reader.get());
    for (unsigned left = most_steps; left > 0 && !station.dead && crew_.has_work(); --left) {
      hand.step();
      scheduler_.sleep(dice_.scale(plan_.longest_rest / 100, plan_.longest_rest));
    }
  };
  Signal ended(scheduler_);
  for (std::uint64_t left = working; left > 0; --left) {
    scheduler_.spawn(station.machine, [&] {
      work();
      --working;
      ended.notify();
    });
  }
  while (working > 0) ended.wait(1h);
}

void Subcontractors::administer(Workstation& station) {
  while (resources_.empty() && !station.dead && crew_.has_work()) learn_files(station);
  if (resources_.empty()) return;
  for (const std::string& account : accounts_)
    carry_out(GrantGiven{{account, layouts_file_, Right::read}});
  const Duration longest_calm = dice_.scale(20ms, 2s);
  while (crew_.has_work()) {
    asked_.wait(dice_.scale(longest_calm / 10, longest_calm));
    const auto wanted = std::exchange(wanted_, std::nullopt);
    carry_out(wanted && dice_.percent(70) ? GrantGiven{*wanted} : any_change());
  }
}

void Subcontractors::learn_files(Workstation& station) try {
  const auto database = crew_.connect(station, {.cache_bytes = limits::mib, .timeout = 30s});
  if (!database) return;
  const history::Surroundings world = crew_.surroundings(station);
  history::Steps steps(world, crew_.grapevine(), plan_.shape, dice_);
  const Duration began = world.now();
  View view = database->begin_view();
  Recording txn(world, view, began);
  steps.load_layout(txn);
  layouts_file_ = resource_of(txn.file(plan_.shape.files).value());
  for (const FileId file : steps.layout().files) resources_.push_back(resource_of(file));
  if (!steps.layout().shelf.empty())
    resources_.push_back(resource_of(steps.layout().shelf[0].file));
} catch (const Error&) {
  scheduler_.sleep(100ms);
}

GrantChange Subcontractors::any_change() {
  const bool has_group = record_.settled().group(group) != nullptr;
  const std::string& account = dice_.pick(accounts_);
  if (dice_.percent(has_group ? 10 : 30)) return GroupJoined{group, {account}};
  if (has_group && dice_.percent(8)) return GroupLeft{group, {account}};
  if (has_group && dice_.percent(3)) return GroupDropped{group};
  Grant grant{has_group && dice_.percent(30) ? group : account, dice_.pick(resources_),
              dice_.pick(std::array{Right::read, Right::add, Right::write, Right::write})};
  if (index_ && dice_.percent(25)) {
    grant.resource = *index_;
    if (grant.right == Right::add) grant.right = Right::write;
  }
  return dice_.percent(50) ? GrantChange(GrantGiven{grant}) : GrantTaken{grant};
}

void Subcontractors::carry_out(const GrantChange& change) {
  if (!crew_.has_work()) return;
  record_.on_asked(change);
  const auto takes_effect = [&] {
    ServerProcess* primary = find_primary_();
    return primary != nullptr && try_once(*primary, change);
  };
  while (!takes_effect()) {
    scheduler_.sleep(50ms);
    if (!crew_.has_work()) return;
  }
  if (narrows(change)) scheduler_.sleep(plan_.server.core.read_lease_with_margin());
  record_.on_returned(scheduler_.now());
}

// A service that ends lets go of what it would have called.
bool Subcontractors::try_once(ServerProcess& primary, const GrantChange& change) {
  const NotedGrantChange noted{change, {.event = event_of(change, "something")}};
  scheduler_.trace("the administrator asks that {}", noted.note.event);
  const auto outcome = std::make_shared<std::optional<Admission>>();
  primary.change_accounts({.revision = ++revision_, .change = noted},
                          [outcome](Admission admission) { *outcome = admission; });
  for (Duration wait = 100us; !*outcome && outcome.use_count() > 1 && crew_.has_work();
       wait = std::min<Duration>(2 * wait, 50ms)) {
    scheduler_.sleep(wait);
  }
  return *outcome == Admission::granted;
}

}  // namespace strake::sim
