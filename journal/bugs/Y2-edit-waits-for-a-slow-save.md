# Y2: an edit of 300 KB waited for the whole of another's large save

**Found by** an independent test of the fixes for memory, by a model. U4's fix caused it.

**How it showed.** With `--memory 256MiB`, it waited 7 s for a save of 95 MB over a link of 100 Mbit/s.

**Cause.** Any commit of more than one part had to take its turn, though holding so small a one saves almost nothing.

**Fix.** A commit is not held until it has taken 1 MiB. A first version allowed a 128th of the memory, which a hundred savers would have filled.

**Test.** `RoomyUploadTurns.Y2AnEditOfTwoPartsIsNotHeld` fails without the fix. In the first script the slowest edit now
takes 1.1 s.

**Cost.** Each commit that waits for its turn holds that much more.
