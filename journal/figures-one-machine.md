# Figures of earlier builds, on one machine

[performance.md](../docs/performance.md) has the current figures. From [Restarts](#restarts) on, these are of builds up to 4e782122.
[scale.md](figures-many-machines.md) has the figures of many groups on many machines, and [benchmarking.md](../docs/benchmarking.md) explains the tools.
Unless stated, one group of five and a witness share an idle 32-vCPU AMD EPYC VM and one virtual disk with the load generator. Systems and
builds run alternately, and a cell lists every run.

**Slower than in 0.1.0:** [reads at top throughput](#short-runs), [commands on thousands of elements](#command-families), and
[restarts on a saturated machine](#many-groups-on-one-machine). A replica also takes [more memory](#average-group).
Unless they name 0.2.0, the figures predate the [second sync of each log batch](bugs/lost-log-segment-is-undetected.md), which made a single write 30 to 50% slower.

## Further runs of 8b283357

The manual's continuous roll was first measured on this commit, which still had the mark of a clean shutdown. It was repeated on 6ececeab, on another VM. There the steady group took 0.60, 0.60 and 0.55 cores, with no run of 0.2.0 beside it.
The other six runs are [beside the first working version](#against-the-first-working-version) and [beside 6c1150a0](steady-costs.md#the-whole-round-on-24-groups).

| | 8b283357 | 0.2.0 |
| --- | --- | --- |
| Worst group's write p99, ms | 22, 33, 43 | 3,146; 3,850; 2,867 |
| Failed requests | 0, 0, 0 | 1,811; 3,884; 934 |
| Steal time, s | 34, 122, 221 | 28, 56, 78 |
| Write p50, ms | 8.0, 11, 13 | 206, 204, 198 |
| Read p99, ms | 9.1, 16, 20 | 1,548; 1,901; 1,352 |
| Longest write stall, ms | 48, 72, 100 | 2,493; 2,500; 1,961 |
| Restarts | 1,012; 982; 961 | 318, 322, 322 |
| Cores per group, including the starts | 0.73, 0.72, 0.70 | 1.07, 1.06, 1.05 |
| A replica's anonymous memory, MiB | 22, 22, 22 | 82, 82, 82 |
| Generator's scheduling lag p99, ms | 1.5, 2.6, 3.3 | 20, 14, 16 |

Each series had a 32-vCPU AMD EPYC VM of its own, in which 64 GiB of memory were written once beforehand, so that the first run would not pay for the host's page faults. No run had a violation, and requests failed only where a table says so.
Since fd68d364, a restart reads about 12 MiB of its log instead of 5.

### Against the first working version

Commit 8804776 ran alternately with 8b283357, each with its own generator and client, and the same `orders` workload. 24 groups of five and a witness each got 150 writes/s and 625 reads/s. Larger sites were not tried.

```sh
./rejoindb bench --groups 24 --scenario rolling-restart --warm-up 40s --duration 60s
```

| | 8b283357, native | 8804776, JVM |
| --- | --- | --- |
| Worst group's write p99, ms | **19, 17, 18** | 4,686; 5,636; infinite |
| Failed requests, all for overload | **0, 0, 0** | 49, 79, 360 |
| Steal time, s | 2, 1, 2 | 28, 1, 1 |
| Write p50, ms | 6.5, 5.3, 6.2 | 173, 164, 162 |
| Write p99 of all groups, ms | 18, 16, 17 | 2,425; 2,195; 2,114 |
| Read p50, ms | 1.1, 1.0, 1.0 | 163, 154, 154 |
| Read p99, ms | 7.6, 6.0, 5.8 | 2,048; 1,843; 1,761 |
| Longest write stall, ms | 54, 50, 39 | 4,780; 3,699; 5,378 |
| Restarts | 1,026; 1,042; 1,037 | 146, 172, 169 |
| Cores per group | 0.73, 0.71, 0.72 | 1.16, 1.16, 1.16 |
| A replica's anonymous memory, MiB | 23, 23, 23 | 103, 102, 101 |
| Generator's scheduling lag p99, ms | 1.0, 0.8, 0.9 | 84, 74, 69 |

A p99 is infinite if over 1% of a group's writes failed. The older build's JVMs saturate the machine, so the ratio describes this density, and not a machine with spare CPUs.

### Throughput at 8b283357

[performance.md](../docs/performance.md#throughput) has the commands and the rates of these runs. The first series had much steal time in two of the JVM's three rounds, and SOFAJRaft was slower than ever before, so those cases were repeated on a second VM.
That one had steal time too. Only the third round of the first series and the second of the other were quiet throughout. SOFAJRaft was slow in both, at 48 and 47 thousand writes/s; the cause was not found.
0.2.0 ran `bench` with the options that the script gives the others. Its first run of `SET`s was slow without steal time.

| Case | Runtime | Steal time, s | Write p99, ms | CPU per operation, µs |
| --- | --- | --- | --- | --- |
| 80% reads | Native | 4, 2, 0; 25, 2, 65 | 18, 12, 12; 17, 10, 19 | 58, 52, 51; 60, 54, 68 |
| | JVM | 151, 78, 0; 34, 1, 1 | 45, 40, 16; 22, 13, 14 | 94, 183, 52; 69, 51, 52 |
| | 0.2.0 | 71, 153, 1 | 22, 15, 15 | 61, 58, 52 |
| Write transactions | Native | 38, 0, 0; 11, 0, 13 | 215, 123, 107; 135, 120, 168 | 167, 124, 115; 139, 120, 156 |
| | JVM | 226, 34, 0; 23, 0, 7 | 406, 385, 97; 153, 124, 101 | 195, 239, 112; 173, 119, 114 |
| | 0.2.0 | 1, 5, 0 | 97, 96, 132 | 137, 129, 129 |
| `SET` of 1 KiB | Native | 5, 0, 0; 5, 0, 29 | 75, 74, 79; 90, 97, 106 | 59, 57, 56; 68, 58, 73 |
| | JVM | 275, 20, 1; 18, 0, 31 | 111, 197, 91; 113, 96, 113 | 73, 154, 61; 81, 59, 69 |
| | 0.2.0 | 1, 1, 0 | 322, 72, 73 | 66, 60, 53 |
| | SOFAJRaft | 8, 15, 1; 40, 0, 39 | 500, 1589, 782; 173, 253, 272 | 73, 200, 74; 85, 72, 87 |

With `REJOINDB_RUNTIME=jvm`, one client's write p50 was 5.1, 1.6 and 1.5 ms, and its p99 16, 6.7 and 5.3, with 55, 1 and 0 s of steal time.

At b11150e3, the comparison with SOFAJRaft was:

| | Native | With `REJOINDB_RUNTIME=jvm` | SOFAJRaft |
| --- | --- | --- | --- |
| Thousand writes/s | 112, 111, 118 | 149, 168, 155 | 57, 71, 67 |
| Ratio | 2.0, 1.6, 1.8 | 2.6, 2.4, 2.3 | |
| Write p99, ms | 75, 71, 74 | 67, 67, 84 | 217, 196, 215 |

### A catch-up over a slow link

One group on tmpfs takes 8 MiB/s of writes, half of the returning member's link. That is an open loop, and lighter than the [closed loop](catch-up.md#commits-do-not-wait-for-a-learner) above the link's rate, which was not repeated.
Two members have the slow link, so that the one which returns has it whoever leads. The steady figure covers only the 2 s before its start.

```sh
./rejoindb bench --scenario catch-up --backlog-size 25MiB --workload key-value --value-size 32KiB --writes-per-second 250 \
  --reads-per-second 625 --warm-up 3s --peer-bandwidths 16MiB,16MiB,4GiB,4GiB,4GiB,4GiB --directory /dev/shm
```

| | Runs |
| --- | --- |
| Steady write p99, ms | 8.8, 5.0, 3.7 |
| Write p99 during the catch-up, ms | 10.6, 4.6, 4.3 |
| Ratio; the target is 2 | 1.2, 0.9, 1.2 |
| From exec to voter, s | 5.5, 5.4, 5.3 |
| Steal time, s | 13, 0, 0 |

## The second native figures

Here, *this build* is commit 134638ea, with native servers and a checkout's launcher. It ran alternately with 0.2.0 (4e782122) on one 32-vCPU AMD EPYC VM. No run had a violation, and requests failed only where a table says so.

### Restarts, at 134638ea

24 groups, each with 150 writes/s and 625 reads/s. In every group, a member stops 1 s after the previous one has returned, so a faster build gets more restarts.

```sh
./rejoindb bench --groups 24 --scenario rolling-restart --duration 60s \
  --warm-up 10s   # 40s for 0.2.0, whose JVMs must compile
```

| | This build | 0.2.0 |
| --- | --- | --- |
| Worst group's write p99, ms | **33, 28, 22** | 2,687; 2,834; 2,867 |
| Failed requests | **0, 0, 0** | 1,256; 706; 507 |
| Steal time, s | 139, 50, 9 | 73, 49, 15 |
| Write p50, ms | 12, 9.5, 7.3 | 197, 195, 195 |
| Longest write stall, ms | 62, 56, 58 | 2,242; 2,060; 2,015 |
| Restarts | 850, 886, 912 | 321, 339, 327 |
| Cores per group, including the starts | 0.74, 0.75, 0.74 | 1.05, 1.06, 1.06 |
| A replica's anonymous memory, MiB | 21, 21, 21 | 82, 82, 82 |
| Generator's scheduling lag p99, ms | 2.7, 1.9, 1.0 | 27, 13, 15 |

### A fixed schedule, and no restarts, at 134638ea

These runs are of this build only. With `--restart-interval`, each group restarts one member per interval. None of those restarts was late.
The 48 groups are on tmpfs, so their figures include no disk sync. They were not run on the disk.

```sh
./rejoindb bench --groups 24 --warm-up 5s --duration 15s
./rejoindb bench --groups 24 --scenario rolling-restart --restart-interval 4s --warm-up 5s --duration 20s
./rejoindb bench --groups 48 --scenario rolling-restart --restart-interval 3s --warm-up 5s --duration 15s --directory /dev/shm
```

| | 24 groups, no restarts | 24 groups, 120 restarts | 48 groups, 240 restarts |
| --- | --- | --- | --- |
| Worst group's write p99, ms | 12, 18, 12 | 13, 17, 13 | 17, 13, 12 |
| Steal time, s | 4, 11, 4 | 4, 13, 3 | 23, 9, 2 |
| Write p50, ms | 4.2, 4.8, 4.0 | 4.8, 5.6, 4.8 | 3.7, 3.2, 3.1 |
| Longest write stall, ms | 22, 24, 20 | 23, 30, 25 | 65, 28, 32 |
| Cores per group | 0.66, 0.69, 0.67 | 0.69, 0.71, 0.70 | 0.48, 0.49, 0.50 |
| A replica's anonymous memory, MiB | 24, 24, 24 | 23, 23, 23 | 23, 23, 23 |
| Generator's scheduling lag p99, ms | 0.9, 0.9, 0.6 | 0.7, 1.1, 0.8 | 2.6, 1.8, 1.6 |

With 24 groups, the worst write p99 on that schedule is 1.09, 0.91 and 1.08 times that without restarts. With continuous restarts, it is 2.8, 1.5 and 1.8 times.

### Throughput, at 134638ea

One group with 1,000 orders and shipments, which fit in its caches, and 512 requests outstanding. The runs are short, and had at most 1 s of steal time.
The three median rates are within 2% of each other, which is less than the variation between runs.

```sh
./rejoindb bench --concurrency 512 --read-share 0.8 --warm-up 8s --duration 4s --max-read-back-keys 5000
```

| | This build | With `REJOINDB_RUNTIME=jvm` | 0.2.0 |
| --- | --- | --- | --- |
| Thousand writes/s | 41, 45, 37 | 37, 44, 41 | 42, 46, 42 |
| Thousand reads/s, at the same time | 166, 177, 148 | 146, 178, 166 | 167, 182, 169 |
| Write p99, ms | 14, 12, 22 | 18, 14, 14 | 15, 11, 16 |
| CPU per operation on all replicas, µs | 55, 53, 57 | 62, 54, 56 | 58, 54, 58 |

### One client, at 134638ea

One write at a time, with under 1 s of steal time in a run.

```sh
./rejoindb bench --concurrency 1 --read-share 0 --warm-up 4s --duration 3s
```

| | This build |
| --- | --- |
| Write p50, ms | 1.1, 1.3, 1.1 |
| Write p99, ms | 2.1, 2.4, 2.6 |

### Cost of a group and of a start, at 134638ea

Five replicas and a witness, with 150 `SET`s and 625 `GET`s of 1 KiB a second, and at most 1 s of steal time in a run. A start's CPU time covers its first 4 s, and includes the requests that it serves.
A member is *proven* once its group has admitted it.

```sh
benchmarks/group-cost.py warm-up steady loaded-start idle-start --steady-seconds 8 --start-seconds 4 \
  --warm-up-seconds 3   # for 0.2.0: 20, and without loaded-start
```

| | This build | 0.2.0 |
| --- | --- | --- |
| Cores of the steady group | 0.56, 0.57, 0.56 | 0.70, 0.67, 0.65 |
| Threads of a replica in that group, over all runs | 29 to 30 | 56 to 70 |
| A follower's start in the idle group: CPU s | 0.08, 0.07, 0.09 | 1.4, 1.3, 1.4 |
| From exec to proven, ms | 108, 114, 118 | 487, 445, 455 |
| A follower's start under that load: CPU s | 0.34, 0.37, 0.33 | Not run |
| From exec to proven, ms | 111, 108, 122 | Not run |

## The first native figures

Here, *this build* is commit 609c6daf, with native servers unless stated. It ran alternately with 0.2.0 (4e782122) on one 32-vCPU AMD EPYC VM. No run had a violation, and requests failed only where a table says so.
*Steal time* is the CPU time that the host withheld during a whole command, summed over the vCPUs. It was far higher than in the current figures, so the difference from those is not all the code's.

### Restarts, at 609c6daf

24 groups, each with 150 writes/s and 625 reads/s. In every group, a member stops 1 s after the previous one has returned, so a faster build gets more restarts.

```sh
./rejoindb bench --groups 24 --scenario rolling-restart --warm-up 40s --duration 60s
```

| | This build | 0.2.0 |
| --- | --- | --- |
| Worst group's write p99, ms | **532, 29, 52** | Infinite, infinite, 2,982 |
| Failed requests | **0, 0, 0** | 52,333; 9,379; 3,654 |
| Steal time, s | 1,874; 2; 207 | 2,053; 358; 17 |
| Write p50, ms | 119, 8.8, 14 | 610, 257, 218 |
| Longest write stall, ms | 728, 67, 72 | 7,611; 3,334; 2,209 |
| Restarts | 586, 937, 895 | 162, 239, 317 |
| Cores per group, including the starts | 0.55, 0.77, 0.78 | 0.80, 1.02, 1.07 |
| A replica's anonymous memory, MiB | 23, 24, 24 | 87, 84, 82 |
| Generator's scheduling lag p99, ms | 61, 2.5, 3.6 | 553, 113, 29 |

A p99 is infinite if over 1% of a group's writes failed. In the first run of each command with 24 groups, here and below, the host withheld 34 to 45% of the VM's CPU time.
Those runs show a saturated machine, and their cores per group are low for that reason.

### A fixed schedule, and no restarts, at 609c6daf

These runs are of this build only. With `--restart-interval`, each group restarts one member per interval. None of those restarts was late.
The 48 groups are on tmpfs, so their figures include no disk sync. They were not run on the disk.

```sh
./rejoindb bench --groups 24 --warm-up 10s --duration 15s
./rejoindb bench --groups 24 --scenario rolling-restart --restart-interval 4s --warm-up 10s --duration 20s
./rejoindb bench --groups 48 --scenario rolling-restart --restart-interval 3s --warm-up 5s --duration 15s --directory /dev/shm
```

| | 24 groups, no restarts | 24 groups, 120 restarts | 48 groups, 240 restarts |
| --- | --- | --- | --- |
| Worst group's write p99, ms | 240, 22, 11 | 578, 47, 16 | 57, 26, 74 |
| Steal time, s | 447, 9, 0 | 686, 98, 4 | 31, 4, 64 |
| Write p50, ms | 55, 6.3, 3.1 | 88, 14, 6.6 | 9.0, 4.8, 9.3 |
| Longest write stall, ms | 210, 39, 21 | 503, 60, 35 | 89, 59, 119 |
| Cores per group | 0.58, 0.76, 0.68 | 0.54, 0.75, 0.75 | 0.51, 0.52, 0.49 |
| A replica's anonymous memory, MiB | 25, 25, 25 | 24, 24, 24 | 23, 23, 23 |
| Generator's scheduling lag p99, ms | 21, 1.4, 0.3 | 28, 3.3, 0.9 | 5.2, 2.1, 5.7 |

### Throughput, at 609c6daf

One group with 1,000 orders and shipments, which fit in its caches, and 512 requests outstanding. The runs are short.
**The native executable's median rate is 23% below the JVM's**.

```sh
./rejoindb bench --concurrency 512 --read-share 0.8 --warm-up 8s --duration 4s --max-read-back-keys 5000
```

| | This build | With `REJOINDB_RUNTIME=jvm` | 0.2.0 |
| --- | --- | --- | --- |
| Thousand writes/s | 25, 27, 31 | 29, 36, 35 | 37, 35, 36 |
| Thousand reads/s, at the same time | 100, 109, 123 | 117, 143, 141 | 147, 140, 142 |
| Write p99, ms | 24, 20, 17 | 19, 14, 11 | 13, 12, 19 |
| CPU per operation on all replicas, µs | 78, 78, 73 | 76, 68, 70 | 66, 67, 67 |
| Steal time, s | 8, 8, 12 | 15, 4, 4 | 1, 2, 0 |

### One client, at 609c6daf

One write at a time, with at most 1 s of steal time in a run.

```sh
./rejoindb bench --concurrency 1 --read-share 0 --warm-up 8s --duration 3s
```

| | This build | 0.2.0 |
| --- | --- | --- |
| Write p50, ms | 1.9, 1.5, 1.4 | 1.7, 1.8, 2.2 |
| Write p99, ms | 3.5, 3.0, 3.3 | 4.7, 5.1, 6.3 |

### Cost of a group and of a start, at 609c6daf

Five replicas and a witness, with 150 `SET`s and 625 `GET`s of 1 KiB a second, and at most 1 s of steal time in a run. A start's CPU time covers its first 4 s, and includes the requests that it serves.
A member is *proven* once its group has admitted it.

```sh
benchmarks/group-cost.py warm-up steady loaded-start idle-start --steady-seconds 8 --start-seconds 4 \
  --warm-up-seconds 3   # 20 for 0.2.0, whose JVMs must compile
```

| | This build | 0.2.0 |
| --- | --- | --- |
| Cores of the steady group | 0.66, 0.79, 0.62 | 0.79, 0.89, 0.81 |
| A follower's start in the idle group: CPU s | 0.13, 0.10, 0.11 | 1.8, 1.4, 1.6 |
| From exec to proven, ms | 138, 114, 139 | 621, 446, 516 |
| A follower's start under that load: CPU s | 0.52, 0.53, 0.45 | 3.2, 2.7, 3.6 |
| From exec to proven, ms | 162, 123, 147 | 696, 494, 668 |

## The last figures before the native executable

Commit 7f6d5a61 and 0.2.0 (4e782122) both ran on the JVM, with the `orders` workload. No run had a violation or a failed request.

### Four groups with faulty restarts

Four groups, each with 150 writes/s and 625 reads/s. Every replica restarts once; a tenth are killed, and a tenth return on an empty or rolled-back volume.

```sh
./rejoindb bench --groups 4 --scenario rolling-restart-faulty --warm-up 15s --duration 15s
```

| | 7f6d5a61 | 0.2.0 |
| --- | --- | --- |
| Worst group's write p99, ms | 36, 26, 19 | 17, 21, 31 |
| Write p50, ms | 5.5, 4.0, 3.9 | 4.7, 4.3, 3.7 |
| Longest write stall, ms | 96, 57, 92 | 119, 77, 84 |
| Cores per group, including the starts | 2.8, 2.6, 2.6 | 2.7, 2.6, 2.5 |

A JVM's start was expensive. With many more groups on such a machine, restarts [saturated it](saturated-machine.md), took seconds and failed requests.

### Top rate on cached orders

One group with 1,000 orders and shipments, which fit in its caches, and 512 requests outstanding. The runs are short.

```sh
./rejoindb bench --concurrency 512 --read-share 0.8 --warm-up 8s --duration 4s --max-read-back-keys 5000
```

| | 7f6d5a61 | 0.2.0 |
| --- | --- | --- |
| Thousand writes/s | 35, 40, 45 | 31, 40, 45 |
| Thousand reads/s, at the same time | 142, 159, 179 | 123, 159, 179 |
| Write p99, ms | 18, 17, 10 | 11, 14, 12 |
| CPU per operation on all replicas, µs | 67, 61, 58 | 72, 61, 55 |

## Restarts

`SET` and `GET` on 10,000 Zipf-distributed keys, at 150 writes/s and 625 reads/s, at commit 767843a. A run has five restarts or one
leader failure, and times are in ms. No run had a violation or a failed request.

```sh
./rejoindb bench --scenario rolling-restart --workload key-value --keys-per-group 10000 --preload \
  --warm-up 5s --duration 6s   # also leader-kill and leader-pause
```

| Event | Target | Measured | 0.1.0 | Result |
| --- | --- | --- | --- | --- |
| Rolling restart | Write p99 ≤ 10 | 8.0, 8.0, 8.6 | 8.0, 8.0, 8.3 | Met |
| | Stall ≤ 50 | 21, 14, 15 | 22, 15, 18 | Met |
| | Read p99: no target | 6.5, 6.3, 6.2 | 5.7, 5.8, 6.0 | |
| Leader killed | Stall ≤ 100 | 56, 36, 41 | 71, 68, 57 | Met |
| Leader paused | Stall ≤ 500 | 149, 146, 138 | 356, 362, 355 | Met |

In three alternating rolling restarts each, 0.2.0 at b45cc768 had a write p99 of 9.6, 8.7 and 10.0 ms, and ad7e6fde 8.5, 8.6 and 8.3. The median writes took 3.0 to 3.1 and 2.5 ms. No request failed.

## Operations

### Command families

`benchmarks/driver operations --families 7,300,9000 --duration 300ms`, at 09c7c969 and 0.1.0 alternately, on a VM that was **not idle**.
Medians of three runs in ms, for 9,000 elements of 100 B. On 7 elements, the Java client was 0.1 to 0.2 ms behind Jedis.

| Command | Java | Jedis | Java, 0.1.0 |
| --- | --- | --- | --- |
| `GET`, `SET`, `SET IFEQ` of 900 KB | 2.2, 10, 14 | 2.1, 7.3, 11 | 2.6, 7.9, 14 |
| `GETEX`, `COPY` of 900 KB: **slower** | 13, 13 | 4.3, 13 | 7.4, 6.6 |
| `HGETALL`, `HRANDFIELD` of 10, `RJ.RANGE` of 1,000 | 29, 0.8, 3.7 | 30, 0.7, 3.2 | 71, 9.0, 10 |
| `HSET` of a new hash, `COPY` of a hash | 34, 53 | 37, 58 | 54, 84 |
| `MGET`, `HMGET`: **slower** | 22, 19 | 20, 18 | 9.0, 7.8 |
| `MSET`, `HSET`, `RJ.TXN` that overwrite: **slower** | 51, 60, 66 | 48, 56, 69 | 25, 25, 48 |
| `DEL`, `HDEL`: **slower** | 50, 68 | 51, 62 | 16, 13 |

### Small requests beside heavy traffic

`benchmarks/driver fairness --seed N`, for seeds 2 and 3, at commit bbaa5cf. One connection repeats `SET`, `GET` and `RJ.RANGE` of 1 KiB in a slot
of its own, 2 ms apart. The corrected p99 adds the requests that a slow one kept from being sent. The target is a p99 of
25 ms and no election.

| Beside | p99 ms | Corrected p99 ms | Maximum ms |
| --- | --- | --- | --- |
| Nothing, just after the start | 7.9, 11 | 7, 10 | 8, 13 |
| Ten slow readers of 1 MB values | 5.8, 5.3 | 47, 34 | 57, 44 |
| A transaction of 200 long `LCS` | 15, 12 | 14, 12 | 16, 17 |
| Small commands that each create 8 MiB | 8.2, 9.3 | 9, 10 | 16, 14 |
| Ranges over 200,000 deleted rows | 6.7, 6.1 | 7, 6 | 7, 7 |
| `HGETALL` and `COPY` of a million fields | 9.2, 6.8 | 11, 7 | 19, 14 |
| A million keys that expire at once, and `SCAN` | 6.7, 6.6 | 13, 8 | 45, 25 |

The seeded generator runs bursts of 15 kinds, eight at a time, each of up to 200 connections. At commit 55bf281b with
`--inputs NOTHING,GENERATOR`, seeds 1, 2 and 3 had no election:

| Requests | p99 ms | Corrected p99 ms | Maximum ms |
| --- | --- | --- | --- |
| 1 KiB, in another slot | 54, 24, 23 | 86, 80, 49 | 120, 144, 101 |
| 20 KB, in the bursts' slot | 107, 51, 33 | | 173, 205, 134 |

Seed 1 **misses the target**. On 8 vCPUs, which the bursts saturate, seeds 1 and 2 had a p99 of 76 and 61 ms, and with seed 3
the leader handed over as [degraded](../docs/leaders.md#health). A long transaction with a command without a key still
[makes all writes wait](../docs/records.md#writes) while it is repeated.

## Catch-up

**Scaled down to under 1 GB.** One group with three voters up, each process on its own 4-vCPU AMD EPYC VM, under 150 writes/s and 625 reads/s.
The hosts were busy, and plain TCP between one pair varied from 83 to 204 MB/s. No run had a violation or a failed request. The target is at most twice the steady write p99, at 80% of the link's rate.

| From the leader's | Build | Steady p99, ms | During the catch-up | Ratio | MB/s |
| --- | --- | --- | --- | --- | --- |
| Snapshot of 948 MB | 5f01f833 | 14, 15, 18, 11 | 17, 16, 19, 10 | 1.0 to 1.2 | 135, 132, 137, 161 |
| Log of 700 MiB | 5f01f833 | 12 | 27 | **2.2: missed** | 156 |
| Log of 500 MiB | 0.1.0 | 56, 29, 24 | 70, 47, 36 | 1.3 to 1.6 | 70, 138, 154 |

The rates include the process's start. Over a slower path, a snapshot's copy reached 37 MB/s where plain TCP had 60, which **misses** 80%.
At 20 GB, only a build before 0.1.0 was measured: 95 to 343 s, with a write p99 of up to 48 ms ([journal](catch-up.md#full-size-before-the-adaptive-window)).

## Average group

One group of five and a witness with default settings, at 150 writes/s and 625 reads/s, after a warm-up at ten times that load. It shared
an 8-vCPU AMD EPYC VM with the load generator, over loopback and one virtual disk.

```sh
benchmarks/group-cost.py warm-up steady --warm-up-seconds 80 --steady-seconds 10   # another build: --launcher PATH
```

The build is commit 115e7801. No run had a violation or a failed request. **Only the first pair had a quiet host.**
The floor is a C program with the same messages and syncs, on another VM.

| | Target | Measured | 0.1.0 | Floor | Result |
| --- | --- | --- | --- | --- | --- |
| Cores | 0.35 | 0.52, 1.15, 1.12 | 0.55, 1.20, 1.21 | 0.23 to 0.27 | **Missed** |
| Context switches/s | | 7,600, 6,000, 5,100 | 7,800, 6,600, 6,300 | 8,800 | |
| Memory of the four smaller replicas, MiB | 100 | 85 to 100 | 75 to 80 | | Met, with no margin |
| Memory of the largest replica, MiB | | 115, 111, 110 | 101, 101, 108 | | |
| Write p50, ms | | 1.1, 5.6, 8.5 | 1.3, 4.7, 5.1 | 0.9 to 1.0 | |
| Write p99, ms | 2 | 1.8, 29, 43 | 2.1, 19, 12 | 1.2 to 1.5 | Met only in the quiet run |
| Read p50, ms | | 0.45, 2.8, 4.6 | 0.49, 1.9, 2.1 | 0.3 | |
| Read p99, ms | 1 | 1.07, 21, 30 | 1.23, 11, 7.9 | 0.5 to 0.6 | **Missed** |

After 45 s of warm-up on another contended host, this build took 5 to 12% more cores than 0.1.0, and its p99s were higher in all three pairs.
In a new group's first 20 s of warm-up, on an idle 32-vCPU VM, the write p99 was 5.7, 5.4 and 6.0 ms, against 4.6, 5.5 and 4.9.

Almost nothing is batched at this rate, and about half of the CPU time is in the kernel. [The journal](average-group.md) has the roofline.

### Cost of a start

A restarted follower's first 20 s, from `benchmarks/group-cost.py idle-start loaded-start`. The builds ran side by side on a busy VM.
The last row is from part of another VM, and a build without health pings and mirroring.

| | CPU seconds | 0.1.0 | Exec to proven, ms | 0.1.0 |
| --- | --- | --- | --- | --- |
| Idle, default settings. Target 1.5: **missed** | 2.4, 2.2, 2.2 | 3.1, 2.9, 3.0 | | |
| Average load, default settings | 5.7, 6.0 | 7.3, 7.6 | | |
| The same for the first member of a roll, which becomes the standby | 9.3, 10.9 | 6.4, 8.5 | | |
| Idle, with TLS | 2.5, 2.3, 2.4 | 3.7, 3.4, 3.1 | 796, 764, 786 | 1,333, 1,232, 1,088 |

[The journal](start-cost.md) has the profile and each change's gain.

## A group at full size

[The benchmark](../docs/benchmarking.md#a-group-at-full-size) runs `orders` with 20% writes and Zipf keys on 7.5 GB, for 60 s. Each member had its own AMD EPYC VM
on busy hosts: the leader 8 vCPUs and 32 GiB, the followers and the generator 2 and 8. Each position in a cell is one set of VMs, on which commit 35bd198d,
0.1.0 with its default settings, and MongoDB ran in turn. No run had a violation or a failed request.

| Thousand operations/s | RejoinDB | 0.1.0 | MongoDB 8.3.7 | Target: twice each |
| --- | --- | --- | --- | --- |
| Within the leader's page cache | 56, 53, 34 | 32, 21, 16 | 3.4, 3.1, not finished | 1.8, 2.6, 2.1 times 0.1.0: **missed** in one run |
| Under a limit of 2 GiB | 32, 20, 36 | 14, 16, 11 | 2.0 in one run, on other VMs with 4 vCPUs | 2.2, 1.2, 3.2 times 0.1.0: **missed** in one run |

MongoDB was not tuned, and pays for a replicated write with its linearizable reads. RejoinDB's limit is the leader's lookups and scans in RocksDB.
Its leadership changed several times while the data was loaded, and was moved back to the large VM, in the first run only 10 s into the measurement.

The next minute had 150 writes/s and 625 reads/s, under the limit, while the leader compacted throughout. The network dominates these latencies.

| | 7.5 GB | 1,000 partitions | Target: within 1.5 times |
| --- | --- | --- | --- |
| Write p99, ms | 10.6, 19.3, 11.2 | 9.5, 14.8, 11.8 | Met |
| Read p99, ms | 11.2, 22.1, 12.4 | 9.1, 16.0, 12.3 | |

[The journal](full-size-group.md) has the roofline and each change's gain.

## Throughput

### Sustained writes

100,000 uniform keys of 1 KiB, at commit 8b2aac9b. No run had a violation or a failed request.

```sh
CASES=writes SYSTEMS="rejoindb jraft baseline" BASELINE=../rejoindb-0.1.0 benchmarks/compare-throughput.sh OUT --duration 60s
```

| | RejoinDB | 0.1.0 | SOFAJRaft 1.4.1, state in memory | Against SOFAJRaft |
| --- | --- | --- | --- | --- |
| Thousand writes/s | 157, 174, 160 | 166, 168, 158 | 71, 78, 78 | 2.2, 2.2, 2.1 times. Target 3: **missed** |
| CPU per write, µs | 66, 59, 62 | 62, 62, 64 | 94, 71, 75 | 0.70, 0.83, 0.83. Target 0.5: **missed** |
| Write p99, ms | 58, 60, 69 | 57, 66, 68 | 181, 161, 157 | |
| Largest process, GiB | 1.8, 1.8, 1.7 | 1.1, 1.1, 1.1 | 3.7, 3.7, 3.7 | |

The leader's applier is the limit, with its write executor and the shared disk [close behind](full-size-group.md#sustained-writes-of-1-kib).

### Short runs

At commit 55bf281b. These runs include some compilation and little compaction, and their histories were not checked.

```sh
./rejoindb bench --workload key-value --distribution uniform --value-size 1KiB --preload --concurrency 4096 \
  --warm-up 4s --duration 3s --keys-per-group KEYS --read-share 0   # reads: 1; 700,000 keys: --duration 12s
```

| | Thousands/s | 0.1.0 | CPU per operation, µs | 0.1.0 | Change |
| --- | --- | --- | --- | --- | --- |
| Reads, 100,000 keys | 2,017, 1,994, 2,128 | 2,063, 2,161, 2,187 | 3.8, 4.0, 3.8 | 3.5, 3.3, 3.2 | **Regression:** 10 to 23% more CPU time, and a rate 2 to 8% lower |
| Writes, 700,000 keys, at first not cached | 57, 67, 56 | 73, 61, 58 | 110, 102, 107 | 157, 117, 121 | Less CPU time, and a median rate 7% lower. The shared disk limits both. |

On 8 vCPUs, where the CPU is the
limit, the last row was 63, 56 and 52 against 52, 51 and 52. [The journal](request-path.md#the-regressions) has the profiles.
The leader [allocates](request-path.md#allocation) about 1.6 KB for such a read and 6.7 KB for a write, mostly copies of the value.

The same command with 100,000 keys compared 0.2.0, at commit 166d11ff, with ad7e6fde. The runs alternated on one 32-vCPU AMD EPYC VM.

| Thousands/s | 0.2.0 | ad7e6fde |
| --- | --- | --- |
| Writes | 178, 167, 136 | 154, 175, 179 |
| Reads | 1,928, 2,188, 2,176 | 2,132, 2,235, 2,265 |
| Writes with `--concurrency 1`, without `--preload` | 0.56, 0.55, 0.58 | 0.63, 0.74, 0.79 |

The medians are 4%, 3% and 24% lower. Only the last is outside the range of ad7e6fde's runs: a single write takes 1.6 ms instead of 1.2, since each batch also [syncs the log's end mark](bugs/lost-log-segment-is-undetected.md).

### Many groups on one machine

All processes and the generator share one AMD EPYC VM and its disk. The builds ran alternately, and each cell lists every run. No run had a violation.

```sh
./rejoindb bench --groups 24 --scenario rolling-restart --warm-up 40s --duration 60s
./rejoindb demo --groups 60 --duration 60s --seed 1
./rejoindb bench --groups 16 --workload key-value --distribution uniform --value-size 1KiB --preload \
  --keys-per-group 6250 --concurrency 32768 --warm-up 30s --duration 10s
```

| Case | vCPUs | Target | Measured | 0.1.0 |
| --- | --- | --- | --- | --- |
| Rolling restart of 24 groups: worst write p99, ms | 32 | 50: **missed** | 2,900†, 2,343 | 1,352, 1,434 |
| Its failed requests | 32 | | 217†, 343 | 22, 191 |
| Its worst write p99, scaled down to 6 groups | 8 | | 733, 733 | 295, 365, 377, 545 |
| `demo` of 60 groups: failed requests | 32 | No collapse: **missed** | 2,376,000 | 2,112,000 |
| Scaled down to 15 groups and 30 s | 8 | | 103,000 | 84,000, 56,000 |
| 16 groups: thousand operations/s, and share of one group's | 32 | 80% | 498, 84%† | 470, 71% |
| 4 groups, with 4,096 requests outstanding in each | 8 | 80% | 167, 186, 181: 78 to 87%† | 159, 143, 161: 66 to 75% |

† At b652c47a; the others are of 9a3c3871 on 8 vCPUs, and of e858f447 on 32. In the run of 16 groups, one changed its leader and the client refused 7,931 writes.

The shares depend on large batches: with 256 requests outstanding per group, four groups reach a quarter of one. Each share's
divisor is one run, and on 8 vCPUs such runs varied from 215,000 to 381,000. The restarts saturate the machine with JVMs that are
still compiling, and this build is **slower than 0.1.0** there. [The journal](saturated-machine.md) has the roofline and what was tried.

### Three large events

0.2.0 at a1bb1793, and then ad7e6fde, on one 32-vCPU VM. No run had a violation. A build and a small test cluster shared the machine with the runs of 0.2.0, except its second catch-up,
so the comparison overstates its cost by an unknown amount.

```sh
./rejoindb bench --groups 50 --scenario cold-restart --writes-per-second 1000 --reads-per-second 2000
./rejoindb bench --groups 24 --scenario rolling-restart --warm-up 40s --duration 60s
./rejoindb bench --scenario catch-up --backlog-size 6GiB
```

| Event | 0.2.0: **worse in each** | ad7e6fde |
| --- | --- | --- |
| Cold restart: all groups serve after, s | 31 | 21 |
| Rolling restart: failed requests | 3,868, refused for overload | 0 |
| Its worst write p99, ms | 2,818 | 684 |
| Catch-up: write p99, ms | 264, 5.9 | 4.1 |

## Change feed

```sh
benchmarks/change-feed.sh 1 6 --concurrency 512 --read-share 0 --keys-per-group 20000   # and with 0 consumers
benchmarks/change-feed.sh 1 12 --scenario rolling-restart-hot
```

At commit b183a38, one consumer changed the median top throughput by 1%, and its lag had a p99 of 169, 30 and 26 ms. In a rolling restart at
5,000 writes/s, that p99 was 50, 52 and 34 ms, so one run **misses** the target of 50. [backup.md](../docs/backup.md#speed) has the speed of backups and restores.

## Measured only on 0.1.0

Elections, the request path and the record format have changed since, so these figures may not hold today.
[The journal](first-release.md) has every run, with its command and hardware.

### Events, beside etcd

`benchmarks/compare-events.sh OUT --warm-up 5s --duration 6s`, in ms. The links are plots of another run, on 8 vCPUs of a busy VM.

| Event | Target | RejoinDB | etcd 3.5.16 | Result |
| --- | --- | --- | --- | --- |
| Steady, after 5 s of load | Write p99 ≤ 2 | [5.4, 5.9, 5.6](plots/steady.rejoindb.svg) | [4.3, 4.2, 4.4](plots/steady.etcd.svg) | **Missed** |
| | Read p99 ≤ 1 | 4.0, 4.2, 4.3 | 4.0, 3.9, 3.6 | **Missed** |
| Steady, after 90 s | Write p99 ≤ 2 | 3.0, 2.8, 3.6 | 3.9, 4.7, 4.2 | **Missed** |
| | Read p99 ≤ 1 | 1.9, 1.7, 2.2 | 3.4, 3.9, 4.0 | **Missed** |
| Rolling restart | Write p99 ≤ 10 | [9.6, 8.8, 9.1](plots/rolling-restart.rejoindb.svg) | [4.2, 4.9, 5.0](plots/rolling-restart.etcd.svg) | Met, but etcd's is lower |
| With a kill and an empty volume | Write p99 ≤ 10 | [8.6, 10.4, 8.2](plots/rolling-restart-faulty.rejoindb.svg) | Needs an operator | **Missed** once |
| At 5,000 writes/s + 20,000 reads/s | Write p99 ≤ 8 | [8.8, 6.6, 6.7](plots/rolling-restart-hot.rejoindb.svg) | 24, 23, 21 | **Missed** once |
| Leader killed | Stall ≤ 100 | [58, 64, 61](plots/leader-kill.rejoindb.svg) | [1,048, 1,296, 1,293](plots/leader-kill.etcd.svg) | Met |
| Leader paused | Stall ≤ 500 | [355, 350, 354](plots/leader-pause.rejoindb.svg) | [1,273, 1,192, 1,110](plots/leader-pause.etcd.svg) | Met |
| Leader cut off | Stall ≤ 500 | [358, 364, 370](plots/leader-partition.rejoindb.svg) | Not run | Met |
| Restart with 10 MB | Exec to voter ≤ 1,000 | [523, 584, 652](plots/restart.rejoindb.svg); 635 with 7.5 GB | [261, 247, 251](plots/restart.etcd.svg) | Met |
| Cold restart | Last member listening to serving ≤ 500 | [245, 228, 250](plots/cold-restart.rejoindb.svg) | [427, 294, 290](plots/cold-restart.etcd.svg) | Met |
| Twice the top throughput | ≥ 80% of the top is answered | [91, 77, 95%](plots/overload.rejoindb.svg) | 14, 10, 14% | **Missed** once |

### Throughput, beside SOFAJRaft and etcd

`benchmarks/compare-throughput.sh`, with 100,000 uniform keys of 1 KiB. Medians of three runs of 2 to 3 s.

| | RejoinDB | SOFAJRaft 1.4.1 | etcd 3.5.16 | Target against SOFAJRaft |
| --- | --- | --- | --- | --- |
| Thousand writes/s | 140 | 67 | 35 | [Above](#sustained-writes) |
| Thousand reads/s | 1,951 | 774 | 116 | Twice: met |
| 20% writes, thousand operations/s | 680 | 327 | 87 | Twice: **missed** in one run |
| CPU per read, µs | 3.4 | 14.6 | 147 | Half: met |
| One client's write and read p50, ms | 1.31, 0.61 | 1.85, 1.04 | 1.96, 1.33 | Half, also of etcd's: **missed** |

### Other figures

| Subject | Result |
| --- | --- |
| [One request at a time](first-release.md#one-request-at-a-time) | Medians of 1.1 to 1.6 ms for a write and 0.32 to 0.81 ms for a read, up to 1 KiB; 8.9 to 11 and 2.1 to 4.4 ms for 1 MiB |
| [Beside a loop of 8 MiB `SET`s](first-release.md#small-requests-beside-large-ones) | A small `SET` takes 3.1 ms instead of 1.3, with a p99 of 9.4 |
| [Exactly-once writes](first-release.md#witnesses-and-exactly-once-writes) | They cost 6.0 ± 2.0% of write throughput, on 6 to 8 vCPUs; the target is under 10% |
| Each witness | It adds about 4 ms to the write p99 during restarts, on 8 vCPUs |
| [YCSB](first-release.md#ycsb) A to F, 64 threads, one run | 30,200, 50,500, 63,700, 57,500, 8,400 and 27,900 operations/s |
| [`orders`](first-release.md#other-workloads) on 20,000 partitions, 16 vCPUs | 133,000 operations/s |
| [5, 20 and 80 two-vCPU machines](first-release.md#more-machines), one run | 71,700, 282,000 and 994,000 operations/s |
| [Thirty minutes](first-release.md#thirty-minutes) at top throughput, on 8 busy vCPUs | 141 million operations, with no election and no growth of memory or disk use |
| [An hour](first-release.md#needless-elections) of three groups on a busy machine | No election |
| `status --json` for 400 groups | 1.6 to 2.1 s on nearly idle machines, and 3 to 14 s on loaded ones |
