// How a Work's commit relies on the check-outs that its connection has taken.
#include <sstream>

#include <fmt/format.h>
#include <strake/errors.hpp>

#include "engine/writing/work.hpp"

namespace strake::client {
namespace {

// To name this many in a commit costs both ends about what one more request does.
constexpr std::size_t check_outs_for_a_request = 256;

}  // namespace

TakenCheckOuts::Written Work::written_by(Lock& lock, std::span<const Redo> parts) {
  TakenCheckOuts::Written written;
  for (const Redo& part : parts) {
    for (const PageRedo& redo : part.pages()) {
      written.objects[redo.page].add(redo.blind ? ObjectSet::all() : redo.objects);
    }
  }
  written.homes = homes_of(lock, written.objects);
  return written;
}

std::optional<HashSet<FileId>> Work::homes_of(Lock& lock, const TakenCheckOuts::Objects& pages) {
  const std::size_t most_requests = client_.check_outs_.file_count() / check_outs_for_a_request;
  const auto& failure = participant_.footprint().failure;
  if (most_requests == 0 || failure) return std::nullopt;
  HashSet<FileId> homes;
  HashMap<ExtentIndex, std::shared_ptr<Call>> unknown;
  for (const auto& [page, objects] : pages) {
    if (const auto file = client_.current_->ids.file_of(page)) {
      homes.insert(*file);
    } else {
      unknown.try_emplace(extent_of(page));
    }
  }
  if (unknown.size() > most_requests) return std::nullopt;
  for (auto& [extent, call] : unknown) call = client_.ask(protocol::TakeSerials{extent});
  for (const auto& [extent, call] : unknown) {
    if (!participant_.answered(lock, *call)) participant_.fail_unanswered();
    // A full disk refuses serials, and may still take this commit.
    const auto* serials = failure ? nullptr : std::get_if<protocol::Serials>(&*call->reply);
    if (serials == nullptr) return std::nullopt;
    client_.current_->ids.add_serials(extent, *serials);
    homes.insert(serials->file);
  }
  return homes;
}

bool Work::requires_check_out(CheckOutNumber number) const {
  return check_out_terms_ && std::ranges::count(check_out_terms_->strictly_required(), number) > 0;
}

TakenCheckOuts::Written Work::unvouched(Lock& lock, std::span<const Redo> parts) {
  TakenCheckOuts& taken = client_.check_outs_;
  TakenCheckOuts::Written written = written_by(lock, parts);
  if (!check_out_terms_) return written;
  const auto required = check_out_terms_->strictly_required();
  const auto not_required = [&] {
    client_mutex.assume_held();
    auto near = taken.near(written);
    std::erase_if(near, [&](const auto* one) { return requires_check_out(one->number); });
    return near;
  };
  if (not_required().empty()) return {};
  if (!std::ranges::all_of(required, std::bind_front(&TakenCheckOuts::cover_of, &taken))) {
    taken.keep(client_.insist<protocol::CheckOuts>(lock, protocol::ListCheckOuts{}), required);
  }
  HashSet<FileId> files;
  bool any_own_file = false;
  for (const CheckOutNumber number : required) {
    const TakenCheckOuts::Cover* cover = taken.cover_of(number);
    if (cover == nullptr) continue;
    files.insert(cover->files.begin(), cover->files.end());
    any_own_file = any_own_file || (!cover->files.empty() && taken.find(number) != nullptr);
    for (auto& [page, objects] : written.objects) {
      if (const auto* named = find_in(cover->objects, page)) objects = objects.without(*named);
    }
  }
  // To learn a page's file may take a round trip.
  const auto may_refuse = [&](const auto* one) {
    return one->lost || (any_own_file && TakenCheckOuts::overlap(one->cover, written));
  };
  if (!files.empty() && std::ranges::any_of(not_required(), may_refuse)) {
    for (auto& [page, objects] : written.objects) {
      if (files.contains(client_.file_of(lock, page))) objects = {};
    }
  }
  erase_if(written.objects, [](const auto& page) { return page.second.empty(); });
  return written;
}

void Work::rely_on_check_outs(Lock& lock, std::span<const Redo> parts) {
  TakenCheckOuts& taken = client_.check_outs_;
  if (taken.empty()) return;
  if (check_out_terms_ && check_out_terms_->change) {  // It writes nothing, and is rerun unseen.
    for (const CheckOutNumber number : taken.next_to_review()) check_out_terms().rely_on(number);
    return;
  }
  const TakenCheckOuts::Written written = unvouched(lock, parts);
  settle_check_outs(lock, written);
  std::vector<CheckOutNumber> numbers;
  for (const auto* near : taken.near(written)) {
    if (!near->lost && !requires_check_out(near->number)) numbers.push_back(near->number);
  }
  std::ranges::sort(numbers);
  // These are known to have ended, so the server is asked only about those that do cover a write.
  std::erase_if(numbers, [&](CheckOutNumber number) {
    client_mutex.assume_held();
    const auto* one = taken.find(number);
    if (one == nullptr) return true;
    return one->has_ended() && !client_.covered(lock, TakenCheckOuts::Taken(*one), written.objects);
  });
  if (numbers.size() > protocol::CheckOutTerms::most_relied_on) {
    throw LimitExceeded(
        "this connection has taken too many check-outs that others checked in: connect again");
  }
  for (const CheckOutNumber number : numbers) check_out_terms().rely_on(number);
  check_lost_check_outs(lock, written);
  participant_.raise_failure();
}

void Work::settle_check_outs(Lock& lock, const TakenCheckOuts::Written& written) {
  TakenCheckOuts& taken = client_.check_outs_;
  std::vector<std::pair<CheckOutNumber, TransactionId>> doubts;
  for (const auto* near : taken.near(written)) {
    if (near->doubt) doubts.emplace_back(near->number, *near->doubt);
    for (const TransactionId& id : near->check_ins) doubts.emplace_back(near->number, id);
  }
  for (const auto& [number, id] : doubts) {
    const std::optional<Verdict> verdict = client_.verdict_if_any(lock, id);
    auto* settled = taken.find(number);
    if (settled == nullptr) continue;
    const bool of_take = settled->doubt == id;
    if (!of_take && std::erase(settled->check_ins, id) == 0) continue;
    if (of_take) settled->doubt.reset();
    if (verdict && verdict->outcome == (of_take ? Outcome::aborted : Outcome::committed))
      taken.remove(number);
  }
}

void Work::check_lost_check_outs(Lock& lock, const TakenCheckOuts::Written& written) {
  std::vector<TakenCheckOuts::Taken> lost;
  for (const auto* near : client_.check_outs_.near(written)) {
    if (near->lost) lost.push_back(*near);
  }
  for (const TakenCheckOuts::Taken& one : lost) {
    const auto object = client_.covered(lock, one, written.objects);
    if (!object) continue;
    client_.check_outs_.note_told(one.number);
    throw ClaimLost(fmt::format("check-out {} has ended, so others may have changed object {}; "
                                "check it out again, read it again and merge",
                                one.number, fmt::underlying(*object)),
                    *object);
  }
}

void Work::note_lost_check_out(Lock& lock, protocol::Failure& refusal,
                               std::span<const Redo> parts) {
  if (refusal.cause != protocol::Cause::claim_lost || refusal.holder.empty()) {
    const auto& terms = check_out_terms_;
    if (terms && terms->change && !terms->relied_on().empty()) client_.check_outs_.repeat_review();
    return;
  }
  std::istringstream numbers(refusal.holder);
  numbers.imbue(std::locale::classic());
  for (CheckOutNumber number = 0; numbers >> number;) {
    // The refusal is then thrown as it is.
    if (requires_check_out(number)) return client_.check_outs_.note_told(number);
    if (auto* ended = client_.check_outs_.find(number)) ended->lost = true;
  }
  check_lost_check_outs(lock, unvouched(lock, parts));
  refusal = {protocol::Cause::conflict,
             "a check-out has ended, though it covered none of this; run this again"};
  participant_.footprint().failure = refusal;  // A Loss may have brought it first.
}

}  // namespace strake::client
