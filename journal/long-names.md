# Members and field names of up to 8 MiB

**Problem.** Libraries pass one payload through several types: Sidekiq takes a job from a list and, when it fails, makes it a member of a sorted set.
Lists took 8 MiB and members 16 KiB, because a member is part of its row's key and of a rank node, whose keys end at 32,767 bytes.

| Option | Why not, or why |
| --- | --- |
| Longer row keys | RocksDB keeps keys in its index blocks, and a rank node of eight members would have 64 MiB. |
| A row family for names | Moves, flushes, deletions, size estimates and the feed would each need a case. |
| The name in an unchunked row | A streamed reply would read the whole row again for each slice. |
| **The name before the value, which is chunked as any other** | Nothing below the collection changes. The feed finds the name in the rows that the entry writes. |

The row's key has the first 16 KiB and the SHA-256. The prefix must be that long, because the rank key has to sort among the existing members of up to 16 KiB.

**Order.** With only a digest behind the prefix, members with the same score and prefix would sort at random, and `ZRANGEBYLEX` would answer wrongly.
Sorting them at each read costs a read of all, and jobs that are scheduled in bulk do tie in that way. So the rank key has a list position between prefix and digest.
An insertion or lookup searches the ties by their whole content, in O(log n) reads. A position runs out after about 1,000 insertions that each fall between the previous two; the next one is refused.

**Removals.** The feed decodes entries without the store, and a deleted row has only the digest. A removal therefore logs the name, in a `REMOVED_NAME` annotation.

**Cost.** Group format 7. Changing a long member's score rewrites the member, and removing it logs it, so one command removes at most 20 MiB of long members, unless [little remains](bugs/large-trim-rolls-back-dead-job.md).
Members of up to 16 KiB are stored as before.
