#pragma once
#include <list>
#include <variant>
#include <vector>

#include "core/locks/lock_table.hpp"
#include "core/sessions/session.hpp"
#include "core/transactions/delays.hpp"
#include "core/transactions/timeline.hpp"
#include "model/bucket.hpp"
#include "store/page_checks.hpp"

namespace strake::core {

// An update transaction, from the first message that discloses it until it is visible or aborted.
struct Transaction : Locker {
  enum class Phase : std::uint8_t {
    running,
    committing,  // Its commit has arrived. It may lack X locks.
    certifying,  // It awaits callbacks, readers and room in the log.
    logged,      // Nothing can abort it (C11).
  };

  struct Wanted {
    Granule granule;
    Lock lock;
    bool first = false;  // Once it is granted: it was the transaction's first lock there.
  };

  // Locks to take in order, and then a request to carry out.
  struct Step {
    std::vector<Wanted> wanted;
    std::size_t granted = 0;
    MessageNumber request = 0;
    std::variant<std::monostate, protocol::Fetch, protocol::ListPages> then;
    std::vector<PageId> denied;  // See Gathering.
    // Its client has yet to hear of these locks. So while it waits for the rest, it can give them
    // up to another and begin again.
    bool may_restart = true;
    unsigned restarts = 0;
    bool expects = false;  // Its locks are those of `expected`.

    [[nodiscard]] static Step taking(const Wishes& wishes) {
      Step step{.granted = wishes.granted};
      step.wanted.reserve(wishes.all.size());
      for (const Wish& wish : wishes.all)
        step.wanted.push_back({Granule::of(wish.page), wish.lock(), wish.first});
      return step;
    }
  };

  // Its waits for locks, and others' waits for it.
  struct Waiting {
    Time since;
    Granule awaited;               // The last that it queued for,
    MessageNumber granted_in = 0;  // and the first message that can tell of the grant.
    Time granted_at;
    Time overruled_at = never;  // Unless whoever waits for it goes away.
    bool search_for_deadlock = false;
    bool stood_aside = false;
    Delays delays;
    std::optional<Time> relented;  // When it began to let readers pass, as a certifier.
  };

  // What AdmissionControl knows of it.
  struct Admitting {
    std::optional<std::int64_t> seated_in;  // An era of the Window.
    bool awaits_seat = false;
    bool has_asked = false;  // For a lock.
    bool had_turn = false;   // To send its parts.
    bool large = false;      // Known once it asks for room in the log.
    bool awaits_log = false;
    PageId jammed_page = 0;
    std::size_t invited_bytes = 0;          // What it may yet send before it can be held.
    Time next_part_due;                     // After this, its commit has stalled.
    std::vector<MessageNumber> held_parts;  // Unanswered until its turn.
  };

  // How far its commit has come with the checks before the log.
  struct Certifying {
    std::size_t called_back = 0;      // So many of its pages,
    std::size_t settled = 0;          // and of those so many have no answer to come.
    std::optional<PageId> unsettled;  // The last whose callbacks it had to await.
    std::size_t parts_searched = 0;   // For keys that others need absent.
  };

  // Few transactions are ever asked to trade a leaf's header.
  struct Trading {
    struct Asking {
      Time first = Time::min();
      Time next;
    };
    HashMap<PageId, Asking> askings;       // When it was first asked, and is next to be.
    std::vector<tree::KeyPrint> absences;  // What it has traded headers for.
  };

  Transaction(std::uint64_t id, Session& by) : Locker(id), owner(by), session(by.id) {}

  Session& owner;  // It is forgotten only after its transactions have ended.
  SessionId session;
  Key key = 0;
  std::string label;
  Time began;
  Time born;  // Retries keep it, so the same transaction does not lose for ever.
  std::uint32_t retries = 0;
  bool yields = false;
  bool far = false;
  bool reserved = false;   // It has locks that are only guesses from its last attempt.
  std::vector<Key> outer;  // Its session's updates that cannot go on until it has ended.

  std::vector<ObjectId> contested;  // What it has fetched of the objects that others have lost.
  HashMap<PageId, ObjectSet> guessed_writes;  // Locked for a reservation or a turn.
  // What it locks only because it is likely to read it. Its client relies on none of these locks.
  std::vector<protocol::PageObjects> expected;

  Phase phase = Phase::running;
  Timeline timeline;
  std::list<Step> steps;
  struct Load {
    std::size_t runs = 0;
    std::size_t weight = 0;
  };
  Load pending;  // What its steps have yet to take.
  Load counted;  // In its session's totals.
  // The intention that it last locked a page under, which the next page is likely to share.
  struct Intention {
    Granule parent;
    bool reads = false;
    bool writes = false;
    bool operator==(const Intention&) const = default;
  };
  // Its part in the Hierarchy.
  struct {
    std::optional<std::size_t> implicit_at;  // Its place in the list of those with no intentions.
    bool is_wide = false;
    Intention intended;
    HashSet<Granule> escalated;
    std::size_t late_tree_pages = 0;  // Since it has had enough locks to take whole files.
  } above;
  bool wrote = false;       // An X lock alone does not say so.
  bool was_denied = false;  // A lock, for lack of a right.
  bool runnable = false;
  Time review_at = never;         // When the timer is next to wake it.
  std::shared_ptr<bool> aborted;  // For its adoptions, which outlive it.

  Waiting wait;
  Admitting admission;
  Certifying certification;
  std::unique_ptr<Trading> trading;

  std::vector<Redo> parts;
  SmallVector<PageId, 16> pages;  // That its redo changes.
  std::size_t redo_bytes = 0;
  TransactionId commit_id;
  Buffer note;  // For the trail.
  MessageNumber commit_request = 0;
  PageChecks page_checks;
  struct CheckOuts {
    protocol::CheckOutTerms terms;
    std::optional<protocol::CheckedOut> after;  // What their change makes of the check-out.
    bool marked = false;                        // Its redo records a check-in.
  };
  std::unique_ptr<CheckOuts> check_outs;               // If its commit has such terms.
  std::unique_ptr<protocol::RevisionChange> revision;  // Likewise.

  [[nodiscard]] bool queues_to_rerun() const {
    return wait.awaited.level == Level::neighbourhood && awaits(wait.awaited);
  }

  // Whether it has yet to be granted all of `expected`.
  [[nodiscard]] bool is_expecting() const { return !steps.empty() && steps.front().expects; }
  [[nodiscard]] bool only_expects(ObjectId object) const {
    const auto some = std::ranges::find(expected, page_of(object), &protocol::PageObjects::page);
    return some != expected.end() && some->objects.contains(serial_of(object));
  }

  // For a waiter: whether it wants a write lock, and has yet to do its work under it.
  [[nodiscard]] bool queues_for_turn() const {
    return phase == Phase::running && !yields &&
           !steps.front().wanted[steps.front().granted].lock.write.empty();
  }

  // The bytes before its last part, once it has added one of `bytes`.
  [[nodiscard]] std::size_t leading_bytes_with(std::size_t bytes) const {
    return redo_bytes + (phase == Phase::running ? bytes : 0);
  }

  template <class Each>
  void for_each_page(Each each) const {
    for (const Redo& part : parts) {
      for (const PageRedo& page : part.pages()) each(page);
    }
  }
};

}  // namespace strake::core
