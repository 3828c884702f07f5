# A member with a copy of the archive

RA1, from [entry 123](123-testing-the-archive.md#left-open). A copy has the archive's identity. On the real programs, a standby with a copy mounted at the archive's path showed no problem,
and after it had led and committed, the original had no mark.

## Telling the two apart

| Sign | Outcome |
|---|---|
| The end keeps up with the primary's commits | An idle database shows nothing, and a copy that is refreshed passes |
| The primary writes a new random name each second | A new kind of file, and writes to an idle disk |
| The primary's folder for fencing | A copy made in the same term has it. But it outlasts the primary, so it is used for takeovers |
| The primary's lock on the end | Used. No copy has it, and the manual already asks for working locks |

A lock goes when its holder dies, just when a false "lacks the archive" would sway the election. So a miss counts only between two posts in which the primary says that it writes.

## Nobody knows which is the original

The first idea was that a member with a copy should refuse to write it. But after a cold start the copy's member may lead first, and the others then look like the odd ones.
A move of the archive, member by member, would end with nobody writing. So each primary writes what it has, and each standby whose folder is another reports it and marks it.
A mark is always true: that folder lacks the commit.

Marks from the half-second looks leave a window, in which a power cut would take commits that no mark tells of. So a new primary first has the standbys look for its claim, and
mark the *next* commit if it is missing. One that has seen a predecessor's lock in its folder skips that, so a usual failover waits for nothing new.

At first a primary whose archiver was still opening skipped it too, since its claim might yet appear. Four shaken runs of about 13 failed on that, and none of 16 since. A takeover of a copy is often slow, as it
replaces the newest files, so the exception was the usual case. It has gone.

The same step covers a primary that has no mount at all. That restore used to exit with 23 only on a machine that had served, and now does so on any.

## What it costs

- A member that led without the archive, and committed nothing, leaves a mark. So may a cold start whose archive takes over 0.8 s to open. A restore then exits with 23 until the next commit.
- A mount whose locks do not reach other machines is now a problem on each standby.
- A cold start waits for one look by each standby, and for 0.8 s at most.

If no running member can reach the original, nobody can mark it. The limits say so.

The five tests in `tests/cluster/member_with_a_copy_of_the_archive.py` failed before. No real network file system was tried.

## The hash of transaction ids

`sequence.cpp` had its own SipHash, for the reason in [entry 113](113-ids-that-can-be-checked.md). It now calls OpenSSL's SHA-256. A client needs one id for each attempt at an update.

| For one id | ns | Without the CPU's SHA instructions | |
|---|---|---|---|
| Our own SipHash | 15 | 15 | Removed |
| XXH3 with a seed | | | Not measured. It is not made to hide its key, so one id could give away the next |
| OpenSSL's SipHash, in one call | 480 | 517 | It allocates, and needs the lock that guards OpenSSL's state against a fork or an exit |
| The same, with a context kept | 114 | 106 | Each session would have to free one under that lock |
| SHA-256 on the stack | 82 | 208 | |
| **The same, with eight ids to a digest** | 12 | 69 | Chosen. A server derives a session's key with one digest, in place of three hashes |

These are the best of nine loops on a busy machine. The calls on the stack are those of OpenSSL 1.1, which 3 keeps but deprecates. If they go, the digest can stay and only the call need change.

## Two checks of earlier entries

- Entry 123 said that a restore exits with 0 after a member was forced with no archive, if all members share a machine. It exits with 23 now, as 8915ea72 meant it to, and `member_without_the_archive.py` holds it to that.
- Entry 125's "one wait is new" no longer holds, and says so.
