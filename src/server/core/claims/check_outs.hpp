#pragma once
#include "core/claims/check_ins.hpp"
#include "core/claims/check_out_table.hpp"
#include "core/claims/claim_table.hpp"
#include "core/claims/ended_check_outs.hpp"
#include "core/transactions/transaction.hpp"

namespace strake::core {

// Whether a commit may go on towards the log.
using Ruling = std::variant<Admission, Failure>;

// Throws Violation.
void require_sound(const protocol::CheckOutTerms& terms, bool has_redo);

// Judges commits' CheckOutTerms as they enter the log, writes the redo of those that change a
// check-out, and keeps the table the same as the page that stores it.
//
// If that page cannot be read at the start, nobody knows what is checked out. Users' objects can
// then not be written until it can be read, or `strake lost --erase` has given it up.
class CheckOuts {
 public:
  CheckOuts(CheckOutTable& table, Store& store, const Sessions& sessions, const SpaceMap& space,
            const ClaimTable& claims);
  // Reads them from the store, before any other call.
  void recover();

  // Call it anew at each try at the log. Nothing if check-outs do not settle the matter. A change
  // that is granted has been given its redo, which the store has admitted.
  [[nodiscard]] std::optional<Ruling> rule_on(Transaction& transaction,
                                              std::span<const Transaction* const> partly_logged);
  // The transaction that was just ruled on is entering the log, as `commit` if it has one part.
  void on_logged(Transaction& transaction, CommitNumber commit);
  // Why the check-outs are not known. It tries to read them again first.
  [[nodiscard]] std::optional<Failure> why_unknown();
  // As stored, with what is kept of those that have ended.
  [[nodiscard]] std::size_t bytes() const { return table_.bytes() + ended_.bytes(); }
  [[nodiscard]] const CheckOutTable& ended() const { return ended_.table(); }

 private:
  void load(const Page& page);
  [[nodiscard]] Ruling try_to_load(PageChecks& page_checks);
  // If it is granted, the transaction has its redo.
  [[nodiscard]] Admission admit(Transaction& transaction,
                                const protocol::CheckOutTerms::Change& change);
  [[nodiscard]] bool needs_table(const Transaction& transaction) const;
  [[nodiscard]] std::optional<Failure> unmet(const Session& session,
                                             const protocol::CheckOutTerms& terms) const;
  [[nodiscard]] std::optional<Failure> lost_among(std::span<const CheckOutNumber> relied_on) const;
  void tell_of_check_ins(Session& session, std::span<const CheckOutNumber> relied_on) const;
  // These set what the check-out becomes, or say why the change is refused.
  using After = std::optional<CheckedOut>;
  [[nodiscard]] std::optional<Failure> plan(const Session& session,
                                            const protocol::TakeCheckOut& take, After& after) const;
  [[nodiscard]] std::optional<Failure> plan(const Session& session, protocol::CheckIn check_in,
                                            After& after) const;
  [[nodiscard]] std::optional<Failure> plan(const Session& session, protocol::BreakCheckOut order,
                                            After& after) const;
  [[nodiscard]] std::optional<Failure> plan(const Session& session, protocol::PurgeCheckOut order,
                                            After& after) const;
  [[nodiscard]] std::optional<Failure> obstacle(const Session& session,
                                                const CheckedOut& wanted) const;
  [[nodiscard]] bool surely_exist(std::span<const FileId> files) const;
  [[nodiscard]] Failure no_such(CheckOutNumber number) const;
  [[nodiscard]] bool is_taker(CheckOutNumber number, SessionId session) const;
  [[nodiscard]] EndedCheckOuts::Edits edits_for(const protocol::CheckOutTerms::Change& change,
                                                const Session& session) const;
  [[nodiscard]] Redo redo_for(const protocol::CheckOutTerms::Change& change, bool marked,
                              const After& after) const;

  CheckOutTable& table_;
  Store& store_;
  const Sessions& sessions_;
  const SpaceMap& space_;
  const ClaimTable& claims_;
  std::optional<std::string> unreadable_;  // Why the page is yet to be loaded.
  PageChecks listing_page_checks_;
  HashSet<FileId> dropped_files_;  // Since the start. The forced catalogue may still list them.
  CheckIns check_ins_;
  EndedCheckOuts ended_{table_, space_};
  EndedCheckOuts::Edits admitted_;             // With the change that was last ruled on.
  HashMap<CheckOutNumber, SessionId> takers_;  // Of those that were taken since the start.
};

}  // namespace strake::core
