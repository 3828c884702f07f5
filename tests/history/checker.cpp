#include "history/checker.hpp"

#include <algorithm>
#include <map>
#include <queue>
#include <set>

#include <fmt/format.h>
#include <boost/unordered/unordered_flat_set.hpp>

#include "history/revisions.hpp"
#include "history/states.hpp"
#include "history/tellings.hpp"
#include "model/address.hpp"

namespace strake::history {
namespace {

struct IdHash {
  std::size_t operator()(const TransactionId& id) const {
    return boost::hash_value(std::tuple(id.history, id.epoch, id.session, id.sequence));
  }
};

double seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

std::string describe(const Attempt& attempt) {
  return fmt::format("{} of process {} ({:.6f} to {:.6f} s)",
                     attempt.id ? "update " + attempt.id->to_string() : "an attempt",
                     attempt.process, seconds(attempt.begin), seconds(attempt.end));
}

std::string describe(const Operation& operation) {
  return fmt::format("{}{:x}={:x}", static_cast<char>(operation.key.space), operation.key.index,
                     operation.value);
}

std::string describe(const Answer& answer) {
  const auto& [outcome, commit] = answer.verdict;
  return fmt::format("{}{} at {:.6f} s", outcome == Outcome::committed ? "committed" : "aborted",
                     commit ? fmt::format(" as {}", *commit) : "", seconds(answer.at));
}

bool is_read(const Operation& operation) { return operation.kind == Operation::Kind::read; }
bool wrote(const Attempt& attempt) { return !std::ranges::all_of(attempt.operations, is_read); }

// The newest state that some client had learned of, as time goes on.
class Knowledge {
 public:
  struct Fact {
    Duration at{};
    CommitNumber state = 0;
    bool operator<(const Fact& other) const { return at > other.at; }
  };

  void learn(Fact fact) {
    if (fact.state > newest_.state) pending_.push(fact);
  }

  // `time` never goes back.
  Fact before(Duration time) {
    for (; !pending_.empty() && pending_.top().at < time; pending_.pop()) {
      if (pending_.top().state > newest_.state) newest_ = pending_.top();
    }
    return newest_;
  }

 private:
  std::priority_queue<Fact> pending_;
  Fact newest_;
};

class Checker {
 public:
  Checker(const History& history, const CheckOptions& options)
      : history_(history), options_(options) {}

  Report run() && {
    each<Complaint>([&](const Complaint& it) { breach(Anomaly::complaint, "{}", it.text); });
    check_locks();
    check_claims();
    collect_attempts();
    each<Answer>([&](const Answer& answer) { settle(answer); });
    // Without every writer's place, sound reads would be blamed.
    if (build_states()) {
      each<Answer>([&](const Answer& answer) { learn_from(answer); });
      for (const Attempt* attempt : attempts_) {
        if (!full()) place(*attempt);
      }
    }
    return std::move(report_);
  }

 private:
  struct Fate {
    const Attempt* attempt = nullptr;
    const Answer* answer = nullptr;  // The one that says most.
  };

  template <class Type>
  void each(auto visit) const {
    for (const Event& event : history_) {
      if (const auto* wanted = std::get_if<Type>(&event)) visit(*wanted);
    }
  }

  [[nodiscard]] bool full() const { return report_.breaches.size() >= options_.most_breaches; }

  template <class... Args>
  void breach(Anomaly anomaly, fmt::format_string<Args...> text, Args&&... args) {
    if (full()) return;
    report_.breaches.push_back({anomaly, fmt::format(text, std::forward<Args>(args)...)});
  }

  void check_locks() {
    std::map<Process, std::vector<Silence>> silences;
    each<Silence>([&](const Silence& silence) { silences[silence.process].push_back(silence); });
    each<Obstruction>([&](const Obstruction& met) {
      for (const Silence& silence : silences[met.holder]) {
        const Duration error = met.machine == silence.machine ? Duration{} : options_.clock_error;
        if (met.from - error > silence.from + options_.lock_limit &&
            met.until + error < silence.until) {
          breach(Anomaly::lock_outlived,
                 "process {} fell silent at {:.3f} s but held a lock at {:.3f} s", met.holder,
                 seconds(silence.from), seconds(met.from));
        }
      }
    });
  }

  void check_claims() {
    std::map<ObjectId, std::multimap<Duration, const Holding*>> by_grant;
    each<Holding>([&](const Holding& it) { by_grant[it.object].emplace(it.granted, &it); });
    each<Holding>([&](const Holding& first) {
      const auto& grants = by_grant.at(first.object);
      for (auto next = grants.upper_bound(first.granted);
           next != grants.end() && next->first < first.confirmed; ++next) {
        const Holding& second = *next->second;
        const Duration error = first.machine == second.machine ? Duration{} : options_.clock_error;
        if (second.process != first.process && second.asked - error > first.granted &&
            second.granted + error < first.confirmed) {
          breach(Anomaly::two_holders,
                 "process {} was granted o{:x} at {:.6f} s, yet process {} held it at {:.6f} s",
                 second.process, fmt::underlying(first.object), seconds(second.granted),
                 first.process, seconds(first.confirmed));
        }
      }
    });
  }

  void collect_attempts() {
    each<Attempt>([&](const Attempt& attempt) { attempts_.push_back(&attempt); });
    std::ranges::stable_sort(attempts_, {}, &Attempt::begin);
    report_.attempts = attempts_.size();
    boost::unordered_flat_set<Key> created;
    for (const Attempt* attempt : attempts_) {
      if (attempt->id) fates_[*attempt->id].attempt = attempt;
      for (const Operation& operation : attempt->operations) {
        report_.reads += is_read(operation) ? 1 : 0;
        if (operation.kind == Operation::Kind::create && !created.insert(operation.key).second) {
          breach(Anomaly::id_reused, "{} created {} under an id that had been given before",
                 describe(*attempt), describe(operation));
        }
      }
    }
  }

  void settle(const Answer& answer) {
    Fate& fate = fates_[answer.id];
    const Verdict& now = answer.verdict;
    if (now.outcome == Outcome::committed && fate.attempt == nullptr) {
      breach(Anomaly::unasked_commit, "{} was answered {}, but nobody asked to commit it",
             answer.id.to_string(), describe(answer));
    }
    if (fate.answer != nullptr) {
      const Verdict& known = fate.answer->verdict;
      if (known.outcome != now.outcome ||
          (known.commit && now.commit && known.commit != now.commit)) {
        breach(Anomaly::outcome_changed, "{} was answered {}, and {}", answer.id.to_string(),
               describe(*fate.answer), describe(answer));
      }
    }
    if (fate.answer == nullptr || now.commit) fate.answer = &answer;
  }

  [[nodiscard]] std::optional<CommitNumber> commit_of(const Attempt& attempt) const {
    if (!attempt.id) return std::nullopt;
    const Fate& fate = fates_.at(*attempt.id);
    if (fate.attempt != &attempt || fate.answer == nullptr) return std::nullopt;
    return fate.answer->verdict.commit;
  }

  bool build_states() {
    const std::size_t earlier_breaches = report_.breaches.size();
    for (const Attempt* attempt : attempts_) {
      if (!attempt->id || !wrote(*attempt)) continue;
      const Answer* answer = fates_.at(*attempt->id).answer;
      if (const auto commit = commit_of(*attempt)) {
        writers_.emplace_back(*commit, attempt);
      } else if (answer == nullptr ||
                 (answer->verdict.outcome == Outcome::committed && !answer->verdict.commit)) {
        breach(Anomaly::unsettled, "no answer places {}: audit first", describe(*attempt));
      }
    }
    std::ranges::stable_sort(writers_, {}, [](const auto& writer) { return writer.first; });
    for (std::size_t i = 0; i < writers_.size(); ++i) {
      const auto [commit, attempt] = writers_[i];
      if (i > 0 && writers_[i - 1].first == commit) {
        breach(Anomaly::commit_order, "commit {} is both {} and {}", commit,
               describe(*writers_[i - 1].second), describe(*attempt));
      }
      states_.apply(commit, attempt->operations);
    }
    report_.commits = writers_.size();
    if (report_.breaches.size() != earlier_breaches) return false;
    check_refusals();
    check_saves();
    check_tenures();
    check_revisions();
    each<Telling>([&](const Telling& telling) {
      if (const auto fault = fault_in(telling, writers_, options_.clock_error)) {
        breach(Anomaly::mistold, "a watch of process {} from {:.6f} s {}", telling.process,
               seconds(telling.begin), *fault);
      }
    });
    return true;
  }

  [[nodiscard]] boost::unordered_flat_map<TransactionId, Duration, IdHash> first_answers() const {
    boost::unordered_flat_map<TransactionId, Duration, IdHash> first_known;
    each<Answer>([&](const Answer& answer) {
      Duration& first = first_known.emplace(answer.id, answer.at).first->second;
      first = std::min(first, answer.at);
    });
    return first_known;
  }

  void check_tenures() {
    const auto first_known = first_answers();
    each<Tenure>([&](const Tenure& tenure) {
      const Key key{Key::Space::object, fmt::underlying(tenure.object)};
      const auto changes_it = [&](const Operation& it) { return it.key == key && !is_read(it); };
      for (const auto& [commit, other] : writers_) {
        const Duration error = other->machine == tenure.machine ? Duration{} : options_.clock_error;
        if (other->process != tenure.process && other->end - error > tenure.from &&
            first_known.at(*other->id) + error < tenure.until &&
            std::ranges::any_of(other->operations, changes_it)) {
          breach(Anomaly::trespass, "{} wrote o{:x}, which process {} had checked out",
                 describe(*other), key.index, tenure.process);
        }
      }
    });
  }

  void check_revisions() {
    const auto report = [&](const std::optional<std::string>& fault) {
      if (fault) breach(Anomaly::misrevised, "{}", *fault);
    };
    each<Retrospect>([&](const Retrospect& view) { report(fault_in(view, states_)); });
    each<Comparison>([&](const Comparison& changes) { report(fault_in(changes, states_)); });
    std::vector<RevisionCall> calls;
    each<RevisionCall>([&](const RevisionCall& call) { calls.push_back(call); });
    for (const RevisionCall& call : calls) {
      if (call.kind == RevisionCall::Kind::list) {
        report(fault_in_listing(call, calls, options_.clock_error));
      } else if (call.commit != 0) {
        check_new_revision(call);
      }
    }
  }

  // It has every commit that was acknowledged before it was asked for, and none asked for later.
  void check_new_revision(const RevisionCall& call) {
    for (const auto& [commit, writer] : writers_) {
      const Answer& answer = *fates_.at(*writer->id).answer;
      const bool one_clock = answer.machine == call.machine && writer->machine == call.machine;
      const Duration error = one_clock ? Duration{} : options_.clock_error;
      if (commit >= call.commit ? answer.at + error < call.begin : call.end + error < writer->end) {
        return breach(Anomaly::misrevised, "the revision at commit {} is out of order with {}",
                      call.commit, describe(*writer));
      }
    }
  }

  // When the process asked for the oldest claim that can have caused the refusal. One that it has
  // let go of is checked until it next writes the object.
  Duration oldest_checked_claim(const Refusal& refusal, const auto& first_known) const {
    const Key key{Key::Space::object, fmt::underlying(refusal.object)};
    const auto writes_it = [&](const Operation& it) { return it.key == key && !is_read(it); };
    Duration saved = Duration::min();
    for (const auto& [commit, writer] : writers_) {
      if (writer->process == refusal.process &&
          first_known.at(*writer->id) + options_.clock_error < refusal.from &&
          std::ranges::any_of(writer->operations, writes_it)) {
        saved = std::max(saved, writer->begin);
      }
    }
    std::set<Duration> asked;
    each<Holding>([&](const Holding& it) {
      if (it.process == refusal.process && it.object == refusal.object &&
          it.granted < refusal.from) {
        asked.insert(it.asked);
      }
    });
    if (asked.empty()) return Duration::min();
    const auto later = asked.upper_bound(saved);
    return later == asked.begin() ? *later : *std::prev(later);
  }

  void check_refusals() {
    const auto first_known = first_answers();
    each<Refusal>([&](const Refusal& refusal) {
      const Duration claimed = oldest_checked_claim(refusal, first_known);
      const Key key{Key::Space::object, fmt::underlying(refusal.object)};
      // Where the server cannot tell, so does a neighbour's, even by the same process.
      const auto changes_it = [&](const Operation& it) {
        const bool is_near =
            it.key.space == key.space && page_of(ObjectId{it.key.index}) == page_of(refusal.object);
        return (refusal.certain ? it.key == key : is_near) && !is_read(it);
      };
      const auto explains = [&](const auto& writer) {
        const Attempt& other = *writer.second;
        const auto is_of_it = [&](const Operation& it) { return it.key == key && !is_read(it); };
        const bool is_own_neighbour =
            !refusal.certain && std::ranges::none_of(other.operations, is_of_it);
        return (other.process != refusal.process || is_own_neighbour) &&
               other.end - options_.clock_error <= refusal.until &&
               first_known.at(*other.id) + options_.clock_error >= claimed &&
               std::ranges::any_of(other.operations, changes_it);
      };
      if (std::ranges::any_of(writers_, explains)) return;
      breach(Anomaly::false_loss, "process {} was wrongly told at {:.6f} s that o{:x} had changed",
             refusal.process, seconds(refusal.until), key.index);
    });
  }

  void check_saves() {
    boost::unordered_flat_map<TransactionId, const Save*, IdHash> saves;
    each<Save>([&](const Save& save) { saves.emplace(save.id, &save); });
    if (saves.empty()) return;
    boost::unordered_flat_map<std::uint64_t, std::pair<Process, Value>> last_writes;
    // By object and process: when it last asked to commit a write, and of what.
    std::map<std::pair<std::uint64_t, Process>, std::pair<Duration, Value>> own_writes;
    for (const auto& [commit, attempt] : writers_) {
      if (const auto found = saves.find(*attempt->id); found != saves.end()) {
        const Save& save = *found->second;
        const auto [writer, value] = last_writes[fmt::underlying(save.object)];
        // Others may have undone their edits, back to the draft or to a later write of its own.
        const auto [offered, own] = own_writes[{fmt::underlying(save.object), save.process}];
        const bool undone = value == save.draft || (value == own && offered > save.claimed);
        if (writer != save.process && !undone && !was_told(save, attempt->end)) {
          breach(Anomaly::overwritten, "{} saved o{:x} over an edit by process {}",
                 describe(*attempt), fmt::underlying(save.object), writer);
        }
      }
      for (const Operation& operation : attempt->operations) {
        if (operation.key.space == Key::Space::object && !is_read(operation)) {
          last_writes[operation.key.index] = {attempt->process, operation.value};
          own_writes[{operation.key.index, attempt->process}] = {attempt->end, operation.value};
        }
      }
    }
  }

  // Whether another thread may have been given the ClaimLost that ends an inherited check. Only
  // one about an object of the edit's claims does.
  bool was_told(const Save& save, Duration offered) const {
    bool told = false;
    each<Refusal>([&](const Refusal& refusal) {
      told |= refusal.process == save.process && refusal.until > save.claimed &&
              refusal.from <= offered &&
              (refusal.object == save.object || refusal.object == save.further);
    });
    return save.further != ObjectId{} && told;
  }

  void learn(Machine machine, Knowledge::Fact fact) {
    known_here_[machine].learn(fact);
    known_anywhere_.learn(fact);
  }

  void learn_from(const Answer& answer) {
    const Attempt* attempt = fates_.at(answer.id).attempt;
    if (answer.verdict.outcome != Outcome::committed || attempt == nullptr) return;
    const auto commit = commit_of(*attempt);
    if (commit && wrote(*attempt)) learn(answer.machine, {answer.at, *commit});
  }

  void place(const Attempt& attempt) {
    const auto here = known_here_[attempt.machine].before(attempt.begin);
    const auto anywhere = known_anywhere_.before(attempt.begin - options_.clock_error);
    const Knowledge::Fact known = here.state >= anywhere.state ? here : anywhere;
    const States::Fit fit = states_.fit(attempt.operations, known.state);
    if (fit.misfit != nullptr) return explain_misfit(attempt, known);
    learn(attempt.machine, {attempt.end, fit.state});
    if (fit.newest != nullptr) check_not_early(attempt, fit);

    const auto commit = commit_of(attempt);
    if (!commit) return;
    const CommitNumber latest = wrote(attempt) ? *commit - 1 : *commit;
    if (fit.state > latest) {
      breach(Anomaly::commit_order, "{} is commit {}, but it came after commit {}",
             describe(attempt), *commit, fit.state);
    } else if (wrote(attempt)) {
      const States::Fit last = states_.fit(attempt.operations, latest);
      if (last.misfit == nullptr && last.newest == nullptr) return;
      breach(Anomaly::not_serializable, "{} is commit {}, but its read of {} was out of date then",
             describe(attempt), *commit,
             describe(last.newest != nullptr ? *last.newest : *last.misfit));
    }
  }

  // A write that commits in the end is still dirty until its commit has been asked for.
  void check_not_early(const Attempt& reader, const States::Fit& fit) {
    const Attempt& writer = *std::ranges::lower_bound(writers_, fit.state, {}, [](auto& it) {
                               return it.first;
                             })->second;
    const Duration error = writer.machine == reader.machine ? Duration{} : options_.clock_error;
    if (reader.end + error >= writer.end) return;
    breach(Anomaly::uncommitted_read, "{} read {} before {} asked to commit it", describe(reader),
           describe(*fit.newest), describe(writer));
  }

  void explain_misfit(const Attempt& attempt, Knowledge::Fact known) {
    const States::Fit fit = states_.fit(attempt.operations, 0);
    if (fit.misfit == nullptr) {
      const States::Fit late = states_.fit(attempt.operations, known.state);
      breach(Anomaly::stale_read, "{} read {}, older than commit {}, which was known at {:.6f} s",
             describe(attempt), describe(*late.misfit), known.state, seconds(known.at));
    } else if (states_.next_match(*fit.misfit, 0)) {
      breach(Anomaly::fractured_read, "{} read {} from commit {}, by when its read of {} was old",
             describe(attempt), describe(*fit.newest), fit.state, describe(*fit.misfit));
    } else {
      breach(Anomaly::uncommitted_read, "{} read {}, which no commit left there (written by {})",
             describe(attempt), describe(*fit.misfit), writer_of(*fit.misfit));
    }
  }

  [[nodiscard]] std::string writer_of(const Operation& read) const {
    for (const Attempt* attempt : attempts_) {
      for (const Operation& other : attempt->operations) {
        if (!is_read(other) && other.key == read.key && other.value == read.value) {
          return describe(*attempt);
        }
      }
    }
    return "nobody";
  }

  const History& history_;
  const CheckOptions& options_;
  Report report_;
  std::vector<const Attempt*> attempts_;  // As they began.
  boost::unordered_flat_map<TransactionId, Fate, IdHash> fates_;
  std::vector<std::pair<CommitNumber, const Attempt*>> writers_;  // In commit order.
  States states_;
  std::map<Machine, Knowledge> known_here_;
  Knowledge known_anywhere_;
};

}  // namespace

std::ostream& operator<<(std::ostream& out, const Breach& breach) {
  return out << breach.explanation;
}

Report check_history(const History& history, const CheckOptions& options) {
  return Checker(history, options).run();
}

}  // namespace strake::history
