# Finding the cause of a slow group

`status` and the dashboard of 0.1.0 showed membership only. A member whose syncs took 500 ms was healthy, a stopped
witness was 50 problems, and nothing said which group was slow or busy.

## Rates and percentiles

`status` asks each process once, but a rate needs two readings.

| Option | Result |
| --- | --- |
| Ask twice, a second apart | Not built: twice the requests, and 150 writes are too few for a p99 |
| Rotate histograms on the request path | Not built: more work per request |
| Copy the totals every 5 s, and subtract the oldest of three copies | Chosen |

Buckets that double cannot rank groups, so there are now eight per doubling. Prometheus still gets the old bounds. Members send
buckets and not percentiles, so that a group's figure includes its former leader's requests.

## Problems

- A member is slow if most members that measure it say so. That does not clear `healthy`, because a rolling restart waits
  for that flag, and one slow disk would stop it.
- Symptoms are merged by kind and host. The first version also listed the unproven members of leaderless groups, and gave 102
  problems for 20 waiting groups.
- A thread of its own measures the volume, and a status waits at most 100 ms for it: a hanging disk must not hide its own report.
- The ranking first showed the size of the store's files. On a real cluster nearly every new group had 43 KiB, since its data was
  still in the memtable. It now shows the volume.
- A request to a hanging server never fails, so a timer marks the page as out of date.

## Command statistics

Each event loop counts commands and latencies in its own arrays. Keys and slots are sampled: the interval starts each second at 1
and doubles after every 16 samples, up to a random 1 to 2,048.

A true `expires` in `INFO` needs a counter in the metadata row, or a scan for each `INFO`. Omitting it makes redis_exporter discard
the key count too (`parseDBKeyspaceString`). It is -1, and `avg_ttl` is omitted.

A wrong guess: that `RJ.HOTKEYS` could retain 8 MiB keys outside the memory budget. They are refused before they are sampled.

## Cost

The target is under 2% of top throughput. One build had the calls of `recordReply`, `recordExchange` and `recordCommand` removed. The two
ran alternately on an idle 32 vCPU AMD EPYC VM, without a violation:

```sh
./rejoindb bench --workload key-value --distribution uniform --value-size 1KiB --keys-per-group 100000 \
  --preload --concurrency 4096 --warm-up 4s --duration 4s --read-share 1    # or 0
```

| Thousand per second | Without statistics | With | Ratio of the medians |
| --- | --- | --- | --- |
| Reads | 2,020, 1,921, 2,056, 2,048 | 1,787, 2,011, 1,990, 1,916 | 0.96 |
| Writes | 129, 157, 159, 167 | 156, 159, 153, 150 | 0.98 |

**This does not show the target.** Both medians are over 2% lower, but runs of one build differ by 6 to 30%.

In a single-threaded loop with warm caches, the histogram, the command counters and the slow log's check take 3 to 8 ns per request, and
a hot-key sample 0.3 to 1 µs, once in about 1,000 requests. That is about 0.2% of a read's 3.8 µs of CPU. It leaves out cache misses, the clock,
slot samples and contention for the lock of `HotKeys`.

Profiles of the leader at top load on a busy 32-vCPU VM gave the share of the histograms, command counters, slow log and samples,
without the compiler threads. `HotKeys` alone had 1.1% under writes, because each eviction walked 128 linked entries. It now scans one array.

| Load | All statistics, in two windows of 4 s | Of that, `HotKeys` |
| --- | --- | --- |
| 1,571,000 reads/s | 1.35%, 1.32% | 0.31%, 0.20% |
| 136,000 writes/s | 0.93%, 1.01% | 0.36%, 0.40% |

That is within the bound. A profile does not show the cache misses that the statistics cause in other code.

## Name resolution

The client, the server and `status` each had their own. `HostResolver` now serves all three, from `resp`, the only module that
the client shares. A name holds at most one of 256 threads, and names that failed last time share 64 others. More than
256 names that start to hang at once still delay the rest until those lookups fail.

`status` sends a password, so it never uses a name's former address. With one name whose lookups took 10 s, it ran for 2.6 s on
a machine where it otherwise took 2.4 s for 20 groups; 0.1.0 took 11 s.
