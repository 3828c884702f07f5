# E28: one turn of the core did quadratic work

**Found by** independent tests of the core and of overload, by models.

**How it showed.** Nobody was answered for 7 to 30 s, and up to 2,000 clients lost sessions and claims. A
crowd that took two locks fell to 2 saves a second.

**Cause.** A certifier looked at all its pages at each answer, and overruled one reader at a time. Escalation
searched its list of steps for each page. The search for a deadlock read the queue once for each waiter.
Watches and claims were erased from vectors. A page named many times was copied each time.

**Fix.** A certifier keeps a list of where it is blocked, and a cursor over its callbacks. The search goes
backwards first, and reads a queue once for each lock. Locks and callbacks are taken in slices. A message that
names a page twice is refused. A waiter that is about to be overruled for another lock goes to the back.

**Test.** `BoundedWork.*`, `BoundedTables.*` and `Crowds.E28*` count steps at ten times the size, or saves in
simulated time, and failed on the old code with the same counters. The seven scripts hold; `--watch` is
refused. No seed has more than a few clients.

**What failed.** With the search fixed, the crowd still collapsed after an outage: the head of the queue was
always about to lose its first lock. A fixed margin of 15 ms cured that in the simulator and not on a busy
machine, so the margin now doubles with each wasted turn. With 8,000 clients on a machine at a load of 100, no
session was lost, but only 17 saves finished in 30 s. The network threads were then the busiest, and the core
was not. At half that load 1,335 finished. Some passes over a commit's pages are linear but not sliced:
dropping 900,000 pages held others for 1.3 s.

**Cost.** A writer overrules readers only once its callbacks are answered.
