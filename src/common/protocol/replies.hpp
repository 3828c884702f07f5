#pragma once
#include "model/aside.hpp"
#include "protocol/handshake.hpp"
#include "protocol/requests.hpp"

// What the server sends. docs/internals/protocol.md tells how the pieces work together.
namespace strake::protocol {

// What the server promises about a client's copy of a page.
enum class Standing : std::uint8_t {
  untracked,   // Nothing: it is private to the transaction that asked.
  unretained,  // It is the newest version, and notices will name the objects that change.
  retained,    // Also, it will not change within the read lease without a callback.
  withheld,    // The reply had no room for the page, which must be fetched again.
};

// All or part of a page.
struct PageReply {
  static constexpr bool compact = true;
  PageId page = 0;
  CommitNumber version = 0;
  Standing standing = Standing::untracked;
  std::uint32_t size = 0;  // Of the whole page, if it was read.
  std::optional<ObjectSet>
      changed;       // What is no longer right of the request's base, if it had one.
  ObjectSet covers;  // The serials that `content` speaks for, present or absent.
  Page content;
  bool narrow = false;  // Whether the server knows which objects the tracked copy holds.
};

// All of a tree's keys within some bounds, which begin at a Descent's key, or end just after it.
struct Excerpt {
  std::string low;
  std::string high;   // Empty if there is no bound.
  std::string items;  // As in a bucket, and in no order.
};

struct Pages {
  std::vector<PageReply> pages;     // In the order asked.
  std::vector<PageReply> upkeep;    // Likewise.
  std::vector<PageReply> reached;   // For the fetch's chunks, leads and seeks.
  std::vector<PageReply> followed;  // The server's guesses.
  bool cut_short = false;           // The leads went on beyond `reach_bytes`.
  PageId page_limit = 0;            // No page from here on has been handed out.
  std::optional<Excerpt> excerpt;
  std::optional<Buffer> packed{};  // The contents, compressed, in place of their own: packing.hpp.
};

struct PageList {
  std::vector<PageRun> runs;
  std::vector<PageRun> empty;  // The file's other pages, which have no objects in that state.
};

// A page that has been filled before, and has room again.
struct Vacancy {
  PageId page = 0;
  Serial first_serial = 0;  // Of fresh_serials that it has never had.
  std::uint32_t size = 0;
};

struct FreshPages {
  FileId file{};
  PageRun run;
  Serial first_serial = 0;         // Of the fresh_serials that come with each page.
  std::vector<Vacancy> vacancies;  // In place of the run.
  Serial id_origin = 0;
};

struct Serials {
  FileId file{};  // The extent's.
  Serial first = 0;
  std::uint32_t count = 0;
};

// What a transaction waited for at the server.
struct CommitWaits {
  Duration locks{};
  Duration callbacks{};
  Duration room{};
  Duration log{};
  std::string waited_for;  // Who caused the longest wait, if anyone did.
};

struct Committed {
  CommitNumber commit = 0;
  CommitWaits waits;
};

struct Status {
  std::string json;
};

// The texts of the files that let clients in. Those that a server sends lack its secret keys.
struct Credentials {
  std::string keys;
  std::string accounts;
  bool operator==(const Credentials&) const = default;
};

// Backups store this, and archives store Credentials, so a change to either changes those formats.
struct Inventory {
  std::uint64_t history = 0;
  CommitNumber commit = 0;
  std::vector<Extent> extents;  // All that has been handed out, in that state or since.
  std::optional<Credentials> credentials;
};

struct BackupDate {
  std::uint64_t epoch = 0;                     // The one that made the view's commit.
  std::chrono::system_clock::time_point time;  // On the server's clock.
};

struct Done {};

// How a reply of a later release is read. Its call fails.
struct UnknownReply {
  static constexpr bool stands_in = true;
  [[nodiscard]] static UnknownReply in_place_of(const auto& /*known*/) { return {}; }
};

using Reply =
    std::variant<Done, Failure, Pages, PageList, Serials, Committed, Verdict, Status, Inventory,
                 BackupDate, FreshPages, AsidePages, CheckOuts, Revisions, Joined, Differences,
                 GrantsChanged, Grants::Encoded, Owners, Sizes, trail::Listing, UnknownReply>;

struct Anchor {
  Key key = 0;
  CommitNumber snapshot = 0;
};

struct Answer {
  MessageNumber request = 0;
  Reply reply;
};

// Another session's commit has changed these objects of a tracked page. If they are all of it, the
// page is no longer tracked.
struct Change {
  static constexpr bool compact = true;
  PageId page = 0;
  CommitNumber commit = 0;
  ObjectSet objects;
  Buffer redo;  // All of that commit's records for the page, or none (N16).
};

// A transaction has lost its locks. If it was overruled, it can carry on at `snapshot`.
struct Loss {
  Key key = 0;
  Failure failure;
  std::optional<CommitNumber> snapshot;
};

// Who made a commit.
struct Author {
  static constexpr bool extensible = true;
  std::uint64_t session = 0;
  std::string account;
  std::string label;
};

// A commit changed `count` watched objects, whose ids count up from `first`.
struct Touch {
  Key watch = 0;
  CommitNumber commit = 0;
  ObjectId first{};
  std::uint32_t count = 0;
  // An Author, encoded once for all who watch. It is empty in some of one commit's touches.
  Buffer author;
};

// How long after a notice that an object is contested an update asks the server before reading it.
inline constexpr Duration contested_for = std::chrono::seconds(10);

// Every message carries all that the server has noted for the client since its last one.
struct Notices {
  std::vector<Anchor> anchors;
  std::vector<PageObjects> recalled;  // No longer retained, since these are about to change.
  std::vector<Change> changes;        // In commit order for each page.
  std::vector<Loss> losses;
  std::vector<Touch> touches;        // In commit order. A message has all of a commit's or none.
  std::vector<Key> lapsed;           // Watches given up, and relied-on check-outs checked in.
  std::vector<PageObjects> adopted;  // In extents where the session has been granted ids (S7).
  std::vector<ObjectId>
      contested;  // Updates take turns at these, so it should not read them unasked.
  std::vector<PageId>
      reshaping;        // Leaves whose headers a commit waits to write. It asks for trades.
  bool answer = false;  // A certifier is waiting to hear that the client has seen this.
};

struct ServerMessage {
  MessageNumber seen = 0;       // The client's messages that have taken effect.
  CommitNumber visible = 0;     // Tracked copies are current in this state, once notices apply.
  Attestation attested;         // Brings the client's witness up to date.
  std::optional<Time> renewed;  // The newest `renew` that has taken effect.
  Notices notices;
  std::vector<Answer> answers;
  MessageNumber held_back = 0;  // The first request whose reply waits for room on the link, if any.
  Skippable<bool> crowded{};    // Some request waits in the backlog of an overloaded server.
};

// How a kind of frame of a later release is read. It is passed over, and has no number.
struct UnknownFrame {
  static constexpr bool stands_in = true;
};

// A Failure on its own refuses or ends the session, and is the last frame.
using ServerFrame = std::variant<Failure, Welcome, ServerMessage, Members, UnknownFrame>;

}  // namespace strake::protocol
