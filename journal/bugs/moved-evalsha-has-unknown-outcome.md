# An EVALSHA behind a slow call gets an unknown outcome instead of NOSCRIPT

- **Found by** an independent test of the [moves away from slow calls](slow-command-blocks-gateway-clients.md). Release 0.3.0 does not have it.
- **Symptom:** the Java client threw `UnknownOutcomeException` for an unknown script, so a fallback to `EVAL` would not run. A gateway resolves scripts itself.
- **Cause:** a moved write may have been applied by its first attempt, whose reply is discarded. No token stores `NOSCRIPT`, so it says nothing about that attempt.
- **Open.** No fix has been tried yet. The call should hold such a rejection until the first attempt's reply has arrived. Trusting `NOSCRIPT` would be unsafe, since the cache may have lost the script between the attempts.
- **Test:** `RoutingEngineTest.unknownScriptBehindASlowCallGetsNoScript`, an expected failure.
