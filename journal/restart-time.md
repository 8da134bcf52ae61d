# From exec to voter with 7.5 GB

## Problem

The target is 1 s. The `restart` scenario, which kills a follower right after the load, took 1,856 ms. The suspects were
RocksDB's open and the replay of a 256 MiB memtable. Both were wrong: the replay runs beside the rejoin, and RocksDB opened in 47 ms.

Mean milliseconds on the main thread, from wall-clock profiles with 1 KiB values, on five vCPUs of a busy VM with a shared disk:

| Step | Before | With less reading | And overlapped, with the tables evicted from the page cache |
| --- | --- | --- | --- |
| Configuration and cryptography | 231 | 226 | 150 |
| Binding the ports | 51 | 69 | 34 |
| The newest segment and the spare | 301 | 124 | 51 beyond RocksDB |
| The unflushed log | 71 | 16 | under 10 |
| RocksDB | 47 | 62 | 76 |

Creating the JVM took 220 ms before that in one trace, and joining 60 to 110 ms after it. The means include starts after an
orderly stop, which have no unflushed log. After a kill, opening the volume took up to 1,084 ms.

## Options

| Option | Decision |
| --- | --- |
| Read the newest segment and the spare 4 MiB at a time | Chosen. `dd` was hardly faster than with 256 KiB, but beside compactions every read waits |
| An index of the unflushed log's membership entries, which is all that opening needs from it | Chosen. It names a segment, so a replaced suffix invalidates it, and older builds ignore it. The replay verifies those entries |
| The memberships in each segment's first batch | It would need a new log format |
| Flush more often, or scan the unflushed log in parallel | One costs a hot group throughput; the other still reads up to 512 MiB. Neither was built |
| Skip the spare's scan | Rejected: that scan tells a damaged first batch from an unused segment |
| Scan beside RocksDB's open; open tables on eight threads; initialize cryptography and Netty beside the configuration | Chosen together. The gain shows in the profile, but was within the noise of the runs below |

## Measurements

`benchmarks/restart-timeline.py DIRECTORY --rounds 1 --burst-mib 400`, a group of three, the builds alternating on one cluster.
Milliseconds from exec to `PROVEN`:

| Values and machine | Build | After SIGTERM | After SIGKILL |
| --- | --- | --- | --- |
| 1 KiB, an idle 32-vCPU VM's disk | Before | 805, 561, 694, 672 | 653, 696, 693, 658 |
| | Both changes | 508, 449, 474, 507 | 548, 474, 522, 611 |
| 32 KiB, tmpfs and five vCPUs of a busy VM | Before | 499, 631, 620 | 819, 1,257, 928 |
| | Less reading | 574, 605, 449 | 607, 586, 437 |
| | And overlapped | 515, 568, 480 | 537, 637, 475 |

The `restart` scenario itself took 635 ms on the idle VM, in one run; the old build was not run again. Its three restarts listened
after about 290 ms, opened the volume in 143 to 185 ms, and joined in 59 to 74 ms.

The start is now mostly CPU time. That scenario with a group of three, on five vCPUs that about 20 other JVMs
shared, took 2,678 ms with the new build.

## A crash on the way

The first load of 32 KiB values ended a follower with `Writes have been stopped, thus unable to perform manual flush`. The log
asks for a flush at every segment roll until one has finished. Each request took one of the four memtables, and RocksDB's
rejection during a write stop counted as a failed volume. Such requests are now ignored. The effect on throughput was not measured.

## Left to try

Of the JVM's 220 ms, 140 load the AOT cache's application classes, the tools' too. The TOML parser takes 90 ms in the interpreter.
