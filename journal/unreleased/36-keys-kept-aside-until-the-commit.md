# Keys kept aside until the commit

**Problem.** Two faults had one cause: an update changed a tree as it went.

- A bulk load had to split the leaves that it filled, under a lock on each whole leaf, and so lost to
  anyone who bound another key there. 40,000 keys beside ten editors took 18 runs and then failed.
- A scan saw the update's changes in the leaves that it had yet to load, and not in the present one.
  Scans of files did the same by page: copying 5,000 objects made 8,320 copies.

The simulator missed both. Its updates bind a few keys, and change nothing while they scan.

## Loading keys

| Option | Result |
|---|---|
| Split in the loading transaction | What we had |
| Never split a shared leaf; let it spill | Not built: a page holds 4 MiB, which three such loads pass, and each key costs a round trip |
| Attach a private run of leaves, and merge it later | Not built: it changes the format, and every lookup must search the runs |
| Keep the keys aside, split in yielding transactions before the commit, then insert | Chosen |

The early split needs the leaf's header, so the load must not have locked it. `bind` therefore looks
through a view, and the commit confirms each absence under locks. The price has two parts:

- Two updates that bind one key both return from `bind`, and one loses at its commit. A `bind` that
  returns is thus a write, and not a read that fits the transaction's state. Lookups still are.
- A lone `bind` on a leaf that others write takes a round trip more: one to look, one to lock.

The first version kept one view for all of an update's binds. A key bound by another after that view
began then gave `Conflict` where it used to give `AlreadyExists`. The first 16 binds now look afresh.

Measured from Python, on one machine that was busy with builds, so times vary twofold:

| | Before (`1af5ea3`) | After (`6c1ec29`) |
|---|---|---|
| 40,000 keys beside ten editors | 18 runs, 33 s, `Conflict` | 1 run, 0.5 s |
| 12 loads of 40,000 keys, one at a time | 12 runs, 12.2 s | 12 runs, 7.4 s |
| The same, four at a time | 92 runs, 37.9 s, one `Conflict` | 12 runs, 3.2 s |

**What it still does badly.** A load that looks each key up before binding it holds the header from
its first lookup, and so splits by itself as before: 12 runs and 16 s beside ten editors. The cure is
to give up those headers once the function has returned, and confirm the absences as for `bind`. That
needs a way to withdraw a read, which the protocol lacks.

## Scans

A scan visits what existed when it began and still does when it is reached, as it is then. Copying
the transaction's changes at the start of each scan would make a load with many short scans
quadratic. So a change tells the open scans what it replaces: by page for a file, and by key for a
tree. `ScansInUpdates` compares both with a model, through savepoints and revivals.

## Python's ids

A plain number given to `scan` may be a file or an index, since the two are numbered apart. Marking
an index's number with a high bit would survive JSON, but would no longer equal the number in C++, in
dumps, or in what programs have stored. So `scan` looks the number up, and refuses one that is both.
