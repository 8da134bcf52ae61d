# Repeated updates of one value hit the write limit

**Found by** an independent test of the commands.

**Symptom.** A transaction of 1,000 `SETBIT`s on a value of 125 kB applied 167. The others failed for the limit of 20 MiB, although the entry had under 200 kB.

**Cause.** The overlay kept every version of a row for rollbacks until the entry was sealed, and the limit counted them all.

**Fix.** When a command succeeds, the overlay frees the versions that it has replaced, if they are newer than the enclosing savepoint. It frees
only what `ChangeCoalescer` would drop, by the same predicate, so entries and the change feed are unchanged. A failed command also gives
back the staged bytes that it had counted. The first version of the fix missed repeated `COPY`s: their values were all staged, and so all
counted. A fork now stages nothing if its replaced values would exceed the limit.

**Cost.** The previous version still counts while the command that replaces it runs. So does each argument of over 128 KiB, since it is in the log
before the transaction runs.

**Test.** `TransactionLimitsTest.repeatedUpdatesOfOneValueCountOnce`, `stagedValuesOfFailedCommandsDoNotCount`, and `StoredDataTrafficTest`.
