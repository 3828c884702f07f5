#include "cluster/receipt_repairer.hpp"

namespace strake::cluster {

void ReceiptRepairer::ask(Time now) {
  for (const storage::ReceiptBlock& block : replica_.awaited_receipts().wanted(1)) {
    for (const Name& name : parts_.others(now, &Report::trusted)) {
      parts_.host.send(name, ReceiptsWanted{block});
    }
  }
}

void ReceiptRepairer::on_request(const Name& from, const ReceiptsWanted& wanted) {
  if (!reading_for_.insert(from).second) return;
  parts_.jobs.run(
      owner_,
      [&replica = replica_, wanted] {
        return ReceiptsCopy{wanted.block, replica.make_receipts(wanted.block)};
      },
      [this, from](const ReceiptsCopy& copy, Time /*now*/) {
        reading_for_.erase(from);
        if (!copy.receipts.empty()) parts_.host.send(from, copy);
      });
}

void ReceiptRepairer::on_copy(const ReceiptsCopy& copy) {
  if (replica_.awaited_receipts().wanted(1) != std::vector{copy.block}) return;
  replica_.awaited_receipts().give(copy.block, copy.receipts);
  parts_.host.note("damaged receipts mended from another member");
}

}  // namespace strake::cluster
