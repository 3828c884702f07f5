# A revision's view read freed memory after a restart

**Found by** two independent tests by a model, as VC1 and VB1. It is in 0.5.0.

**How it showed.** After one restart or switchover, a view of a revision gave another object's bytes, or the program crashed.

**Cause.** `Reader` keeps a pointer to the page that it read last, in the view's hash table. Attaching a transaction to a session also sized that table for the
connection's usual transaction, and a view that rejoins is attached again. `reserve` moved every entry.

**Fix.** The table is sized once, when the transaction begins. Attaching touches no page. Nothing else that a view keeps points into a session.

**Test.** `ReadingOn.AViewKeepsThePageThatItReadLastThroughARestart`, which crashed without the fix. At first it passed by luck, since nobody had reused the memory. It now has freed memory overwritten.

**Why the simulator missed it.** Its views of revisions were short. One seed in five now has a *surveyor*, which keeps them through faults. With the resizing put back,
35 of the first 200 such seeds crash, among them 2004, 2064 and 2069. So do 2034 and 2044 with `--cluster`.

**Cost.** None.
