# Sharing the server

## The problem

Every pool was first come, first served, and refused whoever asked next. So four parked uploads of
128 MiB refused every commit, and one read-only account's views, watches or connections shut out
editors and the administrator. With `--memory 256MiB`, 24 commits of 100 MB took the server to
1,059 MiB. The simulator missed all this because its clients share one account and are modest.

## Who gives way

These were weighed by argument, and only the last was built.

| Option | Why not |
|---|---|
| A fixed quota for each account | A yard may use one account for 10,000 clients, so the quota would have to be the whole pool |
| The largest session gives way | A greedy account spreads itself over many small sessions |
| A free allowance for each session | 65,536 allowances are 16 GiB, outside any bound |
| Nothing set aside; the largest account gives way, then its largest holder | Chosen: `core/shares` |

With equal weights, a guest could take half of the connections from a yard. So roles are weighted
1 : 2 : 8, which also lets an administrator in with no reserved seats. Near ties go against the
asker, or two clients that reconnect would oust each other for ever.

## Large commits

Shares do not suit them: the largest is the nearest to finishing, so many would abort each other.
A commit of over five parts now asks for all its room first (`core/upload_queue`), at the price of one
round trip. Room is taken back only from one that sends too slowly while another waits.

## The bound

The pools were the first guess at the cause, but not all of it. The backlog dropped the weight of a
commit's leading parts as soon as they were logged, though they stay in memory until folded. They
now count. That makes a large commit overshoot the backlog's limit, so it leaves small ones an
allowance to pass.

| Eight commits of 125 MB, `--memory 512MiB` | Peak resident, MiB |
|---|---|
| With the queue and the backlog's true weight | 506 and 534 |
| And the cache and heap leaving room for a burst | 383 to 386, in three runs |

The largest commit is in memory twice, as it arrived and as the log has it, hence a least bound of
512 MiB. Lowering the limit on a transaction to suit the server would have made programs depend on
where they run.

## Left as it was

The pools are bounded one by one, and all of them full at once would pass the bound. The copy table
is shared by session, not by account. Asking for the outcome of another session's unused ids is
charged to that session.
