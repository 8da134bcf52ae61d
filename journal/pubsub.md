# Pub/sub

## The problem

Redisson's locks, Celery and Socket.IO need channels. A `PUBLISH` in a script or transaction must not be seen unless that commits, and it may name a channel of any slot.
Leaders change all the time here, so Valkey's rule, that a failover loses messages and closes subscribers, would have applied every few minutes.

## Options

Only the last was built; the others were rejected on paper.

| Option | Verdict |
| --- | --- |
| The leader pushes a message at its commit, from memory | A message that commits under `UNKNOWNOUTCOME`, or before a subscriber has found the new leader, is lost silently. |
| Messages as rows in a ring | Replicated, but each is written to RocksDB and compacted, and a fork's sequence numbers are older than its commit. |
| Read them from the log, as the change feed does | Every reader would make the leader scan all entries of the main load. |
| **Annotations of the log entry, kept by every replica as it applies them** | Rollbacks, forks and dry runs need no new code. The position is a log index, which holds at any leader. |

Messages are sorted to the start of their entry, so applying an entry without any costs a test of its first change.
A reader's request is answered at once, and the leader pushes a wake-up. A long poll would have looked like a silent leader to the routing engine, which then probes the other members.

## Slot moves

A process reads only the groups that it needs, so it must find a slot's new owner, and start there early enough. At first it asked for the messages of an age that covered the time since it last knew the old owner to be complete; it now [starts at the acquisition](bugs/subscriber-misses-message-around-move.md).
That misses an owner in between, if a slot moves twice unseen.

**A wrong guess:** the first version took a slot's epoch to rise by one in a move, and closed the subscribers at any larger step. An epoch follows the highest of the source group, so on real processes the first move closed all three subscribers.
The simulator had passed, because closing is always allowed. Now the buffer also holds each release of slots, the reader follows every recipient, and an acceptance test requires that subscribers survive moves and a kill.

## Results

- 400 seeds of `--profile CHANNELS`: no violation in 13,688 deliveries. 764 subscriptions survived their run's faults, and 103 were closed, in 37 seeds.
- Real processes, two groups of three: four clients published from scripts through a namespace while its leader was killed. Subscribers at two gateways and at a replica each got all 8,172 messages once and in order.

## Needless closes

The buffer is in memory, and begins at the index at which the store opened. A restarted replica cannot prove that no message precedes that index, even if none was ever published.
A later run of 400 seeds closed 102 of 877 subscriptions, in 48 gaps. No buffer had overflowed.

| Gaps | Cause | Expected failure in `MessageLogRestartTest` |
| --- | --- | --- |
| 42 | A reader followed a moved slot, and asked for messages from before the start of the recipient's buffer | None: readers no longer ask by time |
| 6 | A reader's position preceded the index at which the leader's store had opened | `readerBeforeAWriteWithoutMessagesContinues` |

The second needs a recent flush or snapshot, because a restart applies the later entries again. On real processes, a subscriber survived four restarts of its whole group, each right after a write.
Storing the index and time of the last message would avoid both in a group without recent messages. That is not built.

## A rollback of the whole group

A reader's position is a log index, which stands for another entry after a rollback. The reader waited until the log had passed it, and so skipped the first new messages without closing anyone.
That is beyond the fault bound, but the routing engine already detects it for requests. `RJ.MESSAGES` is answered locally, so it neither advanced the engine's watermark nor had it checked. It now does both,
the check with one read on each new connection. On `ROLLEDBACK` the hub closes its subscribers and clears its watermarks, or no later subscription would succeed.
The test is `GatewayProcessTest.subscriberIsClosedAfterARollbackAndCanSubscribeAgain`.

## Left out

Keyspace notifications: none of the 24 checks of third-party software needs them. Annotations already mark deletions and expiries, so the buffer could derive those two events.
