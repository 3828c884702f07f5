# 170. A cluster on six machines

**Question.** On one machine the members share a page cache and a link with no limit, and their forces are mocked. So it cannot show whether T31, T18 and T19 hold when each member has its own disk and link.
Nor can it show that the [one log pipeline](155-one-log-pipeline.md) keeps every acknowledged commit through power cuts that really drop unforced writes, at the highest load that the links carry.
Three servers and three machines for clients, of 8 cores each, are the fewest that can offer the peak.
