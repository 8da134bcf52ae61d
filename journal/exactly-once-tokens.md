# The token table of RJ.ONCE

## Problem

The Java client wraps every write in `RJ.ONCE`, which may cost 10% of write throughput. At 200,000 writes a
second, ten minutes are 120 million tokens. They must survive failover and snapshots, and be bounded.

## Options

| Option | Result |
| --- | --- |
| A hash table in memory | Rejected by argument: gigabytes, and a rebuild at each failover. |
| One row for each token | Built, and used for tokens of any form. Each write pays one or two lookups that miss, and an insert on five replicas. |
| **Sequenced tokens** | A token is a stream id and an increasing number. A number above the stream's highest is new without a lookup, and a stream's results in one log entry share a row. Late numbers fall back to single rows, so the form changes only the cost. |

`RecordBenchmark`, 1 KiB values, 256 requests in flight on each of 8 streams, alternating in one process, on a
32-core EPYC VM with a load average of 25 to 85. Thousands of requests a second:

| Round | Plain `SET` | Sequenced | One row each |
| --- | --- | --- | --- |
| 1 | 93.9 | 79.9 (-15%) | 60.4 (-36%) |
| 2 | 97.7 | 91.1 (-7%) | 68.7 (-30%) |
| 3 | 102.5 | 93.7 (-9%) | 64.6 (-37%) |

The first round includes compiling the token code. A client with one request in flight shares no rows, so it
saves only the lookups; that case was not measured.

## The cost in a whole group

Separate runs with and without tokens gave 8, 13 and 7% on 8 vCPUs and 1% on 32, while runs of one variant differed
by 20%. `benchmarks/driver exactly-once` instead switches tokens in one running group, in rounds of off, on, on,
off. Nine runs gave 6.0 ± 2.0%; [first-release.md](first-release.md#witnesses-and-exactly-once-writes) lists
them. One run with 100 B values gave 6.1 ± 4.6%, and one with 8 writes in flight 4.2 ± 6.1%.

In a profile, tokens added about 15% to the write executor, over half of it the two CRCs of the arguments. The
rest is three more arguments to encode and parse. The applier, which is the busiest thread, gets one more row for
each stream and entry. Remembering the last stream and a faster codec were the only reductions. One run before them
gave 7.2 ± 3.9%, so their gain is below what this method resolves. A single CRC would halve the checksum's cost,
but would miss one reused token in four billion, and would change the stored fingerprints.

## Forgetting

Deleting tokens one by one would double the writes. Tokens are instead keyed by a generation that lasts one
window; two are kept, and the third is dropped with one range deletion. A generation's age is the sum of the
leaders' monotonic time, not a wall-clock difference: a failover to a clock that is an hour ahead would
otherwise forget every token at the moment when clients retry. Time without a leader is not counted, which
only lengthens the window. A full table refuses new tokens, because evicting one would break the promise.

A review found that replies stored in shared rows did not count against a request's write limit, so that one
`MULTI` of large `RJ.ONCE` reads could build a log entry of any size. They count now.
