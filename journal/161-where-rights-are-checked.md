# Where rights are checked

Roles were checked in ten files of the core, mostly as "not read-only", so a fourth role could write by default. Meanwhile the paths of locks and fetches were being rewritten for speed.

## One screen, and one source of pages

| Choice | Instead of | Why |
|---|---|---|
| A limited account's whole message is screened before the core sees it | A check beside each lock | Two lines in `dispatch`, which lasted through a rewrite of the locks and one of admission. A new request is denied until it is listed |
| Forbidden locks are dropped silently | Aborting | A correct client has read no such page, and its commit is judged anyway |
| A forbidden page is sent as a remnant that throws `Denied` | Failing the fetch | A fetch mixes what is needed with read-ahead and guesses. The client already kept remnants out of its cache, and threw only for the object that was wanted |
| Taking a right away ends the account's sessions | Recalling its pages, watches, locks and views | A session's rights then only grow, so notices need no check at all. It costs that account's claims and open transactions |
| The server puts the file's name in `Denied` | The client, as planned | The client throws under its mutex, where it cannot run a view. One place serves four languages |

A fetch may claim to hold a perfect copy. The server then skips the image and only tracks the page, so a check on images alone would have sent that page's later changes. Named pages are therefore
judged before their versions. Comparing two revisions also reads chunks, which let a forged stub confirm a guess at another's bytes. Both have tests that also show the way to work for an engineer.

## `add` without `read`

The library reads an object once to learn its size, and turns an add into a write when it holds the lock. A limited account now takes the denial of that first read as "size unknown", so it makes
the same round trips as anyone. My first version then reran an add to a large object until the timeout, since the server asks for a write and the client would not make one. It now gets `Denied` after three reruns.

## What it costs

The yardstick ran at a quarter of full size and 0.18 of the peak, once with an administrator and once with a limited account that had `write` on each of its 260 or so files and on every index.
The machine was busy, and whole runs differ by more than the effect. So these are the checks' shares of the server's busy samples in a profile of 4 s, with what they call.
A check that the compiler inlined into `PageSource` is not counted.

| Profile | Account | Round trips per transaction | KB sent | Share of server CPU |
|---|---|---|---|---|
| yard | Administrator | 0.41 | 1.82 | 0.06%, which is the rule for chunks |
| yard | Limited, two runs | 0.41 | 1.82 | 0.3 to 0.4% |
| keys | Administrator | 1.42 | 13.4 | 0.01% |
| keys | Limited | 1.40 | 13.3 | At most 1% |
| spatial | Administrator | 1.40 | 13.8 | 0.04% |
| spatial | Limited | 1.40 | 13.8 | At most 0.5% |

A message takes its `Rights` with no latch in the core, and with one short latch for a fetch. Each page then costs two loads and one hash lookup. I had planned to remember the last
resource, and it was not needed. Each new page of a tree or chunk costs every account 20 bytes of redo, and its commit one more page to lock. That was not timed.

## A test that passed by luck

`FullLeaf.ACrowdWaitsWhileOneOfThemSplitsIt` began to fail by one rerun. The traces from before and after both show an inserter losing its turn to split a leaf, after 0.7 s behind the others'
upkeep, and then splitting beside the next holder. The orders' bytes had only moved the timing, so that the two deadlocked. One who has lost the turn now queues for it once more.
