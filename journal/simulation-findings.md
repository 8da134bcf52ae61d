# What the simulator found in the protocol

The first, short runs found three states that a group never left, and one wrong outcome after
`force-recover`. Runs of 960,000 seeds then found lost writes within the fault bound: see
[supersession-and-declarations.md](supersession-and-declarations.md).

## A witness behind a placeholder never got a position

K has four data voters and a witness. One voter is gone, and the witness stands in for it. Another comes
back empty and becomes a placeholder. The leader sends a witness only positions that three data voters
hold, and only two exist, so the witness could not acknowledge M. The code had an exception for this, but
counted the unheard voter as able to hold a position. The leader led forever without committing. Seen in
the first 300 seeds.

Now a responsive witness counts toward the entry after M whenever M has a data placeholder. That commits
nothing. Kept as `LOSE_MEMBER_BESIDE_PLACEHOLDER`.

## A wiped witness as a placeholder left too few processes

In a group of three, K has voters A, B and the witness, and the learner C. B and the witness come back
empty, which is within the bound. Both became placeholders, whose processes cannot be learners in M, so
only A and C were left for a quorum of three. All four were running, and recovery refused for good.

One option was a chain of several uncommitted memberships, which needs a new safety argument. The other
was to let the witness stay a voter under its new generation when every data member has reported: its
old position then adds nothing to M's log. That was taken, and only where a placeholder would be needed
otherwise. Kept as `WIPE_WITNESS_AND_VOTER_BESIDE_LEARNER`.

## `init` finished too early

`init` was done, and spent its file, when one member was active and the others were unreachable: they
would activate on meeting it. If that one volume was then wiped, the others held a plan that nothing
could activate. One damaged member was enough. Now `init` goes on until a majority is active.

## A declaration outlived the member's repair

The bound said that a member is repaired once an entry commits with it as a voter. Take E, alive and
connected only to the leader A. The operator declares it lost, and B, C and D store that. An entry
commits, so E is "repaired". A write commits on A, B and E. A and B roll back, which makes two damaged
members. The recovery takes the declaration for E's report, and the write is lost.

The first answer was wrong: it left the code alone, and changed the bound to keep such a member damaged
until its next generation. Seeds 946111 and 702348 showed that the persistence was at fault. Declarations now
live in memory only, so B's rollback ends its declaration, and the bound has no special case.
`FaultBoundTest.declarationOfLiveVoterEndsWithItsHolders` runs this trace, and requires a refusal.

## Scripts for the two holes

Random search took 960,000 seeds for three failures, so each hole has a script and a mutant.

- `REPLACE_CLONE_BY_ORIGINAL` copies the volume before the original is admitted, and keeps the clone a
  learner. The mutant puts every listed generation into the tenure, and loses a write.
- `ROLL_BACK_TO_DECLARATION` declares B lost on A and C, and lets B return unseen by C. The mutant only adds
  persistence. It keeps the withdrawal on hearing the member or on Prepare, and the need for every reporter
  to hold the declaration, and still loses a write with one damaged member. So those rules do not replace
  keeping declarations in memory.

## A forced history answered a write of its predecessor

A deposed leader keeps its pending proposals for a while, to learn their outcomes. If the operator ran
`force-recover` on it in that time, the new history committed them and the clients got acknowledgements
under the old history, which had committed other entries at those indexes. One of 21,257 seeds with
forced recoveries did this, and only after the mix was changed to wipe a majority first: before that,
300 of 50,000 seeds had a forced recovery at all. Such proposals now have an unknown outcome. Kept as
`FORCE_RECOVERY_WITH_PENDING_WRITE`.

## Forced recoveries that do not see each other

An interrupted `force-recover`, followed by another while the first one's member is down, leaves sibling
histories. One such volume is enough to make a later recovery refuse with `OTHER_HISTORY`, and
`force-recover` is rejected too if no history has a majority of usable members. That is safe and was left as it is. The operator has to pick a history
and give the other members empty volumes, and the simulator's operator now does.

At commit 3840c5d, 6 of 960,000 seeds did not converge: 767457, 970535, 1243021, 1525044, 1533118 and
1726931. Each had two to nine forced recoveries, and ended with `OTHER_HISTORY` on every coordinator. The
simulated operator detached such volumes only while a majority was damaged, but a single rollback to a
sibling is enough. With that build and only the operator changed, all six converge. The core was not
changed: no replica can know which history has the writes that matter, and in 767457 the abandoned one had
the higher epoch. Kept as `RECOVER_BESIDE_SIBLING_HISTORY`.

## A volume of a sibling history is written before it is refused

The aim was that a refused volume is never modified. That holds for another cluster, group or member, which
the identity shows. A sibling history shows only in a leader's report, and a process syncs a new generation
before its first message.

| Option | Verdict |
| --- | --- |
| Put the history id in the configuration | `force-recover` changes it, so the command line would no longer be the same at every start. |
| Ask the peers read-only before opening | Every start pays for a connection and a round trip, or a timeout. After a cold restart there is no leader to ask, so the volume is opened anyway, and the exception remains. |
| Keep the generation in memory until a leader answers | Recovery needs it durable, with no leader. Opening the log and RocksDB writes too. |
| State the exception | Chosen. The writes are those of an ordinary restart. |

No design can do without the exception. Let forced recoveries on A and on B leave histories H1 and H2, and cut the
power. A's volume is the same, byte for byte, as in a run where B's force never happened. There it must be
opened and take part in a recovery, which makes a generation and a promise durable before a leader exists. While
B is slow or cut off, A cannot tell the two runs apart, so it writes in both. Asking first would only narrow the
exception to the case without a leader.

`REUSE_REFUSED_SIBLING_VOLUME` shows that the volume still counts as matching in its own history.

## Ten million seeds

At commit 1aa388c, 24 of 10,000,000 seeds failed, for seven causes. Four were in the product.

| Seeds | Cause | Where |
| --- | --- | --- |
| 7183518 | An image was damaged between staging and installation | Storage |
| 910816, 6149248 | Coordinators of one name retried in lockstep | Core |
| 2968072, 8518743 | A forced history had a lower epoch than a watermark | Core |
| 2779984, 7951940 | A voter without a history did not match | Core |
| 529187 and 14 others | Data that a voter had set aside counted as its intact volume | Simulator |
| 3358014 | A forced membership was judged as an ordinary recovery's | Simulator |
| 4134155 | Damage after a force was not counted | Simulator |

**The damaged image.** A bit flip in the staged log's last batch passed as a torn tail, and the core
acknowledged entries that the volume lacked. `Volume.installImage` now compares the installed log with the
staged one.

**Lockstep.** Several clones of one member ran, and saw only some of each other, so five or more took
themselves for the first coordinator. They split the promises. The random backoff did not help: it ended while
the participants still reported a Prepare, and then all stopped yielding within a millisecond. The round
timeout doubled up to 19 s. A coordinator that has failed now also waits a random time after it stops yielding.
`RECOVER_WITH_MANY_CLONES` stayed down in 12 of 60 timing variations without that, and in none with it. In a
group of three the script never failed, because one clone soon won both promises.

**The low epoch.** A force from a volume of epoch 0 made epoch 1, while other groups remembered epoch 2. The
group served, and refused at its next power cut. The coordinator now raises the epoch above the watermarks
that it fetches before Prepare. An epoch is the number of ancestors, so it adds unused ancestor ids, which
keeps the disk format. If no watermark arrives in time, the refusal remains and the operator forces again; the
simulated one now does. Kept as `FORCE_RECOVERY_BEHIND_LATER_EPOCH`.

**The voter without a history.** `init` had named B's generation, and B went on from a volume that lists it
but had stored neither the plan nor the history. With one other member damaged, too few volumes matched. A
forced membership can leave the same state. Such a volume has acknowledged nothing, and is no worse than a
matching one that is rolled back, so it now matches. Learners are left out, or empty volumes that a recovery has
just admitted would count toward the majority. So are holders of a plan: with them, the first active member
began to probe for a recovery during `init`. The other option, to call B damaged for longer, would have
changed the bound. Kept as `RECOVER_WITH_VOTER_WITHOUT_HISTORY`.

**The set-aside data.** A voter found corruption, set its data aside and crashed. An entry committed with its
old generation still a voter, and the accounting took the process's new, empty data for the intact volume. It
then allowed one more member to be damaged, and the group rightly refused. The intact volume is now the one
that the voter's own core opened. A probe in the old build found this mismatch in all 15 seeds.

**The checkers and forced histories.** In 3358014 the first history had committed nothing, so the forced
membership was held to rule 2. In 4134155 a forced history was exempt from the bound until its first commit,
although all three members were cloned or given other volumes after the force. Damage after a force now counts. A restart
on the same volume does not, so those runs stay checked.

## Leaders that only hand over

In seed 9433054 at commit 0dc7d66, every data voter had a caught-up clone. A leader whose own seat is claimed
handed over before it proposed any membership, so leadership went round for 7,600 terms, and the two learners
were never promoted. No answer was wrong. It now hands over only when no other change is due and a spare
voter lets its successor move the seat. Kept as `CLONE_EVERY_VOTER`.

## The core's refinements

| Refinement | Evidence |
| --- | --- |
| A placeholder commits nothing | 4,943 of 50,000 seeds used one, with no violation. |
| An unheard witness may be a placeholder | 104 of 2,000 seeds had a witness placeholder. Without it `LOSE_WITNESS_IN_POWER_CUT` stays down. Later [found unsafe](#an-unheard-witness-as-a-placeholder) and removed. |
| A non-voter matches by its last voter generation | On the same 50,000 seeds: 4 needless refusals without it, all for too few matching volumes within the bound, and none with it. |
| A declaration needs a majority of holders | 1,258 of 50,000 seeds recovered on one. That was measured while declarations were persisted, when the rule proved too weak (see above). |

## An unheard witness as a placeholder

The third run of 10 million seeds (commit 7dbe73a) had two failures. Seed 1591010 was the checker's: it
compared two memberships of a forced history between which a snapshot had hidden the steps. Seed 7166068 was
real, and came from one of our own refinements.

1. In a group of three, the leader appends an entry that replaces C by a clone, and loses its quorum. The old
   C and the witness are cut off.
2. A recovery hears every data member, makes the unheard witness a placeholder, and commits.
3. B is rolled back. The old C, B and the witness all hold the old membership, in which the witness is a voter on
   a matching volume. They recover without A.

Only B was damaged. The argument for the refinement had been that every old quorum contains a prepared
process. That covers old *quorums*; it forgot that the witness's report also stands in for a member in a later
*recovery*. Counting such a witness as damaged would have fitted the bound to the bug, so the refinement is gone.
The cost: a group with only three data voters that loses its quorum waits until its witness runs, on any volume.
`RecoveryConditionsTest` and `LOSE_WITNESS_IN_POWER_CUT` now require that refusal.

It took about 21 million seeds on earlier commits before one reached this, so more such holes may remain.

## Loose ends in the checkers

**Declarations.** A second reader found that the accounting for declared members never forgot that a process was
told. A coordinator that wrongly kept a withdrawn declaration would have ended its run as beyond the bound, not as
a failure. Reading the core's own table would excuse exactly that bug, so `HeldDeclarations` follows the messages
instead: the excuse ends when the holder receives the member's report, or promises to a coordinator without the
declaration. It does not model the third withdrawal, on a committed membership, so it is still lenient there.

**Gaps.** The fix for seed 1591010 forgot the last membership at any gap in the committed entries. A second reading
found that too loose: it held in every history at any time, so a core that skipped entries would have switched the
check of rule 2 off instead of failing. A gap has one legitimate cause, entries that a forced history inherits and
that were applied under its ancestor. Those all precede the first index at which the history serves, so any other gap
is now a violation. The same index closed an older hole: no recovery of a forced history was held to rule 4, because
the checker could not tell it from the forced one. 20,000 seeds pass with both changes.

**Scripts.** Seed 7166068 is now `CUT_OFF_WITNESS_WITH_ZOMBIE`, and the removed refinement is its mutant, which gives a
wrong answer there. Seed 6616918 ends beyond the bound, so it is a test of the accounting:
`FaultBoundTest.recoveryThatUsesDeclarationOfServingLeaderEndsRun`.

## Ten million seeds with the request path

3,000,000 seeds at 1c4bb1f had no failure. 10,206,062 others at f02908b had 16. Replay them at that commit.

| Seeds | Failure | Cause | State |
| --- | --- | --- | --- |
| 102950260 | A lost write | A zombie that the recovery never reached, and a rolled-back witness: two damaged members in a group of three. `FaultBound` took a generation from the zombie's own aborted Prepare for a promise, and counted one. | [The checker was wrong](#a-zombie-in-its-own-prepare) |
| 111330135 | An intact volume was set aside | A recycled log segment's length was never synced. Release 0.1.0 has this too. | Fixed in 0a0885a |
| 116110013 | No reply | A long write that waited for reply memory staged its values again and again. | Fixed in 848ab31 |
| 103848321, 106209671, 113733181, 116718113, 118903133, 119223803 | An exception in the simulator | Its host assumed that a standby has a store. The server does not. | Fixed in f98b1ff |
| 100544864, 106368804, 112520964, 113036351, 116133983, 119113564 | A hole in a pipeline | The refusal ends after 500 ms, between two segments of one pipeline. Without that limit they pass, but a busy shared connection is refused forever. | [Fixed](pipeline-holes.md#clients-that-never-pause) |
| 119630681 | No convergence, beyond the fault bound | Two volumes were wiped during `replace-member`. The new member has the longest log but no seat, and `force-recover` refuses the others because of it. | [Fixed](#a-replacement-without-a-seat) |

Another 23 ranges, with 587,805 seeds, had not finished within the run's time limit, and the runner printed nothing until a range's end. Run again at f02908b with
a timeout of 45 s for each seed, all passed, so nothing hangs. Equal machines ran 94 to 158 seeds a second, and as few as 13 in a JVM's first 30 s. The runner now
prints its progress and each failure at once, fails a seed that does not end, and can stop after a given time.

### A zombie in its own Prepare

Seed 102950260, with A, B, C and the witness:

1. C starts a Prepare in term 4, which opens a generation, and is cut off. A clone of C starts.
2. B recovers, also in term 4, with A, the clone and the witness. A write commits on B, the clone and the witness. A gets no entries.
3. B loses power, and the witness is rolled back to before its promise. The original C recovers with A, and the witness stands in for B.

The bound keeps a member damaged while a process runs "that a recovery replaced without reaching it". B's recovery never reached the original C. The witness counts
because the recovery went without B. That is two damaged members in a group of three, so the promise does not cover the run. Nor could C refuse on what it heard: A's
term 4 and new generation are also what an aborted Prepare by B leaves, after which a group with a dead B must recover.

`FaultBound` had asked whether the replaced process had any newer generation. It now asks whether that process sent a promise to the author of the recovery's membership,
in its term. The same gap would have hidden a promise to any other aborted Prepare.

On seeds 0 to 99,999, at f02908b with the fixes, the two rules disagree in 103. The injector consults the bound, so 4 of those take another course, and no verdict changes.
`ROLL_BACK_WITNESS_BESIDE_PREPARING_ZOMBIE` ends beyond the bound, and loses its write under the old rule.

### A replacement without a seat

In seed 119630681 the new member had copied one entry more than the member that it replaced, but not the entry that gave it a seat. It could not force a recovery, and its log
made the other refuse. Ignoring that log would discard the best one that is left. The other member now copies it, as an ordinary coordinator would, and accepts the command's next
request. The command had the same fault: it chose the member without a seat. If only that member has a log, it still cannot recover from it.

## Eleven million seeds

With those fixes, none of 11,112,509 new seeds failed. The build was commit 2a57156 without 5ab50a9, which was merged meanwhile. Each of 46 VMs with eight AMD EPYC
cores ran `run --first F --count 1000000 --seconds S` for 22 to 28 minutes, with F at each million from 210 to 217 and from 228 to 265 million.
591,166 more, from each of 484 to 490 million, passed at 3154d56.

The largest seed had 6.7 million events, against a mean of 7,300 and a limit of 10 million. The runner does not name it, and it was not examined.

A profile offered no cheap speed-up: no method takes more than 3.4%, and collections pause for 0.3 s in all.

## Verdicts and paths of the eleven million seeds

| Verdict or path | Seeds of the long run |
| --- | --- |
| `CONVERGED`; `CONVERGED_AFTER_FORCE` | 10,277,566; 130,183 |
| `BEYOND_FAULT_BOUND`; `ALL_LOGS_LOST` | 567,147; 137,613 |
| A recovery appended its membership | 9,727,554 |
| It used a witness; a donor; a placeholder; a declaration | 1,684,945; 535,262; 441,259; 62,738 |
| A snapshot was installed; a crash interrupted an install | 2,651,831; 481,087 |
| Power loss dropped unsynced data | 8,558,146 |

## Two liveness defects in 1.1 million seeds

At 7156af2, 36 VMs ran for five minutes from each of 900 to 935 million. Three of 1,110,680 seeds failed, none in a safety check.

### A storm of appends

Seeds 934016476 and 935005417 exceeded 10 million events. A follower lacked some hundred entries, on a link that reordered and duplicated messages.
It rejected most appends of a window, and acknowledged those that it already had. Each rejection started a probe, and each acknowledgement ended that probe and sent the
whole window again, whose responses did the same: about 140,000 appends in 8 ms. This may also explain the seed with 6.7 million events above.

The leader now ignores the rejection of an append that it sent before probing last ended. The response's clock sample already echoes the time of sending, so no format changes.
A follower on peer protocol 1 has no sample, and is treated as before. With the fix on that build, the seeds take 237,144 and 262,255 events.

The first versions of `ReorderedAppendsTest` passed on the old code: the leader had evicted the entries, and each read from its log delayed the next retransmission.
In that case the fix can cost appends. With 400 entries on a reordering link, it sent up to about 70% more at a disk latency of 0.5 ms, and about 30% fewer at 20 µs.

### An import of more slots than its release

Seed 927011630 failed `MovesEnd`:

1. The source releases five slots, and a forced recovery of the target loses the import.
2. `claim-slots` at the source adopts three of them, which leaves a release of two.
3. A delayed request starts the import of all five again.

The target acquires only a release of exactly its slots, so the source repeated the last batch forever, and the import blocked every claim.
The target now discards an import that has slots outside the release. The source keeps its rows for a claim, as after any lost import.

## Two wrong answers in slot moves

At f178aa7, 24 VMs ran for six minutes from each of 950 to 973 million. Two of 900,545 seeds failed `RepliesAreLinearizable`. Both were defects of the product.

Seed 969029494 lost an acknowledged write. A forced recovery returned an import to `READY`, and `claim-slots` took four of its five slots. The fifth stayed under
the same move id, without a copy position, so a duplicate of the first batch overwrote rows of the claimed slots. A source that was declared lost and then recovered did the
same without any delayed message. The rest of a partly claimed import now gets a new id; keeping the position would still have admitted a batch that starts there.
The fix changes the seed's schedule, so two cases in `SlotRecoveryTest` are the evidence.
Seeds 1546 and 26536 then failed, because the model found a move's frozen rows by its id, and so expected the rest to be empty. It now follows the new id.
The first guess blamed the token fix below, but they failed without it too.

A partial claim at the *source* keeps its move id. From reading, not reproduced: a target that lost its import, and then received delayed duplicates of the whole
move in order, might acquire the claimed slots too. That is open.

In seed 954041290, an `RJ.ONCE` retry got the reply of an earlier, expired run of its token. Results from before format 4 have no slot, so every move copies them. One returned
to its group after the token had expired and run again there, and the lookup found it first. A result with a slot is always the newer one, and is now preferred.

Each long run with moves has found something new, so more may remain.

Seed 53353 did not converge because of the model. A forced history commits its inherited entries again, and `FaultBound` took the old membership among them for the repair of a member that was absent.
With a second member wiped, it still counted one damaged member of three, so the operator did nothing. Only entries of the forced history's own terms now repair a member, and the seed converges after the same damage.
The first guess, that the operator should detach more volumes, changed nothing and was undone.

## A member that never joined a forced history

Seeds 420120121 at da9be6f9 and 511035554 at 71e1705a did not converge because of the model. A member was down during `force-recover`, and so held only the ancestor history.
Further damage left the forced history without a majority of matching volumes, and the group was right to refuse. `FaultBound` counted that member's disk as intact, so the operator did nothing.
It now forces a recovery in exactly that state, and both seeds converge. The fault bound is unchanged, so every invariant stays on.

## A restore refused for a slot with one owner

Seed 30257912 at 69423984 refused the restore of the latest point. A slot had moved from group 0 to 1 and on to 2 during the backup, which copied groups 0 and 2 before both moves, and group 1 after its release.
`LatestCut` undid every change of the owner, but group 2's archive still had the start of its import, which together with that release made the slot count as in transit. It now undoes that start too.

## Three seeds that did not converge

They failed on 3f2ee69b, without a wrong answer. Each passes on that commit with its own fix alone.

**33153767, a defect of the core.** After a request to the observers had failed, the coordinator dropped its Probe round and repeated the request outside any round.
A quorum of answers then only started a new round, with a new request, so a recovery needed two successes in a row. That seed fails half of all requests, and had no such pair in a minute.
With real processes, it cost a second timeout of 1.5 s whenever the observers had started late and one of them stayed down.
Accepting the answer for a later round would have made the watermarks older than the round's evidence. Instead, each repeated request now starts a round of its own.
`ZoneOutageTest.recoveryNeedsOnlyOneQuorumOfAnswersAfterAFailedRequest` is the script.

Its first form showed something else, which is unchanged. Members with equal logs yield to the first one for as long as one request to the observers lasts. If that request fails
and the next lasts until its timeout, several can start their Prepare within a millisecond, which costs a term.

**33104211, the operator.** A rebuild was refused for the volume of a retired name, with the advice to start it on an empty one. `GroupRebuilder` only killed a retired name, which then returned on its old volume. It now follows the advice.

**33092933, the convergence check.** A group counted as converged while two voters were still shutting down. Their exit came before the ballot that syncs a forced history at the observers,
so the group rightly waited for a repeated `force-recover`, and the operator no longer acted. A voter that is shutting down no longer counts. `OperatorTest` has both cases.

## A clock error that outlasted its leader

Seed 51024980 of 8b283357 restored the latest point "up to 4.479 s", without an entry of 4.460 s. That entry released slots whose import was not yet archived, so the cut before it was right, and only its time was wrong.
At 4.345 s, the previous leader's monotonic clock had jumped by 132 ms, which is [too little to notice](../docs/clocks.md#limits). It logged the time 4.480 and handed over. The archive's time never runs backwards by under a second, so it dated the successor's entries 4.480 too.

The checker allowed such an error only for the leader that acknowledged a write. It now also allows a former leader's, until the time that this one can have reported.
Dating the entries by the successor's lower clock was rejected on paper: the archive cannot tell which leader erred, and the same error remains without a handover.

## A former voter without a history

In seed 51124449 of 8b283357, a forced recovery named an empty member as a voter. It crashed before it had stored the history, and was demoted. Then one more volume of three was replaced by a clone without data, and the group waited for `force-recover`.
That is a defect of the core, without a wrong answer: [such a volume matched](#ten-million-seeds) only while its seat voted, although a demotion adds nothing that it could have lost.
It now matches by the generation with which it last voted, like any other volume. A learner that has never voted still does not match without a history. The script is `RECOVER_WITH_FORMER_VOTER_WITHOUT_HISTORY`.

## Open seeds

The default mix does not include the eight profiles that only `--profile` selects. A short run of those on 6ececeab had three failures. None is fixed.

| Seed and profile | Cause |
| --- | --- |
| 56301863, `CHANNELS` | **A defect: a subscriber missed a message.** A reader asks a slot's new owner for the messages of the last 1.2 s. That leader's monotonic clock had just jumped by 1.4 s, so `MessageLog` took a message of 0.1 s for an older one. Starting at the entry that imported the slot would need no clock, but the leader does not know which imports concern the reader. |
| 56600390, `BLOCKING` | By its trace, a gap of the checker. A leader with slow syncs handed over while the check of the waiters' order ran, and a new leader orders them as they return. |
| 56600436, `BLOCKING` | Not diagnosed. A waiter was not served within the checker's 400 ms. |

The first is fixed. The others, and seeds 488, 949 and 100681, led to three faults of the checker, which took a time without injected faults for a fast and stable one:

- A seed's healthy disks can take 50 to 100 ms for a request. In seed 949, the pushes alone took 311 of the 400 ms.
- Such a disk makes a leader hand over, seconds after the last fault, as in seed 488. A new leader orders the waiters as they return, which the manual states.
- After a jump of the clocks, a group [refuses](../docs/clocks.md#steps-of-the-wall-clocks) `XREADGROUP` for longer than the fault lasts. That was the only failure in 4,000 seeds once the first two were fixed.

That check now starts once the group accepts a time to live. Disks take at most 20 ms during it, and a failure across a leader change is repeated. Seeds 56600436 and 100681 no longer failed on the code that was examined, so their causes are inferred. `OpenSeedsTest` keeps the seeds.

## The cost of a seed

A profile of the default mix is flat: the largest own method takes 3%, and the production cores take 38% in all. So no change gives a factor.
The variants below ran the same 1,987 seeds, after 500 to warm up, at the same time and with four threads each. That was one run, on an overloaded VM with 32 vCPUs of a 2.8 GHz Xeon, so only the ratios count.

| Variant | CPU time a seed | |
| --- | --- | --- |
| Before | 230 ms | |
| `-XX:+UseTransparentHugePages`, where the kernel's mode is `madvise` | 199 ms | Kept |
| Also: messages and clock readings go only to the observers that use them, and five hot spots lose a stream or a deep comparison | 186 ms | Kept |
| Also: higher limits for inlining, and wider type profiles | 200 ms | Rejected |

The serial collector without compact headers gained nothing in a second run. Graal as the JIT compiler was half as far after two minutes of warm-up, and was stopped.
Every variant had the same verdict, event count, simulated time and last random draw in every seed. Seeds 0 to 69 also have the same trace of messages before and after.

## Long runs

| Build | Seeds | Failed |
| --- | --- | --- |
| [Without slot moves and the change feed](simulation-findings.md#eleven-million-seeds) | 11,112,509 | 0 |
| Commit 3154d56, with both | 591,166 | 0 |
| Commit 13bbd1d, `--profile SLOT_MOVES` | 163,895 | 0 |
| [Commit 7156af2](simulation-findings.md#two-liveness-defects-in-11-million-seeds) | 1,110,680 | 3, from two liveness defects, since fixed |
| [Commit f178aa7](simulation-findings.md#two-wrong-answers-in-slot-moves) | 900,545 | 2 wrong answers after slot moves, since fixed |
| Commit da9be6f9 and three later ones | 530,395 | 3: a [needless close](bugs/refused-attempt-is-repeated.md), and twice a [defect of the model](simulation-findings.md#a-member-that-never-joined-a-forced-history), since fixed |
| Commit ea06da36, a third with slot moves | 303,000 | 0 |
| Commit 69423984 | 304,458 | 2: a [refused restore](#a-restore-refused-for-a-slot-with-one-owner), and a [gap of the checker](changed-fault-tests.md), since fixed |
| Commit 9bc034e9 | 93,376 | 3: a needless close, and two [gaps of the checker and the operator](changed-fault-tests.md), since fixed |
| Commit a596a7d0 | 219,997 | 1: a gap of the checker, since fixed |
| Commit 3f2ee69b | 201,580 | 3: a [slow recovery and two gaps of the simulator](#three-seeds-that-did-not-converge), since fixed |
| Commit 6c1150a0, seeds from 40,000,000 | 20,545 | 0 |
| The changes of 6abe2332 on that commit, seeds from 42,000,000 | 28,851 | 0 |
| Commit 6abe2332, seeds from 43,000,000 | 14,775 | 0 |
| The same, from 44,000,000, in equal shares of the eight profiles that only `--profile` selects | 3,353 | 0 |
| Commit 83380723, seeds from 45,000,000 and 47,000,000 | 28,427 | 2 [timeouts of a starved runner](changed-fault-tests.md#the-simulator-after-3f2ee69b), which pass in a replay |
| The same, from 46,000,000, `--profile CONTROLLER` | 1,987 | 0 |
| Commit 652f5088, seeds from 48,000,000 | 3,196 | 0 |
| The same, from 44,100,000, in those eight profiles | 2,793 | 0 |
| Commit 8b283357, seeds from 51,000,000 | 131,328 | 2: a [gap of the checker](#a-clock-error-that-outlasted-its-leader) and a [needless wait](#a-former-voter-without-a-history), since fixed |
| **Commit 49fb2b46**, seeds from 54,000,000 and 55,000,000 | **1,078,576** | 0 |
| Commit 6ececeab, seeds from 56,100,000, for 45 s in each of the eight other profiles | 10,306 | 3, [open](#open-seeds) |

## A timer that waited behind a clock jump

Seed 91 of `INDEXES` left a record deferred for 6 s. The builder's pause of under 300 ms had lasted that long.
The simulated event loop arms one timer, for its earliest deadline. After a jump of the monotonic clock that deadline had passed, but its timer had not fired, so no later one was armed. A kernel's timer fires at the jump.
The loop now arms a new timer once the pending one is overdue. The product and the check are unchanged. The first guess, a builder that pauses too long between passes, was wrong.
