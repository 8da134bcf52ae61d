# Three kinds of bad input were not refused by routers

**Found by** an independent test of the clients.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| The Java client's `KEYS *` without `withSlot` returned 101 of 300 keys. | The pattern or cursor was taken as the key. | It throws, as for `DBSIZE`. | `RejoinClientTest.commandOnAllKeysNeedsASlot`, `CommandTraitsTest` |
| `search` with a null parameter never returned. | The exception was lost on the I/O thread. | It fails the call. | `RejoinClientTest.searchWithANullParameterFails` |
| A query with a field name of 64 KiB made a gateway fail other clients' calls for 10 s. | The error quoted the name, and exceeded the decoder's limit on a line. The router closed the shared connection, and resent the query. | The encoder cuts every line at 20,480 characters. | `ReplyCodecTest.errorOfAnyLengthCanBeDecoded` |

**Cost.** A program that sent `KEYS` or `SCAN` to a cluster of one group without `withSlot` must add it.
