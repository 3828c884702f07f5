# Every message discloses everything

**Problem.** A client reads under retained locks that the server knows only by the page. The design
listed the moments when it must name those reads: callback answers, evictions, commits, anchoring a
view, and long transactions. Each was a separate message with its own race, and five of the
fourteen cache rules are about getting one of them wrong.

**Options.**

1. A message for each moment, naming only the affected pages. Fewest bytes.
2. One rule: each message to the server carries all that every open transaction has read and
   written since the last, and each message back carries all that the server has noted.

**Choice.** The second, by argument; we did not build the first. An update's reads reach the server
with its commit anyway, so disclosing them earlier adds no lock. The cost is a snapshot pinned for a
view that was merely open when another thread sent something, which is one reference count.

**What it bought.** A callback's answer has no body: it is the number of the last message seen. An
anchor is a key in a list. C6 is one loop in `Session::compose`. A disclosed read needs no version,
only the client's horizon, because the client itself fails a transaction whose undisclosed read
changes.

**Wrong first thought.** We meant to make a whole flush group visible and then acknowledge its
commits. A client that had written page P in the group's first commit would then hear of a later
change to P before its own redo was applied, and keep a wrong base for the next refresh. Commits
are now published one at a time, each with its own `visible`.
