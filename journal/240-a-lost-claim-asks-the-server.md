# A lost claim asks the server what has changed

## The problem

A save under a lost claim must not overwrite another's change. The client judged that by digests: of the bytes under the claim, of its own commits, and of every copy that the server had sent it.
Each bug added a source of sightings. None could show an edit and its undo that only another connection had read ([VK1](bugs/VK1-lost-claim-overwrote-an-undo-read-elsewhere.md)).
[Journal 226](226-fresh-seeds-before-0-5-0.md) guessed that this needed a version for each object. That was wrong: the trail has one.

## Options

None was timed. They differ in what they refuse.

| Option | Verdict |
|---|---|
| Refuse if the page's version is later than the claim's | Sound, and needs no trail. But a neighbour's edit refuses the save, and so does one's own. Kept as the first test, and as the answer where the trail has none |
| The server's record of which objects changed, as for refreshing a copy | It is lost at each fold and restart, which is when claims are lost |
| Read the trail forwards from the claim | One request for all objects, but an hour at the peak load is about 8 GB. At first it was left out, which was [a mistake](bugs/WG1-save-under-a-lost-claim-was-slow.md) |
| A new request | Libraries would refuse every such save at a server of 0.5.0 |
| Each object's history, backwards | It uses the trail's index. Alone, it took 13 s for 999 objects at 50 ms |
| **The page's version, then forwards for a while, then backwards** | Chosen. It reads forwards for as many round trips as the histories would take. All these requests are in 0.5.0 |

## The rule

An object has changed if any commit has named it since the claim first read it, or since this connection last committed to it. A thread has merged if it has read the object in a state that has that commit.
Where the trail cannot tell, the page's version stands for the commit. A newer claim that is still held bounds that, so that a merge on a busy page is not refused for ever.

The digests, the sightings and the rule that a claimed page takes no redo are gone.

## What it costs

- A write of the same bytes is now a change.
- After a restore every object counts as changed, and not only the large ones. The commits that it discarded may be in the draft, and no trail has them.
- One round trip for each save under a lost claim, unless nothing has committed since. A changed page adds another. Past 8 MiB of trail since the claim, it is at most two for each 16 objects on such pages. A rerun keeps what was learned.
