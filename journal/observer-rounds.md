# Which observers count

A recovery is safe if its quorum of observers intersects that of every earlier sync. That holds for majorities of five seats, and [failed for names](bugs/retired-observer-counts-twice.md), of which a group that has replaced members has more.

## The rule

Each answer has the last position of the observer's log, and the data seats of its latest membership. A round takes the membership M of the latest log, by epoch and position, and counts the answers of M's names.

## The argument

Suppose that a majority of M's names has answered, and M is outdated: a replacement R has committed after it. Take the first such R.

1. R's new name is `ABSENT` in R, so R committed on a majority of the data seats under names that M has too.
2. That majority and the answering one share a name.
3. That observer's log has R, so it is later than any log without R, and M would not have been chosen.

So the counted names are current, and each holds one seat. The argument assumes what rule 8 already does: the observer in the intersection still has its volume.
A process that is opening its volume has watermarks but no membership yet. It would break step 3, so it does not count until its core runs.

| Case | Result |
| --- | --- |
| No answer has a log | Every name counts. Empty volumes have no watermarks, whatever their names, and a lost group must not block others for good. |
| A process has refused its volume, or waits for a lock or for space | It has no membership, and counts if M lists it. That [breaks step 3](bugs/retired-observer-counts-beside-swapped-volumes.md). |
| A sync reached a member that was replaced afterwards | Unchanged: the new member gets the watermark from the group's periodic reports. |

## Addresses and timeouts

Answers also carry [addresses](bugs/observers-at-new-addresses-block-recovery.md). They are hints: the handshake checks the name, and the rule above decides whether it counts.
A [longer timeout](bugs/slow-observers-block-recovery.md) keeps no answer beyond its round, so every answer is later than the request.

The simulator's observers are a stand-in without names. `ObserverRoundTest` runs the production agents on a virtual clock instead.
