# A view of a revision outlasts a failover

A revision is the same on every member, yet its view failed with its session. `view()` ran again from its start, and `begin_view()` and
`dump --revision` failed.

| Option | Outcome |
|---|---|
| Retry in each call of the library | Scans, streams and trees keep calls in flight, so each would need its own way to resume |
| Retry in `dump` | It helps one program |
| Ask again where a transaction awaits any reply | Built |

Such a view keeps each request as it was before the session added what the cache holds. If the session ends, the view waits for the next, joins the revision by
its id under the same key, and sends the request again. Every reader goes through those two places, so none changed. Only a comparison, which names two views, has a loop of its own.

It gives up for good after one timeout, after a restore, and if the revision has gone. Other views pay one test of a pointer for each request.
