# A claim that is let go

## The problem

A save under a lost claim is checked only while the program keeps that claim ([VK2](bugs/VK2-a-lost-claim-that-was-let-go.md)). A `with` block or a destructor lets go of it without the program ever learning of the loss.
The library cannot see drafts, so it cannot know when the last one has gone. And a connection may live for weeks, so a check that never ends would refuse plain updates for ever.

## Options

None was timed. They differ in what they refuse.

| Option | Verdict |
|---|---|
| Keep the check until any thread reads the object | A panel that shows the part excuses the editor's draft |
| Keep it as if the claim still lived | Every later change by anyone refuses a save. A program on a pool of threads that begins again after `ClaimLost` can be refused for ever, since the first claim's thread never reads |
| Have `release()` throw | It is `noexcept`, and a destructor cannot |
| Keep it for earlier changes, and look those up at the next save | By then the trail may be trimmed, so any edit on the page counts. Every failover would leave a needless refusal for each claim |
| **Keep it for earlier changes, and look those up as it is let go** | Chosen. Objects that nobody changed are forgotten at once, which is nearly all |

## The rule

It is in `engine/claims/claimed_objects.hpp`. Changes after the letting go do not count: a claim that was never lost would not have stopped them either.
With no session to ask, the first state of the next one is the bound. A claim that seemed held is left too, until its session answers once more.

## What it costs

- Letting go of a lost claim takes a view of its objects, and one to three more round trips if their pages changed. It waits for a silent server, as letting go of a held one does.
- Any update of such an object can get one `ClaimLost`, even if its bytes did not come from the old draft. A program that meant to overwrite must first read the object.
- A changed object's record stays until the connection commits to it. Reads take the connection's mutex only for pages that hash like one with a record. Before, all did while any claim was lost.

## What an independent test by a model then found

| | How it showed | Fix | Test, in `LetGoClaim` |
|---|---|---|---|
| XA3 | `add` to a left total was refused for ever, since an add never reads | It passes, and does not end the check | `AnAddPassesAndEndsNothing` |
| | So was a save whose merge read an emptied object by `read_range` | That counts as a read | `AnEmptiedObjectCanBeReadByItsRange` |
| XA5 | Letting go waited 38 s for a paused server, since its view was rerun | One attempt | `ItDoesNotWaitForAnotherSession` |

## What it cannot do

A program that ignores `ClaimLost`, reads the object and saves its old draft again looks just like one that has merged. One that merges on another connection is refused until it reads on this one, and the guide says so. A draft that outlives its connection needs a check-out.

## Tests that changed

Twelve tests asserted that a blind write passes after the letting go, or began their next round with one. They now read first. Four called `release()` on the thread that then mends the link, and now call it on another.

An independent reading by a model judged the first changes to the seeds too loose. They now stand so:

| Check | Before | Now |
|---|---|---|
| A save is refused though its claim was never lost, or its object never changed | A breach | If an earlier claim on the object may have been lost, the save is tried again. A second such refusal is a breach |
| An edit is refused once the faults have stopped | A breach | Once, and only for an object on which its process may have lost a claim |
| The checker explains each refusal | By a change since the process's last claim | By a change since its last claim before it last wrote the object |

**The last is looser than the rule.** The history does not record when a claim was let go, so a change after that can explain a refusal that it should not. And no seed saves an old draft after letting go, since a new draw would change every seed.
Only `LetGoClaim.*` checks those two things.
