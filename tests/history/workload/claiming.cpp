// A worker's long edits.
#include <fmt/format.h>

#include "history/workload/worker.hpp"

namespace strake::history {

void Worker::work_under_claim() {
  const Layout::Fixture fixture = dice_.percent(60) ? steps_.first_fixture() : steps_.any_fixture();
  // Another edit by this process could rightly end the protection that this one is checked for.
  const auto turn = grapevine_.edits.take({world_.process, fixture.id});
  if (!turn) return;
  const auto complain = [&](const std::string& what) {
    world_.record(Complaint{fmt::format("process {} claimed o{:x}, and {}", world_.process,
                                        static_cast<std::uint64_t>(fixture.id), what)});
  };
  const auto read = [&](Recording& txn) {
    return std::string(text_of(txn.find(fixture.id).value_or(Bytes{})));
  };
  const auto look = [&] {
    std::string bytes;
    view([&](Recording& txn) { bytes = read(txn); });
    return bytes;
  };

  Holding holding{world_.machine, world_.process, fixture.id, world_.now()};
  const std::string label = fmt::format("{}{}", claim_label, world_.process);
  Claim claim = database_.claim(fixture.id, label);
  holding.granted = holding.confirmed = world_.now();
  world_.record(holding);
  bool lost = false;
  const auto held = [&] {
    holding.confirmed = world_.now();
    const bool answer = claim.held();
    if (answer) world_.record(holding);
    if (answer && lost) complain("held it again after losing it");
    lost = lost || !answer;
    return answer;
  };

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
  const auto further_turn =
      !lost && dice_.percent(40) ? grapevine_.edits.take({world_.process, further}) : nullptr;
  const bool widened = further_turn != nullptr;
  Claim wider;
  if (widened) {
    const Duration asked = world_.now();
    (dice_.percent(50) ? wider : claim) = database_.claim(std::array{fixture.id, further}, label);
    world_.record(
        Holding{world_.machine, world_.process, further, asked, world_.now(), world_.now()});
  } else if (dice_.percent(50)) {
    const std::string later = look();
    if (held() && is_anothers_edit(later)) complain("another wrote it while the claim was held");
  } else {
    for (auto looks = dice_.below(8); looks > 0 && held(); --looks) steps_.think();
  }

  std::string replaced;
  try {
    update([&](Recording& txn) {
      replaced = read(txn);
      txn.write(fixture.id, steps_.fresh_bytes(fixture.file));
      world_.record(Save{world_.machine, world_.process, fixture.id, value_of(bytes_of(draft)),
                         holding.asked, widened, offered_.value()});
    });
  } catch (const ClaimLost&) {
    // Only bytes that name their writer are sure never to come back, but by an undo.
    const bool unchanged = replaced == draft && Steps::writer_of(bytes_of(draft)).has_value() &&
                           !grapevine_.restored.contains(draft);
    if ((!widened && held()) || (drafted_under_claim && unchanged))
      complain("was wrongly told of its loss");
    throw;
  }
  if (!widened && is_anothers_edit(replaced)) complain("its save overwrote another's edit");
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
