# Bounding a follower's lag

## Problem

In the [full-size run](full-size-run.md), a bulk load of 20 GB left two live voters about 10 GB behind, beyond the
leader's log, because three data voters and the witness commit without them. On other machines, a member that restarted
during a load of 65 MB/s stayed a learner for the remaining four minutes, and a rolling restart waited for it.

## Options

Only the last one was built. [protocol.md](../docs/protocol.md#slow-followers) has its rules.

| Option | Verdict |
| --- | --- |
| Keep more log | The lag grows for as long as the load lasts. |
| Stop committing at a fixed lag | A paused or very slow follower stops the group, and one that resumes 1 GB behind stops it for long. |
| Queue proposals before the log | A second queue, with its own outcomes when the leader changes. |
| **Delay commits by a credit per follower, above a minimum rate** | Chosen. A later commit is always safe, and the write executor already bounds its uncommitted entries. |

The minimum rate protects ordinary load by construction, and also defines a faulty follower. Its 8 MiB/s, the 64 MiB and the
three quarters were chosen by argument and not tuned.

## Wrong guesses

- **Measure a follower's rate before waiting for it.** The lag overshot the bound during those two samples, and the
  simulated group then wrote 34 entries/s, on a link that carries about 45, to reduce it. A follower that crosses the bound is now assumed to be
  fast enough. The price is that a faulty one which still answers holds a heavy load at 8 MiB/s for 2 s.
- **Appends of 1 MiB are small enough.** In the scaled-down simulation, one append took longer than the election timeout, so a
  resumed voter counted as silent and ended 12,651 entries behind. Appends now end after 128 KiB.
- **One bound suits learners too.** Their lag then stayed at the bound, but promotion needs less than 300 ms. A test
  found that after the first version was in use.
- **A witness never lags that far.** With a slow sync it does, and it acknowledges no bytes. It is now exempt.

The leader also pins its log for every connected follower, not only for those 300 ms behind: a small store retains only 32 MiB.

## Measurements

[first-release.md](first-release.md#bulk-load-on-slow-links) has the lag. The figures below compare 4e57b40 (behind
proxies: ece5fd6) with that commit plus this change and the one in [needless-elections.md](needless-elections.md#under-a-bulk-load), in
alternating runs. The two were not timed separately. No run had a failed request or a violation.

| Load | Machine | Before | After |
| --- | --- | --- | --- |
| Thousand writes/s of 1 KiB, `--concurrency 4096` | 32 vCPUs, otherwise idle | 109, 140, 63 | 127, 138, 138 |
| Writes/s of 32 KiB, `--concurrency 256` | The same | 3,331, 2,890, 2,986 | 3,240, 3,360, 3,067 |
| Their p99, ms | | 270, 258, 737 | 522, 565, 168 |
| Write p99 in ms at 700 writes/s of 8 KiB, one follower limited to 256 KiB/s | 5 vCPUs of a saturated VM, tmpfs | 30, 12, 77 | 16, 13, 44 |

The host withheld about twice as much CPU time from the first two rows' old runs, so they show no gain, only no loss.

## Left

- Followers below 8 MiB/s are not protected: with links of 3 to 12 MiB/s they still fell behind by up to 2,000
  entries. A smaller `leaders.max_follower_lag` lowers that rate.
- Each new leader counts the 64 MiB from the start of its term.
- Nothing slows the writes for a member that copies a snapshot, or for a follower whose store applies slower than its log syncs.
