# Check-outs as commits

**Problem.** A sleep of 11 s loses a claim, and claiming a block fetches all of it. [02f84ef's check-outs](unreleased/66-check-outs.md) cured both,
but one tool's check-in ended another's ([CB1](bugs/CB1-one-tool-ended-anothers-check-out.md)).

## Where they are kept

| Option | |
|---|---|
| A table of entries with its own log record, as in 02f84ef | Not built again. It needs a place in the log, checkpoints, the room for a full disk, archives, backups and a standby's copy, and its own way to settle a lost answer |
| Objects that the client writes | Not built. The server would have to vet the account, the date and each overlap in redo |
| **Objects on page 1, whose redo the core writes into an empty commit** | Built. None of those parts changed. Reruns, `outcome` and `restore --until` apply as they are |

02f84ef turned a page down for three reasons.

- *Every check-out would queue for it.* The core writes the redo as the commit enters the log, so it takes no lock.
- *A page holds 4 MiB.* That stands. The limit is 3 MiB: some 40,000 check-outs of a file, or 400 that each name 20,000 objects of 200 bytes. The cleaner writes the whole page when it folds a change.
- *It may rot.* A running server has the table, and rewrites the page with the next change. One that starts without it refuses saves until it can be read, or an administrator gives it up.
  Starting with no check-outs would let others overwrite what an engineer has taken home.

## Numbers

The client draws twelve digits from its transaction's id, so it knows the number even if the answer is lost. A counter, or the commit's number, would come again after a restore,
and a tool that had kept one could then end or rely on another check-out.

## Smaller choices

- The claim table asks the check-outs first, so every place that respects a claim respects them. With none, that is a test of an empty table.
- `check_out` reads no object, which keeps it to one round trip. So it accepts an erased or reserved id.
- A file must exist, and reading the catalogue made a connection's first check-out of one take two or three round trips. The core now looks in the catalogue's pages itself.
  If they are not in memory, or it does not find the file there, or has logged its drop, the commit gets `Conflict` and the rerun reads as before.
- The drop of a file is named in its commit. That costs every commit a byte, where 02f84ef spent a round trip on each drop.
- A check-out waits for a large commit that is partly in the log only if that writes what it covers (A1).

## Figures

Single runs on two cores of a busy machine, in ms, for checking out and then in. Far is 30 ms away. The C++ runs met a busier disk.

| | 1, near | 20,000, near | 1, far | 20,000, far |
|---|---|---|---|---|
| C++ | 3.2 | 2.3 | 67 | 67 |
| C | 1.2 | 1.7 | 63 | 63 |
| Python | 1.1 | 1.8 | 63 | 63 |

Listing 2,000 took 0.9 ms.

## What failed

The first form left page 1 out of the commit's callbacks, since no program caches it. But callbacks also make the copy table's entry, so after a restart a check-in stopped the server.
A listing gave `Corrupt` during a passing failure of the whole disk, and now gives `Unavailable`.

Of 150 seeds, 16 fail with the refusal of writes taken out, and 7 if nothing is read back at a start.
