# Giving up retention cheaply

**Problem.** At the start of `spatial`, every client retains its crew's area and the top of the tree. The second and third seconds had 48,000 callbacks.
After a dozen, a client [gave up](42-notices-with-their-redo.md) all that it retained, by evicting each page and asking for it again.

**Decision.** One flag gives up every retained lock, and the copies stay tracked. A reply that crosses it retains nothing (N8). Since that is cheap, a client does it as soon as its account goes into debt,
which for a new one is at its fifth callback.

Those two seconds then had 2,400 callbacks, and the first second 1,305 edits against 757. These are single runs of two builds that differ in [entry 69](69-reads-that-are-expected.md) too.

**A wrong guess.** We took callbacks for the cost of the start, but the first five seconds still do only 13,000 of 20,000 edits, against 10,300 before.
What is left was not taken apart. Each client's first edits ask for serials, which takes a force while they hold the root. Each account of redo opens only after two misses. And the heap's thread took 0.7 of a core to clear new memory.
