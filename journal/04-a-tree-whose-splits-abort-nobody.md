# A tree whose splits abort nobody

**Problem.** Names and indexes are ordinary transactional data, so whatever a search reads is locked.
With a node as one object, any two inserts into a leaf conflict, and ascending keys all go to one
leaf. With an object for each key they do not, but a split still rewrites what every inserter has
read: the leaf's bounds, and the branches above it.

| Option | Result |
|---|---|
| A node is one object | Not built: inserters into one leaf would all conflict |
| Locks on key hashes, apart from the tree, with the tree changed at commit | Not built: the commit would need to retry part of itself, and the lock pages would be hot in every cache |
| A bucket for each key; the inserter splits in its own transaction | 67 to 177 reruns in 3,200 ascending inserts by 8 clients, over three runs. An inserter that stays open is overruled every time. |
| The same, with the leaf spilling and split afterwards, in two steps that yield | No reruns in 3,200 by 8 clients, or in 32,000 by 16. The open inserter commits. |

The third is the fourth (`7e89d65`) with `spilled_leaf` set to `limits::page`; the figures are from
`Trees.TakeAscendingKeysFromManyClientsWithoutAborts`.

We chose the fourth. A split in one yielding step was set aside on paper: it must lock the whole
leaf, so it would deadlock with every inserter in flight, lose each time, and leave a busy leaf
unsplit. Dividing first locks only headers. The price is two small commits after about one insert in
two hundred, paid by that inserter.

Branches are hints, so a split does not wait for their readers. A root split would otherwise wait
for every open update that had looked up any name.

## What went wrong

- **Lost keys.** The drain listed keys that pointed into a page already freed. The simulator and a
  test of rival inserters both caught it (`c8807a8`).
- **A million inserts in one transaction met the limit on locks**, and cost 2.9 us each even in
  order. The transaction fetched and locked the leaves that it had just made. Treating them as
  private removed the failure and gave 1.9 us (`7eca5a3`).
- **A lookup among 10 million cached keys takes 1.2 to 1.8 us**, against a target of 1. It was 2.0
  among 3 million before a leaf was searched from where the hash should be. What is left is a chain
  of dependent memory misses, about 0.4 us each on the busy virtual machine that we measured on: the
  branch, the cache's table, the page's count of references, its slots and the bucket. Asking for
  the last three together showed no gain above the noise.

## What it still does badly

Each insert into a leaf that another client wrote lately is a round trip, since locking the whole
leaf instead would bring the conflicts back. A cold scan is a round trip for each leaf.
