#include "core/commit/verdicts.hpp"

#include "store/commit/log_tail.hpp"

namespace strake::core {
namespace {

constexpr Duration between_looks_at_archive = std::chrono::milliseconds(50);

}  // namespace

void Verdicts::tell(Requester requester, const TransactionId& id) {
  const Question question{requester, id, store_.newest().commit()};
  if (question.newest <= store_.tail().last_confirmable()) return answer(question);
  held_.push_back(question);
}

void Verdicts::answer(const Question& question) {
  sessions_.reply_to_inquiry(
      question.requester,
      [id = question.id](Store& store, HostServices* /*unused*/) { return store.outcome(id); },
      /*weight=*/0);
}

void Verdicts::on_timer(Time now) {
  if (now < next_timer()) return;
  next_look_ = now + between_looks_at_archive;
  const CommitNumber confirmable = store_.tail().last_confirmable();
  for (; !held_.empty() && held_.front().newest <= confirmable; held_.pop_front()) {
    answer(held_.front());
  }
  std::erase_if(held_, [this](const Question& question) {
    return !sessions_.connected().contains(question.requester.session);
  });
}

}  // namespace strake::core
