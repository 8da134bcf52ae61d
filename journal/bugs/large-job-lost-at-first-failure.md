# A Sidekiq job of over 16 KiB was lost at its first exception

**Found by** an independent test with Sidekiq 6.4.1.

**Symptom.** The job ran once and failed. It was then in no queue and in no set, and the worker logged that the member exceeded 16,384 bytes.

**Cause.** The queue is a list, whose elements may have 8 MiB. Retries and scheduled jobs are members of sorted sets, which had a lower limit.

**Fix.** From group format 7 on, members and the names of hash fields have the limit of values. [long-names.md](../long-names.md) has the design and its cost.

**Test.** `LongNamesTest` compares random commands on long names with the same on short ones, replays the feed, and moves and restores a name of 8 MiB.
