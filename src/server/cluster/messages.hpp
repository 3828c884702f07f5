#pragma once
#include <variant>

#include "base/buffer.hpp"
#include "cluster/sent_groups.hpp"
#include "cluster/status.hpp"
#include "model/limits.hpp"
#include "model/lineage.hpp"
#include "protocol/release.hpp"
#include "store/pages/page_version.hpp"
#include "store/replica/store_copy.hpp"
#include "store/space/space.hpp"
#include "store/state/receipts.hpp"

// What members say to each other. Each message is encoded by base/codec.hpp. Any may be lost.
namespace strake::cluster {

// Members whose versions differ refuse each other. It covers the log's groups and a copy's files.
// A message gains a field or a kind without a new version: see base/additions.hpp.
inline constexpr std::uint32_t protocol_version = 4;

// No encoded message is larger.
inline constexpr std::size_t most_message_bytes = 64 * limits::mib;

// A founding that is under way, and how far one member has come in it.
struct Proposal {
  enum class Step : std::uint8_t {
    preparing,
    accepted,   // Its number is on this member's disk, and the member's earlier voter is dead.
    confirmed,  // That still held once all had accepted.
  };
  Name founder;
  Names invited;
  bool vouched = false;
  LogRank rank;  // Of the founder's log.
  Step step = Step::preparing;
};

// Whether a member that has just started lets the cluster go on, for all that the archive may know.
enum class ArchiveWait : std::uint8_t {
  none,     // It knows of no archive.
  pending,  // It has yet to find its log as far as the archive.
  over,     // It has, or has been told to skip that, or has seen the cluster serve.
};

// From every member to every other, at each heartbeat and whenever its part changes.
struct Report {
  Membership membership;          // As on its disk.
  std::uint64_t incarnation = 0;  // Drawn for each process.

  Founding founding;      // The etcd in which it has a voter, or seeks one.
  Revision revision = 0;  // Zero until it has read that register.
  Term term;              // It refuses earlier ones from now on.
  std::optional<Proposal> proposal;
  std::uint64_t failed_foundings = 0;  // That it has led, since it last read a register.
  bool vouched = false;
  bool seated = false;
  bool register_works = false;
  bool writes_fail = false;  // Though reads work, so the others would not notice.

  Role role = Role::unknown;
  Trouble trouble = Trouble::none;
  bool trusted = false;
  bool in_sync = false;  // By the register as it last read it.
  bool serving = false;  // It is the primary, and its lease runs.
  bool hears_you = false;
  bool wants_primary = false;  // It knows of none that works.
  Name heir;                   // To whom this primary is about to hand over, if anyone.

  LogRank rank;
  CommitNumber commit = 0;
  std::uint64_t durable = 0;         // The address up to which it has forced log that is never cut.
  std::uint64_t your_durable = 0;    // The most that the receiver has said of that.
  bool behind_archive = false;       // That has a confirmed change which its log lacks.
  std::optional<Evidence> unmet{};   // A client's witness, for which its folder is not current.
  bool lacks_archive = false;        // The database has one, which this machine cannot find.
  ArchiveWait archive_wait{};        // For a founding.
  std::string halted;                // Why nobody may serve its log.
  std::uint64_t needs_log_from = 0;  // Even if it were to restart. Zero if it does not know.
  Duration force_time{};             // What its disk takes at best, lately. Zero if unknown.
  std::uint64_t room = 0;            // Free bytes, or zero if its store is full.
  std::uint64_t data_bytes = 0;      // Of its pages, those of revisions, and unfolded redo.
  std::uint64_t copied_bytes = 0;
  bool checks_copy = false;  // It has yet to read all that it was sent.
  std::string release = protocol::Release::own().name;

  [[nodiscard]] bool needs_no_operator() const { return serving && register_works; }
  [[nodiscard]] bool disk_is_out() const {
    return trouble == Trouble::disk_frozen || trouble == Trouble::disk_failed;
  }
  // A joiner of a cluster that is not formed takes no part in it until then.
  [[nodiscard]] bool awaits_first_copy() const {
    return membership.stage == Stage::joined && membership.doubt.empty() &&
           founding == Founding{} &&
           (role == Role::recovering || role == Role::empty || role == Role::copying);
  }
};

// From the primary: the next groups of its log, or none. One with no stream only renews the lease.
struct Append {
  // What comes only with a heartbeat.
  struct Beat {
    std::vector<storage::Space::Demand> wanted;    // Commits that wait for a standby to have room.
    std::optional<Duration> queueing;              // As for CatchUpPace.
    std::optional<storage::ReplayPoint> archived;  // A successor would archive from here on.
  };

  Term term;
  Time sent;  // By the primary's clock.
  LogPoint durable;
  bool mark = false;          // Each force is to be followed by a mark.
  std::uint64_t stream = 0;   // As the standby last named it. The next four count only in that one.
  bool out_of_reach = false;  // The log cannot continue it.
  std::uint64_t whole = 0;    // Where the log ended when the primary first heard of the stream.
  std::uint64_t from = 0;     // Where the stream's earlier groups end.
  SentGroups groups;
  std::optional<Beat> beat;
};

// From a standby. It draws a new stream whenever it needs the log again from `start`.
struct Ack {
  Term term;
  Time answered;  // The latest Append::sent.
  Time streamed;  // The same, of those that came in the bulk lane.
  std::uint64_t stream = 0;
  LogPoint start;           // It knows that to be durable.
  StateId state_id;         // Of its store, no later than that.
  std::uint64_t taken = 0;  // Its store has the stream up to this address.
  std::uint64_t forced = 0;
  std::uint64_t marked = 0;
  storage::Room room;
  std::vector<storage::Space::Demand> refused;  // Of those that were last wanted.
};

// The primary of `term` has stopped for good, and `successor` should take over.
struct Handover {
  Term term;
  Name successor;
  bool leases_ended = false;  // No client of this or any earlier primary trusts its cache.
};

// From a member whose own voter has not answered a swap. Another's may reach etcd's leader.
struct SwapWanted {
  Founding founding;
  Revision expected = 0;
  Configuration next;
};

// The answer, once the sender has seen a later revision than was expected.
struct SwapSettled {
  Founding founding;
  Registered registered;
};

// From a member that needs a copy of the store, to the one that it has chosen to send it.
struct CopyWanted {
  std::uint64_t request = 0;   // Drawn for each.
  std::uint64_t received = 0;  // Counts of pieces.
  std::uint64_t written = 0;
  bool missed = false;  // Send again from `received`.
};

struct Copy {
  std::uint64_t request = 0;
  // Drawn by the sender, since pieces of two sendings do not fit together. Zero for a refusal.
  std::uint64_t sending = 0;
  std::uint64_t number = 0;
  std::optional<StorePiece> piece;  // Nothing, as a heartbeat.
};

// From a member whose store has damaged pages.
struct PagesWanted {
  std::vector<PageVersion> versions;
  // With these, a commit's number means the same to a member that is not trusted.
  std::uint64_t history = 0;
  std::vector<std::uint64_t> epochs;  // Of each version's commit.
};

struct PageCopies {
  std::vector<PageCopy> copies;
};

struct ReceiptsWanted {
  storage::ReceiptBlock block;
};

struct ReceiptsCopy {
  storage::ReceiptBlock block;
  std::vector<storage::Receipt> receipts;
};

// From a member whose log is damaged at that point.
struct LogWanted {
  LogPoint from;
};

struct LogCopy {
  LogPoint from;
  std::vector<Buffer> groups;  // All durable. None, if the sender lacks them.
};

// From a member that is far behind, to the standby in sync. It is repeated as its store takes more.
struct RelayWanted {
  std::uint64_t request = 0;  // Drawn for each.
  LogPoint start;
  std::uint64_t taken = 0;
};

// The next of the sender's durable groups. There are none once it has no more to give.
struct RelayedLog {
  std::uint64_t request = 0;
  std::uint64_t from = 0;
  SentGroups groups;
};

// From a standby, for a CacheListing.
struct CacheWanted {
  PageId first = 0;
};

// A bit for each page from `first` on, which is set if the sender has it in memory.
struct CacheListing {
  static constexpr PageId pages = 4096;
  PageId first = 0;
  std::vector<std::uint64_t> bits;
};

// From a standby that serves readers: what do the primary's clients see?
struct StateWanted {
  Term term;
  Time asked;  // By the standby's clock.
};

// The answer, from a primary whose lease held when the question had arrived.
struct StateShown {
  Term term;
  Time asked;
  CommitNumber commit = 0;
  LogPoint applied;  // All that it has confirmed to anybody lies before this.
};

using Message =
    std::variant<Report, Append, Ack, Handover, SwapWanted, SwapSettled, CopyWanted, Copy,
                 PagesWanted, PageCopies, LogWanted, LogCopy, CacheWanted, CacheListing,
                 ReceiptsWanted, ReceiptsCopy, StateWanted, StateShown, RelayWanted, RelayedLog>;

// Messages keep their order only within a lane. Nothing in the prompt one waits behind the log or a
// copy, so a member whose link is full is still heard, and keeps its lease.
enum class Lane : std::uint8_t { prompt, bulk };

[[nodiscard]] inline Lane lane_of(const Message& message) {
  const auto* append = std::get_if<Append>(&message);
  const bool bulk =
      (append != nullptr && append->stream != 0) || std::holds_alternative<Copy>(message) ||
      std::holds_alternative<PageCopies>(message) || std::holds_alternative<LogCopy>(message) ||
      std::holds_alternative<RelayedLog>(message);
  return bulk ? Lane::bulk : Lane::prompt;
}

}  // namespace strake::cluster
