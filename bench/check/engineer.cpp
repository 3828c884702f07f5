#include "bench/check/engineer.hpp"

#include <random>
#include <thread>

#include "bench/check/inspection.hpp"

namespace strake::bench {
namespace {

// Nine of the 90 objects that an edit rewrites change size. All nine are among its 85 parts.
constexpr double resize_share = 9.0 / 85;

std::uint64_t object_at(RunNumber run, std::uint32_t slot) {
  return std::uint64_t{run} * run_objects + slot;
}

void rewrite_part(Revision& revision, const Run& run, std::uint32_t slot, bool resize,
                  Random& random) {
  Header& assembly = revision.assembly.header;
  const Bytes old = run.parts[slot];
  const Header header{0, assembly.run, slot, assembly.version, random.word()};
  assembly.weight += header.weight - load<Header>(old.data()).weight;
  const auto size = resize ? random.between(smallest_object, largest_object)
                           : static_cast<std::uint32_t>(old.size());
  revision.parts[slot].make(header, size, random);
}

void revise(Revision& revision, const Run& run, Change::Extent extent, const Plan& plan,
            Random& random) {
  revision.assembly = load<Assembly>(run.assembly.data());
  ++revision.assembly.header.version;
  random.fill(revision.assembly.payload);
  revision.replaced.reset();
  for (Part& part : revision.parts) part.size = 0;

  if (extent == Change::Extent::assembly) return;
  if (extent != Change::Extent::whole) {
    if (extent == Change::Extent::new_part) revision.replaced = run_parts - 1;
    return rewrite_part(revision, run, run_parts - 1, revision.replaced.has_value(), random);
  }
  const std::uint32_t replaced = plan.replaced_slot(revision.assembly.header.run);
  revision.replaced = replaced;
  for (std::uint32_t i = 0; i < run_parts - 1; ++i) {
    const bool resize = i == 0 || random.chance(resize_share);
    rewrite_part(revision, run, (replaced + i) % run_parts, resize, random);
  }
}

}  // namespace

// Authors do not follow from the seed, since an earlier run may have left its own in the model.
Engineer::Engineer(std::unique_ptr<Connection> connection, Shape shape, Ledger& ledger)
    : connection_(std::move(connection)),
      shape_(shape),
      ledger_(ledger),
      author_(std::random_device{}()) {}

void Engineer::execute(const Plan& plan, std::uint32_t& attempts) {
  runs_.resize(std::max(runs_.size(), plan.runs.size()));
  seen_.resize(plan.runs.size());
  for (std::size_t i = 0; i < seen_.size(); ++i) seen_[i].floor = ledger_.floor(plan.runs[i]);
  const bool edits = plan.edits();
  if (edits) author_ = Random{author_, plan.seed}.word();

  connection_->prepare(plan, *this);
  const auto body = [&](Access& access) {
    read(access, plan, ++attempts == 1);
    if (edits) write(access, plan);
  };
  connection_->transact(edits ? Connection::Purpose::update : Connection::Purpose::view,
                        std::cref(body));
  record(plan);
}

void Engineer::read(Access& access, const Plan& plan, bool thinks) {
  const std::span numbers(plan.runs);
  std::size_t done = 0;
  if (thinks && plan.think_until) {
    done = 1;
    access.read(numbers.first(done), runs_);
    std::this_thread::sleep_until(*plan.think_until);
  }
  const std::size_t whole = numbers.size() - plan.glances;
  access.read(numbers.first(whole).subspan(done), std::span(runs_).subspan(done));
  if (plan.glances > 0) access.glance(numbers.subspan(whole), std::span(runs_).subspan(whole));
  for (std::size_t i = 0; i < numbers.size(); ++i)
    verify(numbers[i], runs_[i], i < whole, seen_[i]);
  verify_partners(plan);
}

void Engineer::verify(RunNumber number, const Run& run, bool whole, Seen& seen) const {
  const auto assembly = open_as<Assembly>(run.assembly);
  const Header& header = assembly.header;
  if (header.run != number || header.slot != assembly_slot) {
    wrong_run(number, "another object stands in for its assembly");
  }
  Ledger::verify(assembly, seen.floor);
  seen = {seen.floor, Ledger::mark(assembly), assembly.partner, assembly.partner_version,
          header.version};
  saw(object_at(number, assembly_slot), run.assembly, Sighting::read);
  if (shape_.is_top(number)) return;

  std::uint32_t weight = 0;
  for (std::uint32_t slot = whole ? 0 : run_parts - 1; slot < run_parts; ++slot) {
    const Header part = open_object(run.parts[slot]);
    if (part.run != number || part.slot != slot) wrong_run(number, "it has a foreign part");
    if (part.version > header.version) wrong_run(number, "a part is newer than its assembly");
    weight += part.weight;
    saw(object_at(number, slot), run.parts[slot], Sighting::read);
  }
  if (whole && weight != header.weight) wrong_run(number, "its parts do not add up to its weight");
}

void Engineer::verify_partners(const Plan& plan) const {
  for (const Seen& seen : seen_) {
    for (std::size_t i = 0; i < seen_.size(); ++i) {
      if (plan.runs[i] == seen.partner && seen_[i].version < seen.partner_version) {
        wrong_run(seen.partner, "it lacks an edit that another run shows");
      }
    }
  }
}

void Engineer::write(Access& access, const Plan& plan) {
  const std::size_t count = plan.changes.size();
  // What change i takes from the next, if their runs share a block.
  const auto ballast_moved = [&](std::size_t i) -> std::uint32_t {
    const RunNumber one = plan.runs[plan.changes[i % count].index];
    const RunNumber other = plan.runs[plan.changes[(i + 1) % count].index];
    const bool apart =
        shape_.is_top(std::max(one, other)) || shape_.block_of(one) != shape_.block_of(other);
    return apart ? 0 : Random{plan.seed, one}.word();
  };

  Random random{plan.seed};
  Revision revision;
  Assembly& assembly = revision.assembly;
  for (std::size_t i = 0; i < count; ++i) {
    const auto [index, extent] = plan.changes[i];
    revise(revision, runs_[index], extent, plan, random);
    if (assembly.author == author_) wrong_run(plan.runs[index], "a committed edit was run again");
    const std::uint32_t partner = plan.changes[(i + 1) % count].index;
    assembly.author = author_;
    assembly.ballast += ballast_moved(i) - ballast_moved(i + count - 1);
    assembly.partner = plan.runs[partner];
    assembly.partner_version = seen_[partner].version + 1;
    seen_[index].mark = Ledger::mark(assembly);
    access.save(runs_[index], revision);
    note_written(revision);
  }
}

void Engineer::note_written(const Revision& revision) const {
  const RunNumber run = revision.assembly.header.run;
  saw(object_at(run, assembly_slot), std::as_bytes(std::span(&revision.assembly, 1)),
      Sighting::written);
  for (std::uint32_t slot = 0; slot < run_parts; ++slot) {
    const Bytes part = revision.parts[slot].bytes();
    if (!part.empty()) saw(object_at(run, slot), part, Sighting::written);
  }
}

void Engineer::record(const Plan& plan) {
  for (const Change& change : plan.changes) {
    const RunNumber run = plan.runs[change.index];
    if (!shape_.is_top(run)) ledger_.note_edit_in(shape_.block_of(run));
  }
  for (std::size_t i = 0; i < seen_.size(); ++i) {
    if (seen_[i].mark != seen_[i].floor) ledger_.record(plan.runs[i], seen_[i].mark);
  }
}

void Engineer::inspect(const Tour& tour, std::uint32_t& attempts) {
  const Inspection inspection(tour, shape_, ledger_);
  connection_->transact(Connection::Purpose::tour, [&](Access& access) {
    ++attempts;
    inspection.carry_out(access);
  });
  if (tour.audits) connection_->audit(tour);
}

}  // namespace strake::bench
