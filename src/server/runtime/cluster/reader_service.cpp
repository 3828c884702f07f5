#include "runtime/cluster/reader_service.hpp"

#include "store/replica/replica.hpp"

namespace strake::server {

ReaderService::ReaderService(core::Settings settings, std::size_t pool_bytes, Store& store,
                             ServiceHost::Dependencies dependencies)
    : store_(store),
      accounts_(store.accounts().value()),
      host_(std::move(settings), pool_bytes, store, std::move(dependencies)) {}

// A revoked account is shut out before its sessions are ended, so that none opens in between.
void ReaderService::catch_up() {
  Followed followed = store_.replica().log().followed().take();
  for (const AccountRecord& record : followed.accounts) {
    if (record.revision > accounts_.accounts().revision) accounts_.end(record, /*durable=*/true);
  }
  host_.on_followed(std::move(followed));
}

}  // namespace strake::server
