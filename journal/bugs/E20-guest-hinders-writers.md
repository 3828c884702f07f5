# E20: a read-only account could hinder writers

**Found by** an independent test of overload and guards, by a model.

**How it showed.** By speaking the protocol itself it aborted others' commits, kept an object from being
written, made an owner's `outcome` fail, and made a restart take 19 s.

**Cause.** The server took a client's word. Adoptions had no check of role. Disclosed reads passed a certifier
even if the client had never retained the page. Barred ids were charged to their owner. Sequences that counted
down were each inserted at the front of a vector. From reading: a stated age won every deadlock.

**Fix.** Adopting needs the right to write. A disclosed read loses to a certifier whose callbacks have all
been answered. Barred ids count against the account that asks. Late sequences are merged many at once. A
read-only account loses any deadlock, and reads on as a view. Its empty commits are still logged, since an
update that writes nothing is documented to commit, and its id's verdict must last.

**Test.** `Guests.E20*` failed without the fix. `StoreLedger.E20SequencesThatCountDownAreMergedManyAtOnce`
counts the ranges moved. All four scripts hold: after 975,000 such commits the restart took 0.8 s. The
simulator had only administrators; its scripted tests now have roles.

**Cost.** A client that lets its read lease lapse with reads undisclosed may now lose to a writer that is
still waiting.
