#include "core/host/host_services.hpp"
#include "core/requests/requests.hpp"

namespace strake::core {

void answer(const Exchange& exchange, protocol::AskInventory ask) {
  const auto& [core, session, requester, now] = exchange;
  if (ask.credentials && !exchange.is_administrator()) return exchange.reply(only_administrators());
  Mailbox& mailbox = session.mailbox();
  const auto state = ask.credentials ? mailbox.hold_for_backup(ask.key) : mailbox.view(ask.key);
  if (!state) return exchange.reply(Exchange::lost());
  protocol::Inventory inventory{
      .history = core.store.history(), .commit = state->commit(), .extents = core.space.all()};
  if (!ask.credentials) return exchange.reply(std::move(inventory));
  core.sessions.reply_with(
      requester,
      [inventory = std::move(inventory), state = *state](Store& store,
                                                         HostServices* host_services) mutable {
        if (host_services != nullptr)
          inventory.credentials = host_services->credentials(store, state);
        return std::move(inventory);
      },
      core.space.all().size() * sizeof(Extent));
}

void answer(const Exchange& exchange, protocol::NoteBackup note) {
  const auto& [core, session, requester, now] = exchange;
  if (!exchange.is_administrator()) return exchange.reply(only_administrators());
  const auto state = session.mailbox().view(note.key);
  if (!state) return exchange.reply(Exchange::lost());
  const std::uint64_t epoch = epoch_of(state->commit(), core.store.epochs());
  core.sessions.reply_with(
      requester,
      [note, epoch](Store& /*unused*/, HostServices* host_services) {
        if (host_services == nullptr) return protocol::BackupDate{epoch};
        const protocol::BackupDate date{epoch, host_services->time_of_day()};
        if (note.stage == protocol::BackupStage::coming) host_services->before_backup();
        return date;
      },
      /*weight=*/0);
}

void answer(const Exchange& exchange, protocol::BackupFinished backup) {
  const auto& [core, session, requester, now] = exchange;
  if (!exchange.is_administrator()) return exchange.reply(only_administrators());
  if (backup.history != core.store.history() || backup.commit > core.publisher.witness().commit ||
      backup.epoch != epoch_of(backup.commit, core.store.epochs())) {
    return exchange.reply(
        Failure{Cause::history_discarded, "the backup is of another history or copy"});
  }
  core.sessions.reply_with(
      requester,
      [backup](Store& /*unused*/, HostServices* host_services) {
        if (host_services != nullptr) host_services->on_backup(backup.commit);
        return protocol::Done{};
      },
      /*weight=*/0);
}

}  // namespace strake::core
