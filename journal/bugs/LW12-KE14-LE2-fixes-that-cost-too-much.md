# LW12, KE14, LE2: needless conflicts and round trips

**Found by** models' comparisons of the manual and the tests with their earlier forms. **Open.** None loses data. Each figure is of one run on a busy machine.

| | Tried | Its known test | Why it was not kept |
|---|---|---|---|
| LW12: imports of over 100,000 keys conflict | Drafts of up to 4 million keys | Passed | A million keys took 50 s, against 5. From 8,192 pages an import would still lock every index |
| KE14: adds take turns on a grown page | Keeping every small object on its page | Passed | Reading one object of 2 KB fetched 1.8 MB, against 53 KB. That is 8 minutes on the slowest link that the manual allows |

LE2's round trips are the cost of [its own fix](LE2-a-lone-add-got-conflict.md). Putting the looks off again is what lost an add in [MB1](MB1-an-add-was-lost-to-create-at.md), so nothing was built.

LW12 has since been [fixed for `bind_many`](../196-imports-again.md), up to 40 MiB of keys. Its known test now binds the keys singly.
