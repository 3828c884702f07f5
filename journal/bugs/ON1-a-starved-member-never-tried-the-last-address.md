# ON1: a starved member never tried a name's last address

**Found by** a model that traced why [MH2](MH2-silent-addresses-came-first.md)'s test took 22.5 s under load, against 1.7 s.

**How it showed.** A member that ran for 40 ms in each 170 could not reach one behind eight silent addresses, in 16 looks of 20. With no such addresses, or with the fix, it always could.

**Cause.** Each head start began when the thread got round to the last. So its delays added up, past the second after which a call begins again.

**Fix.** Each address has its own time, counted from the call's start, and all that are due are tried together.

**Test.** `Cluster.reach.a_starved_member*`, which fails without the fix. A first form wanted 40 good looks in a row, which stalls of 500 ms never allowed.

**Cost.** An address that is tried early, after a refusal, has a shorter head start.
