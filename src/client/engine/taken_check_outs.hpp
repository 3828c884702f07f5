#pragma once
#include <list>

#include "base/containers.hpp"
#include "model/object_set.hpp"
#include "protocol/check_outs.hpp"

namespace strake::client {

// The check-outs that a connection has taken and not checked in. Its program may hold drafts of
// what they cover, so its commits rely on them unasked. The client's mutex guards it.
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
    Cover renewed;                       // What has been checked out again since it ended.
    std::optional<TransactionId> doubt;  // The commit that took it, if that was not answered.
    std::uint64_t restores = 0;  // That the connection had met when this was last known to stand.
    bool gone = false;  // It is not listed, so only a commit can learn whether it was forgotten.
    bool lost = false;  // It is known to have ended without a check-in.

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
  // A commit that relied on these has succeeded, so they had been checked in.
  void remove(const HashSet<CheckOutNumber>& gone) noexcept;
  // Whether it has enough to look for those that other connections have checked in.
  [[nodiscard]] bool is_due_for_a_listing() const { return all_.size() >= list_at_; }
  // Takes in a listing that was asked for when it had `asked`.
  void note_listing(const HashSet<CheckOutNumber>& asked, const protocol::CheckOuts& listed,
                    std::uint64_t restores);
  [[nodiscard]] HashSet<CheckOutNumber> numbers() const;
  [[nodiscard]] Taken* find(CheckOutNumber number);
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
  static constexpr std::size_t fewest_to_list = 512;

  std::list<Taken> all_;
  std::size_t list_at_ = fewest_to_list;
};

}  // namespace strake::client
