# After a leader's crash, a write's own error became `UNKNOWNOUTCOME`

- **Found by** an independent test of the gateway.
- **Symptom:** `XGROUP CREATE` was in flight when its leader was killed. The retry got `BUSYGROUP`, but the client got `UNKNOWNOUTCOME`, and its later writes to the slot were refused.
- **Cause:** a router decided from a list of codes whether an error was the token's result. Scripts choose their own codes.
- **Fix:** for a connection with the capability `token-results`, a replica marks the error that a token has stored. The mark is not stored, and needs no negotiation: a router that gets none uses the list.
  Inverting the list was rejected, because a forgotten refusal would report an applied write as rejected.
- **Cost:** a replica's error statistics count such errors under `TOKENRESULT`.
- **Tests:** `HandshakeTest.marksOnlyTheErrorsThatATokenHasStored` and `RoutingEngineTest.markedErrorOfAnAmbiguousAttemptIsTheResultWhateverItsCode`.
