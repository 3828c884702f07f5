# XA4. A connection's small views starved its own scan

**Found by** an independent test by a model, in 64a8dd66. No release had it.

**How it showed.** Eight threads read small cold views on one connection of 10 Mbit/s. A ninth scanned 1 MB, got nothing, and failed with `Unavailable` after 32 s.

**Cause.** [Large views' replies](../360-large-views-wait-for-spare-time.md) had a queue of their own, which was served only when the other was empty and the link had room.
Small replies filled the link each time that it drained, before the connection's turn for bulk work came.

**Fix.** A session has one queue again, in which its transactions take turns. Others pass a large view's reply only while the host puts that off. A connection that could not use its turn keeps it until there is room.

**Test.** `LargeViews.KeepTheirPlaceAmongTheirConnectionsOtherViews`. Keeping the turn is shown only by the finder's script, whose scan and `read_many` now end.
