# Changed fault tests, and arguments that no fix exists

A second reader who did not write the changes read the edits to existing tests, checkers and fault generators since 34b361cc, and for the rows marked * those since ad7e6fde.
The verdicts come from reading, unless a row names a run. New tests, and new cases in old files, were not judged.

## Tests

| Test | What changed | Verdict |
| --- | --- | --- |
| `RollingUpgradeTest`\*, `EarlierBuildTest`, `SampleVolumesTest` | A cluster with an earlier build compares digests instead of running `verify`, which cannot confirm that build's files | Was weaker: the check of the slots' owners was lost. It is restored, and the three pass. |
| `WitnessTest`\*, `RollbackTest`\*, `EpisodeRunTest`\*, `audit/`\* | The old cases set `trust_witness`, and further ones use the default | As strict. By default, `WitnessTest` has no case with 700 ms between the kills. |
| `ClientRecoveryTest`, `RecoveringClients`\*, `increment.js`\*, `increment.py`\*, `GrowthTest`, `StockClientsTest` | The manual's client timeouts grew | As strict: `ClientRecoveryTest` runs the old and the new ones, and the other two tests the old. |
| `ForceRecoverTest`\*, `AbandonedForceRecoverTest` | They name stopped members with `--lost-member`, as the command now requires | As strict |
| `DiskQuotaTest`, `SpaceShortageTest` | No exit is tolerated. A real flush at the quota replaces an expected failure with an injected exception. | Stricter |
| `PointInTimeRestoreTest`\*, `SlotRecoveryTest`, `CommandCostTest`, `TimelineTest`, `ChangeOutputTest` | They expect a new result: a restored key, retained rows, a used token, a refused mark, a later cursor | As strict: each asserts the exact result. |
| `UncommittedVersionsTest` | A later expiry, since a repeat now runs ahead of the clock | As strict: both cases failed in a run without the two limits on versions. |
| `PipelineOrderTest` | The expected failure for a connection that stays open became a passing test for redis-py | Narrower. Other clients are [still disconnected](bugs/redis-py-asyncio-doubles-when-slot-returns.md), which the tests now assert. |
| `SharedNameTest`, `ConsensusNetworkTest` | The address check completes before the fault. One case waits for a logged refusal instead of a timeout. | As strict for the old faults |
| `KubernetesManifestsTest`, `VerifyFilesTest`, `ResourceLimitsTest`, `TopologyRepliesTest` | Former expected failures assert the chosen fix: an idle witness, a scrub each second, a refusal, a probe | Fit for those fixes, but looser in time: the refusal must come within 20 s instead of 2 s, and the scrub within the harness timeout instead of 3 s. |
| `ServerProcessTest`, `LongWriteTest`, `MoveStarvationTest`, `MoveHostTest`, `FeedStarterTest`, `RestoreCompletenessTest`, both `ForcedRecoveryTest`s, `ReadmittedDuplicateTest`, `BlobGarbageTest`, `SlotMoveTest`, `SlotOwnerTest` | Expected failures now pass | The same or stronger assertions |
| `FollowerLagTest`\*, `PipelinedWriters`, `EntryLoss`\*, `TransactionTest`, `WriteStallTest`, `RequestMutation`, `MutationTest` | Extracted helpers, added checks, moved anchors | As strict |
| `Checkers`\*, `SlotsHaveOneOwner`\*, `Operation`, `PipelineOrder` | New checks, and a scope without any, which only `DivergedVolumeTest` uses | Stricter |
| `FaultBound`\* | An untrusted witness is no damage. Inherited entries of a forced history repair no member. | The first is stricter. The second lets more runs count as beyond the bound, and rightly: such an entry says nothing about the member's present volume. |
| `CompoundFaults`\* | An abandoned recovery comes before or after the three forced ones, not instead of them | As strict as ad7e6fde again |
| `Operator` | It empties a volume of a replaced history only beyond the fault bound, and repeats `force-recover` after a verification | Stricter than 34b361cc. Weaker than ad7e6fde, since it also empties abandoned histories, which then never occurred. |
| `ConnectionHistory`, `ClientConnection` | The 450 ms rule of ad7e6fde is back. An operation that was blocked behind a refusal also excuses a close, for a limited time. | Stricter than 34b361cc. Weaker than ad7e6fde by the closes that [prevent holes](bugs/pipeline-hole.md), and by up to two intervals of 1 s. |

Another second reader read the edits from b3c26fd9 to e0523b76, and the replacement of one reproduction.

| Test | What changed | Verdict |
| --- | --- | --- |
| `StockClientsTest`, `ClientRoutingTest`: redis-py | The expected failure for replica reads became a passing test | Stricter: 12 pipelines before and after a leader change, with every reply checked |
| The same: Lettuce | So did the one for `KEYS` after a kill | Narrower. It rejects a wrong answer, but accepts the exception that [the fix](bugs/lettuce-reroutes-keyless-commands.md) causes. The old assertion remains only for `keysLegacy`, as an expected failure. |
| `LongWriteTest` | The write that must wait for a repeat creates a key, and the transaction also counts the keys. The expected failure covers only the creation of keys. | As strict for the narrower lock: new cases check the exact result of a flush, and each write that must repeat a listing. |
| `SlotOwnerTest` | A recovered claimant holds the slots until a second resolution, instead of redirecting at once | As strict on the data, which it now reads too. Weaker on availability, a [recorded cost](bugs/recovery-deletes-rows-of-unordered-epoch.md). |
| `CorruptRecoverySourceTest` | It also damages the log, and does so after the start. It expects a refusal until `--lost-member` names the corrupt member. | As strict on the outcome. A corrupt store beside a whole log moved to `RecoverySourceTest` and `LastSurvivorTest`, so no cluster test has it with two survivors. |
| `MoveStarvationTest`, `SlotSizesTest`, `BlobSlotSizesTest`, `RequestMutation` | Writes during the move, a new parameter whose 0 is the old case, a moved anchor and a new mutant | As strict or stricter: the same delays and bounds |
| `SimulatedStorage`, `FakeCluster` | They follow the product: its verification for a recovery, and a replacement that only the leader logs | As strict. No checker changed. |
| `ConsensusNetworkTest`, `PipelineOrderTest`, `ReturnedGroupTest`, `RecoveringClients` | New cases and extracted helpers | As strict |
| `EarlierBuildTest.earlierBuildOpensTheVolumeOfALeaderThatCrashedWithAStalledLog` | It replaces a [reproduction](bugs/downgrade-after-leader-crash.md) that waits for the flush which the fix prevents | As strict on the corrupt volume. It waits 2 s instead of for the flush, and checks the presence of each value instead of its length. It failed in a run with ad7e6fde as the new build. |

## Reproductions that reject a correct fix

These stop during their setup on e0523b76. That second reader ran an adapted copy of each once, and all passed.

| Reproduction | Why it stops, and the adaptation | Replacement | Verdict |
| --- | --- | --- | --- |
| An [abandoned](bugs/abandoned-force-recover-wipes-live-group.md) and an [interrupted](bugs/interrupted-force-recover-blocks-intact-volumes.md) `force-recover` | The command waits for stopped members. The copies name them with `--lost-member`. | `AbandonedForceRecoverTest` | Stricter: the group must serve |
| A [refused claim](bugs/refused-lost-group-stays.md), and a [claim with older rows](bugs/claim-prefers-older-copy.md) | The same, for [other groups' members](bugs/force-recover-misses-successor.md) | `SlotOwnerTest` | As strict on the cause and the answers, but in one process |
| A recovery beside an [unknown group](bugs/recovery-skips-unknown-group.md), also [after growth from one group](bugs/grown-cluster-skips-confirmation.md) | The same | `SlotOwnerTest`, `RecoveryOperationsTest`, `SlotActionsTest` | As strict for the command and for the leader. `SlotActionsTest` was added for the step between them. |
| The [feed at a deposed leader](bugs/feed-current-at-deposed-leader.md) | A redirected connection [closes](bugs/pipeline-hole.md). The copy declares `independent-writes`. | `DeposedLeaderFeedTest` | Stricter in each round, since it requires an error, with 3 rounds instead of 8 |
| A [write to a slot that stays](bugs/wrong-moved-for-staying-slot.md) | The same close, after the right replies. The copy reconnects, and failed on ad7e6fde. | `SlotMoveTest`, `PipelineOrderTest` | Stricter: the write must be executed |
| A [downgrade after a crash](bugs/downgrade-after-leader-crash.md) | It waits for a flush that the fix prevents. The copy tolerates the timeout. | `EarlierBuildTest` | See above |

These tests were then made stricter. The rows are their author's.

| Test | What changed | Still looser |
| --- | --- | --- |
| `ResourceLimitsTest` | The default stall timeout replaces 20 s. A new case requires the refusal within 2 s of the server's timers, and failed with a threefold delay. | The first test had a stall timeout of a minute. |
| `VolumeScrubberTest`, `DamagedStoreTest` | A pass must follow another within 3 s, and one pass must find an inverted byte. | `VerifyFilesTest` keeps its timeout: the scrubber pauses in proportion to its reads, and took 1.2 to 3.7 s on a saturated machine. |
| `PipelineOrderTest`, `StockClientsTest` | The expected failures for a connection that stays open and for Lettuce's `KEYS` are back. | |
| `CorruptRecoverySourceTest` | A corrupt store beside a whole log is back, and must lose no write. | |
| `AbandonedForceRecoverTest` | As in the reproductions, the intact volumes serve within 40 s with the default `witness_delay`, and run for 10 s beside the abandoned one. | |
| `DeposedLeaderFeedTest`, `EarlierBuildTest` | As in the reproductions: 8 rounds, and 10 s for a flush of random values, which are then compared | |
| `MoveTargetRoutingTest` | It replaces a reproduction with real processes, and failed on ad7e6fde. | It accepts the close that prevents holes. |
| `AnnouncedGroupsTest` | It covers the step in which `SlotActions` passes an announcement on. | |
| `ConnectionHistory` | The second interval of 1 s needs a server that has paused. No close in 45,658 seeds needed it. | The closes that prevent holes |
| `Operator` | Nothing. In those seeds it emptied 53 volumes of related histories, all beyond the fault bound. | It may do so within the bound, where an abandoned history rightly stops a recovery. |

A further second reader read those rows, and the other edits from e0523b76 to d40fc5bf.

| Test | What changed | Verdict |
| --- | --- | --- |
| The table above | | Each edit matches its row, and is as strict as e0523b76 or stricter. The runs that it cites were not repeated. `ConnectionHistory` counts a pause at any earlier time of the process. |
| `REMOVE_VOTERS_LOCALLY`, `CUT_OFF_WITNESS_WITH_ZOMBIE` | They drop only appends with a membership, so that the [empty entry](bugs/admission-depends-on-hung-disk.md) before it arrives | As strict. The same members miss the membership, and in a run both mutants still gave wrong answers. |
| `PipelineOrderTest`: three tests of ioredis | They expect [`ASK` on the same connection](bugs/ioredis-reorders-when-connection-ends.md) instead of `MOVED`. A write to another slot is now executed. | As strict on order: that write was stopped only because the library dropped replies at its reconnection. Stricter on the close after 2 s. The case with a pause of 300 ms was lost, and is back. |
| `RecoverySourceTest.doesNotRestoreTheLogOverAnEqualOrLaterOne` | It replaces a test that forbade the restore over a prefix of the set-aside log, which was [the bug](bugs/interrupted-rebuild-blocks-restore.md) | As strict. It covers an equal log, a longer one and a later term, and compares entries and generations. The former case must now restore every entry. |
| `LastSurvivorTest` | An expected failure became a passing test, which first waits until the group is eligible | Stricter |
| `SlotMoveFaultsTest`, `PointInTimeRestoreTest`, `RoutingTest`, `ClientTlsTest`, `CacheBypassingNameServiceTest`, `ConsensusNetworkTest`, `ThreadedReplicaStorageTest`, `RecoverySourceTest`, the tests of `admin`, `BackgroundLoad` | New cases and extracted methods | As strict: the same workloads and assertions |
| `FaultyDisk`, `ManualNetwork`, `SlotOwnerTest`, `ReturnedGroupTest`, `MutationTest` | New faults and mutants. Two expected failures accept only an assertion error. | Stricter |

Another second reader read the edits from d40fc5bf to 368f86bf, and restored the cases in the first four rows.

| Test | What changed | Verdict |
| --- | --- | --- |
| `RecoveringClients`, for `ClientRecoveryTest` and `GrowthTest` | Jedis got the manual's [periodic refresh](bugs/jedis-pipelines-keep-former-leader.md) | Was weaker: a refresh each second hides a missing redirection. Both tests now run Jedis with and without it, and passed. |
| `MovedSlotsRestoreTest` | The owners' archives got a frame each second instead of a pause of 8 s | Was weaker: one of the two former inputs is [now refused](bugs/time-restore-misses-unarchived-claim.md). Both are back, that one as an expected failure. |
| `RejoinClientTest`, `SlotEpochsTest` | An expected failure was replaced by tests whose servers send slot epochs | Stricter for this release, and also run on real processes. The former input, a leader [without epochs](bugs/rollback-before-move-passes-watermark.md), still fails, and is back. |
| `ImageTest` | It deleted the end mark, to reach its former check | Was narrower, since a real staged log has the mark. It now runs both cases. |
| `LogTest`: two tests of a torn batch | They restore the former [end mark](bugs/lost-log-segment-is-undetected.md) | As strict: that is what a crash leaves. At the same offsets, damage after the append has returned must now be reported. |
| `admin`'s `ForcedRecoveryTest` | An expected failure passes, with the volume's owner in a field instead of a text. Two cases run the whole command. | Stricter for the command. No test checks that a real witness reports that field for another witness's volume. |
| `DamagedVolumeTest`, `PipelineOrderTest`, `RecoverySourceTest`, `CallCompletionTest`, `MovedSlotsRestoreTest` | Expected failures now pass | The same inputs and assertions, and further cases |
| `AbandonedForceRecoverTest` | It also names stopped witnesses, as the command [now requires](bugs/force-recover-ignores-corrupt-donor.md) | As strict |
| `AddressBookTest` | It also expects a name of the [initial layout](bugs/returned-initial-name-is-not-awaited.md), whose omission was the bug | As strict: the result is exact. |
| `Mutation`, `GroupLinks`, `SteppedCluster`, `FakeServer`, `FakeCluster`, `FakeProcess`, `ManualNetwork`, `DataMemberTest`, `SupervisorTest`, `GroupAnalysisTest`, `RecoveryOperationsTest` | They follow the product's new parameters, fields and hints | As strict |
| `SlowPipelineTest`, `JavaClientTest`, `RestoreCompletenessTest`, `MemberReplacerTest`, `SlotOperationsTest`, `ReturnedGroupTest`, `RoutingTest`, `GossipContactTest`, `StoredClaimsTest`, `ChangeOutputTest` | New cases and extracted methods | As strict: the same workloads, timeouts and assertions |

A second reader who wrote none of the change read the edits from d40fc5bf to fe84d3ad.

| Test | What changed | Verdict |
| --- | --- | --- |
| `ForcedRecoveryTest` of `admin` | An extracted method and a new expected failure | As strict: the same status and assertion |
| `SlotOperationsTest` | New cases, and `null` for a report's new field | As strict |
| `StoredClaimsTest`, `PipelineOrderTest` | New cases and an extracted constant | As strict |

## What the simulator still accepts beyond ad7e6fde

Three classes were narrowed, and a second reader checked the change and added `OperatorTest`. These rows replace the earlier ones on those classes.
Seeds 73,100,000 to 73,109,999 passed. Two cases of `ConnectionHistoryTest` and one of `OperatorTest` fail with the former classes.

| Class | No longer accepted | Still accepted beyond ad7e6fde | The promise that needs it |
| --- | --- | --- | --- |
| `ConnectionHistory` | A close within a refused pipeline, before 450 ms, unless the refusal may be a redirection | Without `independent-writes`, a close before 450 ms if an operation behind a refused write was not executed. It must be a write behind a pause of at least 70 ms. Behind `MOVED`, or an aborted transaction that may hide one, it may be any operation and needs no pause; behind a redirection to another group it must have the same slot. It must be unanswered, or have been so when the last answered operation was sent. If it had a pipelined successor, 1 s earlier suffices, and two such intervals if the server has ever paused. | A refused write stops those behind it. No timer shows that the client has read the error, so [the server closes](bugs/pipeline-hole.md). The promise needs the close; 70 ms and 1 s are margins of the checker. |
| `Operator` | Emptying the volumes of a successor history that a majority of the data members holds, that has served while the run is within the fault bound, or that has never served while no data member holds an ancestor | While a member reports `OTHER_HISTORY` and no majority holds the successor, it empties the volumes of a successor that never served, if a data member holds an ancestor. This can happen within the bound. If the successor has served, and only beyond the bound, it empties the volumes of the best log's ancestors and successors. | Restarting on the right volumes loses nothing. A replica cannot tell an [abandoned history](bugs/abandoned-force-recover-wipes-live-group.md) from one that has acknowledged writes, so it waits for an operator. |
| The same | | It repeats `force-recover` once after the verification that the first request starts. If no log has its holder's seat, it addresses a member without a log that has a seat in one; ad7e6fde ended such a run as `ALL_LOGS_LOST`. | `force-recover` restarts a group from its best surviving log. |
| `SlotsHaveOneOwner` | A ready import that replaces another without being its unclaimed part, with the same peer and freeze number. ad7e6fde accepted that too. No test causes this violation. | After a forced history, a target that acquires slots without a freeze number in its previous step must have the rows of that move's committed release. ad7e6fde expected no rows there. | A move loses no acknowledged write. |

The first draft of `SlotsHaveOneOwner` expected no rows for such a replaced import, and so would have accepted their loss. It now reports a violation.
Where `Operator` no longer empties a volume, a run beyond the bound gets `force-recover`, as at ad7e6fde.

## The limit of `VerifyFilesTest`

Its first limit of 3 s is not restored, since the scrubber took up to 3.7 s on a saturated machine. The test now counts passes instead: at most 2 may be seen between the damage and its report,
where 3 s had room for 3. With a scrubber that ignored its first three finds, two of the three cases failed. `VolumeScrubberTest` limits the time between passes;
only the timeout of 60 s limits the duration of a pass. This paragraph is by the change's author.

## From 9247bcfb to d24bf047

A second reader who wrote none of these changes read every edit to an existing test or checker. The reader wrote the three corrections.

| Test | What changed | Verdict |
| --- | --- | --- |
| `ResourceLimitsTest.servesALargeRequestWhileASlowRequestExceedsTheBudget` | The server's stall timeout fell from 60 s to the default of 10 s, and its connection limit from 1,000 to 10. | Looser: the server then checks connections each second instead of every 6 s, within the test's limit of 2 s. The former setup is restored, and the new one is a second expected failure. |
| `VerifyFilesTest.findsDamageWithoutVerify` | It limits the number of passes. | Stricter, except for `CURRENT`. A pass fails on that file before it creates the directory that the test counts. With a scrubber that ignored three finds, the counts were 4 for the table, 0 for `CURRENT` and 3 for the log. The new `reportsADamagedCurrentFileWithinThePassLimit` counts repairs of the identity instead, and fails with that scrubber. |
| `HungDonorTest`, `ForcedRecoveryScenarios` | Extracted methods and a new case | As strict: the same seed, steps and assertions. `requireRefusal` runs for 10 s, so the new wait of 3 s for a witness cannot satisfy it alone. |
| `SlotsHaveOneOwner` | A new violation, which no test causes | Stricter: the expected rows are unchanged. |
| `ConnectionHistory`, `Operator` | Further conditions for accepting a close and for emptying a volume | Stricter: each new condition implies the former one. |
| `RepeatedForcedRecoveryTest`, `SlotOperationsTest`, `MovedSlotsRestoreTest`, `RejoinClientTest`, `ExpiredRangeTest`, `ForwardingTest`, `LibraryRoutingTest`, `ServerProcessTest` | Only new cases | As strict |
| `RecoverySourceTest.restoresAFlushedStoreWhoseLogDirectoryIsMissing` | A former expected failure asserts the restored position instead of the offered one. | It had lost the assertion that failed, and now has both. |
| `ForcedRecoveryTest` of `admin`, `DonatedRecoverySourceTest` | New fields, cases and assertions | As strict |

The pass limit held in 28 of 28 runs on 3 cores of a saturated machine, and no count exceeded 1. Slow polls can only lower the count.
A correct scrubber repeats a pass if the disk is full or the group loses its leader during it, so several such events in a row could fail the test.

## Arguments

| Argument | Verdict | Not considered there |
| --- | --- | --- |
| [Copies of a group](bugs/copies-of-a-group-serve.md), behind a partition or rolled back | Sound for one group on block-level copies. With several groups it is a choice, as the page says. | A copy by `cp` or `rsync` has other inode numbers and birth times. A volume that recorded them could count as damaged, so that the recovery waits for the witness and the other groups. |
| The same page, a false `declare-lost` with a clone | Sound within its stated limits. The command already refuses a member that it reaches. | |
| [An intact volume that is attached nowhere](bugs/detached-intact-volume.md) | Sound for one group | With several groups, the last 6 s could be closed by acknowledging a write only after another group has stored its position. A later attempt in the simulator closed them, and stopped all writes of a group that reached no other. |
| [Resent requests](bugs/resent-requests-on-a-new-connection.md) and [lost watches](bugs/redis-py-watch-loses-updates.md) | Sound for the server alone | |
| [A group that was given up](bugs/lost-group-returns.md) | Sound only while a group must start without the others. That is a choice, and a recovery with a damaged member already waits for them. | A Java client that has seen the claim could refuse the older owner, if it were told the slots' epochs. |
| [Conflicting promises](promise-conflicts.md): a reply to every write in a handover | Sound only if no leader appears in time | The former leader could attach a token to a forwarded write, and resend it to the next leader. |
| The same page, a rejoin on any volume | Sound only if the volume is full | The other member's data could stay beside the new data. The conflict is with the promise that a refused volume stays byte-identical. |
| The same page, a restore of any second | A choice | A group could refuse writes while its log is unarchived. |
| The same page, the other seven rows of its second table | Sound, the first two within the limits above | |
| The same page, "a refused write stops those behind it" | One exception is left | A [stalled pipeline of redis-py](bugs/redis-py-asyncio-doubles-when-slot-returns.md) can get a hole. |

The linked pages record the attempts at the fixes in the last column. The others were not tried.

## `ClientLibrary` and the watermark's test

A second reader who wrote neither change read the edits from ad7e6fde to da9be6f9.

| Test | What changed | Verdict |
| --- | --- | --- |
| `ClientLibrary` | A command with short timeouts, a second Jedis with a periodic refresh, and parameters for the scripts' names | As strict. The short timeouts are exactly the settings of ad7e6fde: 1 s and 4 s for Jedis, 2 s and 3 s for ioredis, and 2 s without `reinitialize_steps` for redis-py. Every former caller still runs them, and `JEDIS` has no refresh. The checks for installed libraries are the same. |
| `RejoinClientTest.refreshesTheWatermarkDuringABacklogOfWrites` | Its setup also waits until the client has a watermark. The assertion became a method. | As strict. The wait ends before the server becomes silent and raises its commit index, so only a later refresh can satisfy the assertion. The 100 writes, their sizes and the deadline are unchanged. |

## The damaged table of `VerifyFilesTest`

This section is by the change's author. In 3 of 50 runs, `verify` answered `IDENTICAL` after the test had damaged a table. That answer was right: its flush had started a compaction,
which replaced the table without an error, presumably from the block cache. A member with such a replacement had the same digest as the others after a restart.

The setup now leaves one compacted table, so that the next flush starts no compaction, and caches its block by reading a second key. The damage was then found in all 49 runs that reached it.
With a `verify` that skips the checkpoint's files, the case fails, as it must. A first version, which read the first key again, passed with that mutant.

The 50th run, at a load average of about 80, got `INCOMPLETE` in the setup, before any damage. Five minutes of repetitions did not reproduce that. [A late status](bugs/late-status-voids-verification.md) is the likely cause.

## The copied volumes of `ServerProcessTest`

`recoversAWriteThatOnlyTwoExchangedVolumesHold` copied the volumes of running members. In 8 of 81 runs on a busy machine, a store's first flush ended between the listing and the copy of `MANIFEST`.
That copy lacked a table, so the member reported `VOLUME_CORRUPT`, and the group was right to refuse a recovery from two matching volumes.
The setup now repeats a copy during which a file changed, and 272 of 272 runs passed. The assertions are the same.

## Edits after da9be6f9

Each second reader wrote none of the changes that it judged, and only read them unless stated.

| Test or checker | What changed | Verdict |
| --- | --- | --- |
| `VerifyFilesTest` | The setup above | As strict. Run: its table case fails on a mutant that skips the checksums. |
| `RecoverySourceTest` | The case `33, 32, true` expected the refusal of a log's remainder | As strict. It checks the exact store size, the empty suffix and the recorded end. |
| `UnwitnessedWriteTest`, `SlotOwnerTest`, `HandshakeTest`, `ChangeOutputTest` | Further assertions, and expected failures that now pass | Stricter |
| `ReturnedGroupTest` | Names the slots to resolve | As strict |
| `UnarchivedClaimCheckTest`, `MovedSlotsRestoreTest` | Two times are now refused, and one test passes `--no-claims-by` | Stricter on safety. The refusals are a [recorded cost](bugs/time-restore-misses-unarchived-claim.md). |
| The simulator's feed in seeds that lose entries | Those seeds have a consumer | At least as strict. After a forced history it accepts two more cursor errors without checking for their claim, so a spurious one would pass. |
| `CacheBypassingNameServiceTest` | Selects spellings by time, and covers a new client | As strict |
| `ServerProcessTest` | The consistent copy above | As strict. The copies still precede the write. |
| `SlotOperationsTest` | One edit dropped an assertion against advice that deletes rows, and a later one restored it | At least as strict as at da9be6f9 |
| `ThreadedReplicaStorageTest` | A setup became a method | As strict |
| `RenamedMemberTest` | `drain` must wait where it accepted earlier names | As strict |
| The simulator's `Operator` | [Forces a history that has lost its majority](simulation-findings.md#a-member-that-never-joined-a-forced-history) | Acceptable, but looser in one case: it would hide a bug that returned a member to the ancestor history and so completed that majority. |

## Empty volumes, observers and diverged logs

These follow the changed promises of [outside evidence](outside-evidence.md). No second reader has judged them yet.

| Test | What changed |
| --- | --- |
| Scenarios `WIPE_TWO_BESIDE_DISCARDED_STORES`, `RECOVER_WITH_OLDER_STORES`, `RECOVER_BESIDE_HUNG_DONOR`, `RECOVER_WITH_VOTER_WITHOUT_HISTORY`, `RECOVER_BESIDE_SIBLING_HISTORY`, `REUSE_REFUSED_SIBLING_VOLUME`, `ROLL_BACK_TO_REPLACED_HISTORY`, `ROLL_BACK_WITNESS_TO_REPLACED_HISTORY`, `LOSE_POWER_BEFORE_FSYNC`, `FLUSH_STORE_AHEAD_OF_LOG`, `RECOVER_TWO_EMPTY_BESIDE_BROKEN_WITNESS_LINK`, `RECOVER_BESIDE_BROKEN_LINK_AND_ABSENT_WITNESS`, `LOSE_MEMBER_IN_POWER_CUT`, `LOSE_MEMBER_BESIDE_PLACEHOLDER`, `WIPE_WITNESS_AND_VOTER_BESIDE_LEARNER`; `ColdRestartTest` without a witness; `WitnessTest` with a silent and an empty member; the audit's `wipe_two_in_cold_restart` and `wipe_two_beside_deleted_store` | They require the wait for the empty member's volume, declare it lost, and then require the same outcome as before. |
| `Operator`, `SeededRun`, `HeldDeclarations` | After the faults, the operator stops duplicate processes and declares the volumes lost for which a recovery waits. A declaration outlives the report of an empty volume. |
| `FaultBound`, `CompoundFaults` | A recovery no longer counts as beyond the bound because of a member on a volume that does not match, unless a witness is damaged too. One fault starts such members. |
| `RECOVER_BEFORE_OTHER_GROUPS`, `RepeatedForcedRecoveryTest`, `NeighborDiscoveryTest`, `GossipTest` | They required a recovery without the other groups, and now require the wait and its end. Two tests of the deleted 5 s period are gone. |
| `MisplacedVolumesTest`, the audit's restores, `OutsideWatermarkTest` | The first two also start the observers. The third starts the rolled-back group before them, and its expected failure needs no empty volume. |
| `SiteTest`, `SeedRangeTest` | The first expects the 12 further messages with which a member asks its observers. The second does not expect the new event `DIVERGED`. |
| `DivergedVolumeTest` | It requires the group to stop, instead of the volume to be refused. |
| Mutants `SUPERSEDED_PROCESS_REPORTS`, `RECOVERY_IGNORES_VERIFYING_DONOR`, `LISTED_GENERATION_PREVENTS_SUPERSESSION`, `LOG_DISCARDED_WITH_STORE`, `RECOVERY_PRECEDES_WITNESS_VETO`, `WITNESS_POSITION_IGNORED`, and two for retired names | A new rule also prevents their wrong answer, so they remove it too. `TIMEOUT_REPLACES_OBSERVERS` replaces `RECOVERY_PRECEDES_OTHER_GROUPS`. A forced history with too low an epoch now fails as `Convergence`. |

## The deletion of the code for older peers

By the change's author. The last section judges the second row.

| Test | What changed | Why |
| --- | --- | --- |
| `RollingUpgradeTest` | It starts from 0.2.0 only, with two groups of three instead of one of five, and also runs that release's client. A new case cuts the power at each step. | Nothing older may roll. |
| `EarlierBuildTest`, `UpgradeWithOtherLayoutTest` | Replaced by `UnsupportedUpgradeTest`, which keeps the case of a wrong group count | They mixed this build with 0.1.0, which is now refused. |
| `WorkloadPlan`, the mutant `MIGRATION_DAMAGES_CHUNKS` | Seeds start in format 5 or 6, so none migrates chunks | **Weaker.** No build writes the earlier formats. `FormatMigrationTest` remains. |
| `FormatMigrationTest`, `FetchMemoryTest`, `GroupStateTest` | They convert rows to the earlier format instead of writing it. An activation during staging became a value that was left staged. | The same |
| `TimelineTest` | The expected failure for a cursor without a mark became a test that a group of format 4 issues none | No leader issues such a cursor for its own entries. |
| `ClockMutationTest`, `KeysNeverExpireEarly` | Two moved anchors. A missing clock sample is no longer a violation. | It now only delays the agreed time. |
| `SlowStoreTest`, `VoterClocksTest`, `RecoveryConditionsTest`, `GossipTest`, `OnceTest`, `TokenTableTest`, `RecoveryOperationsTest` | Cases for peer protocols 1 and 2, or for serving in formats 1 to 4, are deleted | So is their code. |

## Pipelines of direct clients

These await a second reader. [client-profiles](client-profiles.md) gives the reasons.

| Test | What changed |
| --- | --- |
| `PipelineOrderTest`, formerly `PipelineRefusalTest`: ioredis | The 16 tests of `ASK` to the own address are deleted with it. New ones assert that the rest of a pipeline is redirected, and that the connection stays. A later write of ioredis 6.2 is now executed, where its resend was before. |
| The same: redis-py | A blocked call expects `ASK`, and success after a proof. The expected failure for one stall passes; one for four stalls is new. A long pipeline is closed after three blocked pieces instead of at the second. |
| `TransactionTest.redisPyCallAfterARedirectedWatchIsNotAborted` | It needs no write ahead of `MULTI` any more |
| `TopologyRepliesTest`, `StockClientsTest.lettuceLeavesALeaderThatDoesNotReturn` | A dead former leader is listed. Lettuce gets the manual's timeout, and may fail reads until it has found the successor; before, its first call succeeded with the default timeout. |
| `StockClientsTest`: Lettuce's legacy `KEYS` | The expected failure demanded the group's keys. The test now demands an error instead of another group's keys. |
| `ClientRoutingTest.lettuceOmitsNoGroupAfterALeaderIsKilled` | A command timeout of 10 s, which now ends each call |

## Backup and tools

The last section judges the cases of `RestoreCompletenessTest`; the unit tests await a second reader. [latest-restore-point](latest-restore-point.md) and the files in `bugs` give the reasons.

| Test | What changed |
| --- | --- |
| `ChangeOutputTest`, `IdlePipeTest` (now `CursorFileTest`) | The cases of a cursor file behind a pipe became a test of its refusal. The case of an emptied group writes to a file. |
| Three import cases in `RestoreCompletenessTest` and `PointInTimeRestoreTest`; `ImportOrderTest` | They expected a deleted key to be written again. They now expect a refusal, and then pass `--restart` or `--keep-deleted`. The case of a truncated hash repeats with `--restart`. |
| `UnarchivedClaimCheckTest`, `ClusterArchiverTest`, four cases in `RestoreCompletenessTest`, four in `MovedSlotsRestoreTest` | Deleted with claims. The simulator's `RestoresAreExact` checks the owners under forced recoveries. |
| `LoggedClockCheckTest`, four cases in `RestoreCompletenessTest` | Deleted: they ran the tools against live clusters of 0.1.0 or ad7e6fde. `SampleArchivesTest` reads the stored data. `MarkSequenceTest` has the case without marks as a unit test. |
| `theArchiverReportsAGroupOfItsBackupThatItsConfigurationLacks`, and the same step in `PointInTimeRestoreTest` | The archiver must now archive that group, instead of reporting it. |
| `anArchiverWhoseWriteHangsIsBehind`, `eachAppendAndEachResumptionSyncsTheSegment` | A hung sync replaces the FIFO, and a recording `Disk` replaces the JFR events, since the archive now writes through `Disk`. |
| `oneRestoredGroupServesWithoutTheOthers` (now `…WhileAnotherWaits`) | **Weaker:** two members of the other group run, because every recovery now hears its observers. |

## Pushed watermarks

By the change's author; no second reader has judged these yet. All are in `RejoinClientTest` unless named.

| Test | What changed | Why |
| --- | --- | --- |
| The six `refreshesTheWatermark…` tests, `refreshesABusyGroupAboutOncePerDelay`, `idleClientRefreshesItsWatermarkAtTheSuccessorOfAFailedLeader` | Replaced by `watermarkCoversACallWhenItCompletesDuringABacklog` and `usesOneConnectionAndNoWatermarkRequestWithoutABacklog` | They waited for a poll. The watermark must now be there when the call completes. |
| `keepsItsLeaderWhenTheConnectionOfARefreshIsRefused`, `keepsItsWriteConnectionWhenTheReadConnectionIsRefused` | Replaced by `readsAndWritesShareTheEstablishedConnectionAtTheConnectionLimit` | Reads must now succeed at the limit too. |
| `watermarkOfAFormerOwnerCoversItsReleaseOfTheSlots`, `rollbackToBeforeAMoveIsDetectedWithoutSlotEpochs`, the case without epochs of `SlotEpochsTest` | Deleted | Every supported leader sends slot epochs, with the first reply for a moved slot. `SlotEpochsTest` and `JavaClientTest` cover that rollback. |
| `followsMovedSlotsToAnUnknownGroupWithTheTokenOfAnAmbiguousAttempt` | The seeds learn of the move before the second call | That call may use another I/O thread, which loads its own slot map. |
| `JavaClientTest` | It no longer waits for a watermark before the rollback | Stricter |
| `SchedulingTest.massExpiryHasTwoBatchesUnappliedAtATime` | The bounds on two batches' bytes are 1.6 times as high | Each deletion also writes a row for [watch stamps](router-protocol.md#watch): two batches have 49,205 bytes. One or three still fail. |

## Slot ballots

These await a second reader. [slot-ballots](slot-ballots.md) gives the reasons.

| Test | What changed |
| --- | --- |
| `SlotOwnerTest`, `ReturnedGroupTest`, `MutualClaimsTest`, `ReleasedClaimTest`, `StoredDisputeTest`, `DisputedRequestTest`, `StoredClaimsTest`, `AnnouncedGroupsTest`, `SlotActionsTest`, `SlotMoveTest` in `config` | Deleted with claims and disputes, their expected failures included. `BallotTest`, `RandomBallotsTest`, `SlotBallotTest` and `EarlierDisputeTest` replace them. |
| `SlotRecoveryTest`, `FeedRecoveryTest` | A ballot follows each forced recovery, instead of a confirmation or a claim. A target that has lost its copy no longer gets it again: the source takes the slots back, and the handoff cursor is invalid. |
| `SlotOperationsTest`, `RecoveryOperationsTest`, `RecoverySourceTest` | The cases for claims, the advice on disputes, and logs from before format 4 are deleted. Such a log now starts unconfirmed like any other. A lost group is rebuilt before its removal. |
| `SlotMoveFaultsTest` | Two tests that send moves directly first run `assign-slots`. The refusal of an unchecked forced recovery, and of a claim, are gone with their code. |
| `CorruptRecoverySourceTest`, `DonatedRecoverySourceTest`, `LastSurvivorTest`, `ServerProcessTest` | The forced recovery ends with its ballot, as the command does. |
| `BallotOperator`, `MoveRun` | Two faults of the new harness, after failed seeds. An outdated file could name only a group that was forced to before the first ballot, which breaks the protocol's second assumption and gave two owners; such files now need a ballot that precedes all faults. And no fault is aimed at that ballot, whose timeout assumes none. |
| `GrowthTest` | It expects five processes after the removal instead of four, because `cluster up` now starts a gateway. |
| `RandomBallotsTest` | Two faults of its oracle, after failed seeds: a write that a freeze held was overtaken by a later one, and released rows counted as surviving although the forced group had acquired them. |
| The profile `SLOT_MOVES` | Ballots replace claims. 40% of the seeds lose entries instead of 25%. New invariant: only a forced group loses a slot without a release. Three mutants of claims are replaced by one of the ballot. Three more were dropped, because about 400 seeds each did not break their invariant; [other tests catch them](slot-ballots.md#checks). |

## Rebuilding a group

By the change's author; no second reader has judged these yet.

| Test | What changed | Why |
| --- | --- | --- |
| `CompoundFaults` | A fifth of the forced recoveries become rebuilds with operator mistakes | The new fault |
| `DuplicateProcessTest` | The scheduler that always restarts its duplicates now publishes each one's address. The limits are unchanged. **Undone**, together with the rule. | Its third process was an outdated volume at an unlisted address, which is a returned machine and must no longer displace. `RETURN_MACHINE_AFTER_REPLACEMENT` asserts that. |
| `Operator` | It repeats `force-recover` for a forced history that the observers do not know | Such a history now refuses to recover by itself. |
| `FORCE_RECOVERY_BEHIND_LATER_EPOCH`, `RepeatedForcedRecoveryTest` | They tell the observers of the forced history before the power cut | A script has no ballot, which does that in the product. Without it they are now `RETURN_ABANDONED_VOLUMES`. |
| `SeededRun` | A seed that has lost every log must now be rebuilt | Stricter |
| `NoSecondBootstrap`, `AbandonedHistoriesReplaceNothing` | They exempt a rebuilt history, and the holder of a base log | A rebuild starts without the initial history, and a base log has never served. |
| `Operator` | It also empties the volumes of ancestors that block a served history, if each member of a majority is damaged or has never joined that history | **Looser.** It already forced such a history, but only under another obstacle. One seed in 3,000 had two members on the history, one rolled back and two on ancestors. |

## Second reading

A language model that wrote none of these changes read de0fbd1f to 761c5f83. It ran nothing, so each finding is an inference from the source.

These checks are weaker than the changed promises require:

| Test | What it could hide | What would restore it |
| --- | --- | --- |
| `SlotsHaveOneOwner` | An unconfirmed group may now drop any slot without a release, and a ballot may start it empty elsewhere. `NewestCopyIsServed` protects only released rows, and `RandomBallotsTest` only those of confirmed groups. So no random test notices a ballot that discards the rows which a forced recovery has saved. | Require that a dropped partition's next owner has a copy that is not older. Add a mutant of `AssignmentFunction` that ignores the copies of unconfirmed owners. |
| `BallotOperator`, and the deleted `AnnouncedGroupsTest` | Seeds gave two owners, and the fault was removed: an outdated file, with a log from before the first ballot. The manual states that assumption, but such a recovery [used to wait](bugs/grown-cluster-skips-confirmation.md). The remaining guard in `SlotAssigner` is tested only against a fake cluster. | On real processes, grow a cluster with 0.2.0, upgrade it, and force its first group with the old `group-changes`. |
| `Operator.declareAwaitedVolumesLost` | It declares whichever members the product names, which makes `FaultBound` count them as damaged. A needless wait passes, also for an intact volume. It kills all duplicate processes first. One scenario with a witness voter and `ColdRestartTest` check that no declaration is needed. | Fail unless each named member is already damaged, and the unseen or silent members outnumber the intact witness voters. |
| `Operator.lacksMajority` | A bug that returns members to an ancestor history ends in emptied volumes and a pass. | Record which members have joined the history, and excuse only the others. |
| `SeededRun.requireRebuild` | It requires only convergence: no ballot and no final check follow. `MoveRun` never rebuilds, so no seed has a rebuild beside other groups. | Run the ballot and the final checks afterwards, also in `MoveRun`. |
| `lettuceLeavesALeaderThatDoesNotReturn` | It hides a regression: with default settings, the call after a kill succeeded, and now waits for a timeout of 60 s. The manual says so. | Keep the former test as an expected failure. |
| `PipelineOrderTest`: ioredis | A write passes a refusal after one pause, and the test asserts that as correct. The former resend had the same outcome, but the known issues name only redis-py. | An expected failure, and an entry there |

The others:

| Test | Verdict |
| --- | --- |
| The scenarios, acceptance tests and audit faults that declare a volume lost or start observers; `DivergedVolumeTest`, `oneRestoredGroupServesWhileAnotherWaits`, the import cases, `CursorFileTest`, `DuplicateProcessTest` | The promise changed. Each still requires the exact outcome. |
| The deleted cases for claims and older peers, `KeysNeverExpireEarly`, `MIGRATION_DAMAGES_CHUNKS` | Their code or promise is gone. The migration of stored chunks remains, and no longer runs under simulated faults. |
| `FaultBound`, `RecoveryPromises`, `HealthyGroupsNeverStop`, `CompoundFaults`, `RollingUpgradeTest`, `JavaClientTest` | Stricter |
| `HeldDeclarations`, `NoSecondBootstrap`, `AbandonedHistoriesReplaceNothing` | They follow the new rules. The last two trust the product's mark of a rebuild, without checking that one was requested. |
| The mutants that also remove the wait for volumes | As strict: each must still give a wrong answer. |
| Unlisted: `UnwitnessedWriteTest`, `RetiredMembersTest` | Stricter: five expected failures now pass. |
| Unlisted: `ScenarioTest` | It accepts one more message for a scenario that waits. As strict. |
| Unlisted: `CoreHost`, `WatermarkRegistry` | A member reads the observers' watermarks without delay or loss, from the product's own table. So no seed has a member that learns of them late while they are reachable. |
| Unlisted: `RollingUpgradeTest` | Without `REJOINDB_PREVIOUS_LAUNCHER`, which CI sets, it is skipped instead of rolling this build. |
| Unlisted: `anArchiverWhoseWriteHangsIsBehind` has one group instead of two, and an import with `--keep-deleted` is interrupted at another line | Both follow the listed changes. |

**The [argument about redis-py](client-profiles.md#what-remains-and-why) was not refuted, but its three cases are incomplete.** Three further rules each fail for some client:

- A malformed reply makes the library drop that connection alone, and raise `InvalidResponse`, which it does not retry. By the source of 8.1.0, that avoids the hole for plain and asyncio pipelines, at the cost of one failed call.
  But a blocking cluster pipeline reads on, gets a `ConnectionError` from hiredis, and resends every command.
- Redirecting the first refused write and all later ones to a second address of the process keeps their order. A client without cluster support does not follow, and an oversized write cannot be redirected.
- A reply larger than the socket buffers proves that the client has finished sending, but not that its requests have arrived.

So no rule was found that serves every redis-py client. The number of four stalls is a choice, not a bound.

Not read: the tests of `admin`, `backup`, `cli`, `client` and `connection`; those of `records`, `storage`, `store`, `topology` and `transport`, except for a few diffs, the names of some deleted cases and the oracle of `RandomBallotsTest`;
the simulator's `backup`, `gateway` and `model` packages, and most of `host` and `serving`; and most new tests. So the sections on pushed watermarks and on backups are judged only for their acceptance tests.

After that reading, the Lettuce and ioredis cases got expected failures and known issues. `ChangeFeedTest` expects the new wording of the error for `RJ.CHANGES` inside `RJ.TXN`.

Another model that wrote none of the changes read every edit to tests and to the simulator from 761c5f83 to f5e7a65f, and also ran nothing. These are weaker:

| Test | What it could hide | What would restore it |
| --- | --- | --- |
| Unlisted: `SeededRun.requireRebuild`, `GroupRebuilder` | The limit rose from 30 requests to 35. After five, the operator kills every data process and empties every volume, the recipient's too, whether or not a refusal names it. Before, it emptied only other members with a history. A rebuild that its own base log or a duplicate blocks needlessly now passes. | Stop or empty only what a refusal names, and fail if it names nothing. |
| `Operator.isBehindAbandonedEpoch` | It forces again whenever the observers lack the best forced history, without asking whether that has served clients. It also does so if they know no history, or the obstacle is a witness's position, where the new rule does not apply. So a history that served without its sync is forced instead of failing the seed. | Require the new refusal, and that the history has acknowledged no client write. |
| Three mutants of ballots in `RequestMutation` | They were deleted because the seeds missed them. That hides no failure of the product, but `SLOT_MOVES` is no evidence for the lock, the ballot of an assignment or the version floor. The tests that catch them were mutated only by hand. | Run those mutants against `RandomBallotsTest` automatically. |

| Test | Verdict |
| --- | --- |
| Unlisted: `RandomBallotsTest` | The oracle is stricter: a recovery from a complete log may lose nothing. The workload is milder: about 53% of the forced recoveries truncate the log instead of 87%, with the same 200 seeds. The finding about `SlotsHaveOneOwner` stands, since [its mutant survives](slot-ballots.md#checks). |
| `FORCE_RECOVERY_BEHIND_LATER_EPOCH`, `RepeatedForcedRecoveryTest` | The promise changed, and `BallotParticipant` does sync. Both still require a recovery without an operator. `RETURN_ABANDONED_VOLUMES` requires the refusal for the former input, and has a mutant. |
| Unlisted: `GatewayMutationTest`, `SequencerTest` | As strict. A write's reply is now dropped and fetched again by design, so the mutant gives the repeat a new token instead, against the same checker. |
| Unlisted: `GrowthTest`, `SlotBallotTest`, `SlotMoveFaultsTest`; and `ChangeFeedTest` | As strict: the exact count now includes the gateway, and three messages have new wording. |
| `StockClientsTest`, `PipelineOrderTest`; unlisted: `GatewayProcessTest`, `GatewayCommandsTest` | Stricter: only new cases. The two expected failures answer the findings about Lettuce and ioredis. |

## After the second readings

`MutationTest.missingLogSyncIsDetected` now also removes the sync of the end mark. With only the log's sync removed, 1,020 of 2,000 seeds failed `Convergence` and none gave a wrong answer: the end mark
reveals the lost tail, and a recovery no longer counts such a volume. With both removed, 3 of 1,000 lose an acknowledged write. The seeds and the assertion are unchanged.

The slice report, which `SliceScriptTest` checks, took a stop 38 ms before the logged `ready` of its predecessor for an overlap. That line comes from a poll every 250 ms, while the next member
polls the probe itself. The report now allows 0.5 s for that.

## Restored checks

These answer the weaknesses that the second readings found.

| Check | Now |
| --- | --- |
| `SeededRun.requireRebuild` | The limit is 30 requests again, and only a volume that the last refusal names is emptied. The ballot and the final checks follow a rebuild, also in `MoveRun`. |
| `Operator.declareAwaitedVolumesLost` | It declares only members that are already damaged, and only if they and the silent members outnumber the matching witness voters. Any other wait fails the seed. |
| `Operator.lacksMajority` | A member on an ancestor is excused only if it has never committed in the forced history. |
| `Operator.isBehindAbandonedEpoch` | For an unknown history it requires that refusal, other known histories, and no committed write of a client. Counting every acknowledged entry failed seed 2435, in which an unconfirmed leader had committed only its own entries. |
| The mutants of ballots | `BallotMutationTest` runs the three dropped ones against `RandomBallotsTest`, and one that ignores the rows of unconfirmed owners. |

## Changes to replication

| Test | What changed | Why |
| --- | --- | --- |
| `START_RETIRED_MEMBERS_BEFORE_OTHER_GROUPS` | The observers become unreachable just before the power cut, not before the replacements | A replacement now waits for them |
| Mutants `RECOVERY_IGNORES_ADDED_MEMBERS`, `RECOVERY_READS_ONLY_OWN_ADDRESS_FILE` | They also remove the sync of a replacement | The observers would refuse the recovery, and hide the mutant |
| `FollowerLagTest.promotesLearnerThatIsSlowerThanQuorum`, `promotesLearnerBelowMinimumRate` | **Weaker.** Promotion is now required only under a load below the learner's rate. Under a saturating one it is an expected failure. | Commits no longer wait for a learner. The expected failure for the write latency passes instead, with a stricter limit. |

## Confirmed slot maps

`SlotMapConfirmerTest` replaces `GossipContactTest`, whose subject, three timeouts, is gone. Its four expected failures and its tests of isolation and pauses now pass in stronger forms.
Two tests demanded a map that may be wrong: from an idle cluster without any leader, and from an isolated member of a single group, which may have missed an `add-groups`. Both are refused now.

## Aborted connections

[client-profiles](client-profiles.md#second-decision-an-abort-instead-of-a-guess) gives the reasons.

| Test | What changed |
| --- | --- |
| `PipelineOrderTest`: redis-py and ioredis | The two expected failures pass, with a malformed reply and no stored key as the result. The tests in which a write succeeded after a pause or after three stopped calls asserted the hole, and now expect the abort. |
| `StockClientsTest.countersStayExactWhileTheirSlotAndLeadershipReturn`: ioredis | It allowed one abort for each slot move. **Undone**, with the abort for ioredis: this script and the three ioredis cases of `PipelineOrderTest` are those of 8fd609cb again. |

## Failures among new seeds

Seeds 24,000 to 99,999 of fe99ff15 failed three times, and the first 100,000 from 1,000,000 of f3bae877 five times. Each was a gap in the simulator
against the server or a statement of the manual, and each seed passes after its change.

| Seed | What happened | Change |
| --- | --- | --- |
| 77048 | A leader's monotonic clock jumped by less than the election timeout, so a write was logged later than it was acknowledged, and a restore to a time 22 ms after it omitted it. That is a [stated limit](../docs/clocks.md#limits). | `RestoresAreExact` allows that leader's undetectable error, as the two checks of expiry do. |
| 94113 | A recovery awaited a declaration at the process of an abandoned replacement, which only the best log named. | The operator sends it to every process with a seat in that log, as `declare-lost` does. |
| 97719, 1006606, 1026143 | An unconfirmed group held a read, redirected a later write of its slot, and then got that slot in the ballot. The read was stopped, and the connection [closed](../docs/commands.md#pipelines). The first guess, a slot that returns within a transaction, explained only one seed. | The check excuses a close after such a pair of redirections, if this group owns the slot. |
| 1003792 | As 77048, at the source of a move to a group that the backup lacked | The check of the copy's epoch allows the largest such error of any group. |
| 1043958 | A witness's original volume was outdated after its clone had joined, but did not count as damaged. | The operator asks whether the witness's volume matches its seat. |
| 31054 of 00669617 | A witness was rolled back to before it had stored the history, and so matched no seat. | The same test also requires a history. |
| 1070511 | `force-recover` dropped a corrupt segment, and the core never learned the log's new base. | The simulated storage runs maintenance after a verification, as the server does. |

## Copies of batches

- `LogTest.appendWithoutEndMark` closes the log before it restores `newest-segment`, because closing now writes a mark. The assertions are unchanged.
- `RecoverySourceTest.restoresAStoreOnlyIfItCoversTheDamageInTheNewestSegment` lost its two cases in which a running member finds its last batch damaged. They expected the store alone, in one case without the last entry.
  `restoresTheWholeLogIfTheCopyReplacesItsDamagedLastBatch` has the same steps, and demands all entries.
- The patches of `MutationTest.missingLogSyncIsDetected` follow the new source text, and still remove every sync of the log.

## The native executable

- `RollingUpgradeTest` recognized a started server by the program `java` and its option file. It now also accepts `lib/server/rejoindb-server` of the same image.
- `EarlySignalTest.exitsWithZeroAfterSigtermDuringTheStartOfTheJvm` sets `REJOINDB_RUNTIME=jvm`. It remains an expected failure, and the native executable has a test of its own.
- `ForceRecoverTest`, `AbandonedForceRecoverTest` and `DataMemberTest` no longer set `leaders.warm_up = false`, which is now the only behavior.
- `ProcessFaultsTest` edits `leaders.balance` instead of the removed `leaders.warm_up`, as its example of a setting that `apply-config` does not apply.
- The simulator no longer mirrors requests, so a seed has one event loop fewer, and other random draws. Its members now all report `WARM` unless their stores lag.
  `StandbyTest.coldStandbyIsSkippedForAWarmVoter` went with `Replica.setWarm`; `SlowStoreTest.handoverSkipsAStandbyWithAnApplyBacklog` covers a lagging standby.
- The tests of the removed mirror are gone: `ShadowTest`, `ShadowFrontendTest`, `RequestMirrorTest`, `RequestSamplerTest`, `IdleLeaderWarmerTest`, and `ServerProcessTest.warmsOnlyTheStandbyWithMirroredRequestsOverTls`.

## The audit and the recovery rules

Three faults of the audit timed out on both runtimes, since they predate the waits for observers and for unseen volumes.

| Fault | Change |
| --- | --- |
| `swap_and_roll_back` | The other group stops before the writes, so that its watermark lacks them, and runs during the recovery. |
| `restart_during_recovery`, `corrupt_long_log` | The two damaged volumes are declared lost, and only once a recovery waits for them. |

`PipelineOrderTest.redirectedPipelineOfRedisPyGetsNoHoleAfterAnyNumberOfStalls` became an expected failure for small calls, and expects a close for large ones, when [that abort was withdrawn](client-profiles.md#third-decision-no-abort-for-ioredis).

The audit then ran on the native executable. With its volumes on tmpfs, all three clusters passed. On a disk that six clusters and a build shared, `slow_followers` timed out in the four that ran it at the same moment, and the other two passed the whole audit.
In the two failures whose logs were read, the paused followers' writes had stalled for 3 s, so they were [made absent](outside-evidence.md#zone-outages), and the fault then killed two of the three remaining voters.
That wait is safe, but it is a cost of the short absence timeout: had they stayed voters, the group would have had a quorum once their disks caught up.

## Second reading of 8fd609cb to 3b26c2c7

A language model that wrote none of the changes read the edits and deletions of existing tests, checkers, operators, mutants and audit scripts in that range. It ran nothing, so each verdict is an inference from the source.
Rows marked † are from 4e782122 to 8fd609cb. These are weaker:

| Test | What it could hide | What would restore it |
| --- | --- | --- |
| The controller's `MachineFaults.requireAmbiguousInventory` | After any early return of a fenced machine, or on Kubernetes with any ambiguous member, it excuses every failure to converge, whatever its cause, and skips the remaining episodes. That ended 229 of 4,812 seeds. Both intended cases have an expected failure and a known issue. | Require that a recovery waits for exactly such a member, declare it lost, and then require convergence. |
| `FollowerLagTest`: promotion | A passing test became an expected failure, which allows 5 s instead of 30 s, and so might not notice a fix. The expected failure `promotesLearnerBelowMinimumRate` was **not fixed**: its rate passes only under a lighter load. The known issues state the regression. | Run the expected failure with both rates, for 30 s. Done: the higher rate passes again, and the lower one is the expected failure that it was in 0.2.0. |
| The audit's `restart_during_recovery` | The kills now follow `declare-lost`, and a restart forgets the declaration. The recovery may thus end before the first kill, or wait until after the last, so that none interrupts it. | Declare again after each restart, and require a kill during a recovery. |
| Mutants `RECOVERY_IGNORES_ADDED_MEMBERS`, `RECOVERY_READS_ONLY_OWN_ADDRESS_FILE`, and † the others with `countOtherVolumesAsHeard` | Each must still give a wrong answer, but nothing shows that the named patch causes it. The added patches are mutants that give wrong answers in other scenarios. | Require that the scenario gives no wrong answer with only the added patches. |
| `RestoresAreExact` | The allowance for a leader's own clock error follows the stated limit. The check of epochs subtracts that, and also the largest error of any group at any time, so it misses an outdated copy within up to twice the error. | Subtract only the error of the move's source, once. |
| `ClientConnection.onClosed` | After two redirections of a slot, it excuses a close if any history of the group, even an abandoned one, ends with that slot. It can hide a needless close, but no wrong reply. | Require the current history, and an acquisition after the redirection. |
| `missingLogSyncIsDetected` | The new patches are equivalent, and leave only the syncs of opening and preallocation. But since † it removes two syncs, so it no longer shows that the seeds notice the loss of one. | Also require any violation with only the segment's sync removed. |
| `GossipContactTest`, two cases; `PipelineOrderTest`, the two in which redis-py keeps its connection | They required availability that is no longer promised: a map without any leader, and a valid reply after a refusal. The manual states both changes. | Only the former promises |
| † The slice report | It missed a real overlap of under 0.5 s, twice the interval of the poll. A member that was ready within 0.5 s of its own stop gave a false alarm. | Done: the next member logs when its probe succeeded, and the allowance is gone. `SliceScriptTest` now expects an overlap of 0.1 s to be reported, and `SiteScriptsTest` counts the new lines. |
| † `RestoreCompletenessTest` | The cases of claims and of older live clusters went with their code. But no test now expects the archiver's `GAP: slots … have no single owner`, which remains. The import and archiver cases are as strict for the new promises. | A unit test of that state |

The others:

| Test | Verdict |
| --- | --- |
| `requireRebuild`, `GroupRebuilder`, `MoveRun`, `lacksMajority`, `isBehindAbandonedEpoch`, `declareAwaitedVolumesLost` | Stricter. The last still kills duplicates first, and since seeds 1043958 and 31054 takes a witness's own report as evidence that it does not match. |
| `BallotMutationTest` | Stricter. It searches 3,000 seeds, so it does not show that the default 200 of `RandomBallotsTest` catch each mutant. |
| `Operator.declareLost`, `SimulatedStorage`, `START_RETIRED_MEMBERS_BEFORE_OTHER_GROUPS` | As strict. `declare-lost` does address every responder, and the server does run maintenance after a verification. |
| The audit's `swap_and_roll_back`, `corrupt_long_log` | As strict for the new rules: no watermark can mask the swap, and only corrupted volumes are declared. |
| `FollowerLagTest`: latency | Fixed. The limit is three quarters of the steady rate, for two rates and three seconds, but the check of the steady rate itself is gone. |
| `GossipContactTest`: four expected failures | Fixed, in `SlotMapConfirmerTest`. The cold start passes because no map is given without a leader. A confirmed map names every group with slots, but not always the current owner of each. |
| `PipelineOrderTest`: the rest | Stricter: the expected failure after a refusal is fixed, and that after a redirection remains. The ioredis cases equal those of 8fd609cb. |
| `RecoverySourceTest`; unlisted: `SlotSizesTest` | Stricter. The latter's expected failure passes with an unchanged body, and a new one has a related input. |
| `LogTest`, `RollingUpgradeTest`, `EarlySignalTest`, `ForceRecoverTest`, `AbandonedForceRecoverTest`, `DataMemberTest` | As strict |
| The tests of the mirror, `coldStandbyIsSkippedForAWarmVoter` | Their code is gone, and none was an expected failure. `SlowStoreTest` covers the remaining cause of a cold standby. |
| Unlisted: `TransactionTest`, `RecordCommandsTest`, `ValkeyDifferentialTest`, `CollectionDurabilityTest`, `GatewayRun`, `SimulatedNetwork`, `RollingRestartScript`, the simulator's workloads | As strict: only new commands are exempt from the comparison with Valkey. Streams take a share of the commands in `COLLECTIONS`. |
| † `EarlierBuildTest`, `UpgradeWithOtherLayoutTest` | Their promise is gone. Four expected failures were **deleted, not fixed**. Three need a mix with 0.1.0, which is now refused; the fourth, that release's client after a slot move, has no test. |
| † `SampleVolumesTest` | Stricter: more samples, and `verify` instead of digests |

Not read: new tests and the cases added to existing ones, with a few exceptions; the bodies of most deleted tests of the mirror; and edits that the range both made and replaced, such as those of `ProcessFaultsTest` and the first form of the controller's check.

A further model read the same range, agreed, and failed to refute the limits on retired names and on resends over another connection. It added that `restart_during_recovery` no longer tests a recovery without an operator,
that `swap_and_roll_back` no longer checks the refusal while the observers are down, and that `SimulatedNetwork` now reports partial messages, which delay election timeouts as in the server.
The holes after stalls of ioredis and redis-py are a trade-off rather than a limit, so they stay among the known issues.

## Later changes of the clients' tests

| Test | What changed |
| --- | --- |
| `PipelineOrderTest` | The two expected failures after stalls pass, with any number of stalls. `longRedirectedPipelineOfRedisPyGetsNoHoleAfterPauses` is a case of one of them, and expects an abort instead of a close. After a refusal, ioredis's next write must now fail. A new expected failure covers its slot's arrival. |
| `GatewayProcessTest.rolledBackGroupIsServedOnceTheOperatorAcceptsTheLoss` | It passes with `RJ.ACCEPTLOSS`, where it expected `force-recover`. |
| `StockClientsTest`, Lettuce's killed leader | The timeout is the default of 60 s instead of 20 s, and the legacy `KEYS` must fail by the server's refusal instead of any exception. |

## Remedies

These apply the table of weaker checks above.

| Check | Change | What it found |
| --- | --- | --- |
| The controller's `MachineFaults` | If the group does not converge, `SiteOperator` removes one known cause for one member, and convergence is required again, in all episodes. Any other wait fails the seed. A run also ends beyond the bound if three seats' volumes are lost, one of them while detached. | With only the two intended causes, 15 of about 2,700 seeds failed. The old check had hidden [two further waits](../docs/controller.md#when-it-needs-an-operator) on Kubernetes, now expected failures, and [a retirement of a member with a seat](controller.md), now fixed. Then 5,000 seeds passed: 235 ended beyond the bound, and the causes occurred in 95, 96, 26 and 5. |
| The audit's `restart_during_recovery` | It kills members when a log shows a Prepare, repeats the declarations, and requires a kill before the first voter is proven. It does so once without an operator, and once with two outdated volumes. | Nothing, in one run of each configuration |
| The audit's `swap_and_roll_back` | It requires a refusal while the observers are down, and after their start. The missing volumes alone would explain that, so the new `restart_without_observers` has only that cause. | Nothing, in runs of two and three configurations |
| Mutants with auxiliary patches | Each of the nine scenarios must pass with only those patches. | Nothing |
| `RestoresAreExact`: epochs | It subtracts only the largest clock error of the group that has the restored copy. | Nothing in 5,000 seeds of `BACKUPS`. Seeds 77048 and 1003792 of 00669617 still pass. |
| `ClientConnection.onClosed` | The history of the process's volume must have acquired the slot after the write was sent. | Nothing in the same 5,000 seeds. Seeds 97719, 1006606 and 1026143 of 00669617 still pass. |
| `missingSegmentSyncIsDetected` | New. Without only the segment's sync, a seed must break `CrashesCorruptNothing`. | Nothing |
| `GroupArchiverTest` | A new case expects `GAP: slots … have no single owner` after a second, and not before. | Nothing |
| `PreviousClientTest` | New. The Java client of 0.2.0 counts through two slot moves, and from a start after them. | Nothing |

One check became looser, because it was wrong. `RestoresAreExact` dated a write by its entry's append, but the promise is about when it was sent.
In seed 30155404 of 69423984, the clocks disagreed, and an entry was built at 3.497 s with exactly that upper bound. The core thread stalled, and appended it at 3.529 s, so a restore to 2.499 s seemed 30 ms too late.
The check now takes the time at which the entry was built, which still follows the sending of all its writes. The 5,000 seeds above ran before this change.

Its check of epochs was wrong too. In seed 31012372 of 9bc034e9, forced recoveries of both groups lost a move, and the ballot gave the slot back to its source with a lower epoch.
The restored copy equalled the live one, but counted as outdated. The check now omits the writes that the restored history of their group has lost. A first form compared only terms, which a forced history can repeat (seed 32136208 of a596a7d0). All backup mutants are still caught.

The simulated operator chose between two histories only if `status` named them. In seed 31067024 of 9bc034e9, far beyond the fault bound, only the refusal of `force-recover` did, and the operator repeated that command for ever.
It now follows the refusal's advice too, by the same rule for which history to keep.

The audit's `swap_and_roll_back` pauses two members to copy their volumes. On a loaded machine that took over 3 s, so one lost its vote, and the next pause left no quorum for the fault's own write.
It now waits until they vote again. A member that rejoins keeps its generation, so the rollback is the same.

## Second reading of a2d63a79 to edd281d4

A language model that wrote none of the changes read every edit and deletion of an existing test, checker, operator, mutant, audit script and benchmark check in that range, which includes the two sections above.
It ran nothing, so each verdict is an inference from the source. † marks a change that those sections omit. These are weaker:

| File | What it could hide | What would restore it |
| --- | --- | --- |
| † `GroupStateTest` | The assertion that a refused open leaves no compactor thread was **deleted, not replaced**, when the compactor moved to a pool. A poll that reads the closed database would pass. The factory still starts the polls last. | Require that a refused open has scheduled no poll. |
| † `KubernetesManifestsTest` | `noServiceSelectsPodsOfAnotherCluster` was **narrowed, not fixed**: only the new seed service is checked. The service `rejoindb` still selects other clusters' pods, so a client that keeps it as its seed can reach them. | Done: the expected failure is back. The changelog names the new seed. |
| † `benchmarks/site/machine.py` | A rolled-back volume is now synced, which removes a fault that the site test had exposed: a power loss after an unsynced copy. The server was fixed too, but `LocalDiskTest` checks only which files it syncs. | Done: it copies without the syncs again. No power loss has been run since. |
| `Operator` | It also chooses a history if only the refusal of `force-recover` asks for that, so no seed notices that `status` gives no such advice. It applies only beyond the fault bound. | Make `status` report `OTHER_HISTORY` in seed 31067024, or keep that as an expected failure. |
| `PipelineOrderTest.ioredisKeepsItsConnectionAfterARefusal` | It required that the next write succeeds, and now expects its failure. The manual states that price of closing the hole. | Only the former promise |
| † `benchmarks/dense-site.sh` | The checked load around the cold restart lasts 35 s instead of 120 s at 400 groups, so it misses a violation in a later recovery. A checked rolling restart is new. | Done: it lasts 120 s again, and the script fails unless every group is healthy before it ends. |

The others:

| File | Verdict |
| --- | --- |
| `RestoresAreExact`, `GroupRecord` | As strict for the promise, and stricter for clock errors. An entry is built after its writes were sent. A write is omitted only if its own group's restored history began later and lacks its position. |
| `MachineFaults`, `Machines`, `SiteOperator` | Stricter. Four causes are excused instead of any, and convergence must follow each. The two remedies for an intact volume do not require that the recovery waits for that member, and one restarts it, so they could end an unrelated wait. |
| `ClientConnection`, `HistoryChecker`, `CommittedPath` | Stricter. Seed 31045132 then showed a needless close, which was fixed in the server. |
| `Mutation`, `MutationTest`, `ControllerMutationTest`, `ControllerScenario`, `GroupArchiverTest` | Stricter. No mutant lost a patch. |
| † `BackupMutationTest`, `BallotMutationTest`, `BlockingMutationTest`, `ChannelMutationTest`, `ClockMutationTest`, `CollectionMutationTest`, `ForwardingMutationTest`, `GatewayMutationTest`, `RequestMutationTest`, `ScriptMutationTest` | As strict: `SeedSearch` has the same seeds and conditions. |
| `audit/faults.py`, `audit/bulk_faults.py`, `audit/cluster.py` | Stricter. The new wait of `swap_and_roll_back` precedes the fault. `restart_during_recovery` repeats only to land a kill, and every attempt's history is checked. |
| `slice_report.py`, `SliceScriptTest`, `SiteScriptsTest`, `FollowerLagTest` | Stricter. The promotion at the higher rate passes with its former 30 s, and that at the lower one is still open. |
| `PipelineOrderTest`: the rest | Stricter. Both expected failures are fixed, with eight stalls. For ioredis that covers refusals and leader changes; the slot's arrival is a new expected failure. |
| `GatewayProcessTest` | Fixed, by another command than the test had assumed, and stricter: it also checks the role. |
| `StockClientsTest` | Stricter: the legacy `KEYS` no longer passes by a timeout, so the longer timeout excuses nothing. The expected failure of Lettuce's default timeout passes with an unchanged body. |
| † `UnreadableSurvivorTest`, `ConfigCreatorTest`, `WitnessWaitTest`, `SlotSizesTest` | Fixed, with the same steps and the same or a stricter assertion. The last only for strings: a large hash is a new expected failure. |
| † `KubernetesManifestsTest`: the rest, `check-kubernetes.sh` | Two expected failures pass unchanged. The two for `backup` and `archive` are replaced by applying those manifests to an API server, which is stricter. |
| † `QueueAndLockTest`, `queue-and-lock.js`, `ControllerTest`, `ExamplesTest`, `JavaClientTest`, `GatewayCommandsTest`, `RecordCommandsTest`, `ReadErrorRepairTest` | Stricter: they gained assertions or load, and lost none. |
| † `ValkeyDifferentialTest` | As strict: only the new `FT.*` commands are exempt. |
| † `CollectionDurabilityTest`, `ProcessFaultsTest`, `TombstoneTest`, `WriteStallTest`, `SpaceGuardTest`, `OwnershipGossipTest`, `FakeReplica`, `LoadedGroup`, `BlockingLoad`, `GatewayRun`, `GroupLinks`, `CoreHost`, `SimulatedSite`, `LocalCluster`, `PortRange` | As strict: code moved, or a parameter keeps its former value. |
| † `events.py`, `slice.py`, `slice_run.py`, `systems.py`, `usage.py`, `PeerLoadCommand`, `EtcdClient` | As strict: they gained variants. `--leader-only` favors etcd. |
| † `IndexTest`, `PartitionedIndexTest` | Both are new in this range, and their gateways' timeout then rose from 10 s to 1 minute; the second also got an election timeout of 1 s. They assert no latency, but no longer notice a command that takes over 10 s. This reader proposed that change before any failure, so its verdict is not independent. |

The other edited files only gained cases or helpers. New tests were read only for their dependence on timing.

`NativeRuntimeTest.identicalStartsShareNoGenerationOrInstanceOrNonce` once failed to open its own listener again, probably because a process that another test was starting still held the closed one.
It now keeps one listener, and asserts the same. `PortRange` no longer listens to probe a port, for the same reason. Neither change has a second reader.

## The simulator after 3f2ee69b

| Check | Change | Verdict |
| --- | --- | --- |
| `Convergence` | A voter that is shutting down does not count ([seed 33092933](simulation-findings.md#three-seeds-that-did-not-converge)). | Stricter: the group must also converge after that exit. |
| `GroupRebuilder` | A retired name that a refusal names restarts on an empty volume, like any other (seed 33104211). | As strict: it does what the refusal says, and only then. |
| `Operator` | After a refused `force-recover`, it chooses a history only if a member also reports `DIVERGED`, for which `status` gives that advice. Seed 31067024 of 9bc034e9 had that report, and converges with this rule. | Restores the weaker check above: a seed fails again if `status` names no conflict of histories. |
| `RestoresAreExact` | It skips an ownership that it has checked by identity, instead of equality. | As strict: it checks the same or more. |
| Eight mutation tests | They share `SeededMutationTest`. | As strict: the same mutants, seed counts and invariants. |
| `SeedRunner` | A seed's two minutes are CPU time. Seeds 45000003 and 45000010 of 83380723 exceeded them in wall time, at idle priority on a saturated machine, and converge in a replay of 10 s. | As strict about the simulated code: an endless loop fails, at most one period later, and so does a thread that is blocked or has not run for two minutes. |
| `ProcessFaults` | Half of the planned stops first wait for the shutdown barrier, as the server does. No seed had run it, so `SeedRangeTest` failed for `STOP_DELAYED`; 12 of its 1,000 seeds now reach that event. | The test is unchanged. Stops without the barrier are half as frequent, and the server no longer makes them. |

The mutant "a replacement keeps its name" of `ControllerMutationTest` no longer causes an eviction in `RETURN_REPLACED_MACHINE`, since the leader now [protects such a replacement](rebuilding-a-group.md#join-positions).
It runs in a new scenario, in which the machine returns erased, and must fail with the same violation. The old scenario is unchanged. The controller's simulation now activates format 6 after `init`, as the command does.
`ServerProcessTest.oneOfTwoWitnessProcessesThatSplitTheGroupsExitsAndTheOtherJoinsAll` made its split by that eviction. Its duplicate now starts on an outdated copy instead of an empty volume; the later steps and the assertions are the same.
A second reader found both as strict, from their diffs. The test no longer covers a split whose duplicate witness starts empty.

## The relay for ioredis

[client-profiles](client-profiles.md#fifth-decision-a-relay-and-a-redirection-only-behind-a-proof) gives the reasons.

| Test | Change |
| --- | --- |
| `PipelineOrderTest.ioredisGetsTheRestOfItsPipelineRedirectedAndKeepsItsConnection` | It stated the rule that had the hole: an execution after a pause. Its replacement expects errors until `ASKING`, and the same results afterwards. |
| `auto-pipeline-after-move.js` | The relay made this expected failure pass, because no `MOVED` changed the slot map. The library's fault remains, so the script now refreshes the map itself. |
| `unawaited-calls-after-move.js` | The relay made this expected failure pass in one of three runs, by executing the first call before the second was sent. The script now delays that call instead of its reply. |
| `LostLeaderTrackerTest.announcesAnOmissionBeforeItStartsAndAfterItEnds` | Stricter: the announcement must last 60 ticks instead of 5. |

## A second reading of the changes after 6c1150a0

The reader wrote none of them, and compared the two sections above with the diff of all tests, the simulator and the audit. No unlisted change weakens a check.

| Change | Verdict |
| --- | --- |
| `Convergence`, `Operator`, `RestoresAreExact`, the eight mutation tests, `LostLeaderTrackerTest`, `dense-site.sh` | As strict, or stricter |
| `GroupRebuilder` | As strict in its checks. The simulated operator now restarts a retired name too. |
| `SeedRunner` | As strict about the simulated code. A seed that is only starved no longer fails. |
| `ProcessFaults` | No check has changed. Stops without the barrier, which the previous release makes, are half as frequent. |
| `ControllerMutationTest` | As strict. The eviction by an erased machine has an expected failure. |
| `PipelineOrderTest` | Stricter about order. It no longer requires that the calls succeed, which is right for its fixture, since that has no relay. Only `StockClientsTest` runs `SlotRelay`. |
| The two scripts of ioredis | Both still show the library's fault, under the same assertions. |
| Unlisted: `PassObserver`, and the cached lists of `Scheduler` and `WatermarkRegistry` | As strict: every observer of messages implements it, and each cache is renewed at its only write. |
| Unlisted: `ZoneOutageTest`, `ZoneOutageRollTest`, `RollingRestartTest`, `GatewayProcessTest`, `Mutation` | Only helpers have moved, or a patch follows its source. Each assertion remains. |
| Unlisted: `SiteScriptsTest` | Its monitors get 6 s instead of 3 s to start. It injects no fault there, and asserts the same. |
| Unlisted: `verify` | It compares a member's last generation instead of all. As strict: each start and rebuild opens a new one. |

## Changes after 8b283357

| Test | Change | Reason |
| --- | --- | --- |
| `GroupRecord`, for `RestoresAreExact` | A write's time may also be off by a former leader's undetectable clock error, for that long after its successor began to serve. | [A clock error outlasted its leader](simulation-findings.md#a-clock-error-that-outlasted-its-leader). Weaker in that interval only, which the manual now names. |
| `StockClientsTest`, scenario `stallBehindMoved` | It was expected to fail. It now requires that the pipeline's second write gets `NOTAPPLIED`, and is not applied. | [The hole is closed by an error](client-profiles.md#a-pipeline-that-is-redirected-twice). |

## A second reading of the changes from dea48514 on

The reader wrote none of them, except the last row's.

| Change | Verdict |
| --- | --- |
| dea48514 and 489c0a2c: `StockClientsTest`, `relayed-calls.js` | As strict. Each adds a scenario. Otherwise only helpers were extracted, with the same faults and assertions. |
| c7458c8e: `stallBehindMoved` | Stricter: an expected failure became a required result. It accepts an error instead of both writes, and its final read shows that the refused one was not applied. `delayRedirections` keeps its delays. |
| 7d0610c0: `GroupRecord` | Weaker, by the former leader's injected error, and not at all in a run without one. `checkCopyIsCurrent` takes the largest allowance of a run, so it can be wider outside the interval too. The manual names the error. |
| 4c455a9f: `Machines` | As strict. The format's write must still be acknowledged, now within 1 s. |
| c085e156: `ForcedRecoveryScenarios` | As strict. The former script is split into two halves, in the same order. |
| fd68d364: `ShutdownMarkTest` and one test of `VolumeTest` | Deleted with the shutdown mark, which was all that they tested |

## The removal of the probe for ioredis

| Test | Change | Reason |
| --- | --- | --- |
| `StockClientsTest`, scenarios `stallBehindRedirection`, `learnOwner` and `blockingPop` | They required that no call fails. They now require exactly one `NOTAPPLIED` after the slot's return, and the same order and counts. The first replaces `stallBehindAsk` and the expected failure `stallBehindMoved`. | [The probe is gone](client-profiles.md#sixth-decision-no-probe-before-a-redirection). Weaker about errors, by design. |
| The same, scenarios `interleaveRedirections` and `delayRedirectionsUntilReturn` | The first was expected to fail, and now must pass. The second has four commands, since three no longer show a fault. `delayRedirections` holds back its resend for 2 s instead of 1. | The same |

A second reader compared both rows with the diff. The first is weaker only about errors: each scenario requires exactly one, and still checks every value. `learnOwner` would also accept it in the first half, but not twice.
`transactionBehindRedirection` and `replicaReadBehindRedirection` keep their steps and results. The expected failure's fourth command hides that three commands are still reordered if [another call fails](client-profiles.md#the-failure-of-another-call), which now has a test of its own.

## The audit's wait for two spare voters

Since 20d48cdc, `hide_last_holder` and `swap_and_roll_back` wait for two spare voters before they pause two members, because a slow copy can cost a third its vote.
A second reader found both as strict: the wait only establishes the fault's precondition, and no check or timeout has changed.

## The audit's write beside paused members

In `swap_and_roll_back` and `hide_last_holder`, the write's first attempt goes to the leader, [so that no paused member becomes `ABSENT`](release-checks.md#the-audit).
A second reader found the group's wait required, and no assertion weakened. The two faults no longer reach an `ABSENT` member by accident; the simulator's `DONATE_VOTER_BESIDE_ABSENT_MEMBER` has that case.
That reader also found no harm in the events that `CoreDriver` defers, by reading.

## An outdated `group-changes`

Two independent scripts reject the fix. One needs a move to succeed while the source lacks the file, which is now refused. The other also requires a refusal before any contact, which is [impossible](bugs/outdated-group-changes-gives-two-owners.md).
`OutdatedGroupChangesTest` replaces both, and has that requirement as an expected failure.
A second reader found it narrower than the scripts: no rollback used volumes from after the addition, on which the group [did serve](bugs/outdated-group-changes-gives-two-owners.md).
Since such a volume now blocks a recovery without the file, the first test deletes `watermarks-added` to get a serving group without the file. Its assertions are unchanged.
A further reader found it as strict: the volumes equal those of a crash before the first saved watermark, and the final rollback never had that file.

## A kill of `changes` before its cursor is saved

The independent test of a renamed hash requires three repeated lines as its set-up, which [no longer occur](bugs/repeated-feed-lines-corrupt-renamed-key.md).
`CursorFileTest.killBeforeTheCursorIsSavedRepeatsAndLosesNoLine` replaces it. It kills the command when the output is provably ahead of the saved cursor, and requires every change exactly once and in order, which implies a correct mirror.

## The limit on resends in the simulator

A router now fails a call that was in flight at two servers that ended. The simulated gateways with the long timeout, at which no request may fail, run without that rule (`SimulatedGateway.mayRequestEndServer`), so their checks are unchanged. Those with a short timeout run with it.
A second reader found this weaker. No real gateway runs without the rule, and the short timeouts of at most 500 ms leave it little time and accept any failure. So no simulated check notices a [needless failure](bugs/follower-counts-as-second-leader.md).
As strict would be to keep the rule, and accept its error only if two members have led and ended during the call.

## A forgotten writer

Format 7 forgets no writer, so that case of `TimelineTest` now starts in format 6, with unchanged assertions, and a new one checks every mark exactly.
A second reader found the pair as strict as before. No test upgrades a timeline that has already forgotten a mark.

## Witnesses that vouched for an empty volume

An untrusted witness [no longer does](bugs/rolled-back-witness-loses-write.md), so these tests required a recovery that must now wait.

- `START_EMPTY_BESIDE_WITNESS_VOTER`, `START_TWO_EMPTY_BESIDE_ONE_WITNESS` and `READ_FROM_THREE_BESIDE_EMPTY_VOLUME` keep their steps and mutants with a trusted witness. `ScenarioTest` also runs them with the default.
- `DECLARE_EMPTY_MEMBER_LOST`, `ABANDON_UNCOMMITTED_HISTORY` and `RECOVER_BESIDE_BROKEN_WITNESS_LINK` declare each empty volume lost, and so do `ColdRestartTest` and `WitnessTest` with an untrusted witness. The audit's `restart_during_recovery` rolls one back without a declaration only if the witness is trusted.

## Logs of a replaced history without a leader

`ROLL_BACK_TO_REPLACED_HISTORY` required a member to set its log aside for a majority without a leader, which [lost data](bugs/abandoned-force-recover-discards-intact-volumes.md). It now requires the log to stay, and declares the member lost, as it did before. `RebuildGroupTest` declares it too. The simulated operator detaches such a volume when `status` would advise that, and an unserved history also from a majority, so `OperatorTest` now requires the intact volumes to stay in both cases.

## A suspension of all machines

It cannot be told from a [step of all wall clocks](bugs/clock-step-deletes-keys.md). `LEAD_WITH_WRONG_CLOCKS` therefore leaves one member running when it requires an accurate time, and `SUSPEND_ALL_MEMBERS` covers the rest. The earlier mutants of `ClockMutationTest` run without the steady clocks, which hide two of them. `laterTimesAreRestoredAfterTheClocksOfAnIdleGroupAreSetBack` needs the group to follow both steps, so it now makes them during a restart.

## `FLUSHALL` during moves

`GatewayLoad.flushDuringMoves` accepted `UNKNOWNOUTCOME` in every run. It now does so only in runs with a timeout, which is [stricter](bugs/flush-partly-applied-during-move.md).

## The order in which a simulated operator attends to several groups

A witness on a replaced history now rejoins only after the ballot, which needs every group. One seed in 13,000 waited for it before the operator had looked at the next group. `MoveRun` first attends to every group, and then requires the same convergence of each.

## The simulator's model of a limit

The model expected a script's limit to fail only that command of a `MULTI`, which was [the bug](bugs/limit-keeps-rest-of-transaction.md). It now requires the rollback of the whole transaction, and a mutant with the former behavior fails.

## Second reading of the flush check and the model of a limit

- `GatewayLoad.flushDuringMoves` is stricter. The half of the runs with a short timeout accept what they did before, and the others no longer accept `UNKNOWNOUTCOME`. No run has a leader of 0.3.0.
- The model of a limit is as strict: it allows one reply and one state, as before, and the new mutant has the former behavior. The two adapted mutants make the same faults.
  Only a script's limit is modeled; `LimitRollbackTest` has the others.

## The coverage of `SeedRangeTest`

On d8d8f23a, none of its 1,000 seeds reached `STORE_DISCARDED`, although 33 of the first 9,600 did. At that rate, 3% of all commits fail by chance.
The test still requires every fault and decision. It now runs up to 2,000 further seeds while one is missing, and those must pass too. It is weaker about how rare a decision may become.
## A changed DNS record

`DnsFaultsTest` allowed a superseded process 2 minutes to exit, so it passed with the native executable's [DNS cache of 30 s](bugs/native-caches-dns.md). It now allows 15 s. Its steps are unchanged.
## Readers that ask by time

`MessageLogRestartTest.readerStartsAtATimeBeforeTheRestart` was an expected failure, and is removed, because [no reader of this release asks by time](bugs/subscriber-misses-message-around-move.md).
A second reader found that justified: it asserted on a value that only readers of 0.3.0 use, and showed a needless close, not a loss. A recipient that restarts after it has acquired a slot can still close subscribers; the remaining expected failure has only the case without a move.

In `ChannelMutationTest`, "a new owner is read from now on" moved to `FollowedSlots` with the choice of the start, and "a limit keeps the message" follows a renamed factory method. A new mutant that omitted acquisitions only closed the subscribers, which is allowed, so "an acquisition is dated at the present" replaces it.
The second reader found them as strict: each keeps its fault and its invariant, and the replaced one was never in a release. No mutant covers the confirmation of a handoff, `areClaimed`.
On d8d8f23a, none of its 1,000 seeds reached `STORE_DISCARDED`, although 33 of the first 9,600 did. At that rate, 3% of all commits fail by chance. The new `CLOCK_STEP_ENDED` had 10 of those seeds.
The test still requires every fault and decision. It now runs up to 5,000 further seeds while one is missing, and those must pass too. It is weaker about how rare a decision may become.

`OpenSeedsTest`'s seed 56600436 came to pass without a fix of its cause. The expected failure now also has three seeds that show it on later code.

## Intact prefixes, and small jumps of a clock

- Two cases of `RecoverySourceTest.restoresTheStoreAndTheEntriesBeforeTheDamageInTheNewestSegment`, and one further test, required that nothing is restored before a gap. They now require exactly the prefix, and that the volume still reports the log's later end, on which `force-recover`'s refusal depends.
- `ProcessClocks` allows the checkers an error of 10 ms for a jump of the monotonic clock, instead of the election timeout.
- `ClusterRestoreTest` and `MovedSlotsRestoreTest` expect a restored epoch that is higher by two.

**Second reading:** as strict or stricter. The deleted test's input and its check of the record are in `restoresTheEntriesBeforeACorruptUnflushedOne`.

## Workers in an outage

`GatewayProcessTest.blockedWorkerGetsNoFatalErrorInAnOutage`, an expected failure, used an unnamed client without a namespace. The [fix](bugs/queue-workers-exit-after-outage.md) keeps the documented `NOTAPPLIED` for such a client.
`redisPyGetsATransientErrorOnlyForACallWithoutAnEffect` replaces it. It connects as the workers do, and also requires the plain error behind an applied write.

**Second reading:** stricter for redis-py at a namespace, which is all that the workers use, and silent on other clients. Its pipeline arrives in one piece, so it missed a repeated write, which `TransientErrorsTest` now covers.

`ConnectionDrainerTest` required that redis-py's last reply be withheld for 2 s, which [made the library repeat it](bugs/gateway-stop-cuts-pipeline.md). It now requires the reply after 500 ms, and still the open connection for 2 s. This has no second reader.
## The controller and the restart job

- `ControllerRulesTest.massFailurePausesReplacementsAndRestartsTheDelay` gives its machine without members a detached volume, as a replacement leaves it. One that has never had a volume now counts, which `ControllerRoundTest` checks. The assertions are unchanged.
- The mutant "a status precedes the death of a spare" removes both conditions for retiring a spare, because each alone now passes its scenario.
- The script that showed [two stops together](bugs/roll-skips-pending-restart.md) has its own imitation of the earlier hook. `RestartJobTest` replaces it, and runs the generated one.

**Second reading:** `RestartJobTest` is stricter about the hook, but no test runs a roll with it. The mutant is weaker: it no longer shows that the comparison of two inventories is needed.
The mass-failure test is as strict: its machine now has the state that its comment named, and the count must still be 3 of 20.

## A stopped archiver

The tests of `PointInTimeRestoreTest` that need a gap now also restart the leader, which otherwise keeps the log. Their assertions are unchanged.

**Second reading:** as strict. The former expected failure passes with its workload unchanged.

## Returning machines, and hung reads

- The controller's mutant "a replacement keeps its name" passed `RETURN_REPLACED_MACHINE_ERASED` once [former addresses](bugs/returning-machine-evicts-replacement.md) protected the replacement. It now runs in `RETURN_ERASED_MACHINE_AFTER_TWO_REPLACEMENTS`, with the same invariant. The earlier scenario is unchanged.
- `SilentMemberTest.leaderWithAHungDiskHandsOverUnderReads` was an expected failure whose reads never touched the store. It now blocks one, also while writes work, and allows 6 s instead of 30.
- For the same reason, the mutant of `departedReports` now runs in `RETURN_DURING_PARTITION_WITH_OUTDATED_ADDRESS`, where only the join position protects the replacement.
- `MembershipMovesOneStep` now allows a recovery to make a removable witness absent beside a bare majority of voters, which is [the new rule](witness-removal.md).
- The mutant `CLONES_SKIP_SUSPENDED_MEMBERS` patches the new form of the same condition.

A second reader judged these as strict as before, with two remarks. `leaderWithAHungDiskHandsOverUnderReads` now takes the blocked time from the simulated storage, so only `ReadWatchdogTest` covers its measurement.
`MembershipMovesOneStep` does not check the removal's other conditions, a committed K and proven voters, and no mutant removes them.

## The order of waiters

The check of `BLOCKING` required service within 400 ms and in order, even if one push took most of that on the seed's slow disks, or a leader handed over. See [the seeds](simulation-findings.md#open-seeds).
The 400 ms stay. The check starts once the group accepts a time to live. During it, disks take at most 20 ms. A round that fails while a leader changes must still serve every waiter, and is repeated, at most twice. A round without a change must pass.

`ReroutingAnnouncementTest.reelectedLeaderAnnouncesNothing` now starts from the preceding term: after a gap, another member may have led.

**Second reading:** as strict with stable leaders and fast disks. It no longer checks the order on slow disks, although only the 400 ms needed fast ones. In the check on two keys, a round that fails across a leader change need not serve its waiters, since only those of the first check are awaited.
The old input of `reelectedLeaderAnnouncesNothing` had no test left; `reelectedLeaderAnnouncesAfterAGapInTerms` now requires the announcement.

## Quorums of observers

- `SiteTest` expects six more steady messages in 10 s, which are the leaders' announcements. The width of its range is unchanged.
- `GossipTest.answersWatermarkAfterColdRestartOfEveryProcess` polls with a short timeout, since a fetch beside a serving leader has no quorum.
- `OutdatedGroupChangesTest.memberWithTheCurrentFileJoinsNoRecoveryWithoutObservers` requires the wait and then the refusal, instead of a minute without a leader. It and the other former expected failures here wait for the usual timeout.
- `SlotMapConfirmerTest.confirmsWhileTheSuccessorOfARemovedGroupHasNoLeader` also gives the leader's gossip its ownership, as a server does.

A second reader found `SiteTest`, `GossipTest` and `SlotMapConfirmerTest` as strict as before: three announcements a second for five replicas are six in 10 s, the poll asserts the same watermark, and the last has a further assertion.
The wait and the refusal in `OutdatedGroupChangesTest` are stricter than a minute without a leader, but its check for `PROVEN` omitted the member with the file, and now has it. Its recovery may take the usual timeout instead of 10 s, which no promise bounds.

## The flag of a stepped clock

The mutants of `ClockMutationTest` that use a scenario also omit that flag, as a peer of release 0.3.0 does. It would otherwise hide three of them.
## A malformed reply instead of an eviction

The server now [ends a stalled pipeline](bugs/gateway-pipeline-deadlock.md) with a malformed reply before it evicts the connection. The simulated client accepts that reply only from a process that has counted an eviction, and treats it like that close.

**Second reading:** as strict as the check of that close, which also counts any earlier eviction of the process. It does not check that every executed command was answered first; only `ResourceLimitsTest` does.

## The space of a stopped replica

`PromiseConflictsTest.moveIsRefusedIfAStoppedReplicaOfItsTargetLacksSpace` gets its first refusal from the leader instead of the command, and expects the leader's text in the second.
A leader first asks its members within 5 s of its election, and the test could stop the replica before that. A member that stops so early is still unknown.

A second reader found the test weaker than the old one: its own move makes the leader ask the replica, so it covers neither an early stop nor the periodic request.
No test shows the unknown member. A restart of the group without it cannot, since the group then waits for it. On real processes, also beside followers of 0.3.0, the periodic request made a leader refuse growth in time.

## Narrower allowances, and restored assertions

This section is by the change's author.

| Check | Change |
| --- | --- |
| `RestoresAreExact.checkCopyIsCurrent` | It subtracted the largest clock error of the whole run. It now stops at the first moment at which a leader of that group can have logged the point's time. |
| `SiteOperator` | Its two remedies for an intact volume need a recovery that waits for a declaration: of that member, or of one whose volume is really lost. |
| `SiteOperator`, **looser** | It returns a fenced machine if the group serves and every other machine has a process. In seed 173 of `CONTROLLER`, three fenced machines and a spare left none, and the controller waited as its manual says. That was 1 of 1,500 seeds. |
| `RefusedOpenTest` | It replaces the deleted assertion of `GroupStateTest`, and fails if the compactor starts before the validation. |
| `ServerProcessTest` | A new case has the duplicate witness that starts empty. The old assertion, that its predecessor displaces it, contradicts [the rule for replacements](../docs/protocol.md#replaced-volumes). It must join all groups instead. |
| Nine acceptance tests | They [assert documented durations](documented-durations.md). |
| The audit | After a timeout it restarts the cluster, reads every key, and runs each check that needs no restore. Without final values, it names the checks that it omits. The run still fails. |

`Operator.declareAwaitedVolumesLost` is unchanged: it still kills duplicates first, and takes a witness's own report.

**Second reading** of three rows, from the code:

- `SiteOperator`'s first change is stricter. The second is looser, and no test bounds how often `NO_FREE_MACHINE` occurs. It would hide a controller that wastes a machine, but no failed recovery, since the group must serve.
- The empty witness's test is right to drop the displacement. It is weaker in one respect: it does not require that one of the two processes exits.
- The audit is stricter, and an aborted run still fails. Its restart uses the current volumes, so after an abort within a fault that erases or swaps some, a reported loss needs a look at that fault.

## Routers' former expected failures

This section is by a second reader. They pass with their workloads unchanged, except:

- `RejoinClientTest.firstLargeCallDoesNotNeedTheSeed` and `findsAnIdleGroupAfterAllMembersHaveMoved` wait 30 s instead of 3 s. They still require success, but no longer a prompt one.
- `RoutingEngineTest.slowCallDoesNotFailTheCallOfAnotherSlot` has its fake server report the slow call. `SlowCommandsTest` covers a real leader.
- `SpaceShortageTest.popsWithTokensDoNotWriteTheQueueIntoTheReserve` counted the log's bytes. Its replacements show that a reply is dropped, but not that a group leaves its disk reserve, so they are weaker.
- `CommandCostTest` follows the limit of a token from 200,000 elements to a million, and still tests both sides of it. `FakeServer` only gained the new pushes and commands.
- `GatewayCommandsTest.transactionCallsALargeScript1000Times` also uses a namespace and a second script, which is stricter.

## The withheld reply of a stop

**Second reading** of `ConnectionDrainerTest`: it still requires an open connection through a first stall of 2 s, and is stricter about the reply's delay. It is weaker for a second stall, which now closes the connection after 500 ms.
