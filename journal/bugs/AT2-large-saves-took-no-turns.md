# AT2 and AS1: with much memory, large saves that came together refused each other

**Found by** independent tests of the clients and of the core, by models, each on its own.

**How it showed.** With the default `--memory`, 40 clients each saved 100 MiB at once. None committed for 47 s, and 33 got
`Unavailable`. With 2 GiB, 24 of 24 were saved at their first run. `1af5ea3` failed in the same way.

**Cause.** Large commits took turns once they filled an eighth of the memory, but were refused at a fixed 512 MiB. From 4 GiB
the refusal always came first. [AP2](AP2-large-saves-abort-each-other.md)'s fix had only changed who lost; its script was taken to
hold although the saves needed up to four runs.

**Fix.** Commits are refused at a quarter of the memory, and at 512 MiB at least. So turns always begin first. A turn
goes to one commit for each 2 GiB.

**Wrong guess.** Beginning turns at 224 MiB passed AP2's script. But turns are taken one at a time, so saves on links of
100 Mbit/s then queued until they timed out, where five had fitted side by side: 5 of 24 were saved.

**Test.** `DefaultUploadTurns.AT2*` fails without the fix. With 24 clients on links of 100 Mbit/s, each is saved at its first run.

**Cost.** Commits on their way may take more of the memory, from the cache. Past an eighth of it they arrive in turns,
and those that wait for longer than their timeout get `Unavailable`.
