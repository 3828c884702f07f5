# A server with standard error closed wrote its log over its pages

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After `strake serve DIR >&- 2>&-`, on btrfs or tmpfs, the page file began with log lines.

**Cause.** The page file was given descriptor 2.

**Fix.** `strake` first opens `/dev/null` on any closed stream. Input and output are opened the wrong way round, so that using them still fails.

**Test.** `Machine.closed_streams.a_servers_log_goes_into_none_of_its_files` fails at 34b6c220.

**Cost.** None.
