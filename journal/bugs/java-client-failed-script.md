# The Java client reported a failed script as not applied, and routed by words that are no keys

- **Found by** an independent test of the Java client.
- **Symptom:** a script that wrote and then failed threw `ErrorReplyException`, a `NotAppliedException`, although its write was stored. A `Transaction` that started with `XREADGROUP`, `XGROUP` or `EVAL` got `CROSSSLOT`.
- **Cause:** a script keeps its writes up to an error, but the client takes every error as a rejection. It also took the second word of nearly every command as the key.
- **Fix:** the client encloses a script in `RJ.TXN`, which rolls it back on any error, and finds keys with `CommandTraits`. A new exception type was rejected: the text of an error does not tell a script's own from a refusal.
- **Cost:** a script's error has the code `TXNABORT`, and its own code follows in the message.
- **Tests:** `RejoinClientTest.scriptRunsInATransactionOnItsKey` and `transactionIsRoutedByItsFirstKey`, and `CommandTraitsTest`.
