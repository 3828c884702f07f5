#pragma once
#include "history/workload/steps.hpp"

namespace strake::history {

// One thread's random use of the public library, with all that it sends and gets back recorded.
// Workers that share a Database share its process number. All have the same Shape and different
// seeds.
//
// A test calls populate() once on an empty database, step() under faults, audit() when they have
// stopped, and then check_history() on everything that was recorded.
class Worker {
 public:
  // Followed by the holder's number.
  static constexpr std::string_view claim_label = "process ";

  Worker(Database& database, Surroundings world, Grapevine& grapevine, Shape shape,
         std::uint64_t seed);
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;
  ~Worker() = default;

  // From now on it has about half of its views through this connection, which prefers a standby.
  void share_views_with(Database& reader) { reader_ = &reader; }

  // Runs one transaction, claim or question. False if it failed in a way that a fault or a
  // conflict excuses. Any other error is recorded as a Complaint.
  bool step();
  // Every ClaimLost that its process gets must be recorded, even by an update of the caller's own.
  void note_refusal(const ClaimLost& error, Duration begin) const;

  // These throw if they fail.
  void populate();
  // Commits a change to one object.
  void edit();
  // Asks how each of `ids` ended, then reads the whole database.
  void audit(std::span<const TransactionId> ids);

 private:
  using Body = std::function<void(Recording&)>;

  // Of its claims and updates.
  [[nodiscard]] std::string label() const;
  [[nodiscard]] static std::optional<Process> process_in(const std::string& text);

  [[nodiscard]] Database& viewer() {
    return reader_ != nullptr && dice_.percent(50) ? *reader_ : database_;
  }
  [[nodiscard]] static bool is_certain(const ClaimLost& error);
  void act();
  void steps(Recording& txn);
  void view(const Body& body) { view(viewer(), body); }
  void view(Database& source, const Body& body);
  void update(const Body& body, UpdateOptions options = {});
  void update_once(const Body& body);
  void work_under_claim(Layout::Fixture fixture);
  Claim take_claim(std::span<const ObjectId> objects);
  void complain_of_claim(ObjectId object, std::string_view what);
  // An edit that `inherits` may be refused for an earlier one's claim, but only once.
  void save_edit(ObjectId object, const Body& save,
                 const std::function<bool(const ClaimLost&)>& is_wrong, bool inherits);
  bool confirm(const Claim& claim, Holding& holding, bool& lost);
  std::shared_ptr<void> turn_to_widen(ObjectId further);
  bool widen(ObjectId object, ObjectId further, Claim& first, Claim& wider);
  bool is_unchanged(const std::string& draft, const std::string& found);
  void edit_and_undo();
  void use_fickle_total();
  void work_at_shelf(Duration begin);
  void work_under_check_out(const Layout::Fixture& fixture);
  void keep_crate();
  void drop_crate();
  void clear_check_outs();
  void break_a_check_out();
  [[nodiscard]] std::vector<CheckOut> own_check_outs();
  void use_revisions(Duration begin);
  std::vector<RevisionInfo> list_revisions();
  void create_revision();
  void drop_revision(const Revision& revision);
  void read_revision(const RevisionInfo& info, const Body& body);
  void compare_revisions(const RevisionInfo& from, const RevisionInfo& to);
  void compare_with_present(const RevisionInfo& from);
  void change_spare_file();
  void revert_spare_file(const RevisionInfo& to);
  void audit_revisions();
  // For an update that the library made itself, which no Recording has noted.
  void note_doubt(const OutcomeUnknown& doubt, Duration begin);
  void upload();
  void note_authors(const News& news, Telling& telling);
  void watch();
  void share_snapshot();
  void join_snapshot();
  void ask(const TransactionId& id);
  void answer(const TransactionId& id, Verdict verdict);

  Database& database_;
  Database* reader_ = nullptr;
  Surroundings world_;
  Grapevine& grapevine_;
  Shape shape_;
  Dice dice_;
  Steps steps_;
  std::optional<TransactionId> offered_;  // Of its last update.
  std::string keeper_;                    // The label of the check-out that it may have.
};

// Every id that an attempt asked to commit or that an answer was about.
[[nodiscard]] std::vector<TransactionId> ids_in(const History& history);

}  // namespace strake::history
