// The check-outs that a Client has taken.
#include <strake/errors.hpp>

#include "engine/client.hpp"

namespace strake::client {

std::vector<CheckOutNumber> Client::ended_before(Lock& lock, const TakenCheckOuts::Cover& cover) {
  // A file's check-out is no answer to the loss of an object's, or the reverse, unless that is
  // known.
  std::vector<CheckOutNumber> ended = check_outs_.told_near(cover);
  const HashSet<CheckOutNumber> told(ended.begin(), ended.end());
  HashSet<CheckOutNumber> repeated;
  for (const auto* earlier : check_outs_.overlapping(cover)) {
    if (told.contains(earlier->number)) continue;
    if (earlier->has_ended()) {
      ended.push_back(earlier->number);
    } else {
      repeated.insert(earlier->number);
    }
  }
  if (repeated.empty()) return ended;
  const auto listed = insist<protocol::CheckOuts>(lock, protocol::ListCheckOuts{});
  for (const protocol::CheckedOut& one : listed.all) repeated.erase(one.number);
  ended.insert(ended.end(), repeated.begin(), repeated.end());
  return ended;
}

FileId Client::file_of(Lock& lock, PageId page) {
  if (!current_ || !current_->ids.file_of(page)) {
    const auto serials = insist<protocol::Serials>(lock, protocol::TakeSerials{extent_of(page)});
    current_->ids.add_serials(extent_of(page), serials);
  }
  return current_->ids.file_of(page).value();
}

std::optional<ObjectId> Client::covered(Lock& lock, const TakenCheckOuts::Taken& taken,
                                        const TakenCheckOuts::Objects& written) {
  TakenCheckOuts::Files files;
  for (const auto& [page, objects] : written) {
    if (!TakenCheckOuts::needs_files(taken)) break;
    files[page] = file_of(lock, page);
  }
  return TakenCheckOuts::covered(taken, written, files);
}

void Client::take_check_out(const protocol::TakeCheckOut& take,
                            const std::function<void()>& commit) {
  TakenCheckOuts prepared = TakenCheckOuts::prepare(take);
  TakenCheckOuts::Taken& taken = prepared.only();
  Lock lock(mutex_);
  const std::vector<CheckOutNumber> earlier = ended_before(lock, taken.cover);
  lock.unlock();
  std::exception_ptr unanswered;
  try {
    commit();
  } catch (const OutcomeUnknown& doubt) {
    taken.doubt = doubt.id();
    unanswered = std::current_exception();
  }
  lock.lock();
  check_outs_.add(prepared, take.number);
  if (unanswered) std::rethrow_exception(unanswered);
  try {
    for (const CheckOutNumber ended : earlier) check_outs_.renew(ended, taken.cover);
  } catch (const std::bad_alloc&) {
    return;  // It has committed. The earlier ones refuse saves until they are checked in.
  }
}

void Client::note_check_in(CheckOutNumber number, std::optional<TransactionId> doubt) noexcept {
  const Lock lock(mutex_);
  if (!doubt) return check_outs_.remove(number);
  try {
    if (auto* taken = check_outs_.find(number)) taken->check_ins.push_back(*doubt);
  } catch (const std::bad_alloc&) {
    return;  // At worst, the check-out counts as lost.
  }
}

}  // namespace strake::client
