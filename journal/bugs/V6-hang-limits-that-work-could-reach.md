# V6: two tests' own work could reach the limit that was meant for a hang

**Found by** runs of the whole suite on a busy machine, by a model, in search of a test that had failed in CI. That test's
name was cut from the output, and it is still not known. V5 has other candidates. `.ci/run` now repeats failures at its end.

**How it showed.** `Machine.memory.dropped_files` failed 5 times in 25 at four times the machine's capacity. It makes
135,000 round trips in turn, which take 20 s at best, and allowed 60. `OldArchive.O6*` failed once under ThreadSanitizer,
where its save of 80 MiB takes about half a minute on an idle machine.

**Fix.** The first no longer bounds its clients' whole run: each of their calls has a timeout, and a test of
`tests/machine` is ended after 540 s, where it was 120. Under a sanitizer, a wait counts as a hang after 300 s and a test
after 1,500, where they were 60 and 600. Workloads and assertions are unchanged.

**Cost.** A hang is reported later, and a slowdown short of those limits goes unreported.

**Wrong guesses.** The peaks of the tests of memory stayed 30 MiB or more under their limits in 33 runs. An empty
environment, ignored signals and 1,024 descriptors broke no test of `tests/machine`.
