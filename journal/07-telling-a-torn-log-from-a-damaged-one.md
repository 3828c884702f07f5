# Telling a torn log from a damaged one

**Problem.** A broken last group is normal after a power loss, and must be cut off. Anything broken
before it has acknowledged commits behind it, and must refuse the start.

| Option | Against it |
|---|---|
| Record the forced position in another file | A second forced write for every group |
| Several groups in flight | A later group no longer proves that an earlier one was forced. Throughput does not need it, as groups grow instead |
| One group in flight, and a search for any later header | The search reads the spare segments, up to about 400 MB |

We chose the third. Three details came from counterexamples.

- A client could store bytes that look like a later header, and make the database refuse to start
  after the next torn write. Checksums are seeded with a random salt that no client sees.
- Removing the last segment leaves a log that ends cleanly. So the last segment is never written,
  and a log that ends there has lost a file.
- Damage to the very last group looks like a tear, and at first lost its commits in silence, however
  long the server had been idle or stopped. A busy log proves each group by the next, so only an
  idle one needs the second write: an empty group after 0.1 s, and at a stop. What remains is a
  crash within that time together with damage to that very group.

## What the tests found

- The simulator killed a server between growing the page file and forcing it. The next run took the
  size on trust, and a power loss then left the file shorter than its checkpoint (3322118).
- On a full disk, the cleaner could use up the room that a checkpoint needed to free anything. The
  margin now covers the journal.
- Fuzzing behind good checksums found a lookup that ran for ever, and a page newer than its log.

## Restart time

Replaying 2.3 GB of log first took 5.9-6.7 s on a busy machine, reading and indexing by turns. With
the next segment read meanwhile, and huge pages, it takes 2.1-3.0 s. On the way we found that GCC 12
compiles `std::ranges::copy` of const bytes to a loop, which nearly every copy in the project used.
