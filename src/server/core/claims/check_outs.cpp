#include "core/claims/check_outs.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <strake/errors.hpp>

#include "base/codec.hpp"
#include "core/rights/access.hpp"
#include "model/bucket.hpp"

namespace strake::core {
namespace {

CheckOutNumber number_in(const protocol::CheckOutTerms::Change& change) {
  return std::visit([](const auto& any) { return any.number; }, change);
}

bool is_sound_check_in(const protocol::CheckOutTerms::Change& change, const CheckOutTable& table) {
  const CheckedOut* ended = table.find(number_in(change));
  return std::holds_alternative<protocol::CheckIn>(change) && ended != nullptr && !ended->broken_by;
}

// What a check-out covers on each page, be it through a file.
class Coverage {
 public:
  Coverage(const CheckedOut& check_out, const SpaceMap& space)
      : pages_(objects_by_page(check_out)), files_(check_out.files), space_(space) {}

  // Null if nothing.
  const ObjectSet* operator()(PageId page) const {
    const bool whole = space_.exists(extent_of(page)) &&
                       std::ranges::binary_search(files_, space_[extent_of(page)].file);
    return whole ? &all_ : find_in(pages_, page);
  }

  [[nodiscard]] bool meets(const Transaction& writer) const {
    bool met = false;
    writer.for_each_page([&](const PageRedo& redo) {
      const ObjectSet* covered = (*this)(redo.page);
      met = met || (covered != nullptr && covered->overlap(redo.changed()));
    });
    return met;
  }

  [[nodiscard]] const HashMap<PageId, ObjectSet>& named() const { return pages_; }

 private:
  const ObjectSet all_ = ObjectSet::all();
  const HashMap<PageId, ObjectSet> pages_;
  const std::vector<FileId>& files_;
  const SpaceMap& space_;
};

// Nobody may check out what the library needs to write.
std::optional<Failure> unknown_subject(const CheckedOut& wanted, const SpaceMap& space) {
  for (const protocol::ObjectRun& run : wanted.objects) {
    const ObjectId id = is_foreign(space.all(), run.first) ? run.first : run.last();
    if (!issued(space.all(), id) || is_foreign(space.all(), id) ||
        is_system(space[extent_of(page_of(id))].file)) {
      return Failure{Cause::not_found, fmt::format("there is no object {}", fmt::underlying(id)),
                     id};
    }
  }
  for (const FileId file : wanted.files) {
    if (space.exists(file) && !is_system(file)) continue;
    return Failure{Cause::not_found, fmt::format("there is no file {}", fmt::underlying(file))};
  }
  return std::nullopt;
}

// Whether the newest forced catalogue lists the file, as far as that shows with no I/O.
bool is_seen_in_catalogue(Store& store, FileId file) try {
  constexpr unsigned most_levels = 8;  // A damaged tree might lead in a circle.
  const std::uint64_t number = fmt::underlying(file);
  const tree::Key key = text_of(std::as_bytes(std::span(&number, 1)));
  const Snapshot state = store.newest();
  PageId id = file_ids_root;
  for (unsigned level = 0; level < most_levels; ++level) {
    const std::optional<Page> page = store.try_read(id, state, /*bulk=*/false);
    if (!page) return false;
    if (const auto branch = tree::branch_in(id, page->find(tree::branch_serial))) {
      id = branch->child_for(key);
      continue;
    }
    const auto bucket = page->find(tree::bucket_serial(file_ids_root, key));
    return bucket && tree::find_in_bucket(bucket->bytes, key);
  }
  return false;
} catch (const Error&) {
  return false;
}

// The redo by which `strake lost --erase` gives up what is lost of the page, if there is any.
const PageRedo* replacement_in(const Transaction& transaction) {
  for (const Redo& part : transaction.parts) {
    for (const PageRedo& redo : part.pages()) {
      if (redo.page >= check_out_page) return redo.page == check_out_page ? &redo : nullptr;
    }
  }
  return nullptr;
}

Page page_left_by(const PageRedo& replacement) {
  return apply_redo(Page(), {&replacement.records, 1});
}

// Throws Malformed or Corrupt.
std::map<CheckOutSlot, CheckedOut> sound_check_outs(const Page& page, const SpaceMap& space) {
  auto found = read_slots(page);
  HashSet<CheckOutNumber> numbers;
  for (const auto& [slot, check_out] : found) {
    if (!std::ranges::all_of(check_out.objects, &protocol::ObjectRun::is_sound) ||
        unknown_subject(check_out, space) || !numbers.insert(check_out.number).second) {
      throw Malformed("a check-out is listed twice, or names ids that were never handed out");
    }
  }
  return found;
}

bool may_replace(const Session& session, const PageRedo& redo, const SpaceMap& space) try {
  if (session.peer.role != Role::administrator || !redo.clears) return false;
  std::ignore = sound_check_outs(page_left_by(redo), space);
  return true;
} catch (const Malformed&) {
  return false;
}

bool is_own(const CheckedOut& check_out, const Session& session) {
  return session.rights ? session.rights->own(check_out)
                        : check_out.account == session.peer.account;
}

}  // namespace

void require_sound(const protocol::CheckOutTerms& terms, bool has_redo) {
  using coherence::require;
  using protocol::ObjectRun;
  require(terms.required.size() <=
              limits::required_check_outs + (2 * protocol::CheckOutTerms::most_relied_on),
          "it requires too many check-outs");
  if (!terms.change) return;
  require(!has_redo, "it changes both objects and a check-out");
  const auto* take = std::get_if<protocol::TakeCheckOut>(&*terms.change);
  if (take == nullptr) return;
  const auto& [number, label, objects, files, files_read] = *take;
  std::size_t count = files.size();
  for (const ObjectRun& run : objects) count += run.count;
  require(number != 0 && label.size() <= limits::label && count > 0 &&
              count <= limits::checked_out &&
              objects.size() + files.size() <= limits::check_out_runs,
          "a check-out is empty or too large");
  const auto disordered = [](ObjectRun one, ObjectRun next) { return one.last() >= next.first; };
  require(std::ranges::all_of(objects, &ObjectRun::is_sound) &&
              std::ranges::adjacent_find(objects, disordered) == objects.end() &&
              std::ranges::adjacent_find(files, std::greater_equal{}) == files.end(),
          "what it checks out is out of order");
}

CheckOuts::CheckOuts(CheckOutTable& table, Store& store, const Sessions& sessions,
                     const SpaceMap& space, const ClaimTable& claims)
    : table_(table), store_(store), sessions_(sessions), space_(space), claims_(claims) {}

void CheckOuts::recover() {
  if (store_.head(check_out_page) == 0) return;
  try {
    load(store_.read(check_out_page, store_.newest(), /*bulk=*/false));
  } catch (const std::runtime_error& error) {
    unreadable_ = error.what();
  }
}

void CheckOuts::load(const Page& page) {
  auto found = sound_check_outs(page, space_);
  check_ins_.load(found);
  ended_.load(found);
  while (!table_.empty()) table_.erase(table_.all().begin()->first);
  for (auto& [slot, check_out] : found) table_.insert(slot, std::move(check_out));
  unreadable_.reset();
}

Ruling CheckOuts::try_to_load(PageChecks& page_checks) {
  RedoBuilder probe;  // The store reads a page in the background to check a patch of it.
  probe.patch(object_id(check_out_page, 0), 0, {});
  const Admission admission = store_.check_readable(probe.finish(), page_checks);
  if (admission != Admission::granted && admission != Admission::page_damaged) return admission;
  try {
    std::optional<Page> page = store_.try_read(check_out_page, store_.newest(), /*bulk=*/false);
    const PageCheck* read = find_in(page_checks.of_pages, check_out_page);
    // The cache may have had no room for it.
    if (!page && read != nullptr && (*read)->finding != Finding::none_yet)
      page = (*read)->check_outs;
    if (page) {
      load(*page);
      return Admission::granted;
    }
    if (admission == Admission::granted) {  // It has just left the cache.
      page_checks.of_pages.erase(check_out_page);
      return Admission::page_awaited;
    }
  } catch (const std::runtime_error& error) {
    unreadable_ = error.what();
  }
  return Failure{Cause::corrupt,
                 fmt::format("the server cannot read its check-outs, and takes no saves until it "
                             "can, or `strake lost --erase` gives them up: {}",
                             unreadable_.value_or(""))};
}

std::optional<Failure> CheckOuts::why_unknown() {
  if (!unreadable_) return std::nullopt;
  const Ruling ruling = try_to_load(listing_page_checks_);
  if (!unreadable_) return std::nullopt;
  const auto* admission = std::get_if<Admission>(&ruling);
  if (admission == nullptr || *admission != Admission::page_awaited) listing_page_checks_ = {};
  if (admission == nullptr) return std::get<Failure>(ruling);
  return Failure{Cause::unavailable,
                 "the server has yet to read its check-outs; try again shortly"};
}

// `strake lost --erase` does without. Each of its commits sets pages aside, or replaces this one.
bool CheckOuts::needs_table(const Transaction& transaction) const {
  const auto is_users = [&](PageId page) { return !is_system(space_[extent_of(page)].file); };
  return transaction.check_outs != nullptr ||
         (std::ranges::any_of(transaction.pages, is_users) &&
          !std::ranges::binary_search(transaction.pages, set_aside_orders));
}

std::optional<Ruling> CheckOuts::rule_on(Transaction& transaction,
                                         std::span<const Transaction* const> partly_logged) {
  if (unreadable_ && needs_table(transaction)) {
    Ruling ruling = try_to_load(transaction.page_checks);
    // Its writes have yet to be checked against what has just been loaded.
    return unreadable_ ? std::move(ruling) : Admission::page_awaited;
  }
  Transaction::CheckOuts* const own = transaction.check_outs.get();
  const PageRedo* replacement =
      own != nullptr && own->terms.change ? nullptr : replacement_in(transaction);
  if (own == nullptr && replacement == nullptr && ended_.empty()) return std::nullopt;

  const Session& session = *sessions_.find(transaction.session);
  if (replacement != nullptr && !may_replace(session, *replacement, space_)) {
    return Failure{Cause::denied, "only the server writes the page of check-outs"};
  }
  if (replacement != nullptr && !unreadable_) {
    return Failure{
        Cause::denied,
        "the server still knows its check-outs, so none need be given up; check anything "
        "out or in, which mends their page, and run this again"};
  }
  if (auto failure = own != nullptr ? unmet(session, own->terms) : std::nullopt) return *failure;
  if (own == nullptr || !own->terms.change) return ended_.obstacle(session, transaction);

  const auto& change = own->terms.change;
  if (const auto* in = std::get_if<protocol::CheckIn>(&*change)) ended_.excuse(session, in->number);
  After& after = own->after;
  auto failure = std::visit([&](const auto& any) { return plan(session, any, after); }, *change);
  if (failure) return std::move(*failure);
  // Others' writes that are already in the log finish first.
  for (const Transaction* writer : partly_logged) {
    if (after && Coverage(*after, space_).meets(*writer)) return Admission::page_awaited;
  }
  return admit(transaction, *change);
}

Admission CheckOuts::admit(Transaction& transaction,
                           const protocol::CheckOutTerms::Change& change) {
  Transaction::CheckOuts& own = *transaction.check_outs;
  const bool is_sound = is_sound_check_in(change, table_);
  own.marked = is_sound && !is_taker(number_in(change), transaction.session);
  admitted_ = edits_for(change, *sessions_.find(transaction.session));
  std::vector<Redo> parts{redo_for(change, own.marked, own.after)};
  const Purpose purpose{.note_bytes = transaction.note.size(), .moves = !own.after && !is_sound};
  Admission admission = store_.admit(parts, purpose);
  if (admission == Admission::disk_full && is_sound && (own.marked || !admitted_.empty())) {
    own.marked = false;
    admitted_.clear();
    parts = {redo_for(change, own.marked, own.after)};  // A mere erase goes on.
    admission = store_.admit(parts, purpose);
  }
  if (admission == Admission::granted) transaction.parts = std::move(parts);
  return admission;
}

void CheckOuts::on_logged(Transaction& transaction, CommitNumber commit) {
  Transaction::CheckOuts* const own = transaction.check_outs.get();
  if (own != nullptr) {
    for (const FileId file : own->terms.dropped_files) {
      if (space_.exists(file)) dropped_files_.insert(file);
    }
    tell_of_check_ins(*sessions_.find(transaction.session), own->terms.relied_on());
  }
  if (own != nullptr && own->terms.change) {
    const CheckOutNumber number = number_in(*own->terms.change);
    const CheckOutSlot slot = table_.slot_for(number);
    if (own->marked) {
      check_ins_.add_mark(number);
    } else if (is_sound_check_in(*own->terms.change, table_)) {
      check_ins_.add_unmarked(number);
    }
    if (table_.find(number) == nullptr) takers_[number] = transaction.session;
    if (!own->after) takers_.erase(number);
    if (table_.find(number) != nullptr) table_.erase(slot);
    if (own->after) table_.insert(slot, std::move(*own->after));
    ended_.apply(std::exchange(admitted_, {}));
    if (std::holds_alternative<protocol::CheckIn>(*own->terms.change)) {
      ended_.excuse(*sessions_.find(transaction.session), number);
    }
    table_.note_change(number, commit);
  } else if (const PageRedo* replacement = replacement_in(transaction)) {
    load(page_left_by(*replacement));
  }
}

// The client then relies on them no more, and so does not need their marks to last.
void CheckOuts::tell_of_check_ins(Session& session,
                                  std::span<const CheckOutNumber> relied_on) const {
  std::vector<protocol::Key> ended;
  for (const CheckOutNumber number : relied_on) {
    if (check_ins_.contains(number) && table_.is_durable(number)) ended.push_back(number);
  }
  if (!ended.empty()) session.mailbox().post_news({}, std::move(ended));
}

std::optional<Failure> CheckOuts::unmet(const Session& session,
                                        const protocol::CheckOutTerms& terms) const {
  for (const CheckOutNumber number : terms.strictly_required()) {
    const CheckedOut* found = table_.find(number);
    const bool own = found != nullptr && is_own(*found, session);
    if (own && !found->broken_by) continue;
    const std::string fate = own ? "was broken by " + found->broken_by.value_or("")
                                 : "has ended, or is not this account's";
    return table_.once_durable(
        number, {Cause::claim_lost,
                 fmt::format("check-out {} {}, so nothing was saved; others may have changed what "
                             "it covered",
                             number, fate),
                 {},
                 fmt::to_string(number)});
  }
  if (auto failure = lost_among(terms.relied_on())) return failure;
  HashSet<FileId> passed;  // Each is compared with all of its check-outs.
  for (const FileId file : terms.dropped_files) {
    if (!passed.insert(file).second) continue;
    if (auto failure = table_.obstacle(session.id, file)) return failure;
  }
  return std::nullopt;
}

std::optional<Failure> CheckOuts::lost_among(std::span<const CheckOutNumber> relied_on) const {
  constexpr std::size_t most_named = 1024;
  std::set<CheckOutNumber> lost;
  Failure failure{Cause::claim_lost, "a check-out has ended"};
  for (const CheckOutNumber number : relied_on) {
    if (table_.find(number) != nullptr || check_ins_.contains(number)) continue;
    if (!table_.is_durable(number)) return table_.once_durable(number, failure);
    lost.insert(number);
    if (lost.size() == most_named) break;
  }
  if (lost.empty()) return std::nullopt;
  failure.holder = fmt::to_string(fmt::join(lost, " "));
  return failure;
}

std::optional<Failure> CheckOuts::plan(const Session& session, const protocol::TakeCheckOut& take,
                                       After& after) const {
  if (!may_write(session.peer.role)) return read_only_account();
  if (table_.find(take.number) != nullptr || ended_.contains(take.number)) {
    return Failure{Cause::conflict, "another check-out has drawn the same number; run this again"};
  }
  if (!take.files_read && !surely_exist(take.files)) {
    return Failure{Cause::conflict, "a file to check out may not exist; run this again"};
  }
  // The store may measure the redo between two tries, so its date must not move.
  if (!after) {
    after = {.number = take.number,
             .account = session.peer.account,
             .label = take.label.empty() ? session.label : take.label,
             .since = store_.time_of_day(),
             .objects = take.objects,
             .files = take.files};
  }
  return obstacle(session, *after);
}

bool CheckOuts::surely_exist(std::span<const FileId> files) const {
  constexpr std::size_t most_looked_up = 1024;
  return files.size() <= most_looked_up && std::ranges::all_of(files, [&](FileId file) {
           return !dropped_files_.contains(file) && is_seen_in_catalogue(store_, file);
         });
}

std::optional<Failure> CheckOuts::obstacle(const Session& session, const CheckedOut& wanted) const {
  if (auto failure = unknown_subject(wanted, space_)) return failure;
  for (const FileId file : wanted.files) {
    if (auto failure = table_.obstacle(session.id, file)) return failure;
  }
  const Coverage coverage(wanted, space_);
  for (const auto& [page, objects] : coverage.named()) {
    if (auto failure = table_.obstacle(session.id, page, objects)) return failure;
  }
  const auto is_rival = [&](SessionId claimant) {
    const Session* other = sessions_.find(claimant);
    return other == nullptr || other->peer.account != wanted.account;
  };
  if (auto failure = claims_.obstacle(is_rival, std::cref(coverage))) return failure;
  if (table_.has_room_for(wanted, ended_.bytes())) return std::nullopt;
  return Failure{Cause::limit_exceeded,
                 "this account has its share of the server's room for check-outs; check some in, "
                 "or check out whole files instead"};
}

std::optional<Failure> CheckOuts::plan(const Session& session, protocol::CheckIn check_in,
                                       After& /*after*/) const {
  const CheckedOut* found = table_.find(check_in.number);
  if (found == nullptr) return no_such(check_in.number);
  if (is_own(*found, session)) return std::nullopt;
  if (found->account == session.peer.account) {
    // A namesake's broken one holds nothing, and stops only this name's saves.
    return found->broken_by ? std::nullopt : std::optional(no_such(check_in.number));
  }
  return Failure{Cause::denied,
                 fmt::format("check-out {} is {}'s; ask them to check it in, or an administrator "
                             "to break it",
                             found->number, found->account)};
}

std::optional<Failure> CheckOuts::plan(const Session& session, protocol::BreakCheckOut order,
                                       After& after) const {
  if (session.peer.role != Role::administrator) return only_administrators();
  const CheckedOut* found = table_.find(order.number);
  if (found == nullptr) return no_such(order.number);
  if (!order.forget)
    after.emplace(*found).broken_by = found->broken_by.value_or(session.peer.account);
  return std::nullopt;
}

std::optional<Failure> CheckOuts::plan(const Session& session, protocol::PurgeCheckOut order,
                                       After& /*after*/) const {
  if (session.peer.role != Role::administrator) return only_administrators();
  if (ended_.contains(order.number)) return std::nullopt;
  return table_.once_durable(
      order.number,
      {Cause::not_found,
       fmt::format("there is no ended check-out {}; `strake check-out list --ended` shows those "
                   "that there are",
                   order.number)});
}

Failure CheckOuts::no_such(CheckOutNumber number) const {
  return table_.once_durable(
      number, {Cause::not_found,
               fmt::format("there is no check-out {}; `strake check-out list` shows those that "
                           "there are",
                           number)});
}

bool CheckOuts::is_taker(CheckOutNumber number, SessionId session) const {
  const SessionId* taker = find_in(takers_, number);
  return taker != nullptr && *taker == session;
}

EndedCheckOuts::Edits CheckOuts::edits_for(const protocol::CheckOutTerms::Change& change,
                                           const Session& session) const {
  if (std::holds_alternative<protocol::TakeCheckOut>(change)) return {};
  if (const auto* order = std::get_if<protocol::PurgeCheckOut>(&change)) {
    return ended_.purging(order->number);
  }
  const CheckedOut& going = *table_.find(number_in(change));
  if (const auto* order = std::get_if<protocol::BreakCheckOut>(&change)) {
    if (!order->forget) return {};
    EndedCheckOuts::Edits edits = ended_.keeping(going, session.peer.account);
    if (const auto accounts = store_.accounts()) ended_.drop_orphans(*accounts, edits);
    return edits;
  }
  if (!going.broken_by) return ended_.superseded_by(going);
  return ended_.keeping(going, {});
}

Redo CheckOuts::redo_for(const protocol::CheckOutTerms::Change& change, bool marked,
                         const After& after) const {
  const CheckOutNumber number = number_in(change);
  const CheckOutSlot own_slot = table_.slot_for(number);
  const bool rewrites = store_.is_damaged(check_out_page);  // Memory has all that it has lost.
  RedoBuilder redo;
  std::map<CheckOutSlot, const CheckedOut*> slots;
  if (rewrites) {
    redo.clear(check_out_page);
    slots = ended_.all();
    for (const auto& [slot, check_out] : table_.all()) slots[slot] = check_out.get();
    for (const auto& [slot, mark] : check_ins_.marks()) slots[slot] = &mark;
  }
  slots[own_slot] = after ? &*after : nullptr;
  for (const auto& [slot, ended] : admitted_) slots[slot] = ended ? &*ended : nullptr;
  const auto [mark_slot, new_mark] = check_ins_.next_mark(number);
  if (marked) slots[mark_slot] = &new_mark;
  for (const auto& [slot, check_out] : slots) {
    const CheckedOut* before = slot == own_slot ? table_.find(number) : ended_.at(slot);
    replace_check_out(redo, slot, rewrites ? nullptr : before, check_out);
  }
  return redo.finish();
}

}  // namespace strake::core
