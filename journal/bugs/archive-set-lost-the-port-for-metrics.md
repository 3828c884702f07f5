# A server stopped after `archive set`, having lost its port for metrics

**Found by** shaking `Machine.required_archive.accounts_and_the_archive_can_be_changed_while_it_hangs`: one failure in about 62 runs, on a machine with many connections.

**How it showed.** The server started again for its new archive, and exited with 17: "the port is in use".

**Cause.** With no `--metrics` it takes any free port. It then asked for that same port again, some seconds after closing it, and another program had it by then.

**Fix.** It asks for any free port again, as at every other start. A port that a setting names is kept.

**Test.** None of its own. The shaken test shows it only by chance.

**Cost.** Such a port changes at `archive set` and `stop`. `strake status` gives the new one.
