# A closed connection's write was applied 6 s late

- **Found by** an independent test of overload.
- **Symptom:** a write waited for a gateway's memory, and its client timed out and closed. The write ran 4 to 6 s later, over the client's next, acknowledged one.
- **Cause:** the timer for a closed client looked only at calls that had been sent, and did not start if there was none.
- **Fix:** once the input has ended, a request that waits for memory is refused, on replicas too. A gateway's timer also runs until the connection closes, and counts a wait for memory that preceded the end of the input.
  Refusing everything 1 s after that end was rejected: `nc` ends its input and still reads the replies to a long pipeline.
- **Cost:** a client that has only finished sending gets `NOTAPPLIED` when memory is short, or after 1 s without any reply.
- **Tests:** `SequencerTest.requestThatWaitedForMemoryIsNotSentAfterTheEndOfTheInput` and `clientThatHasOnlyFinishedSendingGetsAllReplies`.
