# Relays of writers

**Problem.** An object takes one write at a time, and the hottest assembly needs one every 43 ms at
peak, or every 11 ms at four times peak. Once a queue had formed it hardly shrank. After a power cut
on 50 machines, 200 waiters drained at three a second, though a round trip took 4 ms and a force 1.3.

A turn had two avoidable parts. Each writer outwaited a new batch of readers, and so the slowest of
seven or eight. And a writer that had queued for half a second found its read lease lapsed, and
fetched all its pages again while it held the lock.

| Option | Result |
|---|---|
| Release locks when a commit enters the log | Not built. It breaks rule S1 |
| Overrule readers sooner when writers queue | Not built. About half of each batch would lose, and come back with more patience |
| Strict order between readers and queued writers | Not built. There are readers between every two writers, so it saves nothing |
| Five writers for each batch of readers, and leases renewed while queuing (`307792e`) | At four times peak, edit p99 94 ms with none failed. Its parent: 6.3 s, with 9,658 failed (one pair) |

The price is that an update's read may wait for five commits, but only when writers are already
queuing. With a tenth of the clients 40 ms away it changed nothing: the near clients' edit p99 was 42
ms against 41.

**The queue itself was then the bottleneck.** With 10,000 clients, a thousand waited on the hot page,
and every reader and certifier searched them all: a third of the core. Each now searches only those
that can be in its way (`7c2bfad`). In the same overload, the median edit went from 789 ms to 14.

**Longer relays did not help.** While a queue drained at 4.5 times peak, a turn was 5.7 ms in the
client, whose machine was saturated, 4.8 ms outwaiting readers and 0.75 ms in the log. Relays of a third
of the queue, up to 40 (`a9df80f`), cut the second part to 2.4 ms. But after a 1 s stall at 3.5 times
peak, edit p99 stayed over 100 ms for 9, 4 and 5 s, against 6 and 5 for the parent, whose third run had
fallen behind before the stall. Recovery is bound by CPU, and reads waited longer, so we took it out.

**What is left.** A turn is still a round trip and a force. On a server whose round trips took 20 ms
and more, because its host was short of cores, the queue grew at peak as before.
