# A router's writing transaction cannot return over 200,000 elements

**Found by** an independent test of the gateway.

**How it shows.** `MULTI`, `LRANGE`, `DEL`, `EXEC` on a list of 210,000 short elements, 2 MiB in all, gets `ERR the reply has more than 200000 elements, the limit of RJ.ONCE` and has no effect. It works at the leader.

**Cause.** A router sends it with a token, which must store the reply. `TokenResult` limits the elements of that.

**Open.** No fix has been tried yet. A token that keeps and replays its reply in encoded form would need only a limit on bytes.

**Test.** `RouterCommandsTest.transactionWithATokenReturnsAndDeletesAListOf210000Elements`, expected to fail.
