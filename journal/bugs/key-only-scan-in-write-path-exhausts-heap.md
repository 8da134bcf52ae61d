# Scans that needed only keys exhausted the leader's heap

**Found by** an independent test of the commands.

**Symptom.** Twelve connections that sent `SCAN` in a transaction over 100 MiB of values, or one pipeline of `DEL`s of hashes, ended the leader with
`OutOfMemoryError`.

**Cause.** That of the [expiring hashes](expiry-of-hashes-crashes-every-leader.md): each of 16 fetches kept the values of up to 2,048 scanned rows.

**Fix.** The same. If the writer needs a value that its fetch has left out, that is a further miss, and the next task reads the value.

**Cost.** Such a request takes one more round trip to a worker.

**Test.** `FetchMemoryTest.pipelineDeletesHashesWithoutTheirValues`, `transactionListsKeysWithoutTheirValues`, and `StoredDataTrafficTest`.
