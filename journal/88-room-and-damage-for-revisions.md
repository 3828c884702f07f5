# Room and damage for revisions

[Revisions](80-revisions-on-chains.md) worked on sound, roomy disks. This entry is about the others.

## Room

**Problem.** A commit that adds no bytes still needs a whole new page, if a revision keeps the old one. By reading, three cases took that room without reserving it:
a standby's groups, commits admitted while a revision was logged but not indexed, and a large commit that a revision overtook between its parts.

| Option | |
|---|---|
| Commits wait while a revision is in flight, and it waits for large ones | Not built. Every editor would wait a force, and a bulk load could starve the revision |
| Count kept bytes in each group's growth | Not built. The primary sums growth twice, at admission and at sealing, and kept bytes differ between those moments. Its credit with the standbys would drift |
| **Promise room page by page wherever redo enters a log** | Built. A revision in flight counts as seeing every page, and pays for the commits that it overtakes. The primary holds all its open promises against a standby's room. A standby renews its promises at each epoch, since one follows every cut |

It is still an estimate. A page that is changed just before and just after a revision, all three within one force, is promised once.
The rest is counted when it is indexed.

## Damage

**Problem.** One rotten old page failed every backup until its revision was dropped, and nothing else told of it. An independent test, by a model, then lost a revision in a cluster:
nothing read old pages, so two replacements copied one member's rot to all three.

| Option for backups | |
|---|---|
| Fail, as for a current page | What there was. A frozen design's rot left today's work with no backup |
| Save the revision with a hole | Not built. A restore goes by redo, which cannot say "lost". An empty page would be a wrong answer |
| **Leave the revision out, and say so** | Built. The manifest names it, so `verify` and `restore` say so too. The exit code is 0, and `/health` carries the alarm |

A kept image that has failed lists its own place, which checkpoints already stored. So the list of them survives a restart with no new record.
The scrub adds to it, and the cleaner and the other members mend from it. A mend counts in `Damage::mends()`, or compaction could put a remnant over the mended image.
`strake lost` goes back from the present, and so reads each kept image once.

The same independent tests found five more bugs, each now with a test that fails without its fix:

| Bug | Cause |
|---|---|
| A restore brought a dropped revision back, and it hid a later one of its name | A backup that lost its view kept the list that earlier views had made |
| `verify` passed a damaged revision | It did not read a base that unfolded redo had replaced whole |
| `verify` failed for a dropped one | A merge had lost its sweep |
| `revert` gave a second name to a file that `strake lost` had renamed. Dropping either erased both | It took a free name to mean a dropped file |
| `/health` stayed bad until a restart once a comparison had met damage | Its `Corrupt` passed for damage that the store does not track, which is never cleared |

## Figures

Single runs from Python with `-O3`, on four cores of a busy machine, with the database in `/dev/shm`. Round trips are exact, and times are rough.

| Revert of a dropped file | s | Round trips | Received |
|---|---|---|---|
| One object | 0.002 | 9 | |
| 800,000 of 200 bytes: refused, before (on a disk) | 1.04 | 62 | 135 MiB |
| The same, now that a comparison gives the bytes that differ | 0.065 | 24 | 7 MiB |
| The same, in parts | 1.8 | 298 | 217 MiB |
| 3,000 of 100 KB | 3.6 | 9,118 | 361 MiB |
| The same, in parts | 1.4 | 374 | 287 MiB |

So the [40 s](81-revert-as-a-write.md) were mostly load. But each large object past 128 MiB does take five round trips, which would be minutes from far away.
Sending several uploads in one commit would cure that, and was not built: reverting in parts already does.

| Comparison with the present, among 2 million objects of 1,900 bytes (median of five, ms) | All | One file of 100 |
|---|---|---|
| 1 change | 3.8 | 0.24 |
| 1,001 | 8.0 | 0.46 |
| 100,944 | 572 | 9.2 |

That is about 1 ms for each GB of the database, and 5 µs for each change. What revisions cost `yard` is still not measured.
