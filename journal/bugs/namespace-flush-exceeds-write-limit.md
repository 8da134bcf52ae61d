# A namespace's `FLUSHDB` always failed with 1,000 medium-sized collections

**Found by** an independent test of the indexes.

**How it showed.** With 1,000 lists of 200 elements, or 1,000 hashes with 50 tags in three indexes, `FLUSHDB` and `FLUSHALL` got `ERR the request writes more than 20971520 bytes`, and deleted nothing.

**Cause.** The gateway deleted each page of 1,000 keys with one `DEL`, and the rows of their elements and indexes count towards the limit on written bytes.

**Fix.** A `DEL` that gets `ERR` has had no effect, so the gateway deletes the two halves of its keys in turn. A client's own `DEL` is atomic, and keeps the limit.

**Cost.** The leader executes and rolls back each `DEL` that is too large.

**Test.** `GatewayCommandsTest.namespaceIsFlushedIfDeletingAPageExceedsTheLimitOnWrittenBytes`.
