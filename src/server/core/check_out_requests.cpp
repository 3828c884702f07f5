#include "core/check_out_requests.hpp"

#include <algorithm>

#include <fmt/format.h>

#include "core/check_out_entries.hpp"

namespace strake::core {
namespace {

using Plan = CheckOutTable::Plan;
using protocol::Subjects;

void require_sound(const Subjects& subjects) {
  const auto& [objects, files] = subjects;
  require(std::ranges::adjacent_find(objects, std::greater_equal{}, &protocol::PageObjects::page) ==
                  objects.end() &&
              std::ranges::adjacent_find(files, std::greater_equal{}) == files.end() &&
              std::ranges::none_of(objects, &ObjectSet::empty, &protocol::PageObjects::objects),
          "what it checks out or in is out of order");
  require(count_objects(subjects) + files.size() <= limits::check_out,
          "it checks too much out or in");
}

// Nobody may check out what the library needs to write.
std::optional<Failure> unknown_subject(const SpaceMap& space, const Subjects& subjects) {
  for (const auto& [page, objects] : subjects.objects) {
    const ObjectId last = object_id(page, objects.ranges().back().last);
    if (!issued(space.all(), last) || is_system(space[extent_of(page)].file)) {
      return Failure{Cause::not_found, fmt::format("there is no object {}", fmt::underlying(last)),
                     last};
    }
  }
  for (const FileId file : subjects.files) {
    if (!space.exists(file) || is_system(file)) return no_such(file);
  }
  return std::nullopt;
}

// Whether a commit that is in the log would be refused now.
bool is_barred(const Parts& core, const Transaction& writer) {
  return core.guard.obstacle(*core.sessions.find(writer.session), writer).has_value();
}

Plan plan(const Exchange& exchange, protocol::CheckOut request) {
  const auto& [core, session, asker, now] = exchange;
  require(request.label.size() <= limits::label, "a label is too long");
  require_sound(request.subjects);
  if (!exchange.may_write()) return read_only_account();
  if (auto failure = unknown_subject(core.space, request.subjects)) return std::move(*failure);
  if (auto failure = core.claims.obstacle(session.peer.account, request.subjects, core.space)) {
    return std::move(*failure);
  }
  return core.check_outs.plan_check_out(
      {.account = session.peer.account,
       .label = request.label.empty() ? session.label : std::move(request.label),
       .since = core.store.time_of_day(),
       .subjects = std::move(request.subjects)});
}

Plan plan(const Exchange& exchange, const protocol::CheckIn& request) {
  require_sound(request.subjects);
  return exchange.core.check_outs.plan_check_in(exchange.session.peer.account, request.subjects);
}

Plan plan(const Exchange& exchange, protocol::BreakCheckOut request) {
  const Peer& peer = exchange.session.peer;
  if (peer.role != Role::administrator) return only_administrators();
  return exchange.core.check_outs.plan_break(request, peer.account);
}

}  // namespace

void grant_when_clear(const Exchange& exchange) {
  Parts& core = exchange.core;
  core.agenda.at(core.committer.opens_at(), exchange.now, [&core, to = exchange.asker] {
    core.committer.reply_when_forced(to, protocol::Done{}, [&](const Transaction& writer) {
      return writer.session == to.session || is_barred(core, writer);
    });
  });
}

void change_check_outs(const Exchange& exchange, protocol::ChangeCheckOuts request) {
  Parts& core = exchange.core;
  // Its client has given up on it, and may have made later changes in another session.
  if (exchange.session.fenced.contains(request.sequence)) {
    return exchange.reply(settled_as_aborted());
  }
  const bool takes = std::holds_alternative<protocol::CheckOut>(request.change);
  const bool breaks = std::holds_alternative<protocol::BreakCheckOut>(request.change);
  Plan planned =
      std::visit([&](auto& change) { return plan(exchange, std::move(change)); }, request.change);
  if (const auto* failure = std::get_if<Failure>(&planned)) {
    return core.committer.reply_when_forced(exchange.asker, *failure);  // As its cause must be.
  }

  if (auto& edits = std::get<CheckOutTable::Edits>(planned); !edits.empty()) {
    std::vector<StoredEntry> entries = entries_for(edits);
    if (takes) entries.push_back(last_number_entry(edits.front().after.number));
    if (const auto failure = core.committer.log_entries(std::move(entries))) {
      return exchange.reply(*failure);
    }
    core.check_outs.apply(std::move(edits));
    if (breaks) {
      core.guard.begin_break();
      core.committer.when_forced([&core] { core.guard.end_break(); });
    }
  }
  if (takes) return grant_when_clear(exchange);
  core.committer.reply_when_forced(
      exchange.asker, protocol::Done{},
      [&](const Transaction& writer) { return is_barred(core, writer); });
}

void list_check_outs(const Exchange& exchange) {
  Parts& core = exchange.core;
  core.committer.when_forced([&core, to = exchange.asker, listing = core.check_outs.all()] {
    core.sessions.reply_with(to, [listing](Store& /*unused*/, Premises* /*unused*/) {
      protocol::CheckOuts reply;
      for (const auto& check_out : listing) reply.all.push_back(*check_out);
      return reply;
    });
  });
}

void drop_file(const Exchange& exchange, protocol::DropFile request) {
  Parts& core = exchange.core;
  if (!core.space.exists(request.file)) return exchange.reply(no_such(request.file));
  Transaction* transaction = exchange.running(request.key);
  if (transaction == nullptr) return exchange.reply(Exchange::lost());
  if (auto failure = core.guard.obstacle(exchange.session, request.file)) {
    core.transactions.abort(*transaction, *failure);
    return exchange.reply(std::move(*failure));
  }
  std::vector<FileId>& files = transaction->dropped_files;
  const auto place = std::ranges::lower_bound(files, request.file);
  if (place == files.end() || *place != request.file) files.insert(place, request.file);
  exchange.reply(protocol::Done{});
}

}  // namespace strake::core
