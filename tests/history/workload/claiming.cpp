// A worker's long edits.
#include <fmt/format.h>

#include "history/workload/worker.hpp"

namespace strake::history {

Claim Worker::take_claim(std::span<const ObjectId> objects) {
  return database_.claim(objects, label());
}

void Worker::complain_of_claim(ObjectId object, std::string_view what) {
  world_.record(Complaint{fmt::format("process {} claimed o{:x}, and {}", world_.process,
                                      static_cast<std::uint64_t>(object), what)});
}

// Calls held(), and records a true answer. `lost` says whether it has ever been false.
bool Worker::confirm(const Claim& claim, Holding& holding, bool& lost) {
  holding.confirmed = world_.now();
  const bool answer = claim.held();
  if (answer) world_.record(holding);
  if (answer && lost) complain_of_claim(holding.object, "held it again after losing it");
  lost = lost || !answer;
  return answer;
}

std::shared_ptr<void> Worker::turn_to_widen(ObjectId further) {
  return dice_.percent(40) ? grapevine_.edits.take({world_.process, further}) : nullptr;
}

// The new claim either joins the first or is assigned to it. Says whether it is assigned.
bool Worker::widen(ObjectId object, ObjectId further, Claim& first, Claim& wider) {
  const Duration asked = world_.now();
  Claim taken = take_claim(std::array{object, further});
  grapevine_.claims.note_taking({world_.process, further}, 0);
  const bool assigns = dice_.percent(50);
  (assigns ? first : wider) = std::move(taken);
  world_.record(
      Holding{world_.machine, world_.process, further, asked, world_.now(), world_.now()});
  return assigns;
}

bool Worker::is_certain(const ClaimLost& error) {
  return std::string_view(error.what()).find("someone else may have") == std::string_view::npos;
}

// Only bytes that name their writer are sure never to come back, but by an undo.
bool Worker::is_unchanged(const std::string& draft, const std::string& found) {
  return found == draft && Steps::writer_of(bytes_of(draft)).has_value() &&
         !grapevine_.restored.contains(draft);
}

void Worker::save_edit(ObjectId object, const Body& save,
                       const std::function<bool(const ClaimLost&)>& is_wrong, bool inherits) {
  for (;; inherits = false) {
    const Duration begin = world_.now();
    try {
      return update(save);
    } catch (const ClaimLost& error) {
      if (!is_wrong(error)) throw;
      if (!inherits) {
        complain_of_claim(object, "was wrongly told of its loss");
        throw;
      }
      note_refusal(error, begin);
    }
  }
}

void Worker::work_under_claim(Layout::Fixture fixture) {
  // Another edit by this process could rightly end the protection that this one is checked for.
  const auto turn = grapevine_.edits.take({world_.process, fixture.id});
  if (!turn) return;
  const auto complain = [&](const char* what) { complain_of_claim(fixture.id, what); };
  const auto read = [&](Recording& txn) {
    return std::string(text_of(txn.find(fixture.id).value_or(Bytes{})));
  };
  const auto look = [&] {
    std::string bytes;
    view([&](Recording& txn) { bytes = read(txn); });
    return bytes;
  };

  std::shared_ptr<void> further_turn;  // Outlasts the claims.
  const std::uint64_t session = database_.counters().sessions;
  Holding holding{world_.machine, world_.process, fixture.id, world_.now()};
  Claim claim = take_claim(std::array{fixture.id});
  const bool inherits =
      grapevine_.claims.note_taking({world_.process, fixture.id}, database_.counters().sessions);
  holding.granted = holding.confirmed = world_.now();
  world_.record(holding);
  bool lost = false;
  const auto held = [&] { return confirm(claim, holding, lost); };

  if (shape_.undos > 0) steps_.think();  // So that the draft may hold an edit that will be undone.
  const std::string draft = look();
  const bool drafted_under_claim = held();
  const auto is_anothers_edit = [&](const std::string& bytes) {
    return bytes != draft &&
           Steps::writer_of(bytes_of(bytes)).value_or(world_.process) != world_.process;
  };
  steps_.think();
  // Some edits claim more as they go, and never ask whether the first claim has been lost.
  const ObjectId further = steps_.any_fixture().id;
  if (!lost) further_turn = turn_to_widen(further);
  const bool widened = further_turn != nullptr;
  const ObjectId also_claimed = widened ? further : ObjectId{};
  Claim wider;
  const bool reassigned = widened && widen(fixture.id, further, claim, wider);
  if (!widened && dice_.percent(50)) {
    const std::string later = look();
    if (held() && is_anothers_edit(later)) complain("another wrote it while the claim was held");
  } else if (!widened) {
    for (auto looks = dice_.below(8); looks > 0 && held(); --looks) steps_.think();
  }

  // A claim that took the first one's place speaks for it only if both are of one session.
  const auto never_lost = [&] {
    if (!reassigned) return held();
    return claim.held() && database_.counters().sessions == session;
  };
  std::string replaced;
  const auto save = [&](Recording& txn) {
    replaced = read(txn);
    txn.write(fixture.id, steps_.fresh_bytes(fixture.file));
    world_.record(Save{world_.machine, world_.process, fixture.id, value_of(bytes_of(draft)),
                       holding.asked, also_claimed, offered_.value()});
  };
  const auto is_wrong = [&](const ClaimLost& error) {
    const bool mistaken = drafted_under_claim && is_unchanged(draft, replaced) && is_certain(error);
    return never_lost() || mistaken;
  };
  save_edit(fixture.id, save, is_wrong, inherits);
  if (!widened && is_anothers_edit(replaced)) complain("its save overwrote another's edit");
  if (!lost) grapevine_.claims.note_saved({world_.process, fixture.id}, session);
}

void Worker::edit_and_undo() {
  const Layout::Fixture fixture = steps_.first_fixture();
  // A long edit by this process would take the bytes that come back for another's work.
  const auto turn = grapevine_.edits.take({world_.process, fixture.id});
  if (!turn) return;
  const std::vector<std::byte> mistake = steps_.fresh_bytes(fixture.file);
  std::string before;
  update([&](Recording& txn) {
    before = text_of(txn.find(fixture.id).value_or(Bytes{}));
    txn.write(fixture.id, mistake);
  });
  steps_.think();
  update([&](Recording& txn) {
    if (!std::ranges::equal(txn.find(fixture.id).value_or(Bytes{}), mistake)) return;
    grapevine_.restored.tell(before);
    txn.write(fixture.id, bytes_of(before));
  });
}

}  // namespace strake::history
