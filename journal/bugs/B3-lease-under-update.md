# B3: an update that dwelt on cached pages let its read lease lapse

**Found by** an independent test of the clients, by a model.

**How it showed.** An update that read one cached page for 1.5 s got `Conflict` when another client wrote an
object there that it never read.

**Cause.** Only the first read of a page asked about the lease, and only that had it renewed. Later reads
went on without one, so the server's notice of a change failed them all. The server checks such reads, so
no answer was wrong.

**Fix.** Every read of a retained page uses the lease, and asks the server once it has run out.

**Test.** `Neighbours.B3MayBeWrittenWhileAnUpdateDwellsOnTheirPage`, which failed without the fix. The first
script now holds. The history checker allows any conflict, so the simulator could not find this.

**Cost.** A reading of the clock for an update's first read of each object.
