// How a Work's commit relies on the check-outs that its connection has taken.
#include <charconv>

#include <fmt/format.h>
#include <strake/errors.hpp>

#include "engine/work.hpp"

namespace strake::client {
namespace {

TakenCheckOuts::Cover written_by(std::span<const Redo> parts) {
  TakenCheckOuts::Cover written;
  for (const Redo& part : parts) {
    for (const PageRedo& redo : part.pages()) {
      written.objects[redo.page].add(redo.blind ? ObjectSet::all() : redo.objects);
    }
  }
  return written;
}

}  // namespace

void Work::rely_on_check_outs(Lock& lock, std::span<const Redo> parts) {
  TakenCheckOuts& taken = client_.check_outs_;
  if (taken.empty()) return;
  const TakenCheckOuts::Cover written = written_by(parts);
  settle_check_outs(lock, written);
  const auto predates_a_restore = [restores = client_.counters_.restores](const auto* one) {
    return one->restores != restores;
  };
  if (taken.is_due_for_a_listing() ||
      std::ranges::any_of(taken.near(written), predates_a_restore)) {
    client_.look_for_ended_check_outs(lock);
  }
  std::vector<CheckOutNumber> numbers;
  for (const auto* near : taken.near(written)) {
    const bool required =
        check_out_terms_ && std::ranges::count(check_out_terms_->required, near->number) > 0;
    if (!near->lost && !required) numbers.push_back(near->number);
  }
  std::ranges::sort(numbers);
  // These are known to have ended, so the server is asked only about those that do cover a write.
  std::erase_if(numbers, [&](CheckOutNumber number) {
    client_mutex.assume_held();
    const auto* one = taken.find(number);
    if (one == nullptr) return true;
    return one->has_ended() && !client_.covered(lock, TakenCheckOuts::Taken(*one), written.objects);
  });
  for (const auto* near : taken.near(written)) {
    if (near->gone && std::ranges::binary_search(numbers, near->number))
      gone_check_outs_.insert(near->number);
  }
  if (numbers.size() > protocol::CheckOutTerms::most_relied_on) {
    throw LimitExceeded(
        "this connection has taken too many check-outs that others checked in: connect again");
  }
  for (const CheckOutNumber number : numbers) check_out_terms().rely_on(number);
  check_lost_check_outs(lock, written);
  participant_.raise_failure();
}

void Work::settle_check_outs(Lock& lock, const TakenCheckOuts::Cover& written) {
  TakenCheckOuts& taken = client_.check_outs_;
  std::vector<std::pair<CheckOutNumber, TransactionId>> doubts;
  for (const auto* near : taken.near(written)) {
    if (near->doubt) doubts.emplace_back(near->number, *near->doubt);
  }
  for (const auto& [number, id] : doubts) {
    const std::optional<Verdict> verdict = client_.verdict_if_any(lock, id);
    if (verdict && verdict->outcome == Outcome::aborted) taken.remove(number);
    if (auto* settled = taken.find(number)) settled->doubt.reset();
  }
}

void Work::check_lost_check_outs(Lock& lock, const TakenCheckOuts::Cover& written) {
  std::vector<TakenCheckOuts::Taken> lost;
  for (const auto* near : client_.check_outs_.near(written)) {
    if (near->lost) lost.push_back(*near);
  }
  for (const TakenCheckOuts::Taken& one : lost) {
    const auto object = client_.covered(lock, one, written.objects);
    if (!object) continue;
    throw ClaimLost(fmt::format("check-out {} has ended, so others may have changed object {}; "
                                "check it out again, read it again and merge",
                                one.number, fmt::underlying(*object)),
                    *object);
  }
}

void Work::note_lost_check_out(Lock& lock, protocol::Failure& refusal,
                               std::span<const Redo> parts) {
  if (refusal.cause != protocol::Cause::claim_lost || refusal.holder.empty()) return;
  CheckOutNumber number = 0;
  std::from_chars(refusal.holder.data(), std::to_address(refusal.holder.end()), number);
  if (auto* ended = client_.check_outs_.find(number)) ended->lost = true;
  check_lost_check_outs(lock, written_by(parts));
  refusal = {protocol::Cause::conflict,
             fmt::format("check-out {} has ended, though it covered none of this; run this again",
                         number)};
  participant_.footprint().failure = refusal;  // A Loss may have brought it first.
}

}  // namespace strake::client
