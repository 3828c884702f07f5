# Q4: with few open files allowed, idle connections stopped the server

**Found by** an independent test of the clients, by a model. It is the first item of Q4.

**How it showed.** At limits from 34 to 44, strangers at the door left no descriptor for a new file of log, and the
server exited with 18.

**Cause.** The server kept half of the limit, without counting what it holds and needs.

**Fix.** It keeps at least what it has open once started, and 64 more. If that leaves under 32 connections, it refuses
to start and says what it needs.

**Tests.** `Door.Q4ALimitOnFilesThatClientsCouldUseUpRefusesTheStart` failed without the refusal. The script that
showed the bug now meets it.

**Cost.** A limit below about 120, or more on many CPUs, no longer starts.
