#pragma once
#include <list>
#include <map>

#include "base/containers.hpp"
#include "model/object_set.hpp"
#include "protocol/check_outs.hpp"

namespace strake::client {

// The check-outs that a connection has taken and not checked in. Its program may hold drafts of
// what they cover, so a commit to that passes only if the server vouches that each still stands, or
// has been checked in. The client's mutex guards it.
class TakenCheckOuts {
 public:
  using Objects = HashMap<PageId, ObjectSet>;
  using Files = HashMap<PageId, FileId>;
  struct Cover {
    Objects objects;
    HashSet<FileId> files;
  };
  // What a commit writes.
  struct Written : Cover {
    std::optional<HashSet<FileId>> homes;  // The files of its objects, if they are all known.
  };
  struct Taken {
    CheckOutNumber number = 0;
    Cover cover;
    Cover renewed;                         // What has been checked out again since it ended.
    std::optional<TransactionId> doubt;    // The commit that took it, if that was not answered.
    std::vector<TransactionId> check_ins;  // Likewise, each that would have ended it.
    bool lost = false;                     // It has ended, and the server knows of no check-in.

    [[nodiscard]] bool has_ended() const {
      return lost || !renewed.objects.empty() || !renewed.files.empty();
    }
  };

  // A check-out that is about to be taken, in a table of its own, so that adding it needs no
  // memory.
  [[nodiscard]] static TakenCheckOuts prepare(const protocol::TakeCheckOut& take);
  [[nodiscard]] Taken& only() { return all_.front(); }
  void add(TakenCheckOuts& prepared, CheckOutNumber number) noexcept;
  void remove(CheckOutNumber number) noexcept;
  // One that has ended no longer stands in the way of saves to what `cover` has.
  void renew(CheckOutNumber ended, const Cover& cover);
  // Call at each check-out or check-in. Now and then it gives some to ask the server about, in
  // turn, so that those that other connections have checked in do not pile up.
  [[nodiscard]] std::vector<CheckOutNumber> next_to_review();
  // The commit that carried those failed before the server looked at them.
  void repeat_review() { takes_ = review_batch; }
  [[nodiscard]] Taken* find(CheckOutNumber number);
  // What a check-out covers, if this connection took it or has kept it from a listing.
  [[nodiscard]] const Cover* cover_of(CheckOutNumber number);
  // Keeps what the `wanted` cover, until a listing lacks them.
  void keep(const protocol::CheckOuts& listed, std::span<const CheckOutNumber> wanted);
  [[nodiscard]] bool empty() const { return all_.empty(); }

  // Whether both name one object, or one file.
  [[nodiscard]] static bool overlap(const Cover& one, const Cover& other);
  // Those that name an object or a file that `cover` does.
  [[nodiscard]] std::vector<Taken*> overlapping(const Cover& cover);
  // Those that may cover a written object. Without its `homes`, that is every file's.
  [[nodiscard]] std::vector<Taken*> near(const Written& written);
  [[nodiscard]] std::size_t file_count() const { return by_file_.size(); }
  // It has caused ClaimLost.
  void note_told(CheckOutNumber number);
  // Those of which that is so, and that may share an object with `cover`.
  [[nodiscard]] std::vector<CheckOutNumber> told_near(const Cover& cover);
  // One of `written` that it covers. `files` must have their pages, if it needs_files().
  [[nodiscard]] static std::optional<ObjectId> covered(const Taken& taken, const Objects& written,
                                                       const Files& files);
  [[nodiscard]] static bool needs_files(const Taken& taken) {
    return !taken.cover.files.empty() || !taken.renewed.files.empty();
  }

 private:
  static constexpr std::size_t review_batch = 256;

  using Place = std::list<Taken>::iterator;

  [[nodiscard]] static Cover cover_for(std::span<const protocol::ObjectRun> objects,
                                       std::span<const FileId> files);
  [[nodiscard]] std::vector<Taken*> naming(const Objects& objects, const HashSet<FileId>* files);

  std::list<Taken> all_;  // The next to be reviewed is first.
  std::multimap<CheckOutNumber, Place> by_number_;
  std::multimap<PageId, Place> by_page_;
  std::multimap<FileId, Place> by_file_;
  HashSet<CheckOutNumber> told_;
  HashMap<CheckOutNumber, Cover> kept_;
  std::size_t takes_ = 0;
};

}  // namespace strake::client
