# The cluster clients of redis-py and Lettuce cannot publish

**Found by** an independent test of stock libraries.

| Library | Cause | Fix |
| --- | --- | --- |
| redis-py raised "Missing key" | `COMMAND` gave `PUBLISH` the flag `movablekeys`, so the library looked for keys | The flag `pubsub`, with which it routes by the channel |
| Lettuce got an error with several groups | Its default connection refused every command without a key | `PUBLISH` is exempt, since any group can log it |

**Open.** Lettuce also sends a script without keys to that connection. It is still refused: it cannot be told from a script for one node that Lettuce has rerouted, and that script may list the keys of its group.
Refusing only the scripts that call such a command is left to try.

**Tests.** In `LibraryRoutingTest`: `publishesForTheClusterClientsOfLettuceAndRedisPy`, and the expected failure `runsAScriptWithoutKeysOnTheDefaultConnectionOfLettuce`.
