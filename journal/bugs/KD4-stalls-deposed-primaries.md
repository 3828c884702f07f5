# Stalls deposed one primary after another

**Found by** the project's own tests under `scripts/shake`.

**How it showed.** With stalls of 200 to 500 ms a takeover came every few seconds.

**Cause.** Silence counted after a fixed time, however often it had proved harmless.

**Fix.** A member that has seen three silences of 0.15 to 1 s end within 30 s waits a second longer before it acts on one. Leases are as they were, so safety does not rest on this.

**Test.** `Stalling.*`.

**Cost.** While members stall, a takeover or the drop of a standby comes a second later.
