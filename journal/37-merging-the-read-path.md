# Merging the read path

**The problem.** Where engineers share pages or follow references, a transaction took 6 to 7 round trips and 60 to 180 KB. 02f84ef had the cure:
notices by object, parts of pages, references followed at the server, batched keys, and fetches that skip the core. Its own reasons are in
[unreleased](unreleased/README.md) 40, 50 to 53 and 62 to 64. But it had left the line at 1af5ea3, before nearly all the fixes in [bugs](bugs).

| Way | Why not |
|---|---|
| Port one capability at a time | 02f84ef is one commit, with its capabilities interleaved in 9,229 new lines of `engine` and `core` |
| Merge everything | 311 files conflict, many of them over rival designs |
| Start from 02f84ef | It redoes 18,460 lines of fixes, and the reading of format 3 |
| **Keep the store, the link and the locks. Take the reading** | Chosen. It avoids 282 of 673 conflicts |

Where behaviour differed, the release's won, and its tests kept their assertions or got successors. The cluster, adds, check-outs, revisions, the cache on disk and
compression were left out. No stored format changed.

## The client

No file was resolved from conflict markers. Each began as the side that had changed it more, and the other side's changes were written into it:
02f84ef's reader, session and cache, and the release's client, claims, commit and write set. New files give no conflict, so these had to be found by reading:

| Fix | In the new code |
|---|---|
| AB2 | Claims see all four lists of a reply, as it came. With only the named pages, a refresh, a guess and a hint each let a save overwrite an undo |
| Q4 | A withheld page is asked for again with the same objects, so a part stays a part |
| E29 | The bases of one fetch have at most 65,536 ranges of serials, and a refresh 1,024. A part's base is new, and could have passed the size of a frame |
| W5, H4 | A remnant is all of its page, is never cached, and never completes another part |
| E32 | A chunk that its stub covers is read from any tracked copy, and takes no lock |
| E39 | Two cached reads never lock the ids between them. 02f84ef still did |
| C1 | A notice of a whole page spares reads that the server has locked. Reading missed this one: six tests of trees showed it, once notices with many ranges were made to name their page |

**Not taken.** 02f84ef's updates read and wrote without the client's mutex, by marking bits that whoever sent the next message collected. Collecting
allocates, in places that may not fail (E10), and a lost mark is an unlocked read. It also joined neighbours into one range (E39). It was not
measured here, so it is the first thing to try if an update's CPU matters. Its arena for writes and its keys that wait for the commit were left too.

**Found on the way.**

- A chunk that came with its stub, or was fetched whole, never counted as used, so it was never retained. That was not why the test that led there failed:
  a refusal to retain a page doubled the uses needed, for ever. It now lapses after 10 s.
- [A scan skipped objects](bugs/scan-skipped-after-a-lack-of-memory.md) if it was stepped again after `bad_alloc`.
- [CB3](bugs/CB3-create-at-asked-for-each-id.md).
- [Parts took the square of a page](bugs/parts-took-the-square-of-a-page.md) in memory. That was fixed after the table below, whose round trips it moved by 3 at most.
- Keeping a busy page's untracked reply as the base of its next fetch was tried, and gave stale reads in 6 of 500 seeds. d392040 took it out. Nothing may untrack a copy while a message's parts are being merged (N8).

### Guessing against whole pages

[CB5](bugs/CB5-guesses-cost-round-trips.md) was worse than reported. These are the round trips of a cold client that reads all that one root leads to in the Duplex Apartment,
unaided / with `Follow()`, one run each. "All" is 2.9 MB, and "shapes" 1.7 MB. The first column counts messages, since that client had no count of round trips.

| Root, layout, order | Whole pages | 02f84ef's | Step 1 | Step 2 | Step 3 |
|---|---|---|---|---|---|
| All, as in the file, breadth first | 61 | 184 / 209 | 67 / 70 | 24 / 8 | 11 / 8 |
| All, as in the file, depth first | 66 | 136 / 164 | 67 / 70 | 67 / 19 | 46 / 16 |
| Shapes, as in the file, breadth first | 67 | 111 / 69 | 64 / 54 | 8 / 8 | 8 / 5 |
| Shapes, as in the file, depth first | 66 | 138 / 56 | 62 / 54 | 14 / 5 | 14 / 5 |
| All, shuffled, breadth first | 69 | 457 / 460 | 69 / 72 | 17 / 8 | 11 / 8 |
| All, shuffled, depth first | 69 | 458 / 460 | 69 / 72 | 68 / 47 | 40 / 31 |
| Shapes, shuffled, breadth first | 69 | 458 / 452 | 69 / 68 | 8 / 5 | 8 / 5 |
| The worst element, shuffled, with a hint of 64 KiB | 66 | 407 | 67 | 2 | 2 |

1. Reading ahead takes the pages of which only a part has come. That alone brings it back to about whole pages.
2. The walk that finds a miss's siblings is kept from miss to miss, and goes on from a hint that has spent its budget. It had begun afresh each time, within 512 KiB.
3. The walk may cover all that the transaction has been sent, and a fetch that reads 64 KiB ahead guesses without credit. A trace had shown that a large root was passed over, and that
   a depth-first reader runs out of credit before it uses what it was sent.

Bytes were at most 7% above those of whole pages. `Counts.OfRoam` and `OfShare` gave the same figures with and without the three steps.

Not built: a shadow of the whole-page reader, whose batch is fetched at the first miss that it would not have had. That would prove the bound, at the price of noting each page's first use.
Depth-first reading of a very wide root is still the weak case, since siblings come breadth first. A budget that covers the block takes 2 round trips in every case.

### A cold client 30 ms away

From `strake-bench paths distant cad`, one run.

| | Round trips | Target |
|---|---|---|
| A chain of 60 links, unaided and with a hint | 1 and 1 | 6 and 2 |
| An element of the CAD model by its key, unaided: mean, worst | 2.1, 5 | 6 |
| The same with a hint | 2, 2 | 2 |
| 200 lookups | 1 | 4 |
| 200 binds, with the commit | 4 | 4 |
| A second scan of an unchanged file | 0.16% of its bytes | 5% |

## The core

The locks, admission, pools, upload turns and accounts stayed. 02f84ef's mailbox calls, notifier, publisher, occupancy, turns, commit times and watches were put into them.
Left out are its patience of up to 8 s for slow updates, which breaks the promise of 0.9 s, and its unlisted read locks: the whole lock table was 0.9% of the server's samples in `roam` (one run, 200 clients, a tenth of peak).

- **Distant writers (CB4).** The bound on a client's round trip moved to the mailbox, since views and pings no longer reach the core. In simulation at 40 ms, 5 s gave 75 saves and some overrulings
  without the allowance, and at least 100 and none with it. On real sockets at 30 ms the merge still did only 22 saves a second, and the old code 26. The first guess, that strangers took no turns, was wrong:
  clients asked to retain the hot page as they queued for it, which cost 3.6 s in 128 callbacks. Now nothing that is fetched for a turn is retained. That gave 18 callbacks and 31 a second, the link's limit (single runs, on a machine whose load varied).
- **Mere readers.** 02f84ef gave a turn to every session that was not known to be a reader. Now only one that wrote the object when it last used it takes one, so a newcomer loses once, as before the merge.
  `hot roll-up` at 0.35 of its load took 1.05 to 1.07 runs an edit with a median of 16 to 17 ms, against 4.5 to 4.8 and 411 to 889 ms before the merge (two runs each).
- **The queue for reruns** was a lock on a made-up serial of a real page. So it met readers of the whole page, and a slow rerun was overruled by one that it shared nothing with. It is now a granule of its own, and a slow holder loses only its turn.
- **Wide commits (Q6).** Outdating copies in slices before the log was written and dropped, unmeasured, for `publish_coarsely`, which causes no conflicts before the commit.
- Closing a mailbox dropped answers that were ready, even acknowledgements. They now go before the farewell.

## The server's threads

The workers replaced the core's runner and the network threads. The release's door, message pool, pace of views, four kinds of reading threads and rules for memory stayed.

- A connection goes on reading frames while its messages wait, and a heartbeat goes to the mailbox without meeting the core. There are at least two workers, so that one reads heartbeats while the other is in the core.
- A connection sends nothing until a worker watches its socket, so a client that cannot be served is never welcomed (E34).
- 02f84ef put a woken task in one worker's line, where a worker that was held up kept it waiting. It now waits at both of its workers when both are busy.
- No thread is pinned to a CPU. In unreleased 40 pinning won no run clearly. That was not measured again.
- Three things failed in the merge. A backup's manifest stores `protocol::Inventory`, which had gained a field, so the backups of 0.1 and 0.2 were refused as damaged. On 32 CPUs the workers used up a low limit on
  open files before the server could refuse it, so their number now follows that limit. And the known test of Q6 passed only because `View::share` no longer takes the core.

## Gathering replies

`serving` and `coherence` came whole, onto a store that they were not written for. They too gave no conflict, so the changes to the caches, copy table and readers since 1af5ea3 were read and put back.
The first six rows were each undone, all in one build, and each failed its test (`Gathering.*`, `E29.AReplyIsBoundedInBytes`, `BoundedWork.Q6Dropping*`).

| Fix | In the new code |
|---|---|
| W5, D5 | A clear's notice names every object, and so does the list of changes since a base. A remnant goes whole, and is not tracked |
| Q4 | Named pages past 512 KiB are withheld. Upkeep is bounded too, and pages in memory that can find no room are not built |
| C2 | The view that asked for a backup's inventory has its stored images checked. So two backups at once now both check |
| Bulk reads | A changed page comes whole, since an incremental backup names a base that it does not hold |
| Outages | After the whole disk has failed one read, a hint reads no more. 02f84ef tried each page again by itself |
| Q6 | Once a commit has posted a turn's notices, it posts one for each holder and run of 64 pages, and those copies are dropped |
| E21, U7, P4 | The table's load and the writers' quarter of it, distrust of a slow holder, heartbeats, and anchors that are sent before they pile up |

Three bounds are new. A hint waits for the disk at most 128 times: with reads of 45 ms, a chain of 2,000 links got no answer in a minute. Every holder has a copy of a notice, so one whose ranges come to 65,536 in all names the whole page. The first limit, 64 ranges for each holder, was too low: a whole-page notice fails updates that hold other objects of the page, and five tests of trees showed that.
A level of references stops growing once it cannot fit, which has no test.

**What changed since a base** is read from the page's unfolded redo, up to 512 records. 02f84ef kept a stamp for each object beside each cached image, and the release kept a history of the pages that others cached.
Reading the redo needs no memory and no work at a commit, and takes under 1% of the server's samples in `roam`. The price is that a copy from before the page's last fold comes again whole. The three were not compared.

**Building pages** was the cost that the merge added. A reply now takes a few objects from many pages, and a changed page's newest image had only a thirty-second of the cache, so it was built again and again.
Since dc5701f such images may fill spare memory, and each replaces the one that it was built from. These are the store's reads, with all copying and mutexes, as a share of the server's samples.
They are single runs, with 100 clients, a million objects and two cores of a very busy machine.

| | Before | After |
|---|---|---|
| `roam` at 0.06 of peak | 31% | 18.5% |
| `share` at 0.1 | 12% | 11% |

Half of what is left is misses of the processor's cache on the way to an image, under the mutex of its extent's shard. 02f84ef read a current image with no lock, and overlapped those misses. That was not brought,
and is the next thing to try, above all with many workers on one area.

## Tests that were replaced

| Was | Is | Why |
|---|---|---|
| `C1.*`, `C2.*`, `C3.*`, `C5.*`, `C7.*` | `N12`, `N13`, `N4`, `N6`, `N8` | The rules were renumbered. The bodies are the same |
| `C8.EachReadOnAnUnretainedPageNeedsALockThatCoversIt` | Three tests of `N11` | An update now reads a tracked copy without asking. Where C8 demanded the new value, it gets the old one of one state, and then `Conflict` |
| `SharedSending.*` | `Turns.*` | The network threads are gone |
| `CpuPlans.*` | None | The merge pinned no thread |
| `BadClient.ThatSendsFarAheadGetsEveryReplyInOrder` | `...GetsEveryReplyOnce` | Replies may now pass each other |
| Python's `Together.test_watch` | The same, with a write before it expects `reread` | A watch that has missed nothing now resumes |
| `Known.Q6_wide_commit_holds_core` | The same, probing with `status_json` | `View::share` no longer takes the core |
