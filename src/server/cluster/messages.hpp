#pragma once
#include <variant>

#include "base/buffer.hpp"
#include "cluster/status.hpp"
#include "model/limits.hpp"
#include "model/page.hpp"
#include "store/log_position.hpp"
#include "store/store_copy.hpp"

// What members say to each other. Each message is encoded by base/codec.hpp. Any may be lost.
namespace strake::cluster {

// Members whose versions differ refuse each other. It is apart from the clients' protocol, so that
// a release which changes only that can be rolled out. It covers the log's groups and a copy's
// files.
inline constexpr std::uint32_t protocol_version = 1;

// No encoded message is larger.
inline constexpr std::size_t most_message_bytes = 64 * limits::mib;

// From every member to every other, at each heartbeat. Its sender refuses terms before `term` from
// now on, so a Report in a candidate's term is also the answer to its seal.
struct Report {
  Term term;
  Revision revision = 0;
  Role role = Role::unknown;
  Trouble trouble = Trouble::none;
  bool trusted = false;
  bool hears_you = false;
  bool wants_primary = false;  // It knows of none that works.
  Name heir;                   // To whom this primary is about to hand over, if anyone.
  LogRank rank;
  std::uint64_t needs_log_from = 0;  // Even if it were to restart. Zero if it does not know.
  Duration force_time{};             // What its disk takes at best, lately. Zero if unknown.
  std::uint64_t room = 0;            // Free bytes, or zero if its store is full.
  std::uint64_t copied_bytes = 0;
};

// From the primary: the next groups of its log, or none as a heartbeat.
struct Append {
  Term term;
  std::uint64_t history = 0;
  Time sent;  // By the primary's clock.
  LogPoint durable;
  std::uint64_t stream = 0;  // As the standby last named it. The rest count only in that stream.
  std::uint64_t whole = 0;   // Where the log ended when the primary first heard of the stream.
  std::uint64_t from = 0;    // Where the stream's earlier groups end.
  std::vector<Buffer> groups;
};

// From a standby. It draws a new stream whenever it needs the log again from `start`.
struct Ack {
  Term term;
  Time answered;  // The latest Append::sent.
  std::uint64_t stream = 0;
  LogPoint start;
  Lineage lineage;          // Of its store, when it drew the stream.
  std::uint64_t taken = 0;  // Its store has the stream up to this address.
  LogPoint forced;
};

// The primary of `term` has stopped for good, and `successor` should take over.
struct Handover {
  Term term;
  Name successor;
  bool leases_ended = false;  // No client of this or any earlier primary trusts its cache.
};

// From the primary, to a member that its log cannot bring up to date. Pieces count from zero.
struct Copy {
  Term term;
  std::uint64_t copy = 0;  // Drawn for each attempt.
  // The stream that the log cannot continue, or zero for a member without a store. A member gives
  // up no store that has `durable`.
  std::uint64_t stream = 0;
  LogPoint durable;
  std::uint64_t number = 0;
  std::optional<StorePiece> piece;  // Nothing asks only for a CopyAck.
};

struct CopyAck {
  std::uint64_t copy = 0;
  std::uint64_t received = 0;  // Counts of pieces.
  std::uint64_t written = 0;
  bool missed = false;   // Send again from `received`.
  bool refused = false;  // It is not wanted, or could not be written.
};

// From any member whose store has damaged pages.
struct PagesWanted {
  std::vector<PageId> pages;
};

// Some of those, as they were after commit `as_of`, which `lineage` is or follows.
struct PageCopies {
  struct Entry {
    PageId id = 0;
    Page page;
  };
  std::uint64_t history = 0;
  Lineage lineage;
  CommitNumber as_of = 0;
  std::vector<Entry> pages;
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

using Message = std::variant<Report, Append, Ack, Handover, Copy, CopyAck, PagesWanted, PageCopies,
                             CacheWanted, CacheListing>;

}  // namespace strake::cluster
