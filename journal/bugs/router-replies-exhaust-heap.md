# Large replies ended a gateway, or a leader that relayed them

- **Found by** an independent test of the gateway.
- **Symptom:** two `KEYS *` over 6 million keys ended a gateway of 512 MiB with `OutOfMemoryError`, and one relayed `LRANGE` of 31 MiB a leader of 1 GiB. An idle gateway refused a list of 6 MiB as an overload. While eight clients did not read, others' reads of 1 MiB failed.
- **Cause:** replies were reserved after they had been decoded into objects, and a read whose reply did not fit failed at once.
- **Fix:** [replies stay encoded, and are reserved while they arrive](../router-memory.md). A reply beyond the limit gets `ERR`, since no retry can help.
  A router also fails a call that was in flight at two servers that closed their connections, so that one fatal request cannot end a whole group. The second counts only if it was alive after the first had ended, and ended at least 250 ms later. Otherwise the loss of a zone would fail calls.
- **Cost:** see the design. The other calls in flight at both servers fail too: that happened in 4 of 744 seeds of the simulator's `GATEWAY` profile. Its gateways whose requests must never fail therefore run without this rule, as they run without a timeout.
- **Tests:** `SequencerTest.replyStaysPackedAndReservedUntilItIsEncoded` for every command, two properties of `ReplyCodecTest`, `GatewayProcessTest.noMixOfRequestsExhaustsTheHeapAndAllMemoryReturns` and `RejoinClientTest.callIsNotSentToAThirdLeaderAfterTwoHaveEndedWithIt`.
