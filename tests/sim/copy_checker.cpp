#include "sim/copy_checker.hpp"

#include <fmt/format.h>

namespace strake::sim {
namespace {

// Of one session. After that, the commits that are still unacknowledged go unchecked.
constexpr std::size_t most_waiting_steps = 8;

}  // namespace

void CopyChecker::on_message(SessionId session, const protocol::ClientMessage& message) {
  Client& client = clients_[session];
  ++client.sent;
  for (const PageId page : message.disclosure.evicted) {
    client.evicted_in[page] = client.sent;
    client.evicted.push_back(page);
  }
  const auto note = [&](protocol::Key key, const Redo& part) {
    for (const PageRedo& redo : part.pages()) {
      client.uncommitted[key].push_back({session, redo.page, redo.changed(), replaced_by(redo)});
    }
  };
  if (const auto* part = std::get_if<protocol::CommitPart>(&message.request)) {
    note(part->key, part->part);
  } else if (const auto* commit = std::get_if<protocol::Commit>(&message.request)) {
    note(commit->key, commit->last_part);
    client.commits[client.sent] = commit->key;
  } else if (const auto* fetch = std::get_if<protocol::Fetch>(&message.request)) {
    client.fetches[client.sent] = *fetch;
  }
}

std::vector<protocol::PageObjects> CopyChecker::learnt_from(const protocol::Pages& reply,
                                                            const protocol::Fetch& fetch) {
  std::vector<protocol::PageObjects> learnt;
  const auto learn = [&](std::span<const protocol::PageReply> parts,
                         std::span<const protocol::PageRequest> requests) {
    for (std::size_t i = 0; i < parts.size(); ++i) {
      const protocol::PageReply& part = parts[i];
      if (part.standing != protocol::Standing::unretained &&
          part.standing != protocol::Standing::retained) {
        continue;
      }
      ObjectSet objects = part.covers;
      if (i < requests.size() && requests[i].base && part.changed) {
        objects.add(requests[i].base->known.without(*part.changed));
      }
      learnt.push_back({part.page, std::move(objects)});
    }
  };
  learn(reply.pages, fetch.pages);
  learn(reply.upkeep, fetch.upkeep);
  learn(reply.reached, {});
  learn(reply.followed, {});
  return learnt;
}

void CopyChecker::on_message(SessionId session, const protocol::ServerMessage& message) {
  Client& client = clients_[session];
  Step step{std::exchange(client.evicted, {}),
            std::exchange(client.horizon, message.visible).value_or(message.visible),
            message.visible};
  for (const protocol::Change& change : message.notices.changes) {
    Notice& notice = step.notices[{change.commit, change.page}];
    notice.objects.add(change.objects);
    if (change.redo.size() > 0) {
      notice.replaced = replaced_by(PageRedo::parse(change.page, change.redo.bytes()));
    }
  }
  for (const protocol::Answer& answer : message.answers) {
    const auto fetch = client.fetches.extract(answer.request);
    if (const auto* pages = std::get_if<protocol::Pages>(&answer.reply); pages && fetch) {
      for (protocol::PageObjects& some : learnt_from(*pages, fetch.mapped())) {
        if (client.evicted_in[some.page] <= message.seen) step.learnt.push_back(std::move(some));
      }
    }
    const auto commit = client.commits.extract(answer.request);
    auto writes = client.uncommitted.extract(commit ? commit.mapped() : 0);
    if (const auto* committed = std::get_if<protocol::Committed>(&answer.reply);
        committed && writes) {
      commits_[committed->commit] = std::move(writes.mapped());
    }
  }
  client.steps.push_back(std::move(step));
  for (auto& steps = client.steps;
       !steps.empty() && (steps.size() > most_waiting_steps || is_ready(steps.front()));
       steps.pop_front()) {
    take(session, client.known, steps.front());
  }
}

bool CopyChecker::is_ready(const Step& step) const {
  const auto known =
      std::distance(commits_.upper_bound(step.after), commits_.upper_bound(step.visible));
  return std::cmp_equal(known, step.visible - step.after);
}

void CopyChecker::take(SessionId session, std::map<PageId, ObjectSet>& known, const Step& step) {
  for (const PageId page : step.evicted) known.erase(page);
  auto notice = step.notices.begin();
  const auto take_notices_through = [&](CommitNumber commit) {
    for (; notice != step.notices.end() && notice->first.first <= commit; ++notice) {
      const auto copy = known.find(notice->first.second);
      const auto& [objects, replaced] = notice->second;
      if (copy == known.end()) continue;
      if (objects.is_all()) {
        known.erase(copy);
      } else if (!replaced) {
        copy->second = copy->second.without(objects);
      } else if (copy->second.overlap(objects)) {
        copy->second.add(*replaced);
      }
    }
  };
  for (auto commit = commits_.upper_bound(step.after); commit != commits_.upper_bound(step.visible);
       ++commit) {
    take_notices_through(commit->first - 1);
    for (const Write& write : commit->second) {
      const auto copy = known.find(write.page);
      if (copy == known.end()) continue;
      if (write.writer == session) {
        copy->second.add(write.replaced);
      } else if (const auto serial = copy->second.overlap(write.changed);
                 serial && !breach_ && !step.notices.contains({commit->first, write.page})) {
        breach_ = fmt::format("session {} was not told that commit {} changed serial {} of page {}",
                              session, commit->first, *serial, write.page);
      }
    }
  }
  take_notices_through(step.visible);
  for (const auto& [page, objects] : step.learnt) known[page].add(objects);
}

}  // namespace strake::sim
