# The cluster on five machines

**Question.** On one machine the members share a page cache, a clock and a loopback link with no limit. So it cannot show whether the cluster keeps every
acknowledged commit through power cuts that drop unsynced writes, of one member or of all; whether it minds clocks that disagree; or whether a full link deposes
a healthy primary. Nor can it show what a commit costs beside a single server's (T18), or how fast an empty member copies (T20). Three servers and two machines for
clients are the fewest that can.
