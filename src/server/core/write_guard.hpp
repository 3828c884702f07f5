#pragma once
#include "core/check_out_table.hpp"
#include "core/claim_table.hpp"
#include "core/transaction.hpp"

namespace strake::core {

// Says why a session may not write: someone has claimed the objects or checked them out.
class WriteGuard {
 public:
  WriteGuard(const ClaimTable& claims, const CheckOutTable& check_outs)
      : claims_(claims), check_outs_(check_outs) {}

  [[nodiscard]] std::optional<Failure> obstacle(const Session& writer, PageId page,
                                                const ObjectSet& objects) const {
    if (!check_outs_.empty()) {
      if (auto failure = check_outs_.obstacle(writer.peer.account, page, objects)) {
        return tell(std::move(failure));
      }
    }
    return claims_.obstacle(writer.id, page, objects);
  }

  // Why it may not drop the file.
  [[nodiscard]] std::optional<Failure> obstacle(const Session& writer, FileId file) const {
    return tell(check_outs_.obstacle(writer.peer.account, file));
  }

  // For all that the transaction has sent.
  [[nodiscard]] std::optional<Failure> obstacle(const Session& writer,
                                                const Transaction& transaction) const {
    std::optional<Failure> failure;
    transaction.for_each_page([&](const PageRedo& redo) {
      if (!failure) failure = obstacle(writer, redo.page, redo.objects);
    });
    for (const FileId file : transaction.dropped_files) {
      if (!failure) failure = obstacle(writer, file);
    }
    return failure;
  }

  // A check-out is broken as that enters the log, but a crash may undo it until it is forced.
  void begin_break() { ++unforced_breaks_; }
  void end_break() { --unforced_breaks_; }

 private:
  // S1: an owner hears of a break only once that is durable.
  [[nodiscard]] std::optional<Failure> tell(std::optional<Failure> failure) const {
    if (!failure || failure->cause != Cause::claim_lost || unforced_breaks_ == 0) return failure;
    return Failure{Cause::conflict, "an administrator was changing check-outs; run it again"};
  }

  const ClaimTable& claims_;
  const CheckOutTable& check_outs_;
  std::size_t unforced_breaks_ = 0;
};

}  // namespace strake::core
