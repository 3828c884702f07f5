#pragma once
#include "model/aside.hpp"
#include "protocol/handshake.hpp"
#include "protocol/requests.hpp"

// What the server sends. docs/protocol.md tells how the pieces work together.
namespace strake::protocol {

// What the server promises about a client's copy of a page.
enum class Standing : std::uint8_t {
  untracked,   // Nothing: it is private to the transaction that asked.
  unretained,  // It is the newest version, and the next message after a change will say so.
  retained,    // Also, it will not change within the read lease without a callback.
  withheld,    // The reply had no room for the page, which must be fetched again.
};

struct PageReply {
  PageId page = 0;
  CommitNumber version = 0;
  Standing standing = Standing::untracked;
  // The serials that `content` replaces in the client's copy: all of them, some or none.
  ObjectSet replaces;
  Page content;
};

struct Pages {
  std::vector<PageReply> pages;     // In the order asked.
  std::vector<Standing> confirmed;  // Likewise. A copy that is out of date is untracked.
};

struct PageList {
  std::vector<PageRun> runs;
};

struct FreshPages {
  FileId file{};
  PageRun run;
  Serial first_serial = 0;  // Of the fresh_serials that come with each page.
  Serial id_origin = 0;
};

struct Serials {
  FileId file{};  // The extent's.
  Serial first = 0;
  std::uint32_t count = 0;
};

struct Committed {
  CommitNumber commit = 0;
  // Of the client's copy of each page of the redo, once the client has applied the redo to it.
  std::vector<Standing> standings;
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

using Reply = std::variant<Done, Failure, Pages, PageList, Serials, Committed, Verdict, Status,
                           Inventory, BackupDate, FreshPages, AsidePages>;

struct Anchor {
  Key key = 0;
  CommitNumber snapshot = 0;
};

// A copy is out of date from `commit` on, and no longer tracked.
struct Change {
  PageId page = 0;
  CommitNumber commit = 0;
};

// A transaction has lost its locks. If it was overruled, it can carry on at `snapshot`.
struct Loss {
  Key key = 0;
  Failure failure;
  std::optional<CommitNumber> snapshot;
};

// A commit changed `count` watched objects, whose ids count up from `first`.
struct Touch {
  Key watch = 0;
  CommitNumber commit = 0;
  ObjectId first{};
  std::uint32_t count = 0;
};

// Every message carries all that the server has noted for the client since its last one.
struct Notices {
  std::vector<Anchor> anchors;
  std::vector<PageId> recalled;  // No longer retained.
  std::vector<Change> changes;
  std::vector<Loss> losses;
  std::vector<Touch> touches;        // In commit order. A message has all of a commit's or none.
  std::vector<Key> lapsed;           // Watches that the server has given up.
  std::vector<PageObjects> adopted;  // In extents where the session has been granted ids (S7).
  bool answer = false;  // A certifier is waiting to hear that the client has seen this.
};

struct ServerMessage {
  MessageNumber seen = 0;    // The client's messages that have taken effect.
  CommitNumber visible = 0;  // Tracked copies are current in this state, once notices apply.
  Witness witness;
  std::optional<Time> renewed;  // The newest `renew` that has taken effect.
  Notices notices;
  MessageNumber reply_to = 0;  // Zero if there is no reply.
  Reply reply;
};

// A Failure on its own refuses or ends the session, and is the last frame.
using ServerFrame = std::variant<Failure, Welcome, ServerMessage>;

}  // namespace strake::protocol
