# The new calls in each language

The release needed each new call timed from each language, and the .NET package tried on a real model through a failover. No answer was wrong. Two things are slow, and both were left.

## The benchmark

`bench/languages/run.py` has one small program for each language, with nine calls. A limited account, a standby, a slow link and a cache folder differ only in the URL or an option, so they need no code of their own.
The programs print every answer, and the script compares it with what it loaded. They are built outside CMake, so that the tests do not wait for them.

These figures are of 69f236e7, without the release's profile-guided build. **The machine was busy:** clients and servers shared two CPUs and a disk with other work, under a load average of 100.
Edits and revisions mostly timed that disk, and differences of two or three times mean nothing. It took 3.5 minutes.

ms for n = 100 / 10,000; slowest of 3 runs.

| | C++ | C | Python | C# | strake |
|---|---|---|---|---|---|
| position | 0.11/0.191 | 0.144/0.178 | 0.183/0.184 | 0.156/0.164 |  |
| history of n | 3.4/154 | 4.19/189 | 6.49/199 | 5.92/306 | 74.8/71.2 |
| n commits | 0.543/36.6 | 0.36/27.5 | 1.06/62.9 | 0.51/71.8 | 59.1/96.4 |
| watch from n back | 1.1/25.9 | 1.14/31.5 | 1.54/50.8 | 0.63/50.2 |  |
| edit n | 10.9/30.6 | 20/39.3 | 8.04/68.5 | 12.2/65 |  |
| edit n, limited | 28.7/57.4 | 14.4/36.1 | 16.7/71.6 | 19.1/40.8 |  |
| read 10n, cached | 0.0286/5.11 | 0.0682/9.85 | 0.398/48.3 | 0.162/10.2 |  |
| scan 10n, cached | 0.494/6.1 | 0.64/21.6 | 1.32/89.1 | 0.998/14.6 |  |
| open 10n | 4.48/36.6 | 4.57/42.3 | 9.11/101 | 8.58/44.4 |  |
| open, limited | 5.44/41.3 | 5.05/47.9 | 6.22/117 | 5.99/50.9 |  |
| open, far | 167/836 | 163/834 | 192/857 | 172/826 |  |
| open, far, folder | 167/471 | 162/445 | 166/461 | 162/461 |  |
| expiring revision | 32.8/5.26 | 37.7/5.56 | 31.7/6.08 | 51.4/5.3 | 41.7/24.2 |
| ls of n files |  |  |  |  | 46.3/115 |
| grant n/100th |  |  |  |  | 47.6/31 |
| open, standby | 14/86.4 | 13.7/86 | 17.9/162 | 13.3/101 | 71.2/201 |

open: connect, scan a file of 10n parts, close. far: 30 ms, 50 Mbit/s.
Its bytes: 11,211,341 near, 2,188,812 far, 33,817 with a folder.

The command line's figures include starting it. Its standby row is `strake dump --standby`. In the libraries, the row of revisions also drops the revision and lists the rest.

C# is within about three times C++ on the large inputs. Python adds 0.4 us to a cached read and 0.8 us to an entry of a scan, with the unpacking of its weight. A limited account's cost is below the noise.

## Finds

**A long history seemed to grow faster than its length,** at 0.7 and 870 ms in the first run. It does not. The small one is a single page, and each page of a long one decodes a whole stretch of the trail, which may hold over
1,000 commits. With the database in memory, from Python:

| Each entry | Of 10,000 | Of 200,000 |
|---|---|---|
| `history`, 100 to a page | 13.5 us | 9.4 us |
| `history`, 1,000 to a page | 4.8 us | 5.4 us |
| `commits` | 5.3 us | 4.2 us |

So a program that wants all of a busy object's history should ask for larger pages.

**A few large objects make a remote scan four times as slow.** Each row opens 100 MB at 30 ms and 50 Mbit/s, from before `connect`, with all of it unchanged in the cache folder. The target is 2 s. These are the worst of three.

| Objects | Opened by | Round trips | Time |
|---|---|---|---|
| 1,000 random bytes | One prefetch | 4 | 0.71 s |
| The same | A scan | 61 | 2.13 s |
| Eight lines of the CAD model, cut at 1,500 bytes | A scan | 62 | 2.22 s |
| The same uncut, so that one in 700 is over 2 KB | A scan | 268 | 8.64 s |

The first start suffers too: 14.2 s, against 7.8 s when cut. I first blamed the busy machine's delays for shrinking the scan's window, and then compression. Cutting the objects showed that it was neither.
A scan learns of large objects only from the batch of pages that it is about to give out. So a batch with even one seems to wait a round trip for its chunks, while the batches behind it have already come.
The cure would be to look into those as they arrive. That is in the path of every scan, and was too late for this release.

## The CAD model through failovers

The model is the Duplex Apartment of buildingSMART's samples, with 38,898 entities and made-up weights. The programs were built against the package, and ran once, on a cluster of three.

A C# program under wine loaded it, and the primary was killed midway. Three C# programs then edited its 207 placed elements, most often five of them, while the primary was killed three more times.

| Program | Edits | Besides |
|---|---|---|
| Under wine | 1,279 | 72 roll-ups of the whole model, each equal to the stored total |
| On Linux | 2,639 | 225 such roll-ups |
| Under wine, as a limited account | 1,279 | 687 tries to read or write another file, or to read the totals that it adds to. All got `Denied` |

Python then found each entity's text unchanged, and its weight equal to the first plus the acknowledged edits. That check caught a gram added on purpose. For all 207 elements, `strake history` gave
each account exactly its number of edits.

A far tool's first scan of the model took 0.62 MB, which is 0.20 of a near one's bytes. Its second took 12 KB and 0.28 s, and the same after another failover.

A changed client and a killed exporter were not tried again here: [an earlier test](215-testing-rights-the-trail-and-standbys.md) has those, on made-up data.
