# A checkpoint lost the owners of pages

**Found by** an independent test by a model.

**How it showed.** After a clean restart, a limited account got `Denied` for large objects that it had written. Backups copied the loss.

**Cause.** A checkpoint listed the extents, wrote its rows, and only then listed the owners. An extent that was handed out in between had its owners in the journal
before the extent itself, and loading dropped them. The next checkpoint took them for saved, and let their log go.

**Fix.** One function writes both, and chooses the owners first. It also writes them 256 extents at a time, where all had been copied into memory.

Databases that have met it are mended in two ways ([260](../260-mending-lost-owners.md)):

- Until its next whole checkpoint, the journal still has the owners. Loading keeps them until their extent comes.
- After that, or in a restored backup, `strake ls --survey` finds them. It could not before if the page was an upload's record. The `Denied` names the command.

**Tests.** `CheckpointedOwners.*` hands out an extent at each step of a checkpoint, and loads a journal in the order that 0.5.0 wrote. Both failed before.
`LostOwners.ASurveyMendsAnObjectWhoseUploadsRecordLostItsOwner` fails with the program of 0.5.0.

The seeds now check the owners whenever a server begins to serve. That alone found nothing in 4,500 seeds, since their clients seldom fill an extent of chunks. So from seed 1000, one in 32 has a client that takes
an extent with each commit, and slow journals. With the fix taken out, 100 of the first 200 of those fail, from 1133, 1165, 1197, 1261 and 1325 on. With it, none of 500 does.

**Cost.** None in speed or format.
