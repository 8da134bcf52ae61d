# Disk and link faults on real processes

The simulator leaves out the threads, the transport and RocksDB. The faults that operators of other
systems report (full, hanging and corrupt disks, twins, recycled addresses) mostly land in that code. The
in-process restart after corruption found at run time had never run.

## How to inject them without a switch in the server

| Fault | Options | Choice |
| --- | --- | --- |
| Hanging disk | `fsfreeze` on a loop device; FUSE; a preloaded library | The library. It needs no root, can also fail a sync, and targets one pid. A process on a frozen file system cannot be killed, so an aborted test would leave it behind. Only the library was built. |
| Full disk | The same library returning ENOSPC; a tmpfs | The tmpfs, although it needs root: RocksDB, the JDK and `mkdir` then all get the kernel's own errors. |
| Corruption | A random offset; the offset of a known value | A known value. Most of a segment is zero fill, so a random flip often proves nothing. |
| Interrupted `force-recover` | Kill after a delay; make it wait | One member is down and `witness_delay` is 10 minutes, so the recovery stops at a known step. |

## What was found

- **A half-closed client lost its replies.** No assertion found this: the logs of starved clusters had
  `epoll_ctl failed: No such file or directory`. The first guess was a race in moving a connection between
  event loops, since the stack trace went through that. The cause is in Netty 4.2.21: it removes a socket
  that waits for no event from the epoll set, but later uses `EPOLL_CTL_MOD` on it. After a half-close, the
  first write that blocks therefore closes the connection. Not calling `setAutoRead` would only have hidden
  the log line. `PersistentEpollHandler` keeps the socket in the set, and `ResourceLimitsTest` has the case.
- **`status` was unclear about full disks** (found by reading, and by hand). A leader without a working
  quorum was "serving", and a member with a running core was only slow, or waiting for admission. It now
  names the full disks.
- The tests found no lost write, wrong answer or failed repair.

## Wrong guesses in the tests

- `verify` was expected to exit with 1 when a follower's scan hits a bad block. The follower rebuilt itself
  in 0.7 s, and the command reported identical replicas. The test now asserts the detection and the repair.
- A twin that lost its seat counted as a crash, because the fixture expects only the older process to exit.
  After a partition, either may lose.
- With four clusters on eight cores that other work had saturated (load average over 100), the default
  300 ms election timeout gave 25 terms in a minute, and moving the leader to a given member did not finish.
  Tests that need a particular leader use 1 s. `SyncFaultsTest` keeps the defaults.
- `ForceRecoverTest` assumed that the leader's log holds every acknowledged write, and once reported a lost one. That leader's log ended at 106
  and a follower's at 108: three followers can commit before the leader's own sync. The test had wiped three volumes and then killed that
  follower, so the forced recovery started from 106. It now keeps the two best logs, with the same assertions. The command had not said
  that it went on without a member's log; its report now names such members.
- The scheduler assumed that a closed proxy's port is free. A child that another thread is starting holds every descriptor of the JVM for a
  moment, so `SchedulerFaultsTest` once failed with "Address already in use". The proxy now waits for its port, as a replica does.

## The upgrade test's second build

No release exists. A copy of the same build checks only the procedure, and a build of `HEAD~1` would not
notice a change once it is one commit old. CI therefore builds a pinned commit, which has to be moved on
purpose.

## Left open

Nothing scrubs idle data. Damage in a follower's data file stays until a compaction, a snapshot, a read or
`verify` reaches it; the runbook says to schedule `verify`. Damage in a flushed log segment is found only
when a peer needs that segment.

## Can these tests fail?

One throwaway build had six mechanisms removed at once.

| Removed | Result |
| --- | --- |
| Counting acknowledgements by generation | `EarlierGenerationTest`'s promotion case fails. Its zombie case passes: a zombie's delayed messages cover only entries that have committed anyway. The simulator has the stronger test. |
| The sync before an acknowledgement | `SyncFaultsTest.writeIsNotAcknowledgedWhileThreeDisksHang` fails |
| The handover from a stalled volume | `SyncFaultsTest`'s hanging leader fails |
| The delay between displacements | `DuplicateProcessTest`'s restarted twins fail |
| The check that the directory is attached | Both rename cases of `VolumeInUseTest` fail |
| The verification of a snapshot | `CorruptionTest`'s snapshot cases passed on a starved machine. With only this removed, both learners installed the damaged snapshot, which the test rejects. Presumably a compaction had found the damage first. |

## Power loss on separate machines

**Measured only on 0.1.0.**
This test ran on AMD EPYC VMs with a 2 ms round trip, with the `orders` workload of `bench --config`.
Four groups had one member on each of five machines, and the witness on a sixth, at 2,000
writes/s and 1,000 reads/s for 260 s. Power loss, which drops unsynced writes, hit all five machines six times,
one of them seven times and the witness's seven times. The 787,016 operations had no violation, and `verify` found
identical replicas. The longest write stall was 5.3 s, and 137 requests were refused as overload. These machines
keep `O_DIRECT` writes, so this tests the syncs of the identity and the store; only the simulator tests the log's.
