# Large values, and small requests beside them

## Problem

Beside a loop of 8 MiB writes a small write took 46 to 77 ms instead of 2, and a small read had a p99 of 31 ms. One
value was one log entry: it filled the peer connections, the sync and the applier, and a read index could point
behind it. The next write to that key also read the old 8 MiB on the executor's thread. In the Java client, a small
read had a p99 of 19 to 72 ms while the same client received large values.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Split the entry in the log, and reassemble it before applying | Fragments in memory must hold back log compaction and snapshots, and the applier still writes 8 MiB at once. |
| Execute first, then send the effects in pieces while the slot is locked | Handles every command, but a small write to the same partition waits as before. |
| Execute, roll back, stage what was large, execute again | Stages nothing in vain, but the token table cannot roll back, and the executor copies the value twice. |
| A second log for values | Needs its own replication, catch-up and recovery. |
| **Stage large arguments as ordinary rows, and execute the request last** | Consensus, images, backups and `verify` see only rows, and need no change. The request is still one entry, so no lock is needed. |

The price is that an argument is staged before anyone knows whether it will be stored, and that effects which are
not arguments (`COPY`, a remembered reply) remain one entry. Values stay in chunks in RocksDB: joining them would
bring back the large write at the applier.

Details that took thought:

- **Abandoned chunks.** One row lists the staged values that nothing refers to. Using a value edits that row, so a
  rolled-back `RJ.TXN` gives the value back without further code. The same function cleans up after a request and
  at the start of a leadership, with one lookup and no scan.
- **Fields have no spare tag byte**, and old volumes must open. A chunked field has an empty row, and its reference
  is in another family, which also lets `DEL` find the chunks without reading a million small fields. A hash is
  limited to 65,536 chunks, so that deleting it always fits one entry.
- **`FLUSHALL` during staging** deletes the staged chunks. Starting again could starve the write, so it goes
  into one entry instead.
- **The format version** rises with the first chunk and not with the build, so an upgrade can be undone until then.

## Chunk size and window

Medians in ms beside 8 MiB writes, on 16 vCPUs of an EPYC VM. This is the third of three rounds; the host was
overloaded in the first two. Other jobs ran on the VM and ended during the last variant, which favours it.

| Chunk, unapplied chunks | Small `SET` | Small `GET`, p99 | The 8 MiB `SET` |
| --- | --- | --- | --- |
| No chunks | 89 | 47 | 92 |
| 128 KiB, 1 | 3.0 | 7.3 | 245 |
| 128 KiB, 2 | 3.7 | 9.7 | 143 |
| 256 KiB, 1 | 3.5 | 11 | 144 |
| 256 KiB, 2 | 6.0 | 12 | 125 |
| **128 KiB, 4** | 3.5 | 7.5 | 72 |

I had guessed that 2 would be the compromise, and landed that first. It made the large write half again as slow and
gained the small one nothing.

A fixed window limits throughput. With 32 writes of 1 MiB in flight, on 6 busy vCPUs, two rounds gave 49 and 85
writes/s without chunks, 31 and 50 with a window of 4, and 74 and 78 with 12. The window therefore grows by one
chunk for each MiB that waits, up to 12, which leaves 4 of the 16 uncommitted entries to small writes.

## Result

Old and new alternately on an idle 32 vCPU EPYC VM, through the Java client, in ms. The new build also has unrelated
changes to hedging and to RocksDB's settings.

| | Old | New |
| --- | --- | --- |
| Small `SET` beside 8 MiB `SET`s, median | 2.2, 54, 67 | 3.1, 3.4, 2.6 |
| The same, p99 | 279, 137, 90 | 9.0, 9.4, 10 |
| Small `SET` beside 1 MiB `SET`s, median | 8.2, 8.7, 9.2 | 3.1, 3.4, 2.9 |
| Small `GET` beside 8 MiB `SET`s, p99 | 34, 28, 35 | 5.6, 5.8, 5.8 |
| Small `GET` beside 8 MiB `GET`s, p99 | 37, 12, 12 | 7.0, 4.6, 6.3 |
| Small `GET` beside 1 MiB `GET`s, p99 | 5.4, 4.7, 3.5 | 2.9, 4.0, 2.9 |
| The 8 MiB `SET` itself | 83, 76, 80 | 62, 70, 61 |
| The 1 MiB `SET` itself | 16, 13, 12 | 10, 11, 9.4 |
| The 8 MiB `GET` itself | 33, 17, 17 | 22, 15, 11 |
| Top throughput of 1 MiB `SET`s, per second | 143, 146, 148 | 124, 146, 139 |

The large write became faster, presumably because sending, syncing and applying now overlap. Top throughput fell by
5%. The window is not scaled with the round trip: at 2 ms and a 1 ms sync, one request gets at most 170 MB/s.
Under 12 GB of overwrites of 300 MiB, a store stayed between 500 and 850 MiB.

The client's part is a second set of I/O threads for large calls. A profile of YCSB showed a third of the I/O
thread's time in ZGC committing memory, which no pacing of reads would have split up. The 19 ms beside 1 MiB reads
did not occur on the idle VM even in the old build; the gain shows at 8 MiB.

## Large reads

`benchmarks/driver operations` showed two gaps at 1 MiB between calls that move the same bytes. A page of
`RJ.RANGE` with one row took 1.5 to 1.9 times as long as a `GET`, and the Java client's `GET` took a third
longer than Jedis's.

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

A later profile of 1 MiB `GET`s had the network thread zeroing a new direct buffer for each reply, because Netty
does not pool that size. Writing replies in 64 KiB buffers took `valkey-benchmark -c 1` from 1.67 to 1.86 ms down to
1.35 to 1.69 ms (four runs each, not alternating), and changed nothing at 8 MB. A page with one such row is still
1.2 to 1.6 times as slow as a `GET`. In the benchmark the `GET` reads a value that was just written and the page an
older one, so the likely cause is a blob file against the memtable; that was not confirmed.
