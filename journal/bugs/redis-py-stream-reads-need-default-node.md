# In a planned restart of one member, redis-py's stream reads fail for every group

**Found by** an independent test of the clients.

**How it shows.** While the default node of redis-py 7.4's cluster client was stopped, each `XREAD` and `XREADGROUP` raised `ConnectionError`, also for another group's stream. No entry was lost.

**Cause.** These commands have the flag `movablekeys`, as in Valkey. The library therefore sends `COMMAND GETKEYS` to its default node before each call, and does not replace that node when it fails.

**Open.** No fix has been tried yet. The server could report fixed key positions to this library, but none fits all options, so most calls would need a redirection.

**Test.** `StockClientsTest.redisPyReadsAStreamWhileAnotherGroupsLeaderIsStopped`, expected to fail.
