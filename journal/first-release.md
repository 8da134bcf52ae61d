# Measurements of release 0.1.0

These are the complete tables of that release, or of a build that led to it. [Performance](figures-one-machine.md) has the later figures,
and summarizes those that were not measured again. Unless stated, one group of five and a witness shared an idle 32-vCPU AMD EPYC VM and one
virtual disk with the load generator. The events had 150 `SET`s and 625 `GET`s a second on 10,000 Zipf-distributed keys, and their times are in ms.

## All events, against etcd

Measured on another such VM.

```sh
benchmarks/compare-events.sh OUT --warm-up 5s --duration 6s   # overload: --duration 8s
SCENARIOS=steady benchmarks/compare-events.sh OUT --warm-up 90s --duration 20s
rejoindb bench --scenario restart --data-size 7680MiB --workload key-value --keys-per-group 10000 \
  --preload --warm-up 5s
```

A round trip took 0.05 to 0.10 ms, a sync 0.29 to 0.47 ms, and two round trips and a sync had a p99 of 0.62 to 1.11 ms.
The systems ran alternately, and each cell has all runs in order.

| Event | Target | RejoinDB 0.1.0 | etcd 3.5.16 | Result |
| --- | --- | --- | --- | --- |
| Steady, after 5 s of load | Write p99 ≤ 2 | 5.4, 5.9, 5.6 | 4.3, 4.2, 4.4 | **Missed**, and etcd's is lower |
| | Read p99 ≤ 1 | 4.0, 4.2, 4.3 | 4.0, 3.9, 3.6 | **Missed**, and etcd's is lower |
| Steady, after 90 s of load | Write p99 ≤ 2 | 3.0, 2.8, 3.6 | 3.9, 4.7, 4.2 | **Missed** |
| | Read p99 ≤ 1 | 1.9, 1.7, 2.2 | 3.4, 3.9, 4.0 | **Missed** |
| Rolling restart | Write p99 ≤ 10 | 9.6, 8.8, 9.1 | 4.2, 4.9, 5.0 | Met, but etcd's is lower |
| | Stall ≤ 50, no failed request | 19, 21, 18; none | 7, 8, 7; none | Met |
| | None for the slowest write | 30, 23, 20 | 26, 9, 8 | |
| The same with a kill and an empty volume | Write p99 ≤ 10 | 8.6, 10.4, 8.2 | Needs an operator | **Missed** in one run of three |
| | Stall ≤ 50, no failed request | 40, 25, 32; none | | Met |
| Rolling restart at 5,000 writes/s + 20,000 reads/s | Write p99 ≤ 8 | 8.8, 6.6, 6.7 | 24, 23, 21 | **Missed** in one run of three |
| | Maximum ≤ 100, no failed request | 52, 31, 53; none | 545, 537, 524; none | Met |
| Leader killed | Stall ≤ 100 | 58, 64, 61 | 1,048, 1,296, 1,293 | Met |
| Leader paused | Stall ≤ 500 | 355, 350, 354 | 1,273, 1,192, 1,110 | Met |
| Leader cut off | Stall ≤ 500 | 358, 364, 370 | Not supported by the driver | Met |
| Restart on an intact volume of 10 MB | Exec to voter ≤ 1,000 | 523, 584, 652 | 261, 247, 251 | Met |
| The same with 7.5 GB, right after loading it | Longest exec to voter ≤ 1,000 | 635 | Not run | Met |
| Cold restart | Last member listening to serving ≤ 500; ≤ 2 terms | 245, 228, 250; 1 term | 427, 294, 290; 1 term | Met |
| | None for exec to serving | 611, 594, 623 | 489, 353, 348 | |
| One group at 20 times its share | Write p99 ≤ 25 | 5.5, 4.6, 4.9 | Not run | Met |
| Then twice the top throughput | ≥ 80% of the top; in thousand requests/s | 91% of 669, 77% of 781, 95% of 723 | 14% of 84, 10% of 104, 14% of 99 | **Missed** in one run of three |
| | Prompt refusals; the median answered read | The [client](../docs/java-client.md#overload) refuses the excess; 14, 25, 15 | None; 10,027, 10,748, 9,110 | Met |
| | No election; normal 5 s later | None; write p99 2.6, 2.6, 2.8 | None; 5,374, 6,521, 5,046 | Met |

- **Steady.** After 5 s the JVMs are still compiling. Over half of a slow read is then time in a run queue, mostly behind a
  compiler thread, because this VM's kernel keeps the threads on few vCPUs. [The journal](tail-latency.md) has the traces.
  After 90 s the medians alone are near the targets: 1.8 to 2.1 ms for a write and 0.65 to 0.78 ms for a read.
- **Rolling restart.** The margin is small: five runs on another VM had a p99 of 8.4 to 10.3 ms, and [a contended host](core-thread.md#the-flush-starved-the-sockets) more.
  A handover delays fewer than ten of an average group's writes. Its p99 comes from scattered
  writes while the next JVM starts on the same machine, and no follower is spare. In a hot group, the handovers and G1's pauses of 3 to 6 ms add to it.
- **7.5 GB.** The group's write p99 was 11 ms in that separate run. A start needs free CPU time: in a group of three on five saturated
  vCPUs it took 2,678 ms. `benchmarks/restart-timeline.py DIRECTORY` prints [the steps of a restart](restart-time.md).
- **20 times its share.** That phase lasts 2 s. It is from three separate runs, which then answered 79, 98 and 106% of their top in overload.
- **Overload.** The top and overload phases last 2 s each. The generator shares the machine with the group, and in
  overload its own lag had a p99 of 44 to 111 ms (823 to 991 ms with etcd).

## Plots

The same script made these plots in one run on **8 vCPUs of a busy VM**, whose disk other jobs shared. Two round trips and a sync had
a p99 of 2.7 to 5.3 ms there, so most latencies are higher than in the table.

| Event | RejoinDB | etcd |
| --- | --- | --- |
| Steady | [Plot](plots/steady.rejoindb.svg) | [Plot](plots/steady.etcd.svg) |
| Rolling restart | [Plot](plots/rolling-restart.rejoindb.svg) | [Plot](plots/rolling-restart.etcd.svg) |
| With a kill and an empty volume | [Plot](plots/rolling-restart-faulty.rejoindb.svg) | |
| At 5,000 writes/s + 20,000 reads/s | [Plot](plots/rolling-restart-hot.rejoindb.svg) | |
| Leader killed | [Plot](plots/leader-kill.rejoindb.svg) | [Plot](plots/leader-kill.etcd.svg) |
| Leader paused | [Plot](plots/leader-pause.rejoindb.svg) | [Plot](plots/leader-pause.etcd.svg) |
| Leader cut off | [Plot](plots/leader-partition.rejoindb.svg) | |
| Restart | [Plot](plots/restart.rejoindb.svg) | [Plot](plots/restart.etcd.svg) |
| Cold restart | [Plot](plots/cold-restart.rejoindb.svg) | [Plot](plots/cold-restart.etcd.svg) |
| Overload | [Plot](plots/overload.rejoindb.svg) | |

## Needless elections

`bench --groups 3 --workload key-value --keys-per-group 10000 --duration 60m` had **no election in its hour**, on disk and on 8 vCPUs
beside builds and fault tests; the 32-vCPU VM's load average was 23 to 243. One group had one in the warm-up, 5 s after `init`. A leader
whose process does not run for a whole election timeout [is still replaced](needless-elections.md).

## Spread of leaders

`SETTLE_SECONDS=75 benchmarks/leader-spread.sh`: 12 idle groups on six loopback addresses that stand for machines, on
4 vCPUs of a shared VM. Each cell has three runs.

| Event | Moves by the balancer | The fewest that even out the leaders, from when every group was healthy |
| --- | --- | --- |
| First start | 3, 4, 5 | 3, 4, 0 |
| A zone of three fails and returns | 4, 4, 6 | 3, 3, 6 |
| Rolling restart | 4, 5, 6 | 4, 4, 4 |
| Cold restart | 0, 0, 0 | 0, 0, 0 |

The moves include those before every group was healthy. 25 s after that, each machine had exactly two leaders, every time.

## Witnesses and exactly-once writes

One group and the load generator on one otherwise idle VM with 8 vCPUs and one virtual disk, over loopback.
The variants ran alternately, and each cell has the three runs in order. No run had a violation or a failed
request.

```sh
rejoindb bench --witnesses N --scenario rolling-restart-faulty --workload key-value --keys-per-group 10000 \
  --preload --duration 15s
rejoindb bench --witnesses N --concurrency 2048 --read-share 0 --workload key-value --keys-per-group 100000 \
  --distribution uniform --value-size 1KiB --duration 10s
```

| Witnesses | 0 | 1 (default) | 2 |
| --- | --- | --- | --- |
| Faulty rolling restart: write p99, ms | 12.4, 11.9, 12.1 | 14.9, 16.1, 17.8 | 19.8, 22.9, 18.3 |
| Faulty rolling restart: longest write stall, ms | 63, 43, 75 | 56, 60, 40 | 65, 53, 64 |
| Top throughput, thousand writes/s | 72, 84, 82 | 82, 73, 73 | 73, 69, 77 |
| CPU per write at the top, µs | 95, 79, 80 | 81, 90, 88 | 90, 93, 87 |

Each witness adds about 4 ms to the write p99 during restarts. The differences at top throughput are within
those between runs. [Availability](../docs/simulation.md#availability) is what a witness gains.

**Exactly-once costs 6% of write throughput**: 6.0 ± 2.0 at 95% confidence over nine runs, against a target of
under 10%. `benchmarks/driver exactly-once` keeps 2,048 `SET`s of 1 KiB in flight, and switches tokens on and off in
one running group. The group and the client shared the vCPUs below, on AMD EPYC VMs whose other vCPUs were busy.

| Volumes on | vCPUs | Thousand writes/s without tokens | Cost in each run, % |
| --- | --- | --- | --- |
| tmpfs (`--directory /dev/shm`) | 8 | 77 to 115 | 4.8, 6.2, 5.5 |
| tmpfs | 6 | 66 to 89 | 6.9, 10.2 |
| Disk | 6 | 40 to 69 | 4.4, 5.9, 1.4, 8.8 |

A single run is accurate to 4 to 11 points. Compacting the tokens' rows, 2% of the bytes written, slows both kinds
of phase and so is not counted.

## One request at a time

`benchmarks/driver operations --duration 1s`, one run. Medians in ms: the Java client, then Jedis. The command also
prints p99.

| Rows in the partition | 10 | 10 | 10 | 1,000,000 | 1,000,000 | 1,000,000 |
| --- | --- | --- | --- | --- | --- | --- |
| **Value** | 100 B | 1 KiB | 1 MiB | 100 B | 1 KiB | 1 MiB |
| `SET` | 1.3, 1.2 | 1.2, 1.1 | 8.9, 8.9 | 1.5, 1.4 | 1.5, 1.4 | 11, 11 |
| `RJ.ONCE SET` | 1.3, 1.3 | 1.2, 1.1 | 10, 11 | 1.4, 1.5 | 1.4, 1.4 | 10, 11 |
| `GET` | 0.51, 0.44 | 0.40, 0.32 | 3.1, 2.9 | 0.51, 0.45 | 0.49, 0.43 | 2.9, 2.7 |
| `RJ.GET` | 0.46, 0.39 | 0.40, 0.36 | 2.6, 2.5 | 0.57, 0.50 | 0.48, 0.42 | 2.2, 2.1 |
| `HSET` | 1.2, 1.2 | 1.1, 1.1 | 9.4, 9.4 | 1.3, 1.2 | 1.4, 1.3 | 10, 9.9 |
| `HGET` | 0.39, 0.34 | 0.41, 0.35 | 2.7, 2.5 | 0.54, 0.48 | 0.54, 0.47 | 2.2, 2.1 |
| `RJ.TXN` | 1.2, 1.1 | 1.3, 1.2 | 9.2, 9.2 | 1.6, 1.4 | 1.3, 1.2 | 10, 10 |
| `RJ.RANGE` | 0.45, 0.39 | 0.49, 0.43 | 4.4, 4.3 | 0.81, 0.74 | 0.76, 0.67 | 3.6, 3.4 |

A page of `RJ.RANGE` has 10 rows, or one of 1 MiB. A partition of up to 64 small rows is read from the row cache, and
any other by a worker with a RocksDB iterator. The Java client hands each call to its I/O thread and back, and is
under 0.1 ms behind Jedis on small reads.

## Small requests beside large ones

`benchmarks/driver operations --beside-bulk-traffic --duration 1500ms`. One thread repeats the large request
without pause, through the same Java client. Median / p99 in ms for 100 B values; each figure is the median of three
runs. The last column is the large request's own median, beside the small `SET`s.

| Beside a loop of | `GET`, Java | `GET`, Jedis | `SET`, Java | `SET`, Jedis | Large request |
| --- | --- | --- | --- | --- | --- |
| Nothing | 0.51 / 3.9 | 0.44 / 3.4 | 1.3 / 5.8 | 1.2 / 5.2 | |
| `RJ.RANGE` of 1,000 rows | 0.59 / 2.5 | 0.50 / 2.4 | 1.4 / 5.4 | 1.3 / 5.3 | 5.3 |
| `SET` of 1 MiB | 1.0 / 4.2 | 0.86 / 3.9 | 3.1 / 9.4 | 3.0 / 8.3 | 10 |
| `GET` of 1 MiB | 0.59 / 2.9 | 0.54 / 3.6 | 1.4 / 4.4 | 1.3 / 5.5 | 2.6 |
| `SET` of 8 MiB | 1.3 / 5.8 | 1.1 / 5.0 | 3.1 / 9.4 | 2.8 / 8.7 | 62 |
| `GET` of 8 MiB | 0.61 / 6.3 | 0.55 / 5.0 | 1.4 / 6.5 | 1.2 / 5.7 | 18 |

A small write waits for at most a few [chunks](../docs/records.md#large-values) of a large one, whatever its size. That costs
it about 2 ms here, where five replicas sync those chunks to one disk.

## YCSB

`DURATION_SECONDS=10 benchmarks/ycsb.sh HOST:PORT OUT` against `rejoindb cluster up`, one run: 100,000 records of
1 KB, 64 blocking threads that share one Java client, exactly-once writes, and YCSB's verification of reads.

| Workload | Operations/s | p99 in ms |
| --- | --- | --- |
| A: 50% updates | 30,200 | read 5.4, update 11 |
| B: 5% updates | 50,500 | read 3.1, update 6.1 |
| C: reads | 63,700 | read 2.1 |
| D: 5% inserts, reads of the latest | 57,500 | read 2.5, insert 3.9 |
| E: scans of up to 100 records | 8,400 | scan 21, insert 6.6 |
| F: 50% read-modify-write | 27,900 | read 4.0, read-modify-write 9.9 |

E runs last, on a table that the others have updated. Right after the load it reached 10,500 to 11,600 operations/s
in three runs, or about 500 MB/s of records. RocksDB's iterators take the largest share of the server's CPU time.

## Status

`rejoindb status --json` takes 1.6 to 2.1 s for 400 groups on nearly idle machines, and 3 to 14 s during the
[first full-size run](full-size-run.md), from a machine that also generated load (without TLS, with `--request-timeout 5s`).

## Against SOFAJRaft and etcd

Measured on such a VM, with 100,000 uniform keys and values of 1 KiB. The systems ran alternately. Cells are the
median and range of three runs. No run had a violation or a failed request.

```sh
export BASELINE=CHECKOUT_OF_THE_TAG_baseline
CASES="writes reads mix" benchmarks/compare-throughput.sh OUT --warm-up 4s --duration 3s
SYSTEMS="rejoindb etcd jraft" CASES=one-client benchmarks/compare-throughput.sh OUT --warm-up 3s --duration 2s
```

| | RejoinDB 0.1.0 | `baseline` | SOFAJRaft 1.4.1, state in memory | etcd 3.5.16 |
| --- | --- | --- | --- | --- |
| Thousand writes/s | 140 (131 to 157) | 94 (90 to 106) | 67 (62 to 68) | 35 (31 to 39) |
| Thousand reads/s | 1,951 (1,882 to 2,052) | 1,783 (1,765 to 1,902) | 774 (734 to 802) | 116 (115 to 120) |
| 20% writes, thousand operations/s | 680 (677 to 683) | 435 (427 to 454) | 327 (294 to 357) | 87 (83 to 91) |
| Write p99 in that mix, ms | 38 (34 to 68) | 159 (119 to 167) | 326 (293 to 412) | 120 (95 to 126) |
| CPU per write, µs | 76 (65 to 89) | 89 (80 to 90) | 104 (102 to 132) | 486 (473 to 553) |
| CPU per read, µs | 3.4 (3.1 to 3.5) | 3.3 (3.2 to 3.5) | 14.6 (14.1 to 15.1) | 147 (142 to 152) |
| CPU per operation of the mix, µs | 18 (17 to 18) | 23 (22 to 24) | 30 (30 to 35) | 230 (218 to 239) |
| One client's write p50, ms | 1.31 (1.22 to 1.32) | Not run | 1.85 (1.64 to 2.22) | 1.96 (1.82 to 2.14) |
| One client's read p50, ms | 0.61 (0.58 to 0.62) | Not run | 1.04 (0.90 to 1.25) | 1.33 (1.26 to 1.44) |

| Target against SOFAJRaft | Ratio in each run | Result | Bottleneck |
| --- | --- | --- | --- |
| Reads: twice | 2.4, 2.8, 2.4 | Met | Network threads of server and generator |
| The mix: twice | 2.3, 2.1, 1.9 | Met in two runs of three | Its writes |
| CPU per read: half | 0.24, 0.21, 0.23 | Met | |
| One client's p50: half | Write 0.74, 0.71, 0.59; read 0.64, 0.59, 0.50 | Missed | Round trips and a sync. Both JVM systems were barely warm; see [Average group](#average-group). |

SOFAJRaft varies between VMs: its best runs elsewhere were 79,000 writes/s with this driver, and 103,000 with an
earlier one. RejoinDB's figures include [exactly-once writes](#witnesses-and-exactly-once-writes).

[The journal](hot-group.md) has the roofline, SOFAJRaft's tuning and what was tried.

## Other workloads

20% writes, on such a VM. `orders` has three runs, on 16 of the vCPUs beside another benchmark. The others have
**one run each**, and those marked † are of an older build with a 64 MiB memtable.

| Workload | Operations/s | CPU per operation, µs | Write / read p99, ms |
| --- | --- | --- | --- |
| `orders`, Zipf, 20,000 partitions, concurrency 1,024 | 133,000 (132,000 to 135,000) | 78 | 28 / 19 |
| Zipf † | 626,000 | 19 | 71 / 15 |
| One key gets half † | 904,000 | 13 | 56 / 13 |
| 100 B values † | 1,130,000 | 11 | 13 / 10 |
| 16 KiB values, 10,000 keys, concurrency 512 † | 55,400 | 165 | 121 / 13 |
| 1 MiB values, 200 keys, concurrency 32 † | 745 | 10,100 | 274 / 96 |
| 1.5 million keys: six times the row cache, within the page cache † | 121,000 | 94 | 113 / 57 |
| Behind proxies: `--peer-round-trip 0ms` | 547,000 | 21 | 117 / 15 |
| `--peer-round-trip 1ms` | 534,000 | 20 | 133 / 15 |
| `--peer-round-trip 5ms` | 384,000 | 21 | 78 / 18 |

With 5,000 unpipelined connections (`valkey-benchmark -c 5000 --threads 8 -r 100000 -d 1024`, which does not
check answers), two runs each † reached 99,000 and 132,000 `SET`/s, and 263,000 and 258,000 `GET`/s.

## More machines

One cluster of 64 groups, with four groups on each set of five 2-vCPU VMs (2 ms round trip), and two more VMs for the
witnesses. Each loaded group had its own generator on one of its machines. One run of 10 s each, in the order of
the rows, after a minute of load on all groups; no violation or failed request.

```sh
rejoindb bench --config FILE --only-group G --workload key-value --value-size 1KiB --distribution uniform \
  --keys-per-group 5000 --preload --concurrency 512 --client-threads 1 --start-at TIME --duration 10s
```

| Loaded groups | Their machines | Operations/s, 20% writes | For each machine |
| --- | --- | --- | --- |
| 64 | 80 | 994,000 | 12,400 |
| 16 | 20 | 282,000 | 14,100 |
| 4 | 5 | 71,700 | 14,300 |
| 1 | 5 | 53,300 | 10,700 |

Throughput grows nearly in proportion to the machines: 13.9 times for 16 times as many.

## Thirty minutes

One run of a group of five, with the generator, on 8 vCPUs of such a VM while other jobs saturated it and shared its disk:

```sh
./rejoindb bench --workload key-value --value-size 1KiB --keys-per-group 1000000 --preload --concurrency 1024 \
  --read-share 0.8 --warm-up 5s --duration 30m
```

| | Measured |
| --- | --- |
| Rate | 15,400 writes/s and 61,700 reads/s, at 75 µs each |
| Each five minutes, thousand operations/s | 68, 75, 74, 96, 78, 70 |
| Write p99 / maximum, ms | 66 / 403 |
| Read p99 / maximum, ms | 30 / 112 |
| One member's volume, with its log | 2.5 to 3.0 GiB in samples throughout |
| Memory | 600 MiB on the leader and up to 250 on a follower, without growth |
| Check | 141 million operations; no violation, failed request or election |

## Bulk load on slow links

A leader [slows its writes](../docs/protocol.md#slow-followers) for lagging followers, and keeps its term while its quorum is slow.
Each row has three alternating runs with and without both (ece5fd6), on a few vCPUs of a VM that other jobs saturated.

```sh
benchmarks/bulk-load.py MIB_PER_GROUP --groups N --peer-round-trip 2ms --peer-bandwidths 60MiB,60MiB,60MiB,20MiB,15MiB
```

| Groups, data per group, vCPUs | Bandwidths, MiB/s | Figure | With | Without |
| --- | --- | --- | --- | --- |
| 1, 800 MiB, 5 | 60, 60, 60, 20, 15 | Largest lag, in entries of up to 256 KiB | 257, 257, 258 | 1,088, 1,880, 1,771 |
| | | Seconds, with start and read-back | 83, 71, 100 | 85, 44, 68 |
| | | Leaders that stepped down | 0, 0, 0 | 4, 0, 1 |
| 3, 150 MiB, 5 | 12, 6, 3, 8 | Leaders that stepped down | 1, 3, 2 | 4, 8, 17 |
| 3, 150 MiB, 3 | 200, 50, 100 | Leaders that stepped down | 1, 1, 3 | 5, 2, 12 |

A bulk load thus runs at the rate of the slowest voter. The counts include the start of the processes.

## Average group

The default `orders` workload used 0.69 cores half a minute after the start, against 0.97 at `baseline` (tmpfs, one
run each). On another, busy VM its leader had 125 MiB after three minutes, and 95 MiB with a block cache of 1 MiB.

One client, on 12 vCPUs of that VM, with the three systems in turn. The p50 of each of three runs, in ms:

```sh
OPTIONS="--workload key-value --value-size 1KiB --distribution uniform --keys-per-group 20000 --preload
  --concurrency 1 --read-share 0.5 --warm-up 5s --duration 2s"
./rejoindb bench $OPTIONS; benchmarks/driver etcd $OPTIONS; benchmarks/driver jraft $OPTIONS
```

| | RejoinDB 0.1.0 | etcd 3.5.16 | SOFAJRaft | Target: half of each |
| --- | --- | --- | --- | --- |
| Write | 1.27, 1.51, 1.33 | 2.16, 1.89, 1.78 | 1.83, 1.64, 1.28 | Missed: 0.59 to 0.80 of etcd, 0.69 to 1.04 of SOFAJRaft |
| Read | 0.61, 0.73, 0.64 | 1.46, 1.24, 1.22 | 1.00, 0.84, 0.68 | Missed: 0.42 to 0.59 of etcd, 0.61 to 0.94 of SOFAJRaft |

Those JVMs had just started. Against a cluster warmed up as above, one client's write took 0.92 to 1.11 ms and its read 0.34
to 0.44 ms. [The journal](average-group.md) has the roofline and what was tried.
