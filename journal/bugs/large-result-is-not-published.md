# A Celery caller never gets a result of over 1 MiB

**Found by** an independent test of job queues.

**How it shows.** A task that returned 1.1 MB succeeded, but `AsyncResult.get` waited until its timeout. Only the worker's log had an error.

**Cause.** Celery stores and publishes a result in one transaction. A string may have 8 MiB, but a message only 1 MiB.
Release 0.3.0 still stored the result. Now [the limit rolls back the transaction](limit-keeps-rest-of-transaction.md), so a later read finds none either.

**Fix.** A message may have 8 MiB. That needs no new format: the annotation has no limit of its own, and earlier releases apply and deliver it.
One such message would have evicted the whole buffer of a small replica, and so closed every subscriber that was one message behind. What an entry has beyond 1 MiB therefore has a budget of its own.

**Cost.** Up to 24 MiB more heap, or a thirty-second of it, in a group that carries such messages. A message is not staged in chunks, so a large one delays the writes behind it.
The transaction holds the result twice, so the limit of 16 MiB on a request leaves just under 8 MiB for it.

**Tests.** `ScriptTest.valueThatCanBeStoredCanBePublished` and `MessageLogTest`.
