# A log that keeps its end

**Problem.** Recovery could not tell damage at the log's end from a write that a power cut had torn.

- Commit, kill the server, and flip one bit of that group: the server started without the commit, and its outcome turned to aborted.
- After a clean stop, zero the last two blocks, or put back an earlier copy of a segment: up to 20 of 21 commits went the same way.
  The empty group that capped the log lay in the log, and was lost with it.
- Accounts were in a file beside the log, so a restore brought back a revoked one.

The simulator had missed the first two because its disk only ever damaged unforced blocks. It now rots a sector of the last group at
restarts, and shortens a copy of the log. With mending taken out, 7 of 100 seeds fail; without the recorded end, 2.

## Surviving damage to the last group

| Option | Cost | Verdict |
|---|---|---|
| Force a second record before acknowledging | Two forces for each commit | Not built |
| A parity block of 4,096 bytes | 17% more log, computed from the group sizes of `yard`. Twice the log for a small commit | Not built. It would also cover a whole sector of a 4K drive |
| **A parity sector of 512 bytes, and a second header** | 5.9% more log, on 5,384 groups of 26 KB on average | Chosen |

We expected 2.3% from 596 bytes a group. Presumably many groups lie just under a whole number of blocks.

| Records | Sealing a group in format 1 | In format 2 | A repair that fails |
|---|---|---|---|
| 200 bytes | 0.04 µs | 0.12 | 0.1 |
| 32 KB | 0.5 | 3.4 | 18 |
| 4 MiB | 65 | 437 | 2,493 |

Parity says how a sector changed, but not which. Trying each against one checksum of the whole group is quadratic, and every torn tail
would pay it. A checksum for each sector would take more bytes. So the checksum is a sum over blocks, and each try hashes one block.

A mended group is not written back. A power cut during that write may leave the whole block in any state, which is more than parity
mends. Every reader mends for itself, and recovery keeps the mended bytes for snapshots that read redo from the log.

A surprise: in a small group the parity is a plain copy of the records. A test that searched for its text flipped a bit of the parity.

## Noticing a shorter log

`state/log-end` holds the durable point, with its chain value. It replaces the empty group. It is not in the root, which a checkpoint
writes, nor written by the log's thread, since `state` may be on a slower disk. Its two copies are written in turn, one force each time.

**What is left.** Damage to more than one sector, to commits of the last second before a crash, with no later group whole.

## Accounts

The commands must work on a stopped server, so they still change the file, and the server logs what it finds there.

| Option | Why not |
|---|---|
| Log each change, and replay those after the backup | An archive that ends before a backup undoes a revocation that only the backup has |
| Number the file's revisions, and let the highest win | A revocation made on an old copy of the file is silently overruled |
| **Keep revoked salts for ever, and merge** | Chosen. No order of copies can bring an account back |

A restore reads the archive to its end for accounts, whatever `--until` says: the likeliest reason to go back is damage by the
account that has since been revoked. The whole list is logged each time, at about 100 bytes an account.

## Migration

Format 1's files are all valid in format 2, and a group's header tells its format by its size. So migrating is one new file and a new
root. The old repair of the root would not do: it wrote the first copy first, even when that was the only good one.
