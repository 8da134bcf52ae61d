# Journal

One file for each design decision: the problem, the options with their numbers, and what failed. An entry describes the build of
its time; [the manual](../README.md#documentation) describes today's. [bugs/](bugs/) has one file for each bug: who found it, its cause, the fix and the test.

## Protocol and recovery

- [consensus-core](consensus-core.md): How the core is divided, so that a simulator and a server both run it
- [supersession-and-declarations](supersession-and-declarations.md): Two holes in the protocol: clones that were never superseded, and revived declarations
- [misplaced-volumes](misplaced-volumes.md): How swapped volumes lost writes in 0.1.0, and the donor rule
- [outside-evidence](outside-evidence.md): Empty volumes, waiting for observers, and proof that arrives after a recovery
- [observer-rounds](observer-rounds.md): Why the quorums of observers intersect, despite retired names and changes of the group list, and what they cannot prevent
- [zone-loss-during-restart](zone-loss-during-restart.md): Why a planned stop waits after a zone has failed, and an unsafe shortcut
- [suspended-seats](suspended-seats.md): A state between learner and absent, which survives both a restart and a failure of a third member
- [witness-removal](witness-removal.md): How three data voters go on without their witness
- [witness-availability](witness-availability.md): What a witness gains in a year of faults
- [witness-cost](witness-cost.md): What a witness costs in CPU time and latency
- [agreed-time](agreed-time.md): Expiry by the time of a majority
- [version-ranges](version-ranges.md): Versions that do not repeat across histories
- [formats-and-settings](formats-and-settings.md): Activating formats, and replicating settings

## Leader changes and restarts

- [handover](handover.md): The steps of a planned handover
- [site-handovers](site-handovers.md): Handovers with many clients on small machines
- [standby](standby.md): Naming the successor in advance
- [warm-standby](warm-standby.md): Warming it with mirrored requests, since removed
- [leader-warm-up](leader-warm-up.md): The synthetic warm-up, since replaced
- [forwarding](forwarding.md): Forwarding requests after a handover
- [leader-health](leader-health.md): Replacing slow and silent leaders
- [hot-groups](hot-groups.md): Needless leader changes under heavy writes
- [contended-machines](contended-machines.md): CPU steal as a signal, since replaced
- [leader-balancing](leader-balancing.md): Spreading leaders without a central service
- [needless-elections](needless-elections.md): Elections on a busy machine
- [restart-time](restart-time.md): From exec to voter with 7.5 GB
- [start-cost](start-cost.md): The CPU time of a start
- [native-restart](native-restart.md): A restart of the native executable, and what limits a roll on one disk

## Storage and catch-up

- [log-format](log-format.md): The log's write path and format
- [background-writes](background-writes.md): Background writes of a quiet group
- [space-reserve](space-reserve.md): A reserve of disk space
- [one-sync-per-batch](one-sync-per-batch.md): One sync per batch
- [async-log-writes](async-log-writes.md): Why the log keeps its own thread
- [flush-stalls](flush-stalls.md): Memtable flushes in the tail latency
- [volume-access](volume-access.md): Modes, locks and error codes of a volume
- [growth-with-age](growth-with-age.md): Files and descriptors that grow with age
- [image-transfer](image-transfer.md): Moving a snapshot between volumes
- [catch-up](catch-up.md): Catching up from 20 GB behind
- [small-disks](small-disks.md): A snapshot that does not fit beside the old store
- [follower-lag](follower-lag.md): Bounding a follower's lag

## Records and requests

- [record-execution](record-execution.md): Command order, row layout, expiry and cursors
- [record-format](record-format.md): Group format 4
- [collections](collections.md): Value types, rank trees, list positions, the write hook and group format 6
- [long-names](long-names.md): Members and field names of up to 8 MiB, and their exact order
- [rdb-import](rdb-import.md): `DUMP`, `RESTORE` and the import of Valkey's snapshots
- [scripts](scripts.md): An interpreter of our own, its limits, and the script cache
- [pubsub](pubsub.md): Messages as annotations of the log, and subscriptions that survive leaders and moves
- [local-indexes](local-indexes.md): Index rows ordered by value, one catalog for all groups, and the pace of a build
- [partitioned-indexes](partitioned-indexes.md): Who writes a row ahead of its record, and why its removal cannot race with a write
- [streams-and-blocking](streams-and-blocking.md): Streams in one rank tree, blocking by repeated attempts, and the speed of collections
- [record-cache](record-cache.md): The row cache, and prefetching
- [exactly-once-tokens](exactly-once-tokens.md): The token table of `RJ.ONCE`
- [large-values](large-values.md): Chunks, and small requests beside large ones
- [range-tombstones](range-tombstones.md): Ranges behind deleted rows
- [parallel-scans](parallel-scans.md): The scans of YCSB's workload E
- [request-costs](request-costs.md): What a request of the order workload costs
- [request-path](request-path.md): The request path as a state machine
- [pipeline-holes](pipeline-holes.md): Writes that overtook a refused one
- [fairness](fairness.md): Small requests beside heavy traffic
- [overload](overload.md): Refusing in overload
- [client-memory](client-memory.md): The memory budget for clients
- [gateway-ordering](gateway-ordering.md): Keeping a connection's order through a gateway, and what that costs
- [memory-setting](memory-setting.md): One memory setting

## Growth, feed and restore

- [slot-moves](slot-moves.md): Moving slots between groups
- [slot-ballots](slot-ballots.md): One ballot instead of claims and disputes
- [growth](growth.md): Adding groups, slot maps and rebalancing
- [change-feed](change-feed.md): The change feed
- [latest-restore-point](latest-restore-point.md): What a restore takes by default, and backups in the simulator
- [point-in-time-restore](point-in-time-restore.md): The archive, restores, export and import

## Clients and networking

- [java-client](java-client.md): Routing, retries and cost of the Java client
- [router-memory](router-memory.md): Replies stay encoded in gateways and the relay, and are reserved while they arrive
- [router-protocol](router-protocol.md): Order, `WATCH` and coverage for a gateway; pushed watermarks; one connection per group
- [stock-clients](stock-clients.md): Stock clients in failures and handovers
- [client-connections](client-connections.md): The server's side of client connections
- [client-profiles](client-profiles.md): When a direct client may write again after a refusal
- [library-faults](library-faults.md): Wrong answers with stock libraries that no server can prevent, and the remedies tried
- [connection-storms](connection-storms.md): TLS reconnections, dead clients, stops and overloads with thousands of connections
- [peer-connections](peer-connections.md): Connections between processes that share names
- [congested-disks](congested-disks.md): Batches for one follower, paced writes and the inode's write on a shared disk
- [steady-costs](steady-costs.md): The heap of a hot group, the code's layout, earlier pacing, and what limits an average group
- [fewer-messages](fewer-messages.md): Read quorums, thrifty replication and paced read rounds
- [hedging](hedging.md): Hedging and read rounds on a slow network
- [gossip](gossip.md): Gossip between groups

## Operation

- [administration](administration.md): Configuration and the administration commands
- [controller](controller.md): Repairing dead machines without an operator
- [process-life-cycle](process-life-cycle.md): Starting and stopping a process
- [start-conditions](start-conditions.md): Waiting for DNS and files at a start
- [diagnosis](diagnosis.md): Finding the cause of a slow group
- [security-changes](security-changes.md): Rotating secrets, enabling TLS, and generated manifests
- [native-executable](native-executable.md): Compiling the servers ahead of time
- [native-speed](native-speed.md): Huge pages, copies, checksums and threads of the native executable
- [launcher](launcher.md): Building while replicas run
- [jvm-options](jvm-options.md): JVM options and the AOT cache

## Measurements

- [load-generator](load-generator.md): What the load generator measures
- [baseline](baseline.md): The first working commit, and the builds up to 0.1.0
- [first-release](first-release.md): The complete measurements of 0.1.0
- [average-group](average-group.md): The cost of a group at 150 writes/s and 625 reads/s
- [hot-group](hot-group.md): The top throughput of one group
- [full-size-group](full-size-group.md): One group with 7.5 GB of orders
- [command-families](command-families.md): The commands that were furthest from their floor
- [core-thread](core-thread.md): What runs on the core's thread
- [tail-latency](tail-latency.md): Tail latency, request by request
- [slice](slice.md): Rolling restarts beside etcd and MongoDB
- [roll-tail](roll-tail.md): The slowest writes of a rolling restart
- [saturated-machine](saturated-machine.md): Many groups on a saturated machine
- [dense-site](dense-site.md): A whole site on one machine
- [native-site](native-site.md): The slice and 2,000 replicas on native executables
- [where-the-time-goes](where-the-time-goes.md): 2,000 replicas beside their hardware's limit, and under more load
- [full-size-run](full-size-run.md): 2,000 replicas on separate machines
- [rebuilding-a-group](rebuilding-a-group.md): A group without any log, member names, and machines that return
- [process-faults](process-faults.md): Faults that consensus does not show, TLS files and alerts
- [older-peers](older-peers.md): Deleting the code for releases before 0.2.0

## Verification

- [simulator](simulator.md): The simulator and its fault mix
- [changed-fault-tests](changed-fault-tests.md): A second reader's verdict on each changed fault test
- [test-time](test-time.md): Shorter searches for mutants, and a quick tier without the order of the modules
- [simulation-findings](simulation-findings.md): What it found in the protocol
- [simulated-request-path](simulated-request-path.md): What it found in the request path
- [simulated-moves](simulated-moves.md): What it found in slot moves
- [site-simulation](site-simulation.md): Gossip among up to 4,000 groups
- [fake-scheduler](fake-scheduler.md): Faults on real processes, within the fault bound
- [real-process-faults](real-process-faults.md): Disk and link faults, and power loss
- [power-loss-test](power-loss-test.md): A disk that drops and tears unflushed writes
- [documented-durations](documented-durations.md): Which tests assert the manual's durations
- [hour-of-churn](hour-of-churn.md): An hour of scheduler faults
- [history-checker](history-checker.md): Checking every operation of a large history
- [independent-check](independent-check.md): The audit, and what it found
- [promise-conflicts](promise-conflicts.md): Statements of the manual that contradicted each other
- [release-checks](release-checks.md): Upgrades, earlier data, applications and the scripts of earlier bugs, on the last build
- [cost-of-bug-fixes](cost-of-bug-fixes.md): The fixes after 0.3.0, timed against that release

## Figures of earlier builds

- [figures-one-machine](figures-one-machine.md): Restarts, throughput, catch-up and costs, beside etcd and SOFAJRaft
- [figures-many-machines](figures-many-machines.md): The slice beside etcd and MongoDB, and 400 groups
