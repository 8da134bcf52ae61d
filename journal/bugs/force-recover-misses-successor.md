# `force-recover` did not wait for a stopped successor, or for a donor that was starting

**Found by** independent tests of the recovery fixes, from reading. Both were reproduced against the scripted cluster of the `admin` tests.

**How it showed.** Every running log predated a `replace-member`, and the operator's address file did not list the successor, as with a template. The command discarded the stopped successor's log, and `status` advised that.
It also went on while a member of another group, to which the best volume was attached, had not opened or verified it. Conversely, with a template it waited for a retired name, which `status` advised starting.

**Cause.** The command looked only at its own group, under the names of the layout, of its own address file and of the best log.

**Fix.** It also awaits the names in the replicas' address files, and those that other groups know from gossip. `status` asks for them if a group has no leader, and so finds running successors too.
The command waits for each member of another group that has not shown its volume, whether it runs or not. An initial name without a seat is ignored unless it answers or a file lists it.

The first fix did not await a member that was stopped from the start, to spare the operator from naming every dead member. But the scheduler may have attached the best volume to it, and no answer rules that out.
Exempting groups of which no member answers was rejected too: after a power cut, those have only not started yet.

**What remains.** Nothing knows a stopped successor in a single group whose address files have [lost its name](retired-names-recover-old-membership.md).

**Cost.** The operator starts every stopped member of the cluster, or names it with `--lost-member`. Each round of the command asks every process of the cluster for its status. For a group without a leader, `status` sends up to 15 more requests.

**Other leads of those tests.** Without `--group`, `--lost-member` selected no group that was waiting for that member; it now does if too few volumes match.
It does not force a group that `declare-lost` would recover, and a witness keeps its log for a forced history that never committed: earlier fixes had closed both.

**Tests.** `ForcedRecoveryTest` in `admin`.
