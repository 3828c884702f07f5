# AT2 and AS1: with much memory, large saves that came together refused each other

**Found by** independent tests of the clients and of the core, by models, each on its own.

**How it showed.** With the default `--memory`, 40 clients each saved 100 MiB at once. None committed for 47 s, and 33 got
`Unavailable`. With 2 GiB, 24 of 24 were saved at their first run. `1af5ea3` failed in the same way.

**Cause.** Large commits took turns once they filled an eighth of the memory, but were refused at a fixed 512 MiB. From 4 GiB
the refusal always came first. [AP2](AP2-large-saves-abort-each-other.md)'s fix had only changed who lost; its script was taken to
hold although the saves needed up to four runs.

**Fix.** Turns begin at 224 MiB at the latest, which leaves room for the largest commit and for parts sent ahead.

**Test.** `DefaultUploadTurns.AT2*` fails without the fix. AP2's script holds, with each save at its first run.

**Cost.** Past 224 MiB large commits arrive one at a time, so one can wait where it did not.
