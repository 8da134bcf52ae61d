# In a planned restart of one member, redis-py's stream reads fail for every group

**Found by** an independent test of the clients.

**How it shows.** While the default node of redis-py 7.4's cluster client was stopped, each `XREAD` and `XREADGROUP` raised `ConnectionError`, also for another group's stream. No entry was lost.

**Cause.** These commands have the flag `movablekeys`, as in Valkey. The library therefore sends `COMMAND GETKEYS` to its default node before each call, and does not replace that node when it fails.

**Open.** The library reaches no server in the failing call, so only the reply to `COMMAND` can help. By the source of 7.4, the positions `-2, 0, 3` would select the last word but one, which is the key of a read of one stream.
With several streams that word is an id. After `MOVED` the library computes the same wrong slot again, so those reads would always fail. `ASK` would work, but would put such a read behind the later commands of its pipeline. Neither was built.

**Test.** `StockClientsTest.redisPyReadsAStreamWhileAnotherGroupsLeaderIsStopped`, expected to fail.
