# `force-recover` did not wait for a stopped successor, or for a donor that was starting

**Found by** independent tests of the recovery fixes, from reading. Both were reproduced against the scripted cluster of the `admin` tests.

**How it showed.** Every running log predated a `replace-member`, and the operator's address file did not list the successor, as with a template. The command discarded the stopped successor's log, and `status` advised that.
It also went on while a member of another group, to which the best volume was attached, had not opened or verified it. Conversely, with a template it waited for a retired name, which `status` advised starting.

**Cause.** The command looked only at its own group, under the names of the layout, of its own address file and of the best log.

**Fix.** It also awaits the names in the replicas' address files, and those that other groups know from gossip. `status` asks for them if a group has no leader, and so finds running successors too.
The command waits for a member of another group that runs but has not shown its volume, and remembers it while it restarts. An initial name without a seat is ignored unless it answers or a file lists it.

**What remains.** A member of another group that is stopped from the start is not awaited: its volume is [attached to no process](detached-intact-volume.md), and stays unchanged.
Waiting would make the operator name every dead member of the cluster. In a single group with a template, nothing knows a stopped successor.

**Cost.** Each round of the command asks every process of the cluster for its status. For a group without a leader, `status` sends up to 15 more requests.

**Other leads of those tests.** Without `--group`, `--lost-member` selected no group that was waiting for that member; it now does if too few volumes match.
It does not force a group that `declare-lost` would recover, and a witness keeps its log for a forced history that never committed: earlier fixes had closed both.

**Tests.** `ForcedRecoveryTest` in `admin`. Its `waitsForADonorThatIsStoppedFromTheStart` is expected to fail.
