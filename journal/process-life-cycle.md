# The life cycle of a process

## One blocking thread

Waiting for a lock, opening RocksDB and closing a volume all block. The main thread does them, in one
loop that reads top to bottom; every other thread can only raise a signal. A state machine on the
event loop would have needed a callback for each step.

## Lock first, then ports

A waiting process should answer `status`, which suggests binding ports first. But with two waiters,
one can get the ports and the other the lock, for good. So only the lock's holder binds the client
and peer ports, in a fixed order. A waiter tries the HTTP port once, after a second, and nobody waits
for that port.

## A donor that does not hold the lock

Rule 3 says that a process releases a refused volume; rule 4 says that it offers that volume's log.
Holding the lock for as long as the offer stands would keep the owner from taking its volume back. So
the donor reads the log's summary under the lock, releases it, and locks again for each transfer. If
the volume has changed by then, the offer is withdrawn, because a recovery would otherwise wait for a
log that nobody can supply.

## Mistakes

- A superseded process first exited with 3. `-XX:+ExitOnOutOfMemoryError` exits with 3 too, so a
  scheduler would have left a replica that ran out of memory down for good. It is now 5.
- A refused process first reopened its directory at the first change, which may be the middle of a
  copy or a deletion. It now waits until two polls see the same directory.
- The core first got the time once per pass. A pause within a pass then let the rest of that pass run
  without the check-in after a stall.

All three were found by reading, not by a test.

## Start time

A follower of an idle group of five with a witness was stopped and restarted, and timed from `exec`
to its `PROVEN` line. The variants alternated in one image. The machine was a 32-core VM that other
jobs kept at a load average of 40 to 75, so only the order of the medians means much.

| Median, ms | No AOT cache, 7 runs | AOT cache, 9 runs | AOT cache, 13 runs |
| --- | --- | --- | --- |
| Everything on the main thread | 1,821 | 650 | 932 |
| Netty initializes beside the configuration parser | 1,765 | 645 | |
| RocksDB's library and the `flock` downcall load on another thread | | | 837 |
| Both (kept) | 1,837 | 605 | 773 |

Single runs with the cache ranged from 556 ms to 2.6 s. Parallel start-up gains little beside the
cache, and nothing measurable on a saturated machine without it. Turning off Netty's JFR events, and
fixing its machine and process ids, made no difference above the noise. In one trace, 230 ms passed
before `ServerMain` was loaded, while the JVM loaded the cache's 5,450 classes; joining and
promotion, after the volume was open, took about 70 ms.
