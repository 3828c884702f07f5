# What an administrator ends is kept

## The problem

A save that omits `require_check_out` overwrote a colleague if its tool had restarted since the check-out was forgotten, or was broken and checked in elsewhere
([KA11](bugs/KA11-restarted-tool-saved-under-an-ended-check-out.md)). The manual said that the server could not know. It knew until it erased the record.

## Options

| Option | Verdict |
|---|---|
| Make `forget` a `break` while the account exists | Mends only half. The check-out stays listed, and a program that checks out again at once, as the guide allowed, is refused |
| Keep only the objects that others have changed | After a `forget` those changes are still to come, and their commits cannot write the record. Kept in memory, it would be lost at a restart |
| Refuse each connection once | A second press of Save overwrites |
| End the record as a new check-out is taken | A tool that crashes between that and its merge still has the old draft |
| **Keep it all, unlisted, until it is checked out and in again** | Chosen |

## The rule

It is in `core/claims/ended_check_outs.hpp`. The server judges it as a commit enters the log, by the check-outs that the commit requires or relies on. Libraries of 0.5.0 already name those, so they need no change.

A session that calls `check_in` for an ended one may save, so the 0.5.0 guide's way out still ends. At first the session that had taken a broken one left no record as it checked it in.
That was [wrong](bugs/WG5-three-flaws-of-ended-check-outs.md): the program knew, but its stored draft did not.

The records have their own slots on the page of check-outs, in the same form. So the format is unchanged, and a server of 0.5.0 would read them as broken check-outs, which is safe.

## What it costs

- Needless refusals, above all for a whole file: its record goes only when the whole file is checked out and in again. The error says so.
- The records count towards the 3 MiB. Each object or file is in one record of an account at most, and `forget` drops those of accounts that have gone.
- No command lists the records.
- A commit looks up each of its pages only while some record exists.

## The room for check-outs

The manual said that 2,000 check-outs of 30 scattered parts would fill the table (VK45). That was wrong: with long labels they take under a third. `EndedCheckOut.TheBriefsYardTakesAThirdOfTheRoom` shows it.
