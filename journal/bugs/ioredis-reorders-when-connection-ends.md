# ioredis reordered writes in a slot move, with TLS or beside a transaction

**Found by** an independent test of slot moves, before a release: 3 to 16 batches in 14 moves, and none on ad7e6fde.

**How it showed.** Twenty `SET`s of one key returned `OK`, but an earlier value was stored.

**Cause.** The [fix of pipeline holes](pipeline-hole.md) ends a connection whose redirected slot returns, and ioredis resends each unanswered command to a random primary.
The [`MOVED` to the own address](ioredis-reorders-pipeline-after-close.md) still ended the connection, and over TLS, Node.js then drops replies.
A transaction got the close instead, which hit the other callers of the connection.

**Fix.** The connection stays. `SelfRedirects` answers with `ASK` to the own address, and the library resends the command or transaction behind `ASKING`. That proves that it has read the earlier error.
Until all resends of a slot have arrived, its later commands [wait](ioredis-ask-chain-ends-process.md) or get `ASK` too. A client that does not resend within 2 s is closed as before.

- A watched `EXEC` gets no `ASK`, because the library would resend it without its `WATCH`.
- An `ASK` behind a new refusal becomes `NOTAPPLIED`, so that the resend does not pass the refusal.
- On a closing connection it becomes `MOVED`; see the cost.

**Rejected, untried.** Sending all `MOVED` replies in one TLS record covers only about 560 of them. Redirecting the command after a transaction needs such a command.

**What remains.** Calls that are issued one by one, without waiting, can be reordered at any redirection: the library sends a later one to the new owner while an earlier one is still at the former.
That hit 4 to 10 batches in 14 moves, and 7 on ad7e6fde. The server sees only the order of arrival. A lost connection still reorders too.

**Cost.** A stopped command takes a second round trip. The counts per slot are outside the memory budget.
ioredis does not handle the failure of its `ASKING`. If the connection breaks in that time, Node.js reports an unhandled rejection, which by default ends the process.
On a busy slot, that time was seconds, until [a later fix](ioredis-ask-chain-ends-process.md).

**Test.** The tests of `PipelineOrderTest` with ioredis in their names. The reproductions had no wrong batch. Nor had `pipeline()` of up to 1,000 commands, `multi()` or concurrent calls,
in moves and leader transfers, with and without TLS.
`StockClientsTest.ioredisKeepsTheOrderOfUnawaitedCallsInASlotMove`, expected to fail, shows what remains.

**Replaced.** The connection still stays, but [without `ASK`](../client-profiles.md): its errors end with their pipeline.
