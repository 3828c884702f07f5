# AW2: a commit of 2.5 million pages ended its session, and nothing said why

**Found by** a test of wide commits, by a model.

**How it showed.** At `--memory 2GiB`, the commit threw `OutcomeUnknown`, and the session ended. The server logged nothing.

**Cause.** Its locks passed the pool that all sessions share, so the greediest session was ended: its own. The reason went
only to the client, which has no place for it in `OutcomeUnknown`. It was not a lease, which had been the first guess.

**Fix.** If a session would pass the pool even alone, and aborting its largest commit cures that, the commit gets
`LimitExceeded`. The error says to split it or to raise `--memory`. Every session that is ended to make room is logged.

**Test.** `SharedPool.AW2*` fails without the fix. The first case was rerun, and gets `LimitExceeded` in its one session.

**Cost.** One more sum for each message.
