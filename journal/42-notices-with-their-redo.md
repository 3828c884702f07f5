# Notices with their redo

**Problem.** `spatial` took 6.6 round trips and 376 µs of the server, and completed 46% of half of peak. No reference can be guessed, so every step that lacks something is a trip.
Yet nearly all that a transaction reads, its client has read before. Two rules threw that away:

1. A page that changed 8 times a second was not tracked, however often it was used. Each level of the tree, and the page of stubs, cost a trip in every transaction, though the wanted objects had mostly not changed.
2. Notices come with a transaction's first reply, and the refresh went with the next request. So whatever had changed since the last transaction cost a trip, and a patch of 256 bytes cost its whole chunk.

| Option | |
|---|---|
| Name the last transactions' pages in the first fetch | Not built. The server looks at every one, and an update may not read an untracked copy without a lock |
| The server gathers the objects that its notices name | Not built. It needs no new rule, but builds a page for each, and a patch still costs a chunk |
| Mailboxes keep the redo | Not built. An idle client would pin commits in memory |
| **The reply takes the redo from the store** | Built. The server keeps nothing new, and may always send a bare notice |

For the first rule, a use now pays for 8 notices, or for 64 if it came after the transaction's first exchange. A page is busy only once those have run out.
For the second, the client keeps an account for each 64 pages. It is credited only when the program asks for an object that had changed, so
neighbours' writes in `share` earn nothing. [Refreshes](unreleased/63-asking-for-less.md) earn only by misses, which here would have left about one in each transaction.

## What each gains by itself

Single runs with one seed, by switches: 600 clients, 0.3 of peak, 5 million objects, forces of 0.4 ms, on a shared machine. Trust the counts.

| | | Trips | KB sent | Server µs | Client µs | Rerun, % |
|---|---|---|---|---|---|---|
| `spatial` | Only redo | 6.38 | 21.9 | 365 | 562 | 1.1 |
| | Only paid notices | 2.58 | 22.7 | 232 | 409 | 2.8 |
| | Both | 1.45 | 15.4 | 168 | 354 | 2.9 |
| `roam` | Only paid notices | 1.68 | 26.3 | 217 | 371 | 0.7 |
| | Both | 1.58 | 29.0 | 243 | 423 | 0.8 |

In a trace, about half of the extra trips that are left in `spatial` were for pages or objects that the client had never had.

**The prices.** `roam` pays 2.7 KB for a tenth of a trip, which at best breaks even. We guessed that one prefetch was being credited with a trip in each of its neighbourhoods. Mending that changed
nothing (1.58 and 29.4). And updates now read the tree's upper nodes from the cache, where they had locked them first, so more are rerun. Locking in the first fetch what the last updates all read would cure that. It was not built,
since an update could then lose over an object that it never read.

**Hazards.** A session's own commit is applied before the message's notices, so earlier redo must not be applied after it (N16). A lost claim judges the bytes that the client is sent, so a claimed page takes no redo.
In 300 seeds a notice's redo was applied 1,387 times, but a patch only twice, so patches rest on `NoticesWithRedo.*`, `N16.*` and the benchmark's checks.
A test also showed that a few bare notices in one message untracked a page whose account was in credit. Such a page is now refreshed.

## The callbacks at the start of `share`

Everyone retains a home before anyone edits, and those copies are then called back, a neighbourhood at a time. A client now gives up all that it retains after a dozen callbacks that nothing has paid for.
By itself, at half of peak in single runs, that took a run's callbacks from 85,417 to 69,909, and edit p99 from 5.4 to 4.9 ms. We had expected a fifth as many, and have not traced the rest.
