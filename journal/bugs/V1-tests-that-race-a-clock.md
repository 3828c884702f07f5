# V1 and V2: tests that raced a clock

**Found by** an independent test of the system's assumptions, by a model, which stalled sends and forces
for 1.2 s. CI found V2, when it refused unreleased work.

| Test | What could fail it | Now |
|---|---|---|
| `Reruns` with a short timeout, one test of `Serve`, one of Python's errors | The timeout also covered connecting | Set-up is repeated until it succeeds |
| Three of `Reruns` whose commit had to beat a timeout | A slow force | `ShortTimeout.*`, in simulated time, with the same checks |
| `Serve.ExitsWithTheReasonWhenAForceFails` | The commit was never sent | It puts until the server stops, and each put must fail |
| Freezing a process | It slept 200 ms, or not at all | It waits until the process has stopped |
| Python's signals | A timer had to land inside the call | The signal is sent when the call first waits |
| The benchmark's stalled run | The freeze had to land within 3 s | The run lasts 15 s |
| The benchmark of every path | Under the thread sanitizer, at a load of 90 on 32 cores, its 25 s of work took over the 60 s that mean a hang | It has 300 s |
| The benchmark of watches (V2) | It wanted news as soon as `update` returned | It waits for the news |

**Left as it is.** `ALostClient` waits the promised ten seconds, which is what it tests.

**A wrong guess.** H19 bounds a count of reruns. Its first move to the simulator gave 1,111 runs against the bound of
1,000, which looked like a fault of E30's kind. The cause was the simulator's tiny store, which refused grants of ids.
`Crowds.H19OnOneAssemblyDoNotCollapseIntoReruns` keeps the bound, on a store of full size.

The changed tests ran 20 times beside other load, with no failure.
