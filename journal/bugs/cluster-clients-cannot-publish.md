# The cluster clients of redis-py and Lettuce cannot publish

**Found by** an independent test of stock libraries.

| Library | Cause | Fix |
| --- | --- | --- |
| redis-py raised "Missing key" | `COMMAND` gave `PUBLISH` the flag `movablekeys`, so the library looked for keys | The flag `pubsub`, with which it routes by the channel |
| Lettuce got an error with several groups | Its default connection refused every command without a key | `PUBLISH` is exempt, since any group can log it |

Lettuce also sends a script without keys to that connection. The first fix kept refusing it, on the wrong guess that a rerouted script could list another group's keys. No script can run a command on all keys, so scripts are exempt too.

**Tests.** In `LibraryRoutingTest`: `publishesForTheClusterClientsOfLettuceAndRedisPy` and `runsAScriptWithoutKeysOnTheDefaultConnectionOfLettuce`.
