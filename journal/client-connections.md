# Client connections

Figures are from `valkey-benchmark` against the leader of one group (five replicas and a witness, volumes
on tmpfs), on a shared 32-core AMD EPYC VM. Its load average was 25 to 105 from other jobs, so rates moved
by a factor of four between runs. CPU time per request, from `/proc`, moved by about two. Only
alternating runs are compared. The benchmark does not check its replies.

## Which thread runs a connection

The average group gets 625 reads/s, where a wake-up of another thread is a large part of a request's
cost. A hot group needs several cores, and must not delay its own heartbeats.

| Option | |
| --- | --- |
| Always the core's loop | Cheapest when idle. One core at most, and a large pipeline delays heartbeats. Not built. |
| Always worker loops | Two more wake-ups per read, and more threads in each of 2,000 processes. |
| The core's loop, and worker loops above 5,000 requests/s | Chosen. A connection moves when it has nothing in flight. |

One connection at 600 GET/s, first on the core's loop and then on a worker loop (after a burst), as CPU
time of the whole leader per read, heartbeats included:

| Run | Core's loop | Worker loop |
| --- | --- | --- |
| 1 | 422 µs | 525 µs |
| 2 | 426 µs | 563 µs |
| 3 | 469 µs | 590 µs |

The first version stopped reading until a moving connection had sent all its replies. A client that
writes its whole pipeline before it reads would then never finish. This was found by reading the code; the
pause now ends after 100 ms if the client takes no replies.

## Ordering within a pipeline

The first plan was to run a connection's reads together and its writes together, and to wait at every
change between them. With one write in five that is a commit's wait every few requests. Cluster clients
cannot expect an order between slots, so only requests on one slot need it, and the record service orders
those without waiting. The frontend keeps only the order of replies.

## Sharing a read confirmation

With 5,000 unpipelined connections, the top frame of the profile (16%) was the hand-off of tasks between
event loops: each read went to the core and back by itself. Now the connections of one loop share one
confirmation per pass.

| 5,000 connections, GET | Before | After |
| --- | --- | --- |
| Leader CPU per read, µs | 52.8, 48.5, 54.5 | 51.2, 44.2, 48.2 |
| Of that, the core thread | 8.5, 8.8, 9.6 | 8.1, 7.6, 7.8 |
| Reads/s | 74k, 95k, 84k | 83k, 94k, 93k |

I expected the core thread's share to vanish, and it fell by an eighth. More than half of the total is
system time, with one `read` and one `write` per request. Three earlier pairs, at a load average near 100,
showed no difference at all.

## Reply buffers

A profile of pipelined GET (16 connections, 64 deep, 1 KiB, 20,000 keys) had about 55% of its samples in
the row cache's lookup, 7% in copying values to the socket buffer, and 4% in growing that buffer. It grew
because its size was guessed from the last, short chunk of the previous batch. It is now guessed from the
whole batch, and grows once for a large value, not twice.

| Leader CPU per read, µs | Before | After |
| --- | --- | --- |
| 1 KiB, 100 keys, 64 deep | 4.04, 3.29, 3.31 | 3.67, 2.89, 3.29 |
| 8 MiB | 21,900, 21,400, 21,800 | 21,500, 18,900, 18,400 |

The "after" build also shares confirmations, so these gains are not separated, and the first is within
the noise. The best rate seen was 887k reads/s, with 100 keys; with 20,000 keys it was 520k to 770k.

## Holding, and leaving

Most stock clients show `TRYAGAIN` and `CLUSTERDOWN` to the application, and all follow `MOVED`. So
requests wait for a serving leader and are redirected once. The wait ends at 1.5 s, because Jedis sends a
request again after 2 s.

At first a stopping replica exited as soon as its connections had been silent for 200 ms. Jedis, Lettuce
and ioredis passed a rolling restart that way, but `redis-cli` failed with "connection refused" at the
address of the first leader to stop. It keeps no slot map, so the likely cause is a `MOVED` from the other
group, whose hint was a moment old. A replica now keeps its port open for 500 ms after it last led, and
the test passed.

## A closed loop that stayed on one client thread

Once the Java client shared one connection per group, `bench --concurrency 512 --read-share 0.8` (orders, one
group, 4 s after 8 s of warm-up) fell from 149k, 191k and 187k operations/s at 4e782122 to 101k, 102k and 112k
at 78a3d755, with the same CPU time per operation.

The first suspects were reads that wait behind writes, the pushed positions, and the leader's choice of event
loops. The sockets' byte counts showed that reads and writes did have separate connections, but only one each,
where 4e782122 had four each. A call from a callback always stayed on its I/O thread, and a group's first calls
now all start on one thread. So a closed loop never left it, and one event loop of the leader ran all its reads.

| Option for a call from a callback | |
| --- | --- |
| Always stay on the thread | The regression. |
| Choose by slot under a backlog, as for other callers | With four threads, three calls in four would change threads. Not built. |
| Move to the slot's thread if 16 calls of the class are pending here, and under half as many there | Chosen. A balanced loop stays on its threads, and a light one keeps one connection. |

Alternating runs on 16 cores, with other jobs on the machine:

| | 4e782122 | With the fix |
| --- | --- | --- |
| Operations/s | 188k, 196k, 213k | 187k, 200k, 206k |
| Read p50, ms | 2.14, 2.01, 1.92 | 2.18, 2.01, 1.90 |
| Server CPU per operation, µs | 49.2, 50.2, 48.2 | 51.8, 51.0, 49.2 |

The remaining 2% to 5% of CPU time per operation was not investigated.
