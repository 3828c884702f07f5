# An independent test of one server

Before 0.3.0, a model that had written none of Strake listed what the requirements and the manual promise of a single server,
recorded what clients sent and got back under faults, and checked the record with a checker of its own. Revisions,
`revert`, the new restore, `verify` and the scrub had had no such test. Its scripts are not in this repository.

## The promises

| Promise | Checked by |
|---|---|
| P1: what was acknowledged survives | The record. Each phase ends with a power cut that drops every unforced write, and then all is read |
| P2, P6: strictly serializable, and never stale | Commits are replayed in the server's order, which must agree with the clock. Each view must fit one state within its call |
| P3: an attempt that fails also reads one state | The same, for every attempt |
| P4: a cut-off client loses its work, and its locks within 10 s | The record, and a case (8.1 s) |
| P5: verdicts are definite, and never change | Every id is asked about, and 1,500 again after the power cut. Nothing that was refused may have committed |
| Scans, indexes, names, large objects, savepoints, `add`; no id is used twice | Each call's answer, against dictionaries |
| Long and shared views keep one state | The record |
| A watch tells of each commit in order, with its author, or says `reread` | The record |
| Claims and check-outs keep others out; check-outs outlast restarts | The record, and cases |
| A revision is the present when made, never changes, and lasts until dropped | The record: reads, listings and drops |
| `changes`, `changed_keys` and `revert` are exact | The record, with reverts after the transaction's own writes, rolled back, in parts and of dropped files |
| Revisions' limits, roles, full disk and damage | Cases |
| A backup is one state; with a healthy archive it restores every acknowledged commit | Restores alone, to the end and to a commit, each compared whole with all revisions. The archive's end is read after power cuts |
| An unfinished restore is not served, and can be repeated | Restores under kills, power cuts, failed calls and full disks |
| `verify` changes nothing, and what it passes can be used | One damaged place in a copy of a backup, archive or database, which is then restored or served |
| The scrub finds rot within its period, and mends from memory | Cases (three pages in 83 s of a lap of 86) |
| A dump is one state, and loads the same or not at all | The record, and 80 damaged dumps |
| Added and revoked accounts stay so | Changes just before kills and power cuts, tried after them and after restores |
| Bad input gets its exit code, and names stay text | Cases |

## What ran

- **The recorded load.** Six processes make random calls through Python and C, with caches from 64 KiB and a server
  memory from 16 MiB. The database and the archive are on two FUSE disks that drop, keep or garble unforced writes.
  The faults are kills, stops and pauses of the server; power cuts of either disk or both; failed writes; either disk
  full; bad sectors that pass; cut and reset links; and killed and paused clients. A second phase does the same to a
  database restored from the first.
- **Planted errors.** The checker must catch 17 changes to a sound record, such as a lost commit, a stale view, a
  difference left out and a restore of the wrong commit.
- **A user with the manual** freezes a CAD model of 38,898 entities, edits and compares it, drops a block and puts it
  back with the commands, while the server is killed about twice a second.
- **26 cases** of single promises. One runs the C++ examples of the page on revisions under kills.
- **Four earlier loads** with their own checkers: isolation, the C++ library, the store, and `put` and `get`.

All of it ran three times on the first release candidate, c702c609, and **not on any later commit**.

| On c702c609 | |
|---|---|
| Commits; other attempts; views; views of revisions | 22,557; 10,563; 13,663; 12,860 |
| Revisions; comparisons; reverts | 457; 19,294; 490 |
| Faults; verdicts asked | 71; 40,860 |
| Databases compared whole, restored or live; their revisions | 65; 369 |
| Planted errors caught | 34 of 34, in two runs |

No commit was lost and no read was wrong, but none of the three runs passed whole:

- One backup lacked a revision. It ran while sectors were bad, when the manual lets it leave one out with a warning. The
  warning was not recorded.
- One Python process died without a message, at a step that connects. That fits the race in connecting that 9ff28e8a
  no longer has, but no stack was taken.
- With another file's bytes in `address`, `verify` passed a database that `serve` refused as an old disk. This is open,
  and has no test in `tests/known`.
- One case lost its port to another process.

## Findings

All five were found in 1c951ef9, and their scripts pass on c702c609.

| What a user saw | Found by |
|---|---|
| A backup that lost its view and carried on kept a revision that had been dropped meanwhile. If the name had been given again, the restored database had two, and read the withdrawn one | The record |
| `verify` passed a database in which a revision gave `Corrupt`, if unfolded redo replaced that page | Random damage |
| `verify` still failed after the damaged revision had been dropped | A case |
| `revert` gave a second name to a file that `strake lost --erase` had renamed. Its dump did not load, and dropping either name erased the objects | A case, written after reading `revert.cpp` |
| Once a comparison met a damaged page, the status reported it until a restart, though it had been mended | The recorded load's last look at the status |

Four of the five are where revisions meet damage.

## Wrong guesses

- An `add` to a missing object that returned no error looked like a wrong answer. The guide lets the commit throw
  instead, and one that is rolled back never does.
- An update that wrote nothing did not fit its commit number. It had been overruled and read on as a view, so it is now
  checked as one.
- The earlier library checker reported an id used twice, in 2 of 9 runs. In the one record that was kept, the creation
  had been rolled back, and another client had given that id to `create_at`. The checker now passes over such creations.
- The earlier isolation checker took an inner update's `Misuse` for a fault. It is now allowed for inner updates only.
- The stuck problem looked like a hung cleaner. Stacks showed it idle: the status had a second list of damage.
- At first the load's full disk refused no commit, and it wrote too little for checkpoints. Abandoned uploads now bring on both.

## Not checked

Speed and the bounds on waits, but for the lease; the server's limits; a real disk's power cut; databases over a few
hundred MB; upgrades; `rekey`; hostile clients; and damage to the log together with a crash.
