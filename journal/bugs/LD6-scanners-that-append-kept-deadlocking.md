# Updates that scan and append kept deadlocking

**Found by** an independent test of overload, by a model. It is in 0.3.0. KD9 is its milder form.

**How it showed.** After a burst of updates that read an index's newest keys and append one, appends stayed at a fraction of their rate, and plain inserters waited for up to 29 s.

**Cause.** Any two such updates deadlock. A rerun queues only if it lost over an object that it wrote, and these lose over each other's new keys. So all the reruns read the leaf together again.
In the simulator, 150 of them took 9,999 runs. Updates that scan a file and create in it took 11,325.

**Fix.** An update that loses over a leaf or file that it has scanned gives the tree or file as its loss. After two losses it queues there, as others do at an object. The server is unchanged.

**Tests.** `CrowdsOfScanners.*`, which failed without the fix.

KD9's test on real processes, in which no insert may wait 3 s beside 100 such updates, now passes. KD9 also said that imports of over 100,000 keys defeat each other.
Three at once, of 130,000 random keys each, all committed in their first run, in two tries.

**Cost.** Such reruns share one queue for a whole index, even if they scan different parts of it.
