// The check-outs that a Client has taken.
#include <strake/errors.hpp>

#include "engine/client.hpp"

namespace strake::client {

std::vector<CheckOutNumber> Client::ended_among(Lock& lock, std::vector<CheckOutNumber> numbers) {
  if (numbers.empty()) return numbers;
  const auto listed = insist<protocol::CheckOuts>(lock, protocol::ListCheckOuts{});
  HashSet<CheckOutNumber> present;
  for (const protocol::CheckedOut& one : listed.all) present.insert(one.number);
  std::erase_if(numbers, [&](CheckOutNumber number) { return present.contains(number); });
  return numbers;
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
  std::vector<CheckOutNumber> earlier;
  for (const auto* near : check_outs_.near(taken.cover)) earlier.push_back(near->number);
  earlier = ended_among(lock, std::move(earlier));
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
