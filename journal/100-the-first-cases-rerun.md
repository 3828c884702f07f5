# The first cases, run again

A model that wrote neither the scripts nor the fixes ran the 48 scripts that first showed bugs of 0.3.0. Each ran once against e6c284d2, on four busy cores, with 0.2.0 for upgrades.
45 held. No bug that is called fixed showed. No set-up was refused, so no script had to be changed.

| Bug | What still shows | Known issue |
|---|---|---|
| KA6 | The archive's disk takes no write. A restore exits with 0, and has none of 100 confirmed commits | `KA6_restore_ends_early_after_a_stall` |
| KA8 | `vouch` for a disk that nothing shows to be old loses a commit | `KA8_vouch_for_an_old_disk` |
| KC1 | A folder that a revoked administrator made still gives access | `KC1_revoked_administrator_keeps_the_keys` |
| KA1, in a further run with `--no-archive` | The rolled-back volume serves old data. With an archive the script holds | `KA1_rolled_back_volume_is_served` |

The scripts' controls and other modes were not run. One pass proves little for LA6, KA7 and LE3, whose scripts can miss.
Those of KA3, KA5 and LA11 hold, but narrower cases of each are still known issues.
