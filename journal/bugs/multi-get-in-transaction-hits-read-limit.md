# Small `MGET`s in a transaction hit the read limits

**Found by** an independent test of the commands.

**Symptom.** In 2,000 rounds of `MSET`, `MGET` and `INCR` with a reply of 0.4 MB, 1,505 commands failed for the read limits, writes among them.

**Cause.** Past 384 KiB of reply every aggregate was streamed, and copied all pending rows of its slot or hash. Each copy counted in full, as held and
as read, also after its command had failed. Data that a command only inspected counted as held until the transaction ended.

**Fix.** An aggregate holds its first 512 bytes whatever the size of the reply. A streamed `MGET` or `HMGET` pins only its remaining keys. A pending value
counts once however many parts pin it, and a streamed value does not count as read. After each command only its reply counts as held, and a
failed command's reads were forgotten, which [was wrong](failed-commands-escape-read-limit.md).

**Cost.** A transaction of very many aggregates holds up to 2.5 KiB more for each.

**Test.** `TransactionLimitsTest`: `aggregatesCountOnlyTheirOwnPendingRows`,
`streamedValuesDoNotCountAsRead` and `dataThatACommandOnlyInspectsIsNotHeldAfterIt`.
