#include <set>

#include "core/requests/requests.hpp"

namespace strake::core {
namespace {

void allocate(const Exchange& exchange, std::function<void()> grant) {
  const auto& [core, session, requester, now] = exchange;
  if (!exchange.may_write()) return exchange.reply(read_only_account());
  core.admission.log.when_there_is_room(requester, std::move(grant), now);
}

}  // namespace

void answer(const Exchange& exchange, const protocol::TakePages& take) {
  const auto& [core, session, requester, now] = exchange;
  if (take.file && !core.space.exists(*take.file))
    return exchange.reply(Exchange::no_such(*take.file));
  allocate(exchange, [&core = core, requester = requester, take] {
    if (!core.sessions.connected().contains(requester.session))
      return;  // It would hold them for ever.
    const auto fresh = core.occupancy.take_pages(requester.session, take.file, take.count);
    if (!fresh) {
      return core.sessions.reply(
          requester, Failure{Cause::limit_exceeded, "the database has used all its page numbers"});
    }
    if (Session& taker = *core.sessions.find(requester.session);
        taker.rights && is_system(fresh->file)) {
      taker.unnamed_pages.add(boost::icl::interval<PageId>::closed(
          fresh->run.first, fresh->run.first + (fresh->run.count - 1)));
    }
    std::set<ExtentIndex> changed;
    if (fresh->run.count > 0) changed.insert(extent_of(fresh->run.first));
    for (const protocol::Vacancy& vacancy : fresh->vacancies)
      changed.insert(extent_of(vacancy.page));
    for (const ExtentIndex extent : changed) {
      core.adoptions.note_grant(extent, requester.session);
      core.committer.log_extent(extent);
    }
    core.committer.reply_when_forced(requester, *fresh);
  });
}

void answer(const Exchange& exchange, protocol::TakeSerials take) {
  const auto& [core, session, requester, now] = exchange;
  if (!core.space.exists(take.extent))
    return exchange.reply(Failure{Cause::not_found, "there is no such page"});
  const FileId file = core.space[take.extent].file;
  if (session.rights && !session.rights->allow(Right::write, file))
    return exchange.reply(protocol::Serials{.file = file});
  allocate(exchange, [&core = core, requester = requester, take] {
    const protocol::Serials serials = core.space.take_serials(take.extent);
    core.adoptions.note_grant(take.extent, requester.session);
    core.committer.log_extent(take.extent);
    core.committer.reply_when_forced(requester, serials);
  });
}

}  // namespace strake::core
