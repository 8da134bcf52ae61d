# Rebuilding a group that has lost every log

**Problem.** `force-recover` needed one surviving log. Without one, the operator either restored the whole cluster or gave the group's slots to another group, and the lost group could return and serve them too.

## Where the first log comes from

| Option | Verdict |
| --- | --- |
| Run `init` again with a later epoch | A second way to create a history, with its own interruptions. It needs all members, and has none of the checks for a better log. |
| Rebuild empty, then load the backup through the client port | The group answers with missing records meanwhile, and loses versions and tokens. |
| Write a volume offline, as `restore-volume` does | Needs a shell on a member's machine and a restart, which a scheduler makes awkward. |
| **A base log on one running member, then the ordinary forced recovery** | Chosen. The waits, the verification, the epoch and the ballot are the existing ones. |

A command has no address that a replica could dial. It therefore dials the member, and serves the image protocol over that connection; the member's snapshot code is unchanged.

## Which histories it replaces

A history lists its ancestors, but the lost list is unknown. Without a relation, the witness would refuse its volume for good, and a returning volume would block a cold start.
Collecting ids from the witness and the observers misses any that is down. So the base history lists a reserved id for each lower epoch, which stands for any history of that epoch. That needs no new field on disk or on the wire.
A rebuild takes two of the 128 epochs that versions have room for. A history of a higher epoch that nobody reported stays unrelated, and its volume is refused with its data intact.

A first version let a base log stay after a real log had turned up. As a successor, it then blocked that log's recovery until an operator emptied its volume. Its holder now gives it up.
Random seeds then found members that held a history without any log, and so counted for no other. The rebuild now refuses and names them.

An independent test interrupted a rebuild after Prepare, let the intact volumes serve again, and later attached the abandoned ones. They recovered by themselves, since their epoch exceeded every watermark, and then fenced the right volumes.
A forced history is synced at the observers before it serves, so one that they do not know beside another now waits for the operator. A cluster of one group has no such evidence.

## Checks

Six scenarios cover old volumes that return alone and together, a witness, an overlooked log, one that turns up during the command, and two interruptions. `RebuildMutationTest` has a mutant for each rule.
A random fault sends the requests to random members without the command's checks, while the old volumes return. Seeds that lose every log must now end in a rebuild.
The simulator rebuilds only empty groups; `RebuildGroupTest` covers the upload on real processes.

## Member names

The proposal was to fix the seats' names and delete `replace-member`, because retired names could recover an old membership. A recovery needs matching volumes in a majority of its membership's seats,
and an empty volume now counts only beside a witness or a declaration. So what remains needs outdated volumes in a majority of the seats, or the declaration of an intact member.
With fixed names, the same old volumes start under the seats' own names, and every process has the same bytes apart from the names. The fault would be renamed, not removed.
Renamed groups would need the discovery of names anyway, and a documented command would break. So names stay, and the fault bound counts a retired name as a copy of its seat.

A language model that wrote none of this tried to refute the argument, by reading only.

- **It holds for fixed names, and for a cluster of one group.** The retired process could mark its volume, but not on a machine that is down, nor on a copy.
  Fixed names would only move the case outside the wording of P1: today it can lose a write while a majority of the current members have intact disks.
- **It is refuted for several groups.** The two runs are equal only while the observers have not saved the replacement: for 6 s, or while the group cannot reach them.
  A leader could sync the entry that gives the seat away before it admits the new name, as moves and ballots do. Every recovery from an older log would then be refused, while the observers keep their volumes.
  That costs one sync per replacement and none per write, and a replacement waits for the observers. It is [implemented](bugs/retired-names-recover-old-membership.md).

## A machine that returns

After its member had been replaced elsewhere, a lost machine booted, caught up and displaced the replacement, which exited for good. To the leader this looks like a scheduler's new process beside a zombie.

| Option | Verdict |
| --- | --- |
| An outdated volume never displaces | A scheduler's process on such a volume would wait for ever beside a zombie, and a returning machine with an empty disk would still evict. |
| A new name for each replacement | Works today through `replace-member`, but only if the operator chooses it. |
| **The leader's address file decides between two running processes** | Chosen first. It is the one record of the operator's intent. |

It does not help if the leader's file is outdated, or with a template, which gives both processes one address. The old machine also gets the seat while its replacement does not answer. A restarted replacement then takes it back, and a paused one exits.
A controller should therefore give a replacement a new name.

The first rule for returning machines also held back a replacement on an empty volume until its address was published, and three tests of zombies failed. The rule now applies only to a volume that an earlier process has opened. Witnesses are exempt: two of one name that serve different groups must be able to displace each other, so that one exits.

**The rule is withdrawn.** After a partition, a recovery admitted the clone at the listed address, so that the restarted original no longer matched. It then waited for ever instead of exiting, and
`DuplicateProcessTest` failed. A process that is held back needs a way to learn that it should exit. Commit ca94a129 has the last version, with its scenario and mutant.

**New names are chosen instead.** Any rule in the leader must tell a returning machine from a scheduler's new process beside a zombie, and the two send the same messages. Only the scheduler knows which it meant, and a name records that in the log.
The [controller](controller.md) and the runbook therefore keep a name only if its machine cannot start it again. The scenario `RETURN_REPLACED_MACHINE` passes with a new name and ends in an eviction with the old one,
and `ControllerTest` boots the old units on real processes. A same-name replacement by hand was still evicted.

A later attempt applied the withdrawn rule only to a volume that shares no generation with the holder's, since the duplicates of `DuplicateProcessTest` are clones and a replacement starts empty. The expected failure then passed.
It was dropped on reading that a volume forgets its earlier generations at each admission, so that two clones soon share none either. The rule needs an id of the volume's origin in every report.

### Join positions

The claim that both cases send the same messages was wrong for a replacement that started empty: the returning volume is the older of the two. So each volume now [stores when it joined](../docs/protocol.md#replaced-volumes).

| Option | Verdict |
| --- | --- |
| A random id of the origin, in some bits of each generation | Needs no new field, but has no order. If the old machine got the seat during a restart of the replacement, it would keep it. |
| The position of the volume's first admission | A clone from before that write would count as a later volume, and a volume of release 0.2.0 as a new one. |
| **The leader's log position when the empty volume takes its history** | Chosen. It is part of the write that saves the history, so no copy lacks it. It needs format 6, since release 0.2.0 cannot read the field. |
| The older volume exits at once | A scheduler may start it on purpose, and kill the holder later. The seat would then have no process, and systemd does not restart exit code 5. |
| It waits for ever | A process that was never admitted keeps a damaged member damaged. |
| **It waits for the absence timeout** | Chosen, with the new message `Dismissal`. |
| It takes the seat when the holder is silent for an election timeout | Any pause of the replacement in those 5 minutes would evict it. |

**Safety.** The rule removes candidates from the leader's choice of a newcomer, which is the same as delaying their messages. A dismissal stops a process that is not admitted, which is the same as a crash.
Neither changes a quorum, a vote or a recovery, and a wrong join position can only choose the wrong one of two running processes.

**Cost.** If a replacement's machine dies silently, and the scheduler starts the old volume at another address, that waits until the seat is `ABSENT`: 5 minutes while the group has a spare voter, and 3 s otherwise.

A machine that returns erased shows only [by its address](bugs/returning-machine-evicts-replacement.md). That has limits, so the controller still chooses new names.

`ReturningMachineScenarios` has six scenarios, and `MutationTest` five mutants. `RejoinTest` boots the old replica and the old witness on real processes.
