# Large values, and small requests beside them

## Problem

`benchmarks/driver operations` showed two gaps at 1 MiB between calls that move the same bytes. A page of
`RJ.RANGE` with one row took 1.5 to 1.9 times as long as a `GET`, and the Java client's `GET` took a third
longer than Jedis's.

## Changes

| Cause, found by reading the code | Change |
| --- | --- |
| A full page advanced its cursor once more, to tell whether it was the last. RocksDB loads a blob when the cursor reaches it. | A page that is full by bytes does not look ahead. The price is that the next page may be empty. |
| The reply decoder shared the server's rule that memory grows with the bytes received, and so copied a payload at each doubling. | Replies of up to 8 MiB are allocated whole. Requests keep the rule. |

Medians in ms, old and new alternately, from `operations --rows 10 --value-sizes 1048576 --duration 1s` on 24
vCPUs of a shared EPYC VM. Jedis is affected only by the first change, and `GET` only by the second.

| Round | `GET`, Jedis | `GET`, Java | `RJ.RANGE`, Jedis | Java / Jedis | `RJ.RANGE` / `GET` |
| --- | --- | --- | --- | --- | --- |
| 1, old | 4.16 | 5.54 | 6.46 | 1.33 | 1.55 |
| 1, new | 3.42 | 3.60 | 4.65 | 1.05 | 1.36 |
| 2, old | 3.72 | 4.98 | 7.08 | 1.34 | 1.90 |
| 2, new | 4.03 | 4.65 | 6.16 | 1.15 | 1.53 |
| 3, old | 3.39 | 4.52 | 5.60 | 1.33 | 1.65 |
| 3, new | 3.69 | 4.06 | 5.60 | 1.10 | 1.52 |

The client's gap is mostly closed. The page's is not: I expected the look-ahead to be all of it, and it was
about a third.

## Not fixed

- A small write beside a loop of 8 MiB writes takes 46 to 77 ms instead of 2. Every replica's log is on one
  disk here, which makes it worse, but the order of one log is the cause. Splitting a large value over several
  entries would let small ones pass. That changes the entry format, and was not built.
- A small read beside large writes has a p99 of 31 ms. It may wait for the large entry to be applied, or for
  its confirmation behind the entry on the peer connection; I did not measure which.
- A small read through the Java client has a p99 of 19 to 22 ms while the same client receives 1 MiB values,
  and Jedis's in the same JVM is 2 to 3 ms. Large replies have their own connection, but the same I/O thread.
- YCSB's workload E reaches 3,580 scans a second. A connection runs one scan at a time, and the 64 threads
  share one client's few connections, which is the likely limit. It was not profiled.
