# 113. Transaction ids that can be checked

## The problem

Verdicts are kept for good, as ranges of counts. An id's 27 random bits were not kept, so a made-up id with a real count shared the real one's
verdict: it was called aborted, and later committed (OJ1). [KC9](bugs/KC9-one-id-gave-away-the-next.md) brought the random bits, and
[ND6](bugs/ND6-a-mistyped-id-changed-its-outcome.md) and [OF3](bugs/OF3-a-mistyped-session-changed-an-outcome.md) mixed them with the count so that *one* wrong digit lands far away. Two still did not.

## The choice

The bits are now a keyed hash of the count, and the server checks it before it gives any verdict. A made-up id passes once in 2^27.

| The key comes from | Verdict |
|---|---|
| Nowhere: a plain checksum | One id gives away the next, which is KC9 again |
| The key that signs witnesses | `rekey` replaces it, and every earlier id would get `Misuse` |
| A random key in each epoch's record | Right, but it changes the log, the checkpoint and the archive |
| **The store's salt, the epoch and the session** | It is already secret from clients, the same on all members, and kept by `rekey`. Nothing new is stored |

The price is that `rekey` does not replace it. Someone who has a copy of the folder *and* a valid account can work out others' ids, and abort those updates by asking about them.
Such an account can already make others wait.

The hash is SipHash-2-4 of one word, which takes 14 ns. It is written out, in 25 lines, since the client's engine links no library of
cryptography, and a test holds it to the reference value.

## Earlier ids

An id of this form begins with the bits 01. Those of 0.4.0 begin with 1, and earlier ones are small counts. So the log and the checkpoints need no migration:
the form of a sequence says how to find its count. The old multiplier stays for that alone.

An id of an old form cannot be checked. It is refused in the current epoch, and in any from the first with a verdict of the new form. In epochs before that it is answered as
before, and those answers are final. So one made-up id can still get `Misuse` and later "aborted": one of an old form, for an epoch in which this release ran before its first commit.

## What else changed

Only real ids are now fenced, so guesses take none of the server's memory. Nothing limits them either: about 2^26 find one future id, and cost its owner one rerun.
A session has 2^35 ids in place of 2^36.

## Can the answer for an earlier id change?

A later review, by a model, found that it cannot. Such an id gets a verdict only once its epoch has ended, and the verdict rests on that epoch's commits alone. Whether it is refused rests on that epoch
and earlier ones, which have ended too. So the only change is from `Misuse`, which is no verdict, to a final one. `Machine.made_up_ids.of_an_earlier_form_never_change_a_verdict` holds that.
