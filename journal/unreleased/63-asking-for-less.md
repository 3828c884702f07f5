# Asking the server for less

**Problem.** The server's CPU goes on messages and on the pages in them. By its profile in `roam`, a message
costs what 20 to 30 pages do. So we decoded every frame at the clients, and counted by cause.

| For each transaction, 200 to 400 clients, at b3d7439 | `yard` | `share` | `roam` |
|---|---|---|---|
| Pages named, and sent | 0.67 | 2.6 | 3.8 |
| Pages named, and found unchanged | 0.06 | **10.7** | 1.1 |
| Pages refreshed or confirmed ahead of use | 0.04 | 0.5 | 5.3 |
| Pages guessed | 0 | 0 | 16.5 |
| Notices | 0.17 | 23 | 15 |
| Copies given up | 0.16 | 0.4 | 5.7 |
| Callbacks | 0.06 | 0.07 | **0.27** |

One transaction in 8.5 is an edit, so in `roam` an edit called two clients back.

## What each change gains

Changes in one commit were measured together, but each moves a count of its own.

| Change | Count | Before | After |
|---|---|---|---|
| A transaction's second fetch of a page is not a second use, and retaining keeps an account (a386385) | Callbacks: `roam`; `share` | 0.27; 0.07 | 0.007; 0.011 |
| A prefetch does not name copies that others' writes have long missed (a386385) | Pages found unchanged, `share` | 10.7 | 1.1 |
| Only the loss of wanted objects counts against that (0dae111) | The same | 1.1 | 0.4 |
| A first read brings the few references that the cache lacks (a386385) | Round trips, `roam` with caches filling | 2.26 | 2.07 |
| Refresh only what was known of a commit that was mostly unknown (a386385) | KB refreshed, `roam` | 8.7 | 7.7 |
| Refreshes on credit, and a copy that is given up starts from none (0dae111) | The same, with twice the clients | 7.7 | 6.5 |

Two more, in 978f012, were not measured apart. All that a glance follows stays private, and a regretted
refresh earns 32 more, since at 16 the credit kept running out in `roam`.

**Refreshes on credit** are for a fault found by arithmetic, which no short run shows. In `share` a glance at a
teammate's objects adds them to pages that are in constant use, and they were then refreshed for ever. After
five minutes a client would have been fetching nearly half of what its seven neighbours write.

## At full size

2,000 clients and 20 million objects, one run of 5 or 6 s each, on a machine with nothing else to do. The
server changed too between the two, so its CPU and the waits are not the client's doing alone.

| | Round trips | KB | Callbacks | Server CPU, µs | Edit p99, ms |
|---|---|---|---|---|---|
| `share` at half of peak, b3d7439 | 1.28 | 3.7 | 0.13 | 253 | 7.2 |
| The same, 978f012 | 1.29 | 2.6 | 0.13 | 187 | 5.2 |
| `share` at peak, 01b56c1 | 1.26 | 2.6 | 0.04 | 155 | 7.6 |
| `roam` at 0.3 after 12 s, b3d7439 | 2.08 | 32.5 | 0.76 | 467 | 48 |
| The same, 978f012 | 1.99 | 28.8 | 0.08 | 300 | 5.8 |
| `roam` at 0.4 after 22 s, 01b56c1 | 1.76 | 28.1 | 0.07 | 266 | 6.7 |
| `roam` at 0.6 after 25 s, 978f012 | 1.73 | 26.1 | 0.004 | 278 | 770: not carried |

So `roam` meets T14's round trips, and still misses its 25 KB. About 1 KB of its gain is the shorter encoding.

## What went wrong

**Small models hid a collapse of `yard`,** from 0.43 round trips to 0.91. A home comes in by two fetches a page,
the assemblies and then the parts, and only the double count had been retaining it. In a small model the first
whole pages cover the home. Worse, nothing is earned until *all* that a transaction reads is retained, so a few
callbacks put the account in debt for good. Debt now only delays retaining (01b56c1), and the second fetch counts
until the cache has settled. That last cut the callbacks of 500 full-sized `yard` clients from 0.072 to 0.013.

**Retaining a corrected page again at once** was meant to bring `yard` to the floor's 0.34 round trips. It stayed
at 0.44 in runs of 5 s. We have not found where the rest goes.

## Set aside

- **No guess of an area's 60 assemblies.** It would save 4 KB and so meet T14, but add 0.3 round trips. That is the
  same CPU, and a longer wait.
- **Notices only for objects that the holder has.** Seven in eight of `share`'s are of no use, but the server would
  need [each holder's set](62-an-update-still-asks-first.md).
