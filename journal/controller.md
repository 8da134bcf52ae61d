# The controller

**Problem.** A dead machine left its groups with four voters until a person acted. After a power cut that destroyed 1% of the machines, about 20 of 400 groups waited for `declare-lost` (computed from the output of `placement`).

## Where the decisions run

| Option | Verdict |
| --- | --- |
| A fence hook in each replica | 2,000 processes would hold the right to power machines off, and a group cannot place a replacement or see a mass failure. |
| An elected controller with a replicated record of its declarations | The record would live in a group that may itself wait for a declaration. |
| **Stateless controllers, with conditions in the hook and in the replicas** | Chosen. Everything is derived from one round of statuses and one inventory. |

The hook has no action that fences. Giving up a disk is a decision of the site, and a `fence` that the controller called after a timeout would let a timeout destroy data.

## Names

| Option | Verdict |
| --- | --- |
| The same name always | A machine that boots evicts its replacement. This is the mutant "a replacement keeps its name". |
| A new name always | A witness has no other name, a StatefulSet cannot skip an ordinal, and a group without a leader cannot give a seat away. |
| **A new name unless the old machine cannot start the member again** | Chosen |

The lowest free index would need a record of which seat each new process is for. The index modulo the group size says that by itself, so a restarted controller continues a replacement, and two choose the same name.

## Three zones on Kubernetes

A group needs two replicas in each of two zones, and one beside its witness. A spread constraint gives 2/2/1, but chooses the light zone freely.

| Option | Verdict |
| --- | --- |
| Count the witness in each group's spread constraint | All witness pods have the same labels, so a group would count all of them. |
| One StatefulSet for each zone of a group | Its pods would not have the members' names. |
| **Anti-affinity on a label that only the witnesses' zone has** | Chosen. The real scheduler placed ten groups of ten as 2/2/1 with the single replica there. It needs the label on every node of the zone. |

## Slots

The controller only decides when to run `rebalance`. The planner has no record of a group that was emptied for removal or kept for one slot, and would fill it again, so this is off by default.
`ControllerTest` shows that load moves to an idle group with no violation. The gain in throughput is that of `rebalance`, and was not measured again.

## Wrong guesses

- The bound seemed to need no rule, since a recovery needs three matching volumes. But a scheduler that restores one of three fenced members from a snapshot supplies the third. The rule counts that member by its machine.
- With that rule, declarations for two members could still be in transit while the third was fenced and restored under the same DNS name. They now name their recipient's generation.
- A mass failure first counted every machine that is down. On a small site, one dead machine whose members were long replaced would then have paused the repair of the next.
- Retiring the old name seemed to be housekeeping. A recovery that lacks a volume waits for every listed name, so a name left on a dead machine blocks the next cold restart.
  The first rule retired names only on dead machines. In 6 of 4,812 seeds, a machine came back just after the replacement, its process exited as superseded, and the listed name blocked a later recovery. A replaced name is now retired wherever it is.
- The first random seeds demanded convergence whenever at most two members were fenced. Two kinds of run cannot have it. A fenced machine that returns erased before the recovery takes the hook's confirmation with it.
  And where an address names no machine, a member with one fenced and one other volume is ambiguous. Both wait for an operator; the simulator counts them.
- The simulator then excused every wait in such a run. A [stricter check](changed-fault-tests.md#remedies) showed two further waits on Kubernetes, and a bug: a round whose statuses preceded a replacement, and whose inventory followed a power cut, retired the new member as a dead spare.
  No declaration reached it afterwards. The machine must now be down in the previous inventory too. A spare that returns, gets its seat and fails again within one round can still be retired.

## Measurements

All ran on four cores of a busy machine, with loopback machines and nearly empty groups. No controller has run against 400 groups.

| What | Method | Result |
| --- | --- | --- |
| From the fence until every group serves | `ControllerTest`: a power cut of two groups, one of which loses two members and the witness | 3.1, 2.5 and 2.9 s. Dead machines refused connections there; silent ones add the status timeout to a round. |
| From a machine's death until its three names were retired | The example in the manual with four groups and `--replace-after 5s`, once | 10.8 s |
| The Kubernetes hook's `list` | A real API server with 600 minimal nodes and 2,000 volumes | 0.73, 0.74 and 0.85 s |
| Random faults | `scripts/simulate run --profile CONTROLLER --count 4812` | No violation. 4,358 seeds converged with no operator, 225 fenced three or more members, and 229 ended in one of the two ambiguous cases. |
