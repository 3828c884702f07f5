# Plain words and checked locks

## The problem

Beside LevelDB and TigerBeetle, the code had three weaknesses.

- What its sixty or so mutexes guarded was said only in comments. The read path's latches had annotations, and a comment
  said that the lint checked them. It did not: nothing passed `-Wthread-safety`, and `.clang-tidy` turned the compiler's warnings off.
- Many names were private metaphors (`Premises`, `porch`, `Shelves`, `Errand`). "Upload" and "receipt" each had two meanings.
- Few of the headers' numbered rules were asserted.

## Locks

libstdc++'s mutex has no annotations, so `base/mutex.hpp` wraps it. `MutexLock` derives from `std::unique_lock`, so
condition variables and the simulator's `Link::wait` take it unchanged. The wrappers are inline and add no state. Their cost was not measured.

The client has one mutex for each connection, which `Reader`, `Work` and `Participant` reach through different references.
Clang compares expressions, and would take those for three mutexes. So the engine's annotations name one empty object,
`client_mutex`. The price is that the analysis cannot tell two connections apart.

**The analysis found no race.** Its warnings were of these kinds:

| Warning | What was done |
|---|---|
| A helper or a lambda whose callers hold the lock (nearly all) | `STRAKE_REQUIRES`, which moves the check to the callers |
| Recovery, start-up or shutdown, before or after other threads | It takes the lock now, unless it runs for every page |
| A lock that is a field (`PageIndex::Access`), or a lambda that a template calls | `assume_held()` |
| The only writer reads without the lock | A one-line accessor marked `STRAKE_UNCHECKED`, with its reason |
| A constant inside a guarded object (the cache's capacity) | It is read from the settings |

Two locks are still unchecked: the shared mutex around OpenSSL's clean-up, and the spin locks of `NewestImages`.
Nor does the analysis look inside constructors, destructors or `catch` blocks, or follow a reference to a guarded field.

## Words

A script made the renames, so that they could be replayed over other work. It listed each new name that a file already
used, and the words of all string literals in `src` were compared before and after. They were the same.

- The list caught `reign` becoming `leader`, which was a local variable in the same function. It is `Leadership`.
- The compiler caught `upkeep`, which is also a field of two messages. Only the class became `CachePolicy`.
- Only reading caught `Mandate`, which had two meanings. They are now `PrimaryLease` and `Victory`.

Names on disk stay as they were: `log/lodged-*` and `.reign-*`. Older entries of this journal use the old words.

## Assertions

About twenty checks were added to the store, the core, the runtime and the cluster. Several that looked true were left
out, since a disk or another process could make them false. One is that no two accounts' check-outs overlap, which is read
from a page. Another is that the register names the winner of an election, which is etcd's answer. Rules about pace or
about the order of disk operations have no state to compare, and are left to the simulator.

## A mistake

To save time, the split of `store.cpp` was tested in a unity build. That hid a missing `#include <utility>`, and the
ordinary build was broken until bbf2ed25. Check moved code one file at a time.
