# Checking the release of 0.3.0

An independent test, by a model, of what a user of 0.2.0 (`e4c39d0`) would do: upgrade, rebuild, and install the packages. It also ran the
scripts of every earlier fault. Results are of `9ff28e8a` unless another commit is named. No acknowledged commit was lost, and no answer was wrong.

## What it found

| Fault | Outcome |
|---|---|
| [The machine's OpenSSL settings stopped a cluster](bugs/CA12-settings-stopped-a-cluster.md) | Fixed |
| [Under systemd, a cluster's only member could not restart](bugs/the-unit-removed-the-grant.md) | Fixed |
| In the candidate `c702c609`, the archive of an upgraded database was stuck: "bad optional access" | Fixed in `fbf143ae` |
| In that candidate, [a client could crash as it connected](bugs/a-tick-came-before-the-link-was-ready.md) | Fixed in `9ff28e8a` |
| The old `strake` calls an upgraded archive's `.end` damaged, and advises removing it. It also advises putting `accounts.json` back | The changelog warns of it |
| etcd 3.5.16 serves and fails over, but its file calls all three voters learners, which 3.6 refuses | The manual says to stop all three for that upgrade. 3.6 was not run |

The third and fourth came of small fixes after a pass that was clean, so only running everything again showed them here.

## Upgrading

Three writers on the old library made objects, uploads, files, indexes and names, and recorded each commit. The old server had an archive, an open view,
and accounts that were added and revoked around a backup. It was killed under that load, after 657 to 1,785 commits. Then the new release took over in four ways:
after six killed starts, the same and then as a cluster, by `cluster init` at once, and by `user add` at once.

Each time, every object, key, verdict and URL matched the record. So did the old backup when restored alone, with the old archive, and with the archive that spanned the
upgrade, to its end and with `--until`. Each cluster had its first member killed under load and still matched, as did the old backup with the cluster's archive.
Old clients and the new server refused each other with `Denied`, as did the reverse. The old `serve`, `user add`, `rekey`, `verify` and `restore` refused what had been upgraded.

A second script killed the first start at each force, write, rename and removal in turn, on a fresh copy. It took only each thread's first 59 calls of a kind.
The next start, and a restore where there was an archive, had to match an upgrade that was left alone. Each database then became a cluster and lost its primary.

| Database | Kills | Before the accounts had moved | Differences |
|---|---|---|---|
| Of 0.2.0, killed under load | 110 | 29 | 0 |
| `format-1-archive` | 133 | 44 | 0 |
| `format-1`, on `c756e227` | 71 | 44 | 0 |

## Old programs

The old examples, the README's program, the guide's nine snippets and the Python page's program built unchanged with no warning, and ran.
Of the old release's 75 Python tests, 72 pass. One compares the old type stubs with the module. Two meet breaks that the changelog lists:
`reread` after a reconnection, and a claim that is dropped before its save. On `c756e227`, no metric or field of an idle server's status was gone.

## The scripts of earlier faults

Of 131, 126 hold. Four need a cache on disk, which is not in this release, and one is the row on etcd above. Eleven ran as changed copies:

| Scripts | Change |
|---|---|
| Seven that speak the protocol | Its version 5 |
| `behind_on_full_disk` | It adopts its copy first |
| `archive_bad_sector` | It takes the newest of the archive's files |
| `hung_archive_stops_the_cluster` | It takes a backup, without which health is bad |
| `mended_page_is_still_called_lost` | `--memory`, for a flag that is gone |

`j2_hot_queue` asks for nearly all that one object can take at 40 ms. It failed in both runs with the machine's load average near or over 100, and held in both
on a quiet one, as 0.2.0 did. The script on etcd twice found etcd's file gone when it ran beside other clusters, which remove a killed member's data; its result is from a run alone.
On `aef23634`, the scripts that are run by hand held too: two on imports, one on colliding keys, and 2,177 restarts on a full disk.
`core_and_store.cpp`, which is built against the old internals, was not run.

## Packages

On `f8eb76ec`, in a minimal Debian 12 with only `ccache` added: both demos, the README's commands and C++ program, `cmake --install`, `cpack`, `pip install`,
the Python page's program and the cluster on one machine. `scripts/test` was not run to its end there.

Three more such systems were booted with systemd. One ran 0.2.0's program and unit, repackaged, and `apt` upgraded it while it served. The three then followed the manual's steps to a cluster,
and went through a killed primary, a rolling restart, a stop of all, `dissolve` and a purge. A C++ program ran against the packaged library, and a C one linked.
