# Adds that cannot miss

**Problem.** Twenty editors 30 ms away make about 615 edits a second, and 31 once each also rewrites one total. [02f84ef's `add`](unreleased/47-adds-that-read-nothing.md)
cured that, but one to an erased or short object committed and did nothing ([CB2](bugs/CB2-an-add-that-missed-committed.md)).

The lock is still that entry's: it names the objects that it only adds to. Here that is a pointer, so other locks grow by 16 bytes.

## Who checks that an add lands

| Option | |
|---|---|
| The client names a state in which the object fitted, and the server remembers what has changed size since | Not built. 02f84ef did so for stubs alone. For sizes it must note every write, which costs those who never add |
| The client locks the object with a fetch | Not built. A second round trip halves the rate |
| **The core looks at the page as the commit enters the log** | Built. A patch already has the store bring its page into memory. The commit has its X lock, so only other adds can come between, and they change no size |

A commit without adds pays one test of a flag for each page. If the cache has already lost the page, or the object has become large, the commit gets `Conflict`, and its rerun reads and writes.
The core looks at 1,024 pages at most.

## The first look

A connection looks at an object before its first add, so that a wrong id or offset throws from the call, and a large object needs no rerun.
That was a round trip for each page: a new connection 30 ms away took 18.5 s to add to 20,000 objects. The look is only a hint, so a transaction now makes it for four pages, and that takes 0.36 s.
A connection whose add has missed goes back to looking at every one. So many large objects cost one rerun, but that connection is as slow as before on objects that are new to it.

## Figures

Server and clients on two cores of a busy machine, so all are rough. `strake-bench paths contested`, three runs:

| Twenty editors 30 ms away | Edits a second | Share |
|---|---|---|
| No total | 624, 608, 618 | |
| Rewriting one | 31, 31, 31 | 5% |
| Adding to one | 608, 601, 600 | 97, 99, 97% |

An update that adds, warm, in ms, from single runs. Only the C++ client's far link was capped, at 50 Mbit/s, and its near runs met a busier disk.

| | 1, near | 20,000, near | 1, far | 20,000, far |
|---|---|---|---|---|
| C++ | 1.4 | 24 | 32 | 168 |
| C | 0.6 | 12 | 31 | 79 |
| Python | 0.6 | 20 | 31 | 83 |

`yard` at a quarter of peak, which uses neither adds nor check-outs, took 93 and 84 µs of the server without their code, and 80 and 89 with it, in turn.
A first pair of runs timed out on both sides. That would hide a cost of several percent.

## What the seeds found

An update added to a total, another made it large, and the first then scanned it. The scan showed the bytes without the add. Its commit would have failed, but it had read a wrong value.
The scan now gets `Conflict`, as `read` did. With the core's check taken out, 35 of 150 seeds fail, in a build that also lacked three small rules of check-outs.
