# E16: an empty or odd argument was taken for an absent one

**Found by** an independent test of the client commands, by a model.

**How it showed.** `strake end N --snapshot ""`, as from an unset variable, ended the whole session.
`strake put NAME ++` stored standard input. By the same cause, `restore --until ""` restored everything.

**Cause.** CLI11 turns an empty value into an empty `optional`, and reads `++` as the end of a command.

**Fix.** One function parses for every command. It refuses an empty value of any option or positional
but a name, also as `--option=`, and hides `++` from CLI11.

**Tests.** `Arguments.E16*` and `Watching.E16AnEmptyNumberEndsNothing`, which failed without the fix. The
first script now holds.

**Cost.** None.
