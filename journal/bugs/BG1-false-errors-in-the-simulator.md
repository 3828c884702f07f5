# BG1: three seeds of 100,000 give an error that may be false

**Found by** the simulator, at `934b4d2`. **Open.** Neither kind has been traced to its cause, or shown on the real programs.

- In seeds 200100020 and 200064494 a client gets `Corrupt` for a sound page, just after two single failures of reads. The simulator
  excuses that only after consecutive ones. The read that [BB2](BB2-end-of-an-outage-passed-for-damage.md)'s fix puts between two tries is a suspect.
- In seed 200032589 two saves get `ClaimLost`, and the checker finds no other process's write to explain it. That rule of the checker
  came with AW1's fix, so either may be wrong.

No seed lost data or read a wrong value.

**Test.** `BG1_false_errors_in_the_simulator`.
