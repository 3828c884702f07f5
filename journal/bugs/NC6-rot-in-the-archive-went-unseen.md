# NC6: rot in the archive went unseen

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With one bit flipped in a sealed file, health was good, and a restore stopped there.

**Cause.** The server checked only the names, headers and sizes of sealed files.

**Fix.** `ArchiveScrub` reads those that the newest backup needs, after each start and then daily. Damage is a problem until a sound copy or a backup ends it.

**Test.** `Archive.NC6*`.

**Cost.** Those reads, on a thread of their own, for at most a twentieth of the time.
