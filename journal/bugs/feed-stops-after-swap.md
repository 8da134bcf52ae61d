# A lagging consumer got no more changes of a group after an exchange of slots

- **Found by** an independent test of the operator's tools.
- **Symptom:** `changes` kept running without an error, but delivered no write of the other group in the exchange, also after a restart from its cursor.
- **Cause:** that of [feed-stalls-after-swap](feed-stalls-after-swap.md). Here the new stream took the handoff first. The old one then blocked at its own copy of the `acquire`, before the `release` for which the other group's stream waited.
- **Fix and cost:** the same. The old stream gets only the `release`, so a cursor that is blocked before the entry continues.
- **Test:** `FeedExchangeTest`.
