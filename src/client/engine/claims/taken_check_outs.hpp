#pragma once
#include <list>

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
  struct Taken {
    CheckOutNumber number = 0;
    Cover cover;
    Cover renewed;                         // What has been checked out again since it ended.
    std::optional<TransactionId> doubt;    // The commit that took it, if that was not answered.
    std::vector<TransactionId> check_ins;  // Likewise, each that would have ended it.
    bool told = false;                     // It has caused ClaimLost.
    bool lost = false;                     // It has ended, and the server knows of no check-in.

    [[nodiscard]] bool has_ended() const {
      return lost || !renewed.objects.empty() || !renewed.files.empty();
    }
  };
  // A check-out that is about to be taken. Adding it needs no memory.
  using Pending = std::list<Taken>;

  [[nodiscard]] static Pending prepare(const protocol::TakeCheckOut& take);
  void add(Pending& pending) noexcept { all_.splice(all_.end(), pending); }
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
  // Those that may share an object with `cover`, for all that is known without objects' files.
  [[nodiscard]] std::vector<Taken*> near(const Cover& cover);
  // One of `written` that it covers. `files` must have their pages, if it needs_files().
  [[nodiscard]] static std::optional<ObjectId> covered(const Taken& taken, const Objects& written,
                                                       const Files& files);
  [[nodiscard]] static bool needs_files(const Taken& taken) {
    return !taken.cover.files.empty() || !taken.renewed.files.empty();
  }

 private:
  static constexpr std::size_t review_batch = 256;

  std::list<Taken> all_;
  HashMap<CheckOutNumber, Cover> kept_;
  std::size_t takes_ = 0;
};

}  // namespace strake::client
