# CA10: the library of 0.1 was still served

**Found by** a reading of the release, by a model.

**How it showed.** The server accepted protocol 2, so a program that still had the library of 0.1 kept every bug of that library,
such as the [overwrite under a lost claim](W2-lost-claim-overwrites.md). No fix to the server can reach those.

**Fix.** The server refuses every version but its own, as `Denied`, which is the one refusal that the old library shows at once and as it
is. The message says which end to upgrade. What served only that library is gone: its form of the request for pages, replies without
withheld pages, and witnesses signed by a server of 0.1. The request's number stays unused, so protocol 4 is unchanged.

**Test.** `Strangers.WithTheFirstReleasesLibraryAreToldToUpgrade`, which failed before. The Python package and `strake status` of `1af5ea3`
were built and run against both servers. Before, they were served, and the package claimed and saved. Now the package raises `Denied`, and the
command exits with 5, with "the client speaks version 2 of the protocol and the server version 4; upgrade the client library". The package
of 0.2.0 is served by both.

**Not taken.** Refusing only its claims would have kept its other bugs, and all of that code. The server still lets any message renew a lease
until the first heartbeat: the simulator's clients send none.

**Cost.** Programs with the old library stop working until it is upgraded.
