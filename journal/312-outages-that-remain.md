# Outages that remain, and what each would take

None of these loses data. Except where it says so, this is from reading, and nothing was built.

## Backlogs and dropped standbys on starved machines (KD2, KD5)

`failover` was run once with three members and 100 clients on two CPUs, at a twentieth of the peak, on a machine with three times as many runnable threads as CPUs.
In 60 s of `yard` no standby was dropped. After each of three kills of the primary, the gap was about 1 s, and edit p99 was under 15 ms a second later. No transaction failed.
Later the primary stood still for 1.2 s and was replaced, with a gap of 1.85 s. So neither showed, but this load is far below that of [the run that showed them](228-six-machines-again.md). They stay open.

## Secrets that members send (VK21, KC3)

A member's `Greeting` could carry an HMAC of the TLS exporter in place of the cluster's secret, and the listener could answer likewise. Two things stand in the way.

- A member of 0.5.0 takes only the secret itself. While a rolling upgrade may be under way, a poser need only say that it is of 0.5.0. So each member must record for good that its cluster proves, which ends going back.
- `Links::challenge` logs in at a silent member's port with an account's secret, to stop an old copy. A copy of 0.5.0 understands nothing else, and that check keeps two copies from serving.

To mend the first alone would leave an administrator's secret to the same poser.

## Page numbers (VK46)

| Way | Why it is not enough |
|---|---|
| Offer a session's earlier pages again when it asks for more | A large import's pages are still unwritten then, so it would fill them many times over |
| Offer them once its update has aborted | Mends the loop that was reported. A loop on `create_file` still takes an extent each time |
| A quota of unwritten pages | Large objects that are created and erased use up numbers too, and those commit |

Only reusing the numbers of chunks and trees would end it, and cached copies and the trail take a number to mean one page for good.

## The rest

| Bug | State |
|---|---|
| VO11 | The C library hides the environment from a program with a file capability, and GnuTLS relies on that. Reading it anyway would let any user steer a privileged program |
| VO13 | The cache is stored as the session ends. To store it at `Dispose` needs a list of the copies that is right while the session lives |
| KD6 | One member gone and two restarted is a case that [needs `vouch`](../docs/cluster.md#when-more-than-one-fails). Why the old disk lacked `pages/images` was not traced |
| Seed 310025426 with `--archive` | Not traced. It replays only on the source of 0.5.0 |
| Q6, E48, U4, KC6, AS3, BD3, KD11 | Not tried again. Their files in [bugs](bugs) have the earlier attempts |
