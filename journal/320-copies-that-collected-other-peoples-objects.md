# 320. Copies that collected other people's objects

**Problem.** In ten minutes of `share` at peak the server went from 3.2 CPUs to 6.9, and a transaction from 0.8 round trips to over 2, though it lacked no more bytes.

## The trace

We counted in the client what each fetch asked for, what the cache had of it, and what each recall and notice hit. The run had the full model and 248 clients, each at the peak's rate.

| For each transaction, before | 1 min | 2.5 | 4.5 | 5.5 |
|---|---|---|---|---|
| First fetches; later ones | 0.29; 0.15 | 0.57; 0.15 | 0.90; 0.23 | 0.94; 0.46 |
| Callbacks | 0.013 | 0.026 | 0.020 | 0.018 |
| Share of clients whose account of retention is in debt | 0.4% | 32% | 86% | 92% |
| Notices; KB of their redo | 0.9; 0.04 | 1.2; 0.3 | 3.0; 1.7 | 4.0; 2.4 |
| MB of the 8 in narrow copies that are in use | 3.1 | 3.4 | 4.4 | 4.9 |
| Evictions of those | 0 | 0.005 | 0.04 | 0.13 |

One transaction in 40 looks at a teammate's objects, which lie on the same pages as its own. [Narrow copies](140-narrow-copies.md) keep such a glance out, but some got in, **and nothing ever took one out again.**
Every decision was made for the page, and the page was in constant use. So its copy refreshed the teammate's objects at each change, was retained again, and was called back again.

1. Callbacks mounted until the client went into debt and gave up retaining. The added first fetches asked for nothing: they only confirmed.
2. In debt, every glance was taken in. So the copies swelled, and so did their notices and redo.
3. The cache overflowed, and evicted the client's own pages. Those were the added later fetches.

## The decision

**An object that changes twice with no read between is shed.** A change clears its mark of having been read. The copy is then narrowed again, by the eviction and confirmation that there already were.
The server, the protocol and the rules did not change, and there is no new constant. A recall that sheds is not charged to the account, if the copy had paid for it.

Three ways in were narrowed too. The rows are from the simulator, with 24 clients for ten minutes. Each leaves out one change, and gives the last minute, for each transaction.

| | Messages | Callbacks | In debt |
|---|---|---|---|
| Before | 1.29 | 0.012 | 100% |
| All four | 0.53 | 0.018 | 0.5% |
| No shedding | 0.86, rising | 0.025 | 50% |
| A client in debt takes in every glance, as before | 0.63, rising | 0.018 | 15% |
| A copy takes in what its session writes in passing, as before | 0.68 | 0.025 | 25% |
| An object is taken in when it is wanted twice, as before, and not three times (after five minutes) | 0.91, rising | 0.023 | 55% |

"Twice in 30 s" let in one glance in 30 by chance. It also used a bit for each serial modulo 64, and those collide more and more as objects are replaced, which was a drift of its own.

With real processes, over the ten minutes: 1.57 round trips became 0.49, and 5.4 KB became 2.5. Messages were 0.54 in the second minute and 0.53 in the last.

## What lost, and wrong guesses

| Tried | Result |
|---|---|
| Shedding, with the ways in left as they were | **A wrong guess:** we took the missing way out for the whole cause. Each object that gets in still costs two callbacks, and 0.02 a transaction put half the clients in debt |
| Shedding everywhere | `tangle` went from 1.16 messages to 1.30, and `spatial` from 1.19 to 1.29. A crew overwrites three tenths of its changes before a member reads them. So nothing is shed on a notice where its redo pays |
| Keeping glances out in debt too, always | `spatial`, which is always in debt, paid 0.035 messages. Now that holds only for 30 s after shedding |
| In debt, taking in glances wherever redo pays | Free for `spatial`. But with debt forced, `share` swelled as before: colliding bits make redo seem to pay |
| Three wants only for 30 s after shedding, in debt or not | 0.58 messages for 0.53. It leaks as soon as it has stopped leaking |
| Clearing marks at the recall | The notice of the same change then seemed stray, and `yard` narrowed its own pages: 0.012 more messages |
| Charging the account for a recall that sheds | 15% of clients in debt after 15 minutes. Debt doubles the exchanges, and hardly lowers these callbacks |
| No guesses into retained copies; no retaining on a fetch of new objects | Each under 0.002 callbacks |
| In debt, shedding on notices only after a recall has shed | `roam` pays a third as much. But with debt forced, `share` had 3.5 notices and 2.3 KB of redo after ten minutes, and rising, against 0.8 and 0.4 |
| In debt, taking an object in at its second want, or once it has changed, or outside settled work | Together they halve `roam`'s price, and `share` in debt swells again |
| The server forgets what a notice outdates | On paper. It changes what a cached read relies on, and the refreshes would have put the objects back |

## Two more that turned up

- **Notices of nothing.** A narrow copy that had lost objects and not fetched them again went on getting their notices: 3 a transaction after 45 simulated minutes, and rising. Such a notice now sheds too.
- **A page that every transaction named was never narrowed,** and so never retained again, since narrowing waited for a fetch that did not name it. Now it is named in part and narrowed in the same message.

## The price

A new object beside settled work is fetched three times before it is cached, where it was twice. A shed object that is wanted after all counts as new.

| Messages a transaction in the fifth minute, simulated with 60 clients | Before | After |
|---|---|---|
| `yard` | 0.429 | 0.428 |
| `spatial` | 1.199 | 1.202 |
| `tangle` | 1.151 | 1.156 |
| `roam`, with 40 clients | 1.58 | **1.60** |

**`roam` pays 1.1% more messages,** and `tangle` 2% after half an hour. Their crews come back to objects that were shed or kept out. The variants that spared them are in the table above, and each let the drift back in.

`Counts.OfShareAfterFiveMinutes` took 1.25 round trips before, and takes 0.33.

## At full size

One run of 31f03026 for ten minutes at peak, which also has that hour's changes to the store and the heap. No answer was wrong.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Server µs a transaction | 100 | 125 | 117 | 112 | 119 | 119 | 118 | 123 | 118 | 114 |
| Messages to the server | 0.77 | 0.86 | 0.86 | 0.82 | 0.80 | 0.81 | 0.80 | 0.79 | 0.83 | 0.84 |
| The median second's edit p99, ms | 6.7 | 60 | 16 | 12 | 11 | 11 | 11 | 15 | 9.2 | 7.1 |

The drift is gone, **but the run was not carried:** edit p99 was 235 ms, with a collapse from second 65 to 78. The log's phase led, at a p99 of 103 ms. The host withheld over one CPU in 38 of the seconds, so the cause is not known.
A later run of 100 s, with more work on the store, was carried: edit p99 10 ms, 104 µs and 0.71 round trips.

## The price of a callback

That run took 0.75 round trips, where 248 clients took 0.49. One difference is that eight times as many editors correct the catalogue, and each correction calls back about half of all clients.
We gave 24 simulated clients that rate of corrections. They came to 0.025 charged callbacks for 0.65 spared exchanges. A callback was priced at 16 exchanges, so chance put clients in debt, and debt gives up the home pages too.

| A callback costs as much as | Messages | Callbacks | In debt |
|---|---|---|---|
| 16 exchanges | 0.62 | 0.025 | 11% |
| **8** | 0.55 | 0.027 | 0 |
| 4, in the second half minute only | 0.53, as for 8 | 0.025 | 0 |

A connection that is never spared an exchange is not affected: `spatial`'s counts were identical. The price is that a client goes on retaining at twice the callbacks, and writers wait for those.
**Whether this closes the gap at full size was not measured,** and the simulator shows only 0.07 of the 0.26. Clients that the server distrusts for a slow answer are another suspect.

## The other profiles

Simulated, with 20 to 40 clients at the peak's rate each, after the change. None has a drift like `share`'s. The simulator shows counts, and not what a larger page file or heap costs the server.

| Messages a transaction | Minutes | Second tenth | Last |
|---|---|---|---|
| `yard` | 40 | 0.40 | 0.41 |
| `spatial` | 40 | 1.20 | 1.20 |
| `keys` | 40 | 1.42 | 1.44 |
| `tangle` | 40 | 1.16 | 1.20 (1.17 before) |
| `roam` | 20 | 1.60 | 1.59 |

`roam`'s parts grew from 17.2 to 18.8 KB, and as much before the change. That was not traced.
**None of these ran for long at full size.** There one run of `spatial` had 1.38, 1.60 and 1.58 messages by the half minute. The simulator's few clients do not show that step, and it was not traced either.

## What stands in the way

| Messages of `share`, with 248 clients | |
|---|---|
| First fetches: the hot page, and cold reads | 0.23 |
| Later fetches: 2.6% of transactions are cold, and take five more steps whose ids no server can guess | 0.14 |
| Commits | 0.12 |
| Pings that renew the read lease | 0.03 |
| Answers to callbacks. With no mistakes they would be about 0.005 | 0.012 |

One edit in a hundred is cold, so edit p99 is about the time of its seven or more exchanges.
The server's profile is flat: the kernel has 41%, and no function of ours has 2%. The copy table takes about 6%, mostly in memory misses on the way to a page's ranges, and was left as it is.
