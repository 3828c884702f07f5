# Narrow copies

**Problem.** The server tracked, and clients retained, whole pages. In `share` the objects are private and only the pages are shared. So a transaction made 1.27 exchanges where the ideal makes 0.34.
We counted in the client what each message was for. Of 24.4 notices a transaction, 23.6 named nothing that the copy knew. Every client's account of retention was in debt after its first second.

**Decision.** The copy table knows which serials a *narrow* copy holds. A writer of other serials sends it neither a recall nor a notice. Rules N18 and N19 say what it holds.
The set is a superset of all that the client's copy knows, so the client still reads anything that a retained copy knows, and no rule of reading changed.
Absent serials are held like present ones, which covers absent keys. A scan needs the whole page, which makes the copy hold all of it.

## The options

| For | Option | |
|---|---|---|
| The set | A mask of 64 bits for each copy | On paper. Replaced objects get arbitrary serials. Two owners of 4.5 objects then collide on 27% of pages, and an edit in `share` meets 150 such pairs |
| | A 20-bit print of each serial, 4 bytes | On paper. The server could no longer assert N4, and a run of 20 neighbours takes 80 bytes |
| | **Exact ranges, 8 bytes each, in one array for each page** | Built. By arithmetic, `share` at full size has 16 million ranges, or 128 MB. They count against the table's limit, of which they may take half, and a session a sixteenth |
| Retained and heard of | Two sets | Not built. Every read from the cache would need a second test |
| | **One set** | Built. The price is that a glance must be kept out of it: see below |
| Shrinking it | A message that says so | Not built. It crosses replies, notices with redo and the session's own commits, all of which add to the set |
| | **Evict, and confirm with the next fetch** | Built. N8 already orders those |
| Which copies | Only where a client asks, after stray notices | Written first, and never run. **A wrong guess:** we took `share`'s copies for whole pages. The counts showed that 98% of them began as parts |
| | **All that begin as named parts, and whole ones once others prove to write only the rest** | Built. The protocol needs no wish for it |
| | Followed guesses too | Not built. `roam` has 18 a transaction, to save 6 notices |

## What each step gained

Single runs of `share` at a quarter of full size and of peak, with one seed, on a busy machine. Trust the counts. Messages include callbacks and pings.

| | Round trips | Messages | Notices | KB | Server µs | Client µs |
|---|---|---|---|---|---|---|
| Before | 1.27 | 1.27 | 24.4 | 2.8 | 130 | 374 |
| Narrow copies, after 8 s | 0.71 | 0.78 | 0.8 | 2.1 | 119 | 288 |
| And any glance is kept out, after 12 s | 0.54 | 0.62 | 1.0 | 2.0 | 121 | 278 |

The last row also had longer to warm up. At the same age, the two had 0.76 and 0.68 messages. `yard` has 0.49, and what is left over is `share`'s cold reads, which take five steps.
At full size and peak, with other changes, the server went from 146 to 108 µs and the client from 371 to 281.

| Other profiles, before and after | Round trips | Notices | KB |
|---|---|---|---|
| `tangle` | 1.40, 1.21 | 35, 31 | 10.8, 10.3 |
| `spatial` | 1.34, 1.40 | 18, 11 | 14.8, 13.8 |
| `keys` | 1.40, 1.40 | 7.8, 7.9 | 13.5, 13.5 |
| `roam` | 1.68, 1.68 | 18, 18 | 30.0, 30.0 |
| `yard` | 0.41, 0.40 | 1.2, 0.6 | 1.7, 1.7 |

We had expected nothing in `tangle`. Its refreshes fell from 9 a transaction to 0.6, and its redo doubled. Probably busy links no longer make the pages around them look too busy to track.
**`spatial` pays** about 0.05 round trips for 7 fewer notices, since a narrowed page of its tree lacks the nodes that had not been read yet.

## What went wrong on the way

- **A glance made callbacks.** A view of a teammate's objects added them to the reader's retained copies, and the teammate's next edit called those back. An object that a narrow copy lacks
  now stays private to its transaction, unless it is wanted again within 30 s, or the program keeps coming to new objects there.
- **That rule made an update ask 11 times** for 40 keys of one leaf. A transaction that comes back for the whole page now gets it tracked. A leaf is narrowed only once the same keys keep being read.
- **Narrowing lost what had just changed,** since an evicted copy takes no notice. The fetch that confirms it now names its objects.
- **A leaf with no header** lost its knowledge of that, and the next lookup fetched it whole again.

The tests of round trips found the last three. No seed found a wrong answer.

**The price.** A program that reads a new object beside ones that it has settled on fetches it twice before it is cached.
