# Stock clients in failures and handovers

With the earlier settings, four libraries had not left a paused leader after two minutes. The target is 5 s for a pause, a
kill and a change of all addresses. [clients.md](../docs/clients.md#settings) has the settings and the times. They come from a
32-core machine with a load average of about 35, sampled every 50 ms.

## Settings

- Libraries that send again after a timeout get 2 s, which exceeds the 1.5 s for which a replica holds a request. Jedis gets
  1 s, because it waits for two timeouts and a backoff before it reloads the map, and may then ask the paused process.
- redis-py takes two timeouts, 4 s, in every round with a pause.
- ioredis with a periodic refresh alone left a paused leader, but had not found new addresses after 50 s: its refresh asks only
  the nodes that it knows. Eager connections to all nodes do not scale. Reconnecting after three failed nodes would also
  happen in a large rolling restart, and repeat writes. It now reconnects after 3 s without a successful refresh.
- node-redis's `socketTimeout` is an idle timer that writes restart, and its command timeout ends when the command is sent.
  Only a wrapper helps.
- Lettuce's 1 s timeout fails the command that waits for a killed leader. With the default of 60 s that command is rerouted,
  so the tests of planned restarts keep the default timeouts.

## Lost updates with WATCH

Counters from all six libraries ran through `move-leader` calls and SIGTERM restarts in a group of five. Four ioredis clients also
incremented one key by `WATCH`, `GET`, `MULTI`, `SET`, `EXEC`.

| Reply to a watched `EXEC` at a former leader | Leader changes | Successful `EXEC`s | Lost updates |
| --- | --- | --- | --- |
| `MOVED` | 24 | 1,498 | 17 |
| nil | 72 | 8,255 | 0 |

ioredis follows `MOVED` by repeating `MULTI` to `EXEC` at the new leader, without the `WATCH`. A transaction whose `WATCH` was itself redirected
still gets `MOVED`, so that a pipeline is repeated whole. The server cannot close the remaining gap: if ioredis learns of the
new leader between `WATCH` and `MULTI`, the old connection never sees the `EXEC`. On a connection to one node, neither run lost an update.

In the second run, no plain, pipelined or transactional `INCR` was lost or repeated (over 500,000). node-redis failed 79 concurrent calls, none of
which was applied. In the first, three concurrent ioredis calls returned out of sequence, with the right total; ioredis sends new calls to the new leader while earlier ones
still await their redirection.
