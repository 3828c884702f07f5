# KE13: a watch's news could miss the promised fifth of a second

**Found by** a model's reading of [entry 91](../91-measuring-the-release.md), where the slowest news at peak took 214 ms.

**Cause.** News was gathered for 192 ms, which left 8 for a busy server to send it.

**Fix.** It is gathered for 150 ms. The worst delay that was measured on top of the interval is 22.

**Test.** `PromptWatches.KE13*`, which holds the news up for 40 ms, and failed before. The run at peak was not repeated.

**Cost.** Up to 28% more messages of news.
