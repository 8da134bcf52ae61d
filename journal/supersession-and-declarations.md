# Two holes in the protocol: clones that are never superseded, and revived declarations

The first 960,000 seeds on many machines gave three safety failures, all in groups of three: 702348,
771150 and 946111 at commit a03d819. The 35,000 seeds before them had shown none.

## A clone was not superseded by its original (seed 771150)

The rule was: an admitted process is superseded by a later membership that names a generation *that
its volume does not list*.

1. B runs as generation g1. Its volume is cloned, and the clone starts as g2. The clone lists g1 and g2.
2. The leader admits g2, then replaces it by g1. The clone lists g1, so it is not superseded.
3. B counts as repaired, with the original as its intact volume: no unadmitted process runs.
4. The clone is admitted again, and acknowledges a write. After a power cut the scheduler starts B on
   the original, and one other volume is rolled back. The write is lost with one member damaged.

Pruning the list on admission hid this most of the time. Keeping the last voter generation in the list
(consensus-core.md, refinement 3) exposed it.

| Option | Verdict |
| --- | --- |
| Prune harder | The list then serves two purposes, and matching needs the older entries. |
| Count every readmission as damage | Changes the promise to fit the bug. |
| Supersede by the generations that the process *opened* | Chosen. A report carries them in `Tenure`. |

## A rollback revived a `declare-lost` (seeds 946111 and 702348)

The rule was that members persist a declaration. We had added that a majority must hold it, and
believed that this made rollback harmless. The wrong guess: that an intact member withdraws its
declaration. It does so only when it learns of the readmission, and it need not be in that quorum.

1. B is declared lost on A and C, and then comes back.
2. A recovery readmits B. M and later writes commit on A and B; C gets no entries.
3. A is rolled back to when it held the declaration. A and C are a majority of holders, and recover
   without B.

| Option | Verdict |
| --- | --- |
| Keep persisting; withdraw on Prepare or on hearing the member | Fixes these seeds. Two rolled-back voters and an `ABSENT` member that never heard still make a majority of five. |
| Keep persisting; call the member damaged while any volume holds the declaration | Safe by definition, but an operator cannot see old copies of volumes. |
| Keep declarations in memory only, and require every reporter that is not `ABSENT` to hold one | Chosen. |

The argument: a readmission commits on a quorum that has other members besides B. Each of them either
shows the later membership or has restarted, and a restarted process holds no declaration. A process
also withdraws a declaration when it hears the member, or promises to a coordinator that lacks it.

The cost: if a member restarts between the command and the recovery, the operator repeats the command.
Once the group has recovered, the member is `ABSENT` in the log and needs no declaration.

The simulator had met a simpler case earlier, and its accounting had kept a declared voter damaged
until its next generation. That exception is gone, so the checked bound is now the stated one.

## What remains: declaring a member that is still serving (seed 6616918 at 0dc7d66)

Removing that exception whole was a wrong guess. In a group of three, A and C serve. C is cloned, and
the clone and B are cut off from them. The operator declares A lost there. A commits another entry, and
so counts as repaired. Then the clone and B recover without A, and A's recent writes are lost.

No rule can prevent this: to the clone and B it is a dead A and a restarted C. Two of three members are
unaccounted for at that recovery, so the error was in the wording of the bound. A declared member now
stays damaged while the processes that the operator told keep the declaration. The simulator charges it
only when such a process uses it, so a declaration that comes back from a volume is still a violation,
and the mutant that persists declarations is still caught.
