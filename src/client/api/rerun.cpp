#include "api/rerun.hpp"

#include <fmt/format.h>

namespace strake::api {
namespace {

using client::Client;
using client::most_breaks;

// Work that brings down each primary in turn must fail in the end.
constexpr unsigned most_moves = 32;

// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables)
thread_local TransactionId latest_commit;

// Decides whether a failed attempt gets another, and remembers what the next should know.
class Reruns {
 public:
  // With `one_state`, every attempt reads the same snapshot.
  Reruns(Client& client, client::Inheritance inherited, bool one_state = false)
      : client_(client), inherited_(std::move(inherited)), one_state_(one_state) {}
  [[nodiscard]] const client::Inheritance& inherited() const { return inherited_; }

  // Called while the failure is being handled. Returns when it is time for the next attempt, or
  // throws the failure again. `attempt` has ended, or is null if it could not begin.
  void pause_or_throw(Time began, const Attempt* attempt) {
    try {
      inherited_.lost_over.reset();
      throw;
    } catch (const Conflict& conflict) {
      if (is_late_since(client_.now())) throw;
      inherited_.lost_over =
          conflict.object() != ObjectId{} ? conflict.object() : inherited_.last_loss;
      // One loss may be bad luck. After two, an update that wrote the object that it lost queues
      // with others that lose thereabouts.
      inherited_.queues = ++losses_ >= 2;
    } catch (const SnapshotExpired&) {
      if (one_state_ || is_late_since(client_.now())) throw;
    } catch (const Unavailable&) {
      // The attempt may have spent the whole timeout waiting for the server. And a caller's id
      // does not outlive its session or a verdict, which the next beginning finds out.
      const bool waited = attempt == nullptr || attempt->timed_out() || client_.timed_out();
      // An attempt that ran well for a whole timeout has met a new break, not the last one again.
      if (!waited && client_.now() - began > client_.timeout() && ++breaks_ <= most_breaks) {
        deadline_ = never;
      }
      // So has one that another member was serving.
      const std::uint64_t failovers = client_.failovers();
      if (std::exchange(failovers_, failovers) != failovers && !waited && ++moves_ <= most_moves) {
        deadline_ = never;
      }
      if ((inherited_.id && attempt == nullptr) || is_late_since(waited ? began : client_.now()))
        throw;
    }
    inherited_.born = inherited_.born.value_or(began);
    // A reservation waits at the server, for just as long as it must.
    if (inherited_.reservation.empty()) client_.back_off(inherited_.retries);
    ++inherited_.retries;
  }

  void learn_from(Attempt& ended) {
    inherited_.reservation = ended.take_reservation();
    const ObjectId lost = inherited_.last_loss = ended.lost_write().value_or(ObjectId{});
    if (lost != ObjectId{} && std::ranges::count(inherited_.lost_writes, lost) == 0) {
      inherited_.lost_writes.push_back(lost);
    }
  }

 private:
  bool is_late_since(Time start) {
    deadline_ = std::min(deadline_, start + client_.timeout());
    return client_.over(deadline_);
  }

  Client& client_;
  client::Inheritance inherited_;
  bool one_state_;
  Time deadline_ = never;
  unsigned breaks_ = 0;
  std::uint64_t failovers_ = 0;  // As of the last break.
  unsigned moves_ = 0;
  unsigned losses_ = 0;
};

// Once the body has met the attempt's failure, that is what it throws, whatever the body made of
// it. A failure that the body never met has not caused its exception, and does not replace it.
// The loss of an upload that the body may have made is one way to meet the end of the session.
void run_body(Client& client, const Body& body, const std::shared_ptr<Attempt>& attempt) {
  const std::uint64_t earlier_uploads = client.uploads().made();
  const auto verify_if_met = [&](bool by_an_upload) {
    if (!attempt->is_open()) return;
    client::Work& work = attempt->open().work;
    if (by_an_upload || work.participant().failure_raised()) work.verify();
  };
  try {
    body(attempt);
  } catch (const NotFound&) {
    verify_if_met(client.uploads().lost_one_after(earlier_uploads));
    throw;
  } catch (const std::exception&) {
    verify_if_met(false);
    throw;
  }
  attempt->open().work.verify();
}

// Called while an exception that left the attempt's body is being handled.
[[noreturn]] void pass_on(const Attempt& attempt) {
  try {
    throw;
  } catch (const OutcomeUnknown& inner) {
    if (!attempt.is_update()) throw;
    throw doubt_within(inner.id());
  }
}

Verdict resolve(Client& client, const OutcomeUnknown& doubt) {
  try {
    return client.outcome(doubt.id());
  } catch (const std::exception&) {
    throw OutcomeUnknown(doubt);
  }
}

std::optional<CommitNumber> commit_and_settle(Client& client, Attempt& attempt,
                                              client::CommitStart& start) {
  try {
    return attempt.commit(start);
  } catch (const OutcomeUnknown& doubt) {
    const Verdict verdict = resolve(client, doubt);
    attempt.tell_uploads(verdict.outcome);
    if (verdict.outcome == Outcome::committed) return verdict.commit;
    throw Unavailable("the connection broke and the transaction did not commit: run it again");
  }
}

template <class Begin, class Finish>
void run(Client& client, Reruns reruns, const Body& body, Begin begin, Finish finish) {
  for (;;) {
    const Time began = client.now();
    std::shared_ptr<Attempt> attempt;
    bool in_body = false;
    try {
      attempt = begin(reruns.inherited());
      in_body = true;
      run_body(client, body, attempt);
      in_body = false;
      finish(*attempt);
      return;
    } catch (...) {
      if (attempt) {
        // Whatever its type, it is the body's own or another transaction's.
        const bool foreign =
            in_body && !(attempt->is_open() && attempt->open().work.participant().failure_raised());
        attempt->end();
        if (foreign) pass_on(*attempt);
        reruns.learn_from(*attempt);
      }
      reruns.pause_or_throw(began, attempt.get());
    }
  }
}

}  // namespace

Misuse doubt_within(const TransactionId& inner) {
  return Misuse{fmt::format(
      "this update saved nothing, but transaction {} within its function may have committed: ask "
      "for that one's outcome, and catch OutcomeUnknown inside the function",
      inner.to_string())};
}

TransactionId last_committed() { return latest_commit; }

void run_view(const std::shared_ptr<Client>& client, const Body& body,
              const std::optional<protocol::SnapshotName>& shared) {
  const auto begin = [&](const client::Inheritance&) {
    auto attempt = std::make_shared<Attempt>(client, true);
    if (shared) attempt->open().work.join(*shared);
    return attempt;
  };
  run(*client, {*client, {}, shared.has_value()}, body, begin,
      [](Attempt& attempt) { attempt.end(); });
}

std::optional<CommitNumber> run_update(const std::shared_ptr<Client>& client, const Body& body,
                                       UpdateOptions options) {
  client::CommitStart start(*client);
  std::optional<CommitNumber> commit;
  run(
      *client, {*client, {.id = options.id, .label = std::move(options.label)}}, body,
      [&](const client::Inheritance& inherited) {
        return std::make_shared<Attempt>(client, inherited, true);
      },
      [&](Attempt& attempt) {
        commit = commit_and_settle(*client, attempt, start);
        latest_commit = attempt.id();
      });
  return commit;
}

}  // namespace strake::api
