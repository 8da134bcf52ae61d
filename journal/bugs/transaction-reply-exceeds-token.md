# A router's writing transaction cannot return over 200,000 elements

**Found by** an independent test of the gateway.

**How it shows.** `MULTI`, `LRANGE`, `DEL`, `EXEC` on a list of 210,000 short elements, 2 MiB in all, gets `ERR the reply has more than 200000 elements, the limit of RJ.ONCE` and has no effect. It works at the leader.

**Cause.** A router sends it with a token, which must store the reply. `TokenResult` limits the elements of that.

**Fix.** The limit existed because a retry decoded the stored reply before it counted its memory. It now reserves while it decodes, so the limit is a million elements, or what any request may hold: about 700,000 at the smallest memory setting.
Replaying the encoded form was rejected, since it has to be converted for RESP2.

**Cost.** None for smaller replies. Larger ones still differ from those of a direct client, which are streamed.

**Tests.** `CommandCostTest.tokenRemembersAReplyOnlyUpToTheElementLimit`, at the new limit, and `RouterCommandsTest.transactionWithATokenReturnsAndDeletesAListOf210000Elements`.
