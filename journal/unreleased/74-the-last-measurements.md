# The last measurements

**The question** was whether the work since [the first comparison](54-beside-the-first-release.md) had won
back `yard`. It won back some. The server's CPU went from 1.6 times the first release's to 1.3 or 1.4, and
`share` is now carried at peak. **An edit's p99 was not shown to be as good as the release's.**

Three fresh 32-core machines were used within an hour. A small script drove `strake-bench` with the
servers of `bench/scripts/servers.py`, so that it could climb ladders and keep the models loaded.

| Machine | Commit | What ran | Its host |
|---|---|---|---|
| First | `f842769` | `yard` in turns; `storm`, `roam`, `share` | Quiet: under 1 s of CPU stolen in each turn's run |
| Second | `b55cb1b` | The peers; the curve of cores; single targets | Mostly quiet, but 4 to 8 s stolen in three runs |
| Third | `b8c57fd` | Everything in turns; headroom; five minutes | Up to 50 s stolen in a run of `yard`'s turns, and quiet later |

## `yard`: edit p99 of every run, in ms

| Machine | Load | Strake | `1af5ea3` | Floor |
|---|---|---|---|---|
| First | 1 | 5.9, 2.7, 3.0 | 2.7, 7.2, 2.6 | 6.3, 2.4, 1.3 |
| | 2 | 4.5 | 4.1 | |
| | 3 | 164 | 5.2 | |
| Third | 1 | 11.5, 8.0, 17.8 | 11.0, 6.6, 4.9 | 4.1, 1.5, 2.1 |
| | CPU stolen in those runs, s | 14, 50, 2.4 | 15, 8.6, 1.8 | 11, 0.9, 0.7 |
| | 2 | 24 | 14 | |
| | 3 | | 19, with view p99 7.6 | |
| | 4 | | | 554 |
| | 2, for five minutes, later | 6.0 | | |
| | 1, for 6 s, straight after that | 21 | | |

On the quiet host the versions tie within the noise. On the busy one Strake lost all three turns, and its
worst had little stolen time, so the host does not explain everything. Nor does it explain the last row.
Slow flushes are the suspect, since the floor's p99 also jumped from 1.3 to 6 or 8 ms with nothing stolen.
That was not confirmed. Both hosts' tables are in the manual, because choosing one would be choosing the answer.

## What the method got wrong

- **Short runs cannot rank p99s.** In 6 s, one stall of 60 ms is 1% of the edits. Medians and CPU repeated
  well. Fewer and longer runs would have said more.
- **A ladder should not stop at one failure.** The floor failed `yard` at 4, and minutes later carried
  `share`, which costs it about as much, at 8. So its headroom in `yard` is unknown.
- **Old figures mislead.** A design check read 2.4 million objects a second, where the release's manual said
  4.2, and that looked like a regression. Side by side they read 2.2 and 2.3 million.
- **Warm-up decides `share`.** At peak, edit p99 was 2.5 s after 4 s of warm-up on the first machine, and 6.2 ms
  after 10 s on the third, whose server had already run it for a while.

## Left open

- A tenth of the clients 40 ms away raise the others' edit p99 to 43 and 44 ms, and their hot edits' to 206 and
  252 ms. The release had 27 and 76 ms in its one run.
- Sixteen cores carry no more than eight, though the clients had only 16 then.
- Locks sent with commits ran at 785,000 a second. The release's manual has 2.3 million, from another machine.
- `yard` with check-outs and revisions in place was not timed, nor the release on `roam` and `share`.

## With check-outs and revisions

At 9c68c03, `yard` ran at peak on 10 million objects for 8 s, in turns on two models. One had 2,000 of its
objects checked out by the editors' own account, and ten revisions made just before each run.

| | Edit p50, ms | Edit p99, ms | Server CPU, µs |
|---|---|---|---|
| Without | 1.8, 1.3, 1.9 | 5.0, 28, 6.3 | 109, 83, 117 |
| With | 1.5, 1.3, 1.5 | 4.9, 3.2, 4.3 | 94, 83, 96 |

The last run without them was being profiled. They cost nothing that shows above the host's drift. Earlier
pairs, side by side on an overloaded machine, had the one with them worse by up to four times in p99, or alike.
