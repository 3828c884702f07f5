// The check-outs that a Client has taken.
#include <strake/errors.hpp>

#include "engine/client.hpp"

namespace strake::client {

void Client::look_for_ended_check_outs(Lock& lock) {
  const HashSet<CheckOutNumber> asked = check_outs_.numbers();
  const auto listed = insist<protocol::CheckOuts>(lock, protocol::ListCheckOuts{});
  check_outs_.note_listing(asked, listed, counters_.restores);
}

std::optional<ObjectId> Client::covered(Lock& lock, const TakenCheckOuts::Taken& taken,
                                        const TakenCheckOuts::Objects& written) {
  TakenCheckOuts::Files files;
  for (const auto& [page, objects] : written) {
    if (!TakenCheckOuts::needs_files(taken)) break;
    if (!current_ || !current_->ids.file_of(page)) {
      const auto serials = insist<protocol::Serials>(lock, protocol::TakeSerials{extent_of(page)});
      current_->ids.add_serials(extent_of(page), serials);
    }
    files[page] = current_->ids.file_of(page).value();
  }
  return TakenCheckOuts::covered(taken, written, files);
}

void Client::take_check_out(const protocol::TakeCheckOut& take,
                            const std::function<void()>& commit) {
  TakenCheckOuts::Pending pending = TakenCheckOuts::prepare(take);
  TakenCheckOuts::Taken& taken = pending.front();
  Lock lock(mutex_);
  const auto is_repeated = [&](const TakenCheckOuts::Taken* one) {
    return !one->gone && !one->lost && TakenCheckOuts::overlap(one->cover, taken.cover);
  };
  if (std::ranges::any_of(check_outs_.near(taken.cover), is_repeated))
    look_for_ended_check_outs(lock);
  // A file's check-out is no answer to the loss of an object's, or the reverse, unless that is
  // known.
  std::vector<CheckOutNumber> earlier;
  for (const auto* near : check_outs_.near(taken.cover)) {
    if (near->lost || (near->gone && TakenCheckOuts::overlap(near->cover, taken.cover))) {
      earlier.push_back(near->number);
    }
  }
  const std::uint64_t restores = counters_.restores;
  lock.unlock();
  std::exception_ptr unanswered;
  try {
    commit();
  } catch (const OutcomeUnknown& doubt) {
    taken.doubt = doubt.id();
    unanswered = std::current_exception();
  }
  taken.number = take.number;
  lock.lock();
  taken.restores = unanswered ? restores : counters_.restores;
  check_outs_.add(pending);
  if (unanswered) std::rethrow_exception(unanswered);
  try {
    for (const CheckOutNumber ended : earlier) check_outs_.renew(ended, taken.cover);
  } catch (const std::bad_alloc&) {
    return;  // It has committed. The earlier ones refuse saves until they are checked in.
  }
}

void Client::note_check_in(CheckOutNumber number) noexcept {
  const Lock lock(mutex_);
  check_outs_.remove(number);
}

}  // namespace strake::client
