# VC3, VF1, VR1: a mirror kept what a restore undid

**Found by** three independent tests by a model.

**How it showed.** A mirror lists commits, reads their objects in a view, and stores its position. The view is of the present, so it is ahead of the position.
A restore that ended between the two kept the position and undid what the view had read. `commits` and a resumed watch went on into the new history with no word, and the mirror kept "a mistake" for good.

**Cause.** The search passed from one history to the next in silence. The trail took a position that survives for proof that its holder has seen nothing later.

**Fix.** The server throws `TrailGap` at the end of every history, and `next()` is the new one's beginning. The manual of 0.5.0 already tells a mirror to read everything again
at that error, and the watches of 0.5.0 say `reread`, so no program needs a new library or field. [Journal 250](../250-the-end-of-a-history.md) has the other options.

**Tests.** `WatchesFromPositions.SayRereadInANewHistoryThatKeptTheirPosition` and `.AMirrorGetsAllThatWasKeptAndIsThenStoppedAtTheNewHistory`, and `Python.test_trail_recipes`.

With the fix taken out, 14 of the first 100 seeds with mirrors fail, from 1007, 1012 and 1037 on, and 11 with `--cluster`, from 1097 on. Both kinds of mirror find it.
The first version of that workload found nothing in 200 seeds: it only created objects, so no view was ever ahead of its position.

**Cost.** Mirrors read everything again even after a restore that lost nothing, since the server cannot know that. An exporter that catches no `TrailGap` stops there.
