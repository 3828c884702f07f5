# 103. One rule for which copy is current

## The problem

Of 0.4.0's 14 known ways to lose data or give a wrong answer, most had one cause. The server guessed whether its folder was current, from clocks and from what its archive happened to hold.
Each case had its own fix. The code that judged folders grew from 517 lines to 2,117, and those fixes caused 23 of the 49 later finds there.

## Options

| Option | Evidence | Verdict |
|---|---|---|
| Go on case by case | The counts above | No |
| Call the rest unknowable | True only for a server that looks at one volume. A sketch of 183 lines, in which the machine remembers, passed 11 of 22 known tests | No |
| Order generations by a counter | Two restores of one backup get the same number | No |
| Keep each witness on the workstations' disks | A new workstation is still served, and a test on a clone could later stop the live server | No |
| **A random generation that lists those it replaces, and one function for every witness** | `judge_copy` is 17 lines | Chosen |

[The manual](../docs/internals/copies.md) has the rule. It was written, with its tests, before any caller.

## Its two bounds

**No list excuses a commit of the same history.** As first worded, `adopt --current` on an old disk would have listed the witness's generation and passed. Commit numbers would then be used twice
in one history, and clients' caches would be wrong. So the position is compared first, whatever the lists say.

**A serving quorum outranks a list.** A stray restore lists the live generation, just as a real one does. A client does not use this bound: one that has seen a real restore must not follow a replaced cluster that has got power again.

## What signs a list

A client of a real restore must stop the old server, but someone with only a backup must not.

| Option | Why not |
|---|---|
| The replaced folder's signing key | A restore does not have it, and a backup must not |
| A secret in the machine's anchor, or in the archive | Where either is at hand it stops the old folder by itself. The case that matters has neither |
| The server's TLS key alone | Every backup has it |
| **That key, in a `Hello` whose account the judged server accepts** | Chosen. A backup has no secret, and an account has no key. Whoever has both could already pose as the server |

## What it cost, and the wrong guesses

The function never changed after its first commit. What the independent tests (entries 120 to 125) found was nearly all of one kind: a caller that did not ask a witness that it had.
Examples are `restore --archive` and the anchors, `cluster start`, `archive set`, and a volume that came back at another port.

- The guess that the code would shrink was wrong. The archive's identity took its files from 913 lines to 1,183, and archives from before format 6 still need their own migration, with clocks.
- The guess that an anchor needs a counter of its own in the folder was wrong. The epoch that served does as well, and costs no write there.
- "Serving quorum" was too narrow for a member that is restarting. It gave way to the quorum that it had replaced ([121](121-testing-a-clusters-operations.md)).
