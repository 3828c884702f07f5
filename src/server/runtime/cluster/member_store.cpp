#include "runtime/cluster/member_store.hpp"

#include <spdlog/spdlog.h>

namespace strake::server {

MemberStore::MemberStore(const Grounds& grounds, Listener listener)
    : grounds_(grounds),
      listener_(std::move(listener)),
      store_(grounds.disk, grounds.options.store, AsStandby{}) {
  // Each start is untrusted until it has caught up, so a member needs no word on what its folder
  // is.
  grounds.folder.adopt();
  home_mark_.emplace(grounds.folder.path());
  if (const auto& archive = grounds.options.archive) {
    archiver_.emplace(*archive, grounds.folder, store_, grounds.vitals, Archiver::Sharing::allowed);
  }
  StoreThreads::Listener own{.publish = std::bind_front(&MemberStore::publish, this),
                             .force_begins = [this] { grounds_.vitals.flush_begins(); },
                             .force_ends =
                                 [this] {
                                   listener_.on_forced();
                                   grounds_.vitals.flush_ends();
                                 },
                             .send = listener_.on_group};
  spdlog::info("recovered to commit {}", store_.newest().commit());
  threads_.emplace(store_, flush_wanted_, std::move(own), grounds.alarm);
}

void MemberStore::serve(std::function<bool()> may_serve) {
  core::Settings settings = grounds_.memory.core;
  settings.old_leases_ended = true;
  served_by_ =
      &service_.emplace(std::move(settings), grounds_.memory.frames, store_,
                        ServiceHost::Surroundings{grounds_.workers, flush_wanted_, grounds_.vitals,
                                                  grounds_.alarm, std::move(may_serve)});
}

void MemberStore::publish(Forced forced) {
  if (ServiceHost* served = served_by_) return served->on_forced(std::move(forced));
  store_.pass_to(forced.state);
  listener_.on_published();
}

}  // namespace strake::server
