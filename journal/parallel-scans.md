# Scans of YCSB's workload E

## Problem

Workload E reached 3,580 scans a second, each of about 50 hashes with 10 fields. Under it no thread of the server
or the client was more than half busy.

## Causes

| Found in the profiles | Change |
| --- | --- |
| A connection had one scan worker. Its network thread encoded the last turn's replies before it started the next turn, so the two took turns. | Idle workers join a batch. They share its snapshot, so no order can be observed. A turn is still about 1 MiB. |
| The network thread made six calls on a Netty buffer for each field, about half of its time. | Workers encode a small hash straight from its row. Short headers are written and read as one word. |
| The client's I/O thread spent 40% of its time turning replies into records. | A blocking read does that on the waiting thread. |
| 35% of that thread's time was ZGC growing the heap. | The benchmark's fault: `ycsb.sh` now touches its heap first. |

More connections in the client would have hidden the first cause, but only for that client.

## Result

Right after the load, old and new alternately on an idle 32 vCPU EPYC VM, both with the touched heap. The new build
also has the client's [threads for large calls](large-values.md), which serve pages of over 32 rows.

| | Old | New |
| --- | --- | --- |
| Operations/s | 5,180, 5,090, 5,130 | 10,480, 10,810, 11,590 |
| Scan p99, ms | 38, 37, 39 | 14, 13, 14 |

The changes were timed by themselves only on 6 vCPUs of a VM with a load average of 30 to 160, one run each: 1,920
at first, 3,110 with the touched heap, the codec and the client's change, and 3,100 with the server's changes too.
Those 6 vCPUs were then 90% busy, so parallel scans could gain nothing there.

Over half of a scan worker's time is now RocksDB's iterator, much of it loading 4 KiB blocks that the 32 MiB block
cache does not hold. Larger blocks and read-ahead were not tried.
