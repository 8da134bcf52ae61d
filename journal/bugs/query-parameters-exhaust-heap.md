# Concurrent queries with large parameters ended leaders

**Found by** an independent test of the limits, with 512 MiB for each replica.

**Symptom.** 64 connections sent queries of 520 KB, whose 32 conditions used the same eight parameters. One or two of three replicas exited with `OutOfMemoryError`.

**Cause.** A request is charged by its size, but the parser encodes a parameter again for each use: at least 16 MB for each of these queries.

**Fix.** Conditions share one copy of each tag, and the distinct tags of a query have at most 2 MiB. Gateways and Java clients use the same parser.
The first fix only limited the tags after substitution, to 1 MiB. That refused these legal queries, which need half a MiB.

**Cost.** Larger queries are refused.

**Test.** `SearchSyntaxTest.conditionsShareARepeatedParameter` and `refusesAQueryThatExpandsBeyondItsLimits`.
