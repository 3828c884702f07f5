# KA13 and NA2: a copy took over damage

**Found by** a reading of [an earlier fix](copies-spread-rot.md) (KA13), and by an independent test of the core and the cluster, by a model (NA2, NA7).

**How it showed.** A source waited 3 s for its pages to be mended, and then sent them as they were, even over the receiver's sound ones.
A block that failed to read after the check came as zeros, and a page file that had been removed came as nothing. Nobody was told (NA2).
A source with a rotten journal failed every copy for ever (NA7).

**Cause.** Only the source checked, and it took silence for "nobody has it".

**Fix.** The copy waits until no page is damaged. The receiver then reads and mends all that it got, and `can_lose_one` is false until it has.
A source that finds its journal damaged writes a new one from memory.

Refusing outright would deadlock: only a cluster that serves can give a page up, and it may need this copy to serve. So with no third member in sync the
copy goes ahead, if its receiver has no store or has said that it lacks each damaged page.

**Tests.** `WholeCopy.*`, `Cluster.growth.a_joiner_waits_until_a_lost_page_is_given_up` and `Cluster.hidden_files.*sends_no_copy`.
`UnnoticedRot.IsRepairedFromTheStore*` relied on a second page being copied damaged. It now withholds only the page that it is about.

**Cost.** A page that is lost on every member keeps a new one out until `strake lost --erase`. A receiver reads its store once. Neither was timed.
Damaged receipts that nobody has are still copied: they hold no object, and no command gives them up.

**KD13** asked whether a copy ends under faults. `WholeCopy.KD13*` restarts its sender three times and loses pieces, and it does.
It still begins again with each new sender, since members fold their pages apart. The test's first form lost every seventh piece sent, which can be the same piece for ever. It now loses one in seven at random.

**Caused by this fix,** and found by a model's independent test of it: a page that only a revision had lost kept every joiner out (NE3), and `cluster start` gave up
while a receiver read its copy (NE12). The first now holds up only a receiver that may have that page (`Cluster.growth.a_joiner_does_not_wait*`). For the second the
status says that the member is busy (`WholeCopy.NA2*`).
