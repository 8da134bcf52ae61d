# A snapshot that does not fit beside the old store

## Problem

In the [full-size run](full-size-run.md), two voters with about 10 GB of old store on 24 GB disks needed a 19 GB image.
Each copied until its disk was full, deleted the copy, and started again a heartbeat later. Nothing said how much space was
missing. Checking first and backing off stops the damage, but the member still never catches up, although its data would fit.

## Options

| Option | Decision |
| --- | --- |
| Only report the shortage | It remains the last resort. Alone, it makes every volume need twice its data |
| Rejoin as an empty volume, once a committed membership has made the member a learner | Rejected on paper; see below |
| Delete the store, and keep the identity, the log and the applied membership | Chosen |
| Replace the store file by file | Members have no files in common, so the old store is useless after the first deletion anyway |

The first guess was the second option, because a learner's acknowledgements do not count. It weakens P1 in two ways.

- **A wrong answer.** D and E are `ABSENT`. D returns and becomes a voter. C falls behind, is demoted and empties itself. The power
  fails, A and B roll back to before D's return, E starts on its old volume, and D is slow. A, B and E match, C has reported, and
  nobody knows that D must be heard. Only two disks were damaged. C's old log would have shown D's return.
  `ROLL_BACK_TWO_BESIDE_DISCARDED_STORE` is this trace, and the mutant `LOG_DISCARDED_WITH_STORE` fails it.
- **A needless forced recovery.** Two members have emptied themselves, one real disk fails, and the power is cut: two volumes match.
  With the logs kept, even two failed disks need no operator (`WIPE_TWO_BESIDE_DISCARDED_STORES`).

Elections and recoveries read a volume's generations, term, last position and memberships, never its records. The records matter
only to a member that leads or is copied from, and a log that lacks a committed entry cannot be the best one within the fault bound.
The image's applied position is such an entry, so its manifest is all the proof that is needed. No message and no membership step
was added: to its peers, a member without a store is one that loses every append. A voter need not be demoted first, which a
group without a spare voter could not do.

## The price

If three disks are lost while the other two members are between deleting and installing, `force-recover` has no outdated copy to
start from, and the group needs a backup. The store is therefore deleted only when that makes the image fit.

## The log's share

`FullDiskTest` then failed in 1 of 18 runs: the member stayed a learner. The first guess was a disk with no byte left for the
marker. It was wrong: 17 MiB were free. The image needed 105 MB, of which 80 were live values, and the free space and the old store came to
86 MB. Beside them lay 98 MiB of log, all of it applied, with a spare of 16 MiB that had been prepared after the restart. A log keeps as much
as its store holds, up to 1 GiB, for peers that lag; a member that needs an image has no such peers. In 13 of the 17 passing runs the first attempt
did not fit either, and only a later compaction at the source helped.

| Option | Decision |
| --- | --- |
| Count the applied and unused segments, and delete them with the store | Chosen. The unchanged test passed 60 of 60 runs, each at the first attempt: 162 to 178 MB for images that needed 98 to 153 |
| Delete those segments first, and the store only if that is not enough | Not built. It would keep the store if the shortage is smaller than the log, which is at most about 1 GiB, and it needs a second step |
| Make the source compact, or try another source | Not built. A full compaction loads a serving member, and the four sources differed by only 5 MiB |

## A disk without a free block

A review of that change found four more ways to wait for space that the member held itself. None loses data. Each fix has a unit test.

| Sequence | Found by | Fix |
| --- | --- | --- |
| The store's deletion is queued behind an apply that waits for space | Reading | Pending applies are skipped |
| A write waits beside an abandoned image, which only a compaction of the log deleted | Reading | The wait deletes it |
| Opening fails for space beside a staged image or replaced data | Reading | The failure deletes both |
| No block is free for the marker, and the flushed segments have been reused | Real processes | Opening reserves 8 KiB |

For the last one, a running follower's tmpfs was filled, and it was paused until a leader on another tmpfs had dropped its log. It
logged `STORE_DISCARDED` and then waited until the timeout of 2 minutes. With the reservation it rejoined in four runs of four.
That test was not kept: whether its image fits depends on when the source compacts. The reservation is deleted just before the marker
is written, so another writer can take the space. Overwriting it in place would prevent that, but needs a padded format.

The estimate of the reclaimable space also counted memtables, and no longer does. It still ignores appends that wait for space: in one
run, 60 MB were estimated and 52 were free afterwards, and the copy began only at the next attempt.

## What was wrong

- The first random fault isolated the member too briefly: 63 of 20,000 seeds deleted a store. Now 179 do. No seed failed in either run.
- Waiting for a snapshot offer is not enough. A new leader that still has its whole log never sends one, so a member without a
  store asks that leader after an election timeout. This was found by reading.
- A member without a store accepted only a snapshot beyond its log. A power cut takes the other stores back to their last flush,
  and they apply nothing until the recovery commits. If that needed the member as a voter, the group waited forever with three
  intact disks. The member now copies the source's log with such a snapshot. A review found this, and no random seed had;
  the first scenarios missed it because their members were learners. `RECOVER_WITH_OLDER_STORES` is the trace.
