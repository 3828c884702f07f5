#pragma once
#include <map>

#include "core/sessions/session.hpp"

namespace strake::core {

// Detects hot objects, which several updates at a time read and then write. If those readers shared
// the object, all but one would have to run again. So each is given the write lock with its read,
// as in SELECT FOR UPDATE, and they take turns. This affects only speed, never results.
//
// 1. An object becomes contested when updates keep losing their writes to it.
// 2. It stays so while different sessions read it and go on to write it.
// 3. Only a session that wrote the object when it last used it takes turns. So mere readers never
//    join the writers' queue, however long a backlog makes it.
// 4. That is a guess, which is scored whether or not it was acted on. Where it is often wrong, as
// at
//    an object that everyone reads and now and then writes, only reruns take turns.
class ContestedObjects {
 public:
  // How long an object is remembered after the last sign of a contest.
  static constexpr Duration memory = protocol::contested_for;

  explicit ContestedObjects(std::size_t capacity) : capacity_(capacity) {}

  // An update is running again because it lost its write to the object.
  void note_loss(SessionId session, ObjectId id, Time now);
  // Those of `objects` that have lately been lost.
  [[nodiscard]] ObjectSet among(PageId page, const ObjectSet& objects) const;
  // Those of `objects` that the session should lock for writing as it reads them.
  [[nodiscard]] ObjectSet turns_for(SessionId session, PageId page, const ObjectSet& objects,
                                    bool is_rerun, Time now) const;
  // An update has asked to commit changes to these.
  void note_writes(SessionId session, PageId page, const ObjectSet& objects, bool is_rerun,
                   Time now);
  // An update that fetched the object has finished without writing it.
  void note_mere_read(SessionId session, ObjectId object);

  [[nodiscard]] bool empty() const { return objects_.empty(); }
  [[nodiscard]] bool has_any(PageId page) const { return pages_.contains(page); }
  void forget_calm(Time now);

 private:
  struct Record {
    int losses = 0;
    int credit = 0;  // Of the guess that its last writers will write it again.
    Time until;
    SessionId last_writer = 0;
    HashSet<SessionId> writers;

    void add_writer(SessionId session);
  };

  std::size_t capacity_;
  std::map<ObjectId, Record> objects_;
  HashSet<PageId> pages_;  // Of those.
  Time next_sweep_;
};

}  // namespace strake::core
