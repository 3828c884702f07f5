#pragma once
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/time.hpp"
#include "model/redo.hpp"
#include "model/trail.hpp"
#include "protocol/check_outs.hpp"
#include "protocol/revisions.hpp"
#include "protocol/rights.hpp"
#include "protocol/sizes.hpp"

// What a client sends after its Hello. docs/internals/protocol.md tells how the pieces work
// together.
namespace strake::protocol {

// Names a view, one attempt at an update, a claim or a watch, within its session.
using Key = std::uint64_t;
// Each end counts its messages from 1, after the handshake.
using MessageNumber = std::uint64_t;

struct PageObjects {
  PageId page = 0;
  ObjectSet objects;
};

// What a rerun expects to use of a page, since an earlier attempt did.
struct Reserved {
  PageId page = 0;
  ObjectSet read;
  ObjectSet written;  // Some of those.
};

// Makes an update transaction known to the server.
struct Begin {
  Key key = 0;
  Duration age{};  // Since its first attempt began.
  std::uint32_t retries = 0;
  bool yields = false;  // It loses every deadlock, and aborts rather than overrule anyone.
  std::string label;
  ObjectId last_loss{};            // The write over which its last attempt lost.
  bool queues = false;             // Behind others that have lost twice in that neighbourhood.
  std::vector<Reserved> reserved;  // To lock in this order, before any request is answered.
  Duration round_trip = Duration::max();  // The shortest that its client has seen.
  std::vector<PageObjects> expected;      // What it is likely to read from the cache.
  std::optional<ObjectId> lost_over{};    // If its last attempt lost a conflict. For the status.
};

// An update gives up its lock on a leaf's header. In its place the server keeps absent the keys
// that the header showed to be, in whichever leaves come to cover them (K1).
struct Trade {
  PageId leaf = 0;
  PageId root = 0;                    // Unless there are no keys.
  std::vector<std::uint64_t> absent;  // Each is a tree::KeyPrint.
};

// What an update transaction has done on its own since the client's last message.
struct Progress {
  Key key = 0;
  std::vector<PageObjects> read;     // From the cache, by ascending page. These become S locks.
  std::vector<PageObjects> written;  // Asks for X locks.
  std::vector<PageObjects> adopted;  // Ids that it chose for new objects, instead of taking them.
  std::vector<Trade> trades;
};

// Every message discloses all that the client has done since its last one.
struct Disclosure {
  std::vector<Key> anchored;  // Views that now need a snapshot.
  std::vector<Begin> begun;
  std::vector<Progress> progress;
  std::vector<Key> ended;
  std::vector<PageId> evicted;   // Or kept, but no longer to be tracked.
  bool retains_nothing = false;  // It has given up every retained lock. The copies stay tracked.
};

// The most that a client wants promised of its copy of a page.
enum class Keep : std::uint8_t {
  no,
  tracked,
  retained_if_quiet,  // Unless another session has lately written nearby.
  retained,           // The client has found that it reads the page more often than it changes.
};

// The serials that a client's copy knows, and a commit in whose state it was right about them.
struct Base {
  CommitNumber current_at = 0;
  ObjectSet known;
};

struct PageRequest {
  PageId page = 0;
  ObjectSet objects;  // Those that it needs. An update transaction locks them.
  bool part = false;  // Whether they will do, or it wants the whole page.
  Keep keep = Keep::retained_if_quiet;
  std::optional<Base> base;  // What is unchanged of this is not sent again.
};

// An object that is wanted together with what it refers to, to `depth` references from it.
struct Lead {
  ObjectId id{};
  std::uint32_t depth = 0;
};

// The way down a tree to a key is wanted, from one of its nodes on.
struct Seek {
  PageId from = 0;
  std::string key;
  Serial bucket = 0;  // The key's, or zero for a scan, which gets all of the leaf and its donor.
  bool whole_leaf = false;
};

// The server is to find the leaf for a key, from one of its tree's nodes on, and send no branch.
struct Descent {
  static constexpr bool extensible = true;  // Even where a Fetch is measured by itself.
  PageId from = 0;
  std::string key;
  // A view wants an Excerpt of so many. With none, the fetch has two `pages` whose numbers the
  // server may replace: with the leaf's, and with its donor's or else the leaf's again.
  std::uint32_t keys = 0;
  bool descending = false;
  // Further keys, each with the next two of the `pages`. Minor version 2, as is the next.
  Required<std::vector<std::string>> more{};
  // An update is to lock the keys themselves, and not their leaves' headers (K3). `from` is a root.
  Required<bool> locks_keys{};

  [[nodiscard]] std::size_t count() const { return 1 + (more.value ? more.value->size() : 0); }
  [[nodiscard]] const std::string& key_at(std::size_t index) const {
    return index == 0 ? key : more.value.value().at(index - 1);
  }
};

// Pages as transaction `key` must see them. Answered by Pages.
struct Fetch {
  Key key = 0;
  bool bulk = false;               // The client will not cache them.
  bool for_update = false;         // Lock in X mode as well as S.
  std::uint32_t follow_bytes = 0;  // How much it will take of what the objects refer to.
  std::vector<PageRequest> pages;
  std::vector<PageRequest> upkeep;  // For the cache's sake. These lock nothing, and may go unmet.
  bool keep_followed = true;        // Otherwise what is followed stays private to its view.
  std::vector<ObjectId> siblings;   // Guesses of its own, to be followed within `follow_bytes` too.

  // The rest are for Pages::reached. They lock nothing, and each kind stops at `reach_bytes`.
  std::uint32_t reach_bytes = 0;
  bool chunks = false;      // Of the stubs that `pages` name.
  std::vector<Lead> leads;  // By descending depth.
  std::vector<Seek> seeks;

  // The first pages of neighbourhoods. Their notices are to carry their redo, from this reply on.
  std::vector<PageId> with_redo;
  std::optional<Descent> descent;
  bool pack = false;  // The link is slow, so a large reply is welcome compressed.

  [[nodiscard]] bool aims_at_leaf() const { return descent && descent->keys == 0; }
};

// The pages of a file, which an update transaction thereby locks. Answered by PageList.
struct ListPages {
  Key key = 0;
  FileId file{};
};

// Fresh pages of `file`, or the first of a new file. Answered by FreshPages.
struct TakePages {
  std::optional<FileId> file;
  std::uint32_t count = 0;
};

// Serials that only this session may use, on any page of an extent. Answered by Serials.
struct TakeSerials {
  ExtentIndex extent = 0;
};

// A leading part of a large commit. Answered by Done.
struct CommitPart {
  Key key = 0;
  Redo part;
};

// Answered by Committed once it is forced.
struct Commit {
  Key key = 0;
  std::uint64_t sequence = 0;  // Of its TransactionId.
  Redo last_part;
  std::optional<CheckOutTerms> check_outs{};
  std::optional<RevisionChange> revision{};
};

// Aborts the transaction unless it is in the log. Answered by a Verdict.
struct AskOutcome {
  TransactionId id;
};

// Keeps other sessions from writing the objects until `key` ends. Answered by Done.
struct TakeClaim {
  Key key = 0;
  std::string label;
  std::vector<PageObjects> objects;
};

// Tells of each later commit to the objects and files until `key` ends. Answered by Done.
struct TakeWatch {
  Key key = 0;
  std::vector<PageObjects> objects;
  std::vector<FileId> files;
  // Goes on from an earlier session. It is refused unless nothing has changed after this commit.
  std::optional<CommitNumber> since;
  Duration within = Duration::max();  // News is gathered for no longer, if the server has room.
};

// The trail's entries after a position, or from its beginning. Answered by a trail::Listing.
struct ListCommits {
  TrailPosition after;
  std::uint32_t entries = 0;  // With zero it only tells the trail's ends.
  // Unless both are empty, it wants only the commits that changed these, and no other objects.
  std::vector<FileId> files{};
  std::vector<PageObjects> objects{};
  std::optional<CommitNumber> through{};  // For a backup. It passes from history to history.
  // For a watch: an entry with more runs of objects to list is a gap. Minor version 1.
  Skippable<std::uint32_t> most_runs{};
};

// The commits that changed an object before a position, or ever. Answered by a trail::Listing.
struct ListChanges {
  ObjectId object{};
  TrailPosition before;
  std::uint32_t entries = 0;
};

// The snapshot of an open view, in any session.
struct SnapshotName {
  std::uint64_t history = 0;
  std::uint64_t epoch = 0;
  std::uint64_t session = 0;
  Key view = 0;
  CommitNumber commit = 0;
};

// Anchors the new view `key` where another is anchored. Answered by Done.
struct JoinSnapshot {
  Key key = 0;
  SnapshotName name;
};

// What a copy of view `key`'s state needs besides its pages. Answered by Inventory.
struct AskInventory {
  Key key = 0;
  bool credentials = false;  // For an administrator's backup. See Snapshot::for_backup().
};

// An administrator ends a session, or only one of its snapshots. Answered by Done.
struct End {
  std::uint64_t session = 0;
  std::optional<Key> snapshot;
};

// Names the client by a secret of its own choice. The earlier of two sessions with one account and
// secret ends, and its claims are free at once. Answered by Done.
struct Identify {
  std::uint64_t secret = 0;
};

// The updates `outer` cannot go on until update `key` has ended, so it must fail rather than wait
// for them. Answered by Done.
struct Enclose {
  Key key = 0;
  std::vector<Key> outer;
};

enum class BackupStage : std::uint8_t {
  begun,
  coming,  // It will be of a later view.
};

// How far an administrator has come with a backup of view `key`. Answered by BackupDate.
struct NoteBackup {
  Key key = 0;
  BackupStage stage = BackupStage::begun;
};

// A backup is whole and durable. Answered by Done, or by a Failure if that is no state of this
// database.
struct BackupFinished {
  std::uint64_t history = 0;
  CommitNumber commit = 0;
  std::uint64_t epoch = 0;  // From BackupDate.
};

// Before an upload is published. Answered by Done, or by a Failure if one of these pages has been
// found damaged.
struct CheckChunks {
  std::vector<PageId> pages;
};

// All the pages that are set aside, or one page's with their objects. Answered by AsidePages.
struct AskAside {
  std::optional<PageId> page;
};

struct AskStatus {};  // Answered by Status.
struct Ping {};       // Answered by Done.
struct Goodbye {};    // The client no longer trusts its cache. Not answered.

// How a request of a later release is read. Answered by a Failure.
struct UnknownRequest {
  static constexpr bool stands_in = true;
  std::optional<Key> commit_of;  // This update must abort, since its commit would lack a part.

  template <class Known>
  [[nodiscard]] static UnknownRequest in_place_of(const Known& known) {
    if constexpr (std::is_same_v<Known, Commit> || std::is_same_v<Known, CommitPart>) {
      return {known.key};
    } else {
      return {};
    }
  }
};

// No request at all just delivers the disclosure, and is not answered. A request's place in
// this list is its number, so new ones go at the end. Each of those must be answered.
using Request = std::variant<std::monostate, Fetch, ListPages, TakePages, TakeSerials, CommitPart,
                             Commit, AskOutcome, TakeClaim, AskStatus, Ping, Goodbye, TakeWatch,
                             JoinSnapshot, AskInventory, End, Identify, Enclose, NoteBackup,
                             CheckChunks, BackupFinished, AskAside, ListCheckOuts, RevisionRequest,
                             RightsRequest, AskSizes, ListCommits, ListChanges, UnknownRequest>;

struct ClientMessage {
  static constexpr bool extensible = true;
  MessageNumber seen = 0;     // Answers the callbacks in the server's messages up to this one.
  CommitNumber horizon = 0;   // That message's `visible`: the disclosed reads were current then.
  std::optional<Time> renew;  // Renews the read lease from this moment on the client's clock.
  Disclosure disclosure;
  Request request;
};

}  // namespace strake::protocol
