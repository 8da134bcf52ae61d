# Statements of the manual that contradicted each other

A review of build ad7e6fde listed the places where one page promised more than another. Each was treated as a bug in the product.

## The product now keeps the stronger statement

| Promise | Exception that is gone |
| --- | --- |
| Three intact disks suffice | A [damaged witness](bugs/rolled-back-witness.md) counted against the bound |
| A refused write stops those behind it | They [ran after a pause](bugs/pipeline-hole.md), or after a slot had returned |
| Versions rise after `force-recover` | They [fell](bugs/version-after-lost-claim.md) if the lost entries had a move or a claim |
| A slot has one owner | A [partial claim](bugs/delayed-move-after-claim.md) of a move's slots was not shown to be safe |
| A token lasts 10 minutes, and a Java call applies once | A `token_window` could be [shorter than the call's timeout](bugs/short-token-window-doubles-writes.md), or [than an earlier leader's](bugs/token-window-before-finalize.md) |
| A retry gets the first reply | It got [another one at a size limit](bugs/once-retry-differs-at-limits.md). A transaction that cannot hold the reply now gets `UNKNOWNOUTCOME`. |

## No system can keep the stronger statement

| Statement | Why not |
| --- | --- |
| No zombie serves, and every rollback is caught | [Copies behind a partition](bugs/copies-of-a-group-serve.md) equal a restarted group. For the same reason, a recovery cannot tell a recent copy from a voter's own volume. |
| An intact disk counts wherever it is | [Nothing can read one](bugs/detached-intact-volume.md) that is attached to no process. |
| A planned handover gives every write its reply | If the successor crashes or is cut off after a write was forwarded, the former leader cannot know the outcome. That is the unplanned loss of a leader, for which the manual allows `UNKNOWNOUTCOME`. |
| A stop ends within 15 s, and every applied write gets its reply | The reply can be behind more output than its client reads in 15 s, and the kernel does not keep it after the exit. The product [gave up the 15 s](bugs/sigterm-drops-replies-of-applied-writes.md): a stop waits while such a client reads, and for pauses of up to 60 s. After a longer pause the reply is lost, so `RoutingTest.clientThatStallsDuringADrainGetsTheReplyOfItsWrite` is expected to fail. |
| A replica rejoins on any volume | On another member's volume it would have to overwrite what may be the last copy of a write. It refuses, and offers that volume to its group. |
| A cluster starts at any addresses | Processes that know no address of each other cannot meet. A current address file or DNS suffices. |
| Only expiry depends on wall clocks | Certificates expire too. Ignoring their validity would admit an expired one. Such a member counts as down, which the guarantees cover. |
| The probe requires a spare voter | A group of three has none after any stop, so no member could ever be stopped. The probe and the command share `StopSafety`. |
| Any second can be restored | Entries that no archiver copied before the log dropped them exist nowhere. Keeping them without a limit would let a stopped archiver fill every disk. A leader [keeps them within a bound](bugs/stopped-archiver-leaves-gap.md), and a time beyond it is refused. |
| The guarantees hold during an upgrade from 0.1.0 | A process of a released build cannot be changed. |

A [second reading](changed-fault-tests.md#arguments) found that the rows on handovers, volumes and restores are partly choices, and that a stalled pipeline of redis-py can still pass a refusal.

A leader slowed commits for a learner that copied the log, which broke the limit on write latency. It [no longer does](catch-up.md#commits-do-not-wait-for-a-learner).

## Tests of the stronger statements

Each of these was still broken on real processes in groups of three. The tests are expected to fail, and are in `PromiseConflictsTest` unless a class is named. No fix was built.

| Statement | Observed | Test |
| --- | --- | --- |
| Only expiry depends on wall clocks | With TLS, a member whose clock was an hour before its certificate's validity waited to start. | `memberRejoinsWithAClockBeforeTheValidityOfItsCertificate` |
| The probe requires a spare voter | It answered "safe to stop", as the command does. | `probeRequiresASpareVoterInAGroupOfThree` |
| A cluster starts at any addresses | At new ports, no member was proven within 6 s. The group recovered once the address file listed them. | `groupRecoversAtAddressesThatTheAddressFileLacks` |
| A stop ends within 15 s | A leader still ran 15 s after SIGTERM, while a client had not read a transaction's reply of 8 MiB. | `stopEndsWithin15SecondsWhileAClientHasUnreadReplies` |
| The guarantees hold during an upgrade from 0.1.0 | A leader of 0.1.0 with a clock an hour ahead answered nil for a key with 30 minutes to live, beside two upgraded members with correct clocks. Its handling of swapped volumes and its lock on NFS were not tested. | `EarlierBuildTest.wrongClockOfAnEarlierLeaderExpiresNoKeyDuringAnUpgrade` |

## Attempts

Both prototypes ran only in process, and were removed. They show that these designs fail, not that every design does.

**A token on forwarded writes.** The former leader wrapped each single write in `RJ.ONCE`. If the link closed and the same successor led a later term, it sent the unanswered requests again.
An `INCR` whose reply was lost then got it, and counted once. But the pipeline `GET a`, `INCR a` got 1 and 1 instead of nil and 1: the resent read saw the later write.
A complete design would have to fail such reads, open a link to any later leader, and give `MULTI` a token. That was not built, and still needs a leader before the client's timeout.
`ForwardingTest.writeWhoseReplyWasLostGetsItFromTheLeaderOfALaterTerm` passed with the prototype, and is expected to fail.

**A second data directory on another member's volume.** The process left the owner's files alone, and rejoined in a subdirectory. That lost an acknowledged write with four of five disks intact:
two members on exchanged volumes and a third acknowledged it, all crashed, the two got their own volumes back, and the third was rolled back. The group served the older value, because the write was only in the subdirectories.
Without the exchange it kept the write. A complete design would have to offer every directory of every volume to each recovery. That was not built, and still breaks the promise that such a volume stays byte-identical.
`ServerProcessTest.rejoinsOnAnotherMembersVolumeWhileItsGroupHasALeader` passed with the prototype, and is expected to fail.
A process could instead set the volume's data aside once its owner votes on another volume. That keeps every copy, but also changes a refused volume, and two members on each other's volumes would still wait for each other. It was not built.
