# A Celery caller never gets a result of over 1 MiB

**Found by** an independent test of job queues.

**How it shows.** A task that returned 1.1 MB succeeded, but `AsyncResult.get` waited until its timeout. Only the worker's log had an error.

**Cause.** Celery stores and publishes a result in one transaction. A string may have 8 MiB, but a message only 1 MiB.
Release 0.3.0 still stored the result. Now [the limit rolls back the transaction](limit-keeps-rest-of-transaction.md), so a later read finds none either.

**Open.** No fix has been tried yet. Messages should be allowed the size of strings. That changes the log format, and the memory that subscribers need.

**Test.** `ScriptTest.valueThatCanBeStoredCanBePublished`, expected to fail.
