# NB9: trades of the same keys stalled the server

**Found by** an independent test of the clients, by a model. It is in 0.3.0.

**How it showed.** A guest had 24,000 raw updates trade for the same 100 keys, and left. A save then took 20 s.

**Cause.** Each trade, and each update's end, searched the list of the key's holders.

**Fix.** An update knows its place in each list.

**Test.** `BoundedWork.NB9*`. It failed with the old search, once that counted its steps.

**Cost.** About 16 bytes more for each traded key.
