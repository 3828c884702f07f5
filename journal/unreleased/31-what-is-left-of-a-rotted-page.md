# What is left of a rotted page

## The problem

A commit reads no page. So a client with a cached copy could write to a page whose stored image had
rotted, and be acknowledged. The cleaner then folded image and redo into a blank. Nobody could read
the write, every backup failed, and a restart forgot the damage. The only cure was a whole restore.

## What the page becomes

| Option | For | Against |
|---|---|---|
| Read the image before each commit | No write meets unknown damage | A disk read in every cold commit, and the image can still rot before the fold |
| Keep the redo of a damaged page unfolded | Nothing is dropped | It pins the log, or needs a second log |
| Answer fetches with parts of pages | The shape that partial pages will have | Changes the protocol, the cache and the lock rules at once |
| **A remnant in the page's place** | Stored, compacted, checkpointed and sent as any image | A patch to a lost object is dropped |

Only the last was built. A remnant lists what has been put or erased since, and the commit through
which the rest is lost. Whatever treats a page as a whole throws, so code that knows nothing of
remnants cannot take one for a page with few objects. `find` pays only on a miss.

That commit makes one entry point enough: `Store::repair` takes any good copy that is at least so
new, from a backup, an archive or a peer, and lays the remnant over it. The version does not change,
so clients never cache a remnant. Giving up does change what is there, so it is a commit first.

The client used to send a small change to an object as a patch, which made a user's whole write
depend on the old image. It now does that only for chunks and tree nodes. This costs at most 2 KB of
log for an object; the benchmarks' edits have wholly new payloads, so they do not show it.

## The scrub

It goes by page number. Reading slab by slab would be sequential, but a slab does not say which
images it should hold, and the table from pages to places has no inverse. So it is paced in reads.
It starts at a place that the clock picks, where a stored cursor would have needed its own writes.
Known damage is one spare bit in the page's row of the checkpoint.

An unreadable sector must not stop the server, or the scrub would stop it at every start. It marks
the page, and the next pass clears the mark if the disk answers.

## Two faults found beside it

**The store guessed which states its owner had passed**: one was passed if a later one had been
dropped. Two groups indexed in one call drop a state that the core never saw. The core now says so
itself. The simulator had at most 3 ms between store and core, and cleaners that rested 20 ms or more.
With lags of up to a second its history checker still found no lost update in 3,400 seeds, since that
needs a stale reader in the same moment. Checking the cause does better: with the guess put back, "the
visible state never expires" broke within 55 seeds in each of four runs.

**A cleaner that found every job taken concluded that nothing was out of room**, and cleared the
flags of the one that was. A job now remembers how it last ended.
