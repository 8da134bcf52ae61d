# The simulator and its fault mix

## Problem

The rules for snapshots, log copying, `init`, pre-vote, transfers, `declare-lost` and `force-recover`
rested on argument. Ten million seeds were to be affordable, which means about 20 ms of CPU for each.

## What is real

The core and everything below the blocking `Volume` API run unchanged. The threaded storage and the
server's life cycle do not: `CoreLauncher` and `SimulatedStorage` restate them. Segments of 4 KiB and a
hash chain as the store make compaction and images happen after a few dozen entries.

## Accounting for the fault bound

The obvious design is to inject damage only within the bound. That never tests the claim that rules 1 to
3 need no bound. So the ledger and the injector are separate: a tenth of the seeds damage without limit,
every invariant stays on, and a run ends without a verdict on what follows only when a recovery appends
its membership while a majority is damaged.

The ledger is stricter than the original wording in two cases, so those schedules are injected less:

- After a repair, only the volume of the voter counts as intact, not "what the previous process left".
- A placeholder is not a voter for the purpose of a repair.

A third case, for declared members, hid a hole in the protocol and was removed: see
[simulation-findings.md](simulation-findings.md).

## Independent faults were too weak

The first version drew 34 kinds of fault independently, and aimed some at the cores' decisions. It ran
150,000 seeds without a failure, at about 11 ms each. That looked good until the mutants were run on it:

| Mutant | Seeds with a wrong answer, independent faults | With compound faults |
| --- | --- | --- |
| Recovery hears a majority | 2 of 3,000 | 141 of 2,000 |
| Recovery hears all but one | 3 of 3,000 | 111 of 2,000 |
| Recovery ignores the witness's position | 0 of 3,000 | 20 of 2,000 |
| Recovery does not wait for learners | 0 of 3,000 | 2 of 2,000 |
| Prepare keeps the generation | 0 of 3,000 | 1 of 2,000 |
| A voter becomes absent at once | 0 of 3,000 | 0 of 2,000 |
| A recovery promotes a learner | 0 of 3,000 | 0 of 2,000 |
| A superseded process reports | 0 of 3,000 | 0 of 2,000 |

A loss needs a write on a bare quorum, a rollback of most of that quorum, and the rest of it staying
down. The second column adds faults that do those in sequence, loss of entries but not heartbeats, and a
wait for a leader before some faults. They were added together and not measured one by one. A seed went
from 2,700 to 4,900 events and from 11 to about 21 ms, which the table justifies.

The last three rows are the honest limit of random search here. Scripts caught them, and the twelve other
mutants of that time, in 20 of 20 timing variations. `MutationTest` also keeps some mutants on random seeds, so that
a change which weakens the mix fails.

## Mutants without switches

A flag in the core would be simplest, but could be reached in the server. Bytecode rewriting would need a
library, and is hard to read. Patching source text takes about a second for each mutant and reads like a
diff. Its cost is that a refactoring can break a patch, which then fails loudly.

Mutants run with only the invariants that a client would notice. Otherwise `MembershipMovesOneStep`
would "catch" the mutant that removes that rule, without showing that the rule is needed.

The mutation "with a witness, recovery hears less than a quorum" needs two patches, because the test that
M can reach a quorum implies the same condition.

## Wrong guesses

- Three seeds failed to converge once disks could take 200 ms. The simulated storage had no group
  commit, so its queue grew without end. The core was not at fault.
- Starting both members of every attempted replacement when the faults stop pushed 135 of about 12,000
  bounded seeds over the bound. A counter for that case showed it. It is now 34 of 40,082.
- A third of the CPU time was in recovery's assessment, over half of it choosing the same reporter for a
  seat again and again. `Evidence` now remembers the choice. The gain was not timed by itself.

## The long run with slot moves

**None of 163,895 such seeds failed** at commit 13bbd1d (`scripts/simulate run --profile SLOT_MOVES`). In 137,887 of them, leaders accepted 1.1 million
requests for a move; 27,593 converged after `force-recover`, and 735 ended early, beyond the fault bound. A core runs about 340 a minute.
