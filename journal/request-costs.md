# What a request of the order workload costs

## Problem

The [earlier profiles](request-path.md#allocation) used `GET` and `SET` on the JVM. The main job is `RJ.TXN` within `RJ.ONCE`, about 25 words, and the native executable removes no short-lived object.
The targets were 0.4 of 4e782122's cores for an average group, and 40% more writes at the top.

## Profiles

These are single `perf` runs of a native leader without raised inlining limits, on four shared vCPUs of an AMD EPYC VM, on tmpfs.

| Load | Shares of the leader's samples |
| --- | --- |
| Average | Kernel 40%, JDK and runtime 21%, Netty 8%, RocksDB 7%, consensus 7%. All classes of the request path together have 13%, and no Java method has 1%. |
| Top writes | Write executor 30%, **read workers 21%**, applier 19%, connections 15%, core 11% |

So at the average load, the request path cannot supply the target: its cost is messages and wake-ups. At the top, the surprise was the read workers, since the 1,000 partitions fit in memory.
The row cache grew only at 5,000 misses a second, and so stayed far below its share.

## Changes

| Change | Evidence before it |
| --- | --- |
| The row cache doubles at four misses a second for each MiB, or at 5,000 | The read workers above |
| Command names, keywords and integers are parsed from their bytes. Nested keys are visited, not listed. | 1.2 KB of a write's 19 KB |
| `ChangeReader` copies a key only on request | 1.2 KB, in four passes over each batch |
| A packed collection is encoded into its row | One copy of the header for each command |
| A fingerprint joins short words, and a row key's hash needs no CRC object | Natively, each CRC-32 update is a JNI call that pins its array: 8% of the leader |
| Keys with one hash tag are not hashed to compare their slots. A reader keeps its last row key. | 3% of the executor |
| A command's statistics are found without a lock | By reading: every change of command on a connection took a lock that all loops share |

They were timed only together: f3bae877 against c720dd41, native, in three alternating runs on an otherwise idle 32-vCPU AMD EPYC VM, on tmpfs. Every history was checked, and no request failed.
The top loads are `rejoindb bench --concurrency 4096`, for 5 s after 4 s of warm-up.

| | Before | After |
| --- | --- | --- |
| Thousand writes/s | 21.7, 24.4, 20.2 | 26.6, 32.6, 25.5 |
| CPU µs per write | 220, 216, 223 | 192, 169, 197 |
| Thousand operations/s with 80% reads | 80, 82, 75 | 110, 92, 98 |
| Largest process under the writes, MiB | 230, 246, 206 | 574, 588, 407 |
| Cores of an average group | 0.58, 0.62, 0.59 | 0.63, 0.68, 0.58 |

**Both targets are missed:** the top rate rose by about a quarter, and the average group gained nothing. The larger cache costs memory, within its share.

Two counts separate the causes, from three alternating runs of the average load on the JVM. The leader's read workers woke 83, 68 and 76 times a second before, and 15 times after, which only the cache's growth explains.
Its allocation per operation, reads included, went from 11.7, 11.0 and 12.1 KB to 11.2, 11.0 and 11.2: most of it is [copies of values](request-path.md#allocation), and messages.

On the JVM, main with these changes wrote 78, 70 and 74 thousand a second, against 69, 67 and 70 at 4e782122, after 8 s of warm-up.

## What is left

With raised inlining limits, the executor has 29% of a hot leader, and the applier 25%. So a faster executor alone gains at most a sixth. None of these was built:

| Cost | What its removal needs |
| --- | --- |
| The fingerprint's CRC-32: 9% of the native executor | A second kind of stored fingerprint, or carry-less multiplication in the C glue |
| The overlay's map of trees: about 12% | A hash table, with an order that is built only for scanned families |
| The memtable's skip list: about 40% of the applier | Fewer rows for each write |

## Two reports that did not hold

**A higher write p99 at saturation,** 102 to 156 ms against 67 to 90 at 4e782122. Three alternating runs of 1 KiB `SET`s on the JVM and the disk of that VM gave 67, 72 and 78 ms, against 76, 70 and 72.
The guess was the Java client, which lets one thread's backlog reach twice another's. With a factor of 9/8, the p99 was 99, 84 and 67 ms, so that was wrong. No cause was found.

**Tokens cost 30 to 37%.** That is the [figure for free-form tokens](exactly-once-tokens.md), with a row each. The Java client and the gateway send sequenced ones, which cost 6%.
