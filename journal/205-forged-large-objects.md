# Forged large objects

A limited account with a changed client could save, in its own file, a stub that listed another file's chunks. An engineer who read it saw the other file's bytes.
[160](160-whose-a-page-is.md) had only stopped most of the writes: a save that also changed the true stub's page overwrote the true object, and any other got `Corrupt`, so nobody could erase the forgery or drop its file.

| Option | Outcome |
|---|---|
| Each chunk says whose it is, and clients check that | Not built. An upload's chunks are written before their object has an id, so a reader would also need the record's page. Old chunks say nothing, and a forged stub could list those. Each of seven readers of stubs would need the check |
| The server sends a chunk's owner with its page | Not built. It mends reads, but erasing reads no chunk, and caches would have to keep owners that change at publishing |
| **The server refuses the forgery** | Built. Then no client, tool or cache needs to doubt a stub. It costs other accounts nothing |

Entry 160 had rejected the third for two reasons, and both were wrong:

- "A long stub's list is in chunks that were written as plain bytes." A list's pages now have their own kind of owner. So the server knows which bytes are page numbers when they are written, and checks each entry then. It never reads a page.
- "A patch can change a stub without saying so." The library never patches a user's object, so a limited account now may not.

The rule that bound every account's commits, with its exception for `strake lost`, is gone. It took 0.06% of the server's CPU.

## What the first design missed

| Way | Closed by |
|---|---|
| Two stubs on one page share chunks. Erasing one, long after the grant was taken away, erases the other's bytes | An owner is the exact object. That needs 64 bits beside its kind, so the table takes 9 bytes a page instead of 8 |
| A stub in an index's leaf or on a chunk's page, with a key that leads to it | Only internal objects go there |
| A record on a chunk's page, which `strake lost` would take for a broken upload | Each kind of page has one serial |
| A record that outlives its publishing, for the next sweep to find | Publishing must erase it, and nothing may be put there again |
| Two commits, sent together, publish one upload into two files | The check runs as a commit enters the log, under its locks, and not when it arrives |
| A stub lists its own chunk twice, so an engineer's save would read back wrong | The server sees only part of a list, so the library takes a repeat for damage |

## The limit of a transaction

Each owner's order had counted 28 bytes against the 128 MiB, so a transaction that just fitted in 0.4.0 no longer did. Orders now count against nothing.
One bound is still new: they all travel in one frame, which holds about 380,000. Only a transaction that pushes that many objects of under 300 bytes out of crowded pages can reach it. It gets `LimitExceeded`.

The simulator's seeds still have no limited account. Their workload binds global names and makes files in most of its steps, which such an account may not.

## What a tester found afterwards

Someone who had not written the checks attacked them with a changed client, and reached no other file. But a limited account could give its own index a root that led to itself. Then `drop_index` threw `Corrupt`,
and every dump was incomplete for good. Checking levels at the server would need the children's pages. So dropping now passes over a link that it cannot follow.
