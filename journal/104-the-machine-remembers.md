# 104. The machine remembers what it served

## The problem

0.4.0 served a rolled-back volume, the folder from before a restore, and the original of a moved folder, all in good health. A cluster on three
old volumes served unaided, and the status asked for a `vouch` that discarded a commit. Entry 97 called several of these unknowable, since an old folder is
byte for byte a rightful one. That holds only for a server that looks at one volume.

## The decision

Each server and member keeps an *anchor* on the machine's own disk: the `Evidence` of what it last served, for one database and address. Only `judge_copy`
reads it. Each command that makes a folder the database's home draws a random generation, and lists what the folder, backup, archive and anchors know of.

| Question | Options | Chosen, and why |
|---|---|---|
| What it holds | A count that rises each second in the folder and the anchor, as a first sketch had. The durable position | The position. The count forced two files a second even when idle, and made a copy that ran but never served outrank its original |
| Which database | The TLS key. The origin | The origin. A rekey changes the key, so a snapshot from before it would have brought the old keys back unseen |
| Which address | None. The exact one. The port | Host and port, where a single server on every interface overlaps all hosts. With none, members on one machine judge each other. With the port alone, so do members that share a home folder |
| When it is written | A poll. At each commit. Woken by the indexer | Woken, and then resting 50 ms. A poll misses the one commit just before a kill, and wakes an idle server. A commit pays one atomic exchange for its group, after it has been published |
| How | A new file and a rename. In place, in two blocks | In place, which works on a full disk. It is forced at most once a second |
| What a member records | Its log's end. What is visible | What is visible, which is durable and so never cut. Its log's end may be cut by the next primary, and would then be ahead of the folder |
| When a member is judged | Before its store opens, from a second replay of the log. When it opens | When it opens, so a start reads the log once |
| A refusal | Marks the folder. Does not | Does not. The anchor stays, so the refusal repeats, and there is one state less |
| An anchor that cannot be written | A problem. A note | A note, or a container with a read-only root would be unhealthy for good |

A member whose disk went back with no commit in between is doubted if a term began meanwhile, and not otherwise. Its disk then has all that it served.

`adopt --current` draws a generation, which is what refuses the original of a move. It cannot excuse a commit that the anchor has seen in the same
history, so the refusal says which of the two adoptions will do. On a full disk it keeps the old generation if nothing objects to that.

The cost to commits was not measured, since the machine was too busy to show so little. Under load the anchor takes at most 20 writes of one block and one flush a second.

## Wrong guesses

- A missing store first counted as an old disk for good. But a member's volumes may be mounted late, and that must need nobody. It is now a doubt that ends when the store opens and passes.
- The anchor was first written before the listener was ready, so a start that failed at its port for metrics counted as a run.
- A restarted member knows less of what is durable than it did. Its anchor would have gone back, so a position that falls short is not written.
- An anchor of another history seemed enough to call a restore short. But a restore's own import makes commits, so every second try would have exited with 23. The anchor also has its history's first position.
- `adopt --current` was how many tests made a copy pass for a snapshot. They now put the lineage back.
- Tests that put an old folder back went on passing, but because of the anchor. A trace of each objection found them, and they now run without anchors, so that they still test the archive, clients and members.

## What is left

A whole machine that goes back while no archive, member or running client knows better. A snapshot served at another address. Commits of the last 50 ms before a
kill, or the last second before a power cut, if the snapshot lacks nothing else. All are in the manual's limits.
