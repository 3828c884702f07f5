# 108. Who has an archive

## The problem

Release 0.4.0 decided whether a folder may take an archive over from five kinds of file (`A-replaced-by-B`, `given-up`, `generation`, `descent` and `unserved`),
from clocks, and from whether the folder's history had files there. Two known bugs were left. A discarded restore took the archive after `adopt --current` (OH1),
and so did a discarded folder that 0.3.0 had dissolved (NF3). Both had the higher time.

## The options

| Option | Verdict |
|---|---|
| Keep `A-replaced-by-B`, and ask `judge_copy` only where there is no record | Two rules. It also cannot tell two generations of one history apart |
| One file with the holder's lineage, rewritten at each takeover | It needs room, and a restore must be able to take a full archive over. Two takeovers at once would overwrite each other |
| A file for each generation, in each history's folder | Pruning a history loses it, so each must be written to all the others. Every look lists folders that may have 90,000 files |
| **A file for each generation, beside the histories' folders** | Chosen |

Judging a newcomer needs only the holder's generation, and not its list. So the name is the record, and an empty file will do on a full disk. The list is in the
file's bytes if there is room. It tells a restore which history is later, and which the database went back from. If two takeovers cross, each finds a holder that it
does not list, and both stop.

## Earlier archives

The first plan was to read a history's `generation` as a numbered lineage. That fails twice. The file has the time of the history's first start there, which is
higher than the live folder's own number. And NF3 is exactly a discarded folder with the higher number. So each earlier history stands for a generation of its own,
which only a command that has read the archive lists.

One comparison of clocks is left, in that migration. Release 0.3.0 recorded no takeover, so nothing else can bar a folder that it replaced. It is not used once the archive has a tenure.

## What it costs an operator

- Of two restores, the first needs `adopt --current` once the second has had the archive. In 0.4.0 a restore that had never been served always won.
- The same holds for a restore that an earlier release made and never served, unless the archive's live history is its ancestor.
- A replaced cluster cannot take its archive back with `adopt --current`, since one member cannot change the generation that three share. It needs `cluster force`.
  Deleting the other's tenure was considered, but would let the discarded folder in again.

`adopt --current` lists the archive's tenures only after the archive has refused the folder. Otherwise the routine adoption of a moved folder would give up a later history unasked.

## What a restore says

A restore now exits with 23 if a later history has commits, unless the database went back from that one (QA6). Which is later comes from the backup's lineage.
A later history with no commits of its own still gives 0 and no warning.

The plan had a second mark on the machine for an archive that hangs (KA6). The anchor already has the last durable commit, so no file was added.
It is written after a commit is confirmed, so it can miss the last 0.05 s. Waiting for it would put it on a commit's path.

The mark's `feared` stays. A command that changes the accounts still writes it, as does a mark that found no room, and the marks of 0.4.0 have it.

## Checked against the releases

With 0.4.0, 0.3.0 and 0.2.0 in turn, a database was served with an archive, restored and served again. This build then refused the earlier folder and served the later for
0.4.0 and 0.3.0. An archive of 0.2.0 does not show which histories are one database's, so whichever folder is served first keeps it, and the other needs `adopt --current`.
