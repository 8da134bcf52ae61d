# Checking every operation of a large history

## Problem

A figure counts only if its history was checked. A top-throughput run has tens of millions of
operations, and with skewed keys thousands of them overlap on one key. The order workload adds
transactions, conditions, counters, deletes and range pages.

## Options

| Option | Verdict |
| --- | --- |
| Search for a linearization, as general checkers do | Exponential in the number of overlapping operations. Built only as the reference in `CheckerAgreementTest`, for at most 9 operations. |
| Check a sample of keys | Not built. A fault that loses one write would pass. |
| Order writes by the server's versions | Not built. `SET` returns no version, the other systems have none, and it would trust the system under test. Versions are checked instead of used. |
| Check each row of a partition as its own register | Not built. Half a transaction is linearizable row by row. |
| Design the workload so that the order can be read from the replies | Chosen. |

**Registers.** Values are unique, so a write and its reads are adjacent in any linearization, and only
their earliest completion and latest invocation matter. A history is linearizable unless two such sets
must each precede the other. That takes a sort and a binary search. Reads are folded in as the file is
streamed, so memory grows with the writes only.

**Partitions.** Every transaction increments a revision in the header and returns it, and the key
layout puts the header first in every page. That fixes the order. A revision that no known write
produced must be matched with a distinct write of unknown outcome that was sent in time; the matching
is greedy and exact. The rows are replayed and compared with each page.

The cost is that the workload never deletes a header and never reads a page without one, so `AFTER`
is not exercised under faults.

## The one approximation

When a write's outcome is unknown and no page shows its header, the checker does not know which
revision it made. Finding out from the rows is a search again. It accepts any row value that such a
write could leave, until the row is next seen or written.

Against the exhaustive search, on 20,000 random histories each, 21% to 54% of them not linearizable:

| Histories | Disagreements |
| --- | --- |
| Registers, with unknown outcomes | 0 |
| Partition headers, with unknown outcomes | 0 |
| Pages, without unknown outcomes | 0 |
| Pages, with a third of all outcomes unknown | 24 missed violations, no false one |

With exactly-once retries, an unknown outcome needs a group to be down for a whole client timeout.

## Speed

30 million synthetic operations, 20% writes, about 4,000 overlapping at any time. One run each, ZGC, on a
32-core VM whose load average was between 45 and 80 from other work, so these are upper bounds.

| History | Wall s | CPU s | File bytes per operation |
| --- | --- | --- | --- |
| 100,000 registers | 62 | 125 | 13.9 |
| One register | 25 | 30 | 10.1 |
| 100,000 partitions | 40 | 195 | 18.0 |
| One partition | 21 | 82 | 19.2 |

The expectation was that one hot key would be the hard case. It is the cheap one. The state is boxed
hash maps, which is the first thing to change if the check becomes the slow part of a run.
