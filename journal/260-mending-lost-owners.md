# Mending the owners that 0.5.0 lost

A checkpoint of 0.5.0 could [lose owners](bugs/VD3-checkpoint-loses-owners.md). Stopping that took one change of order. The question was what to do for databases that have met it.

| Option | Outcome |
|---|---|
| Keep owners that the journal has ahead of their extent | Built. It needs no operator, but a whole checkpoint by 0.5.0 after the restart ends the chance, and a backup never had them |
| The server surveys by itself | Not built. The code that follows stubs and branches is the client's, and a start would read 600 GB unasked |
| Format 7, so that a server knows whether it has been mended | Not built. A written page with no owner already shows the loss, with no new stored data |
| **The survey of the first grant, made repeatable** | Built |

Entry 160 had ruled out a second survey, since it would believe stubs that a limited account had forged. Entry 205 has since made the server refuse those. A limited account's stub, list or branch can name only pages that are its own
when it commits, and a page with no owner is nobody's. So the survey is safe at any time.

An upload's chunks name its record, and only the record names the stub. Nothing refers to the record once it is published, so a survey gave it `nobody`. The server now lists such chunks as lacking an owner,
and lets an order replace an owner that leads nowhere. The survey gives them to their stub, as it does for older formats.

Each member of a cluster writes its own checkpoints, and so has its own losses. Asking each for its list would need all of them to be up. So `ls --survey` commits all the primary's owners again, at 20 bytes of log a page.

## Wrong guesses

- I expected a check of the owners at each start to make the seeds find the bug. None of 4,500 did: no seed came to a new extent of chunks often enough.
- I first listed only pages that had been written. A restore does not write an empty record's page, so that would never have got an owner, and every grant would have read the database.
