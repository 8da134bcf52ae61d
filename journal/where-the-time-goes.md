# Where the time goes

## Questions that need many machines

The [earlier run at full size](native-site.md#the-full-site) missed its latency targets, and could not say whose fault that was. One machine has no network, and cannot hold the load.

1. What share of the median and of the slowest 1% of 60,000 writes/s belongs to the VMs, the generators and RejoinDB?
2. How long does a faulty roll of 2,008 processes take without a schedule, and which restarts are last?
3. What breaks first under more load, one hot group, and large values?
4. Does a volume that was copied without a sync survive a real power loss, now that a start syncs it?
5. Does a limit for each class keep the Java client's writes alive at a group that is offered twice its top rate? That needs only one group, on machines of its own.

## The table

Commit 6c1150a0, native executables, default settings: 400 groups of five and 8 witnesses, on 186 AMD EPYC VMs with 4 vCPUs (744 in all), whose traffic crosses tunnels in user space.
38 more VMs sent 60,000 writes/s and 250,000 reads/s of `orders`, 16% of it through nine gateways. The data was **scaled down** to 64 MiB per group and the orders. Each column is one run.
`benchmarks/site/time_report.py` prints these figures from the recordings of `site monitor`, except the first two rows and the profile.

- In the *faulty roll*, a round begins every 30 s. A tenth of the processes are killed, 2% return empty or rolled back, and 2% leave a zombie.
- The *unscheduled roll* stops each member as soon as its predecessor is ready, with three times the damage and 5% zombies. Its first 35 s were recorded.
- The *bare group* is the limit for a request: a Python process on the same machines, at the same time, that forwards 1 KiB to five members, and replies once three have synced one block.

| | Start and `init` | Steady | Faulty roll | Unscheduled roll |
| --- | --- | --- | --- | --- |
| **Duration, s** | 7.8; `init` returned after 15 | 30 | 154, by its schedule | 37 |
| **Its limit, s** (counted below) | 0.7 | | 2 | 2 |
| **Requests, p50; p99, ms** | | | | |
| Write | | 15; 62 | 20; 90 | 35; 640 |
| Its limit: a bare write beside that load | | 8.7; 34 | 12; 50 | 16; 96 |
| The same on idle machines | 6.6; 28 | | | |
| Read | | 13; 57 | 18; 86 | |
| A bare read | | 7.5; 31 | 9.8; 49 | 14; 92 |
| Write p99 of the median; 90%; worst group | | 46; 70; 166 | 77; 110; 212 | 540; 808; infinite |
| The same by generator | | 60; 72; 94 | 80; 124; 164 | 325; 577; 1,936 |
| Failed requests; violations | | 0; 0 | 0; 0 | 116 writes, reads unknown; 0 |
| **The mean write, ms; a bare one** | | | | |
| Outside the leader: generator, gateway and network | | 7.6; 5.6 | 10; 7.5 | 34; 12 |
| In the leader, by its own metric | | 11; 4.8 | 14; 6.5 | 32; 9.2 |
| Of that, a sync | | 2.0; 1.3 | 2.3; 1.9 | 2.8; 2.8 |
| **Phases, s: half; 90%; the last machine** | | | | |
| Round 1 | | | 18; 24; 27 | 1.2; 4.3; 12 |
| Round 2 | | | 49; 54; 58 | 3.2; 7.7; 15 |
| Round 3 | | | 79; 84; 87 | 5.6; 11; 30 |
| Round 4 | | | 109; 114; 115 | 7.7; 13; 31 |
| Round 5 | | | 139; 144; 146 | 9.8; 15; 33 |
| Witnesses | | | 154; 154; 154 | 30; 37; 37 |
| All processes are proven | 7.6; 7.6; 7.8 | | 138; 144; 154 | 11; 18; 37 |
| **One restart, ms: half; 90%; the last** | | | | |
| Signal to a new leader, if it led | | | 23; 55; 670 | 53; 167; 1,341 |
| Signal to the next exec, with any copying by the script | | | 78; 587; 3,602 | 214; 885; 8,036 |
| Exec to listening | 206; 317; 628 | | 81; 135; 358 | 105; 204; 863 |
| Then to an open volume | 175; 257; 995 | | 147; 267; 1,001 | 212; 494; 3,842 |
| Then to admitted | 6,941; 7,236; 7,588 | | 49; 102; 8,661 | 107; 426; 19,686 |
| Then to a proven voter | 0; 0; 29 | | 11; 26; 682 | 19; 71; 2,774 |
| Signal to a proven voter | | | 431; 937; 10,143 | 867; 2,328; 24,708 |
| Then until the script signals the next member | | | 29,571; 29,780; 30,272 | 577; 1,017; 3,353 |
| **The servers' vCPUs up to the 90%, %** | | | | |
| Computing: RejoinDB in user space | 4 | 16 | 17 | 20 |
| RejoinDB in the kernel | 4 | 12 | 12 | 13 |
| Of that: scheduler and wake-ups; sockets; files (`perf` on six servers) | | 7; 2; 1.5 | | |
| Sending and disk outside RejoinDB: tunnel, loop device, interrupts; 2 are the monitor's | 11 | 39 | 37 | 36 |
| Waiting for the disk: idle with I/O outstanding | 1 | 8 | 8 | 5 |
| Waiting for the host: steal | 3 | 4 | 6 | 9 |
| Waiting for messages: idle | 78 | 20 | 19 | 17 |
| Steal of the median; 90%; worst server | 1; 7; 44 | 2; 8; 46 | 5; 12; 52 | 6; 20; 59 |
| **Threads on a CPU; waiting in a run queue** | | | | |
| The leaders' core threads | 6; 7 | 71; 134 | 70; 144 | 58; 180 |
| The followers' and witnesses' | 22; 31 | 51; 170 | 54; 171 | 62; 258 |
| Log writers | 1; 2 | 37; 162 | 35; 168 | 23; 143 |
| All others | 26; 86 | 46; 110 | 52; 136 | 92; 390 |
| **Why the last writes were last: % of the slowest 1% (the same 2.5 s earlier)** | | | | |
| A fault: an election in its group | | 0 (0) | 2 (0) | 35 (30) |
| A slower machine: a bare probe was as late on the generator's | | 7 (1) | 20 (4) | 0 (0) |
| On the leader's | | 9 (3) | 19 (3) | 0 (0) |
| Waiting for others: on the machines or disks of a quorum | | 0 (0) | 0 (0) | 0 (0) |
| The generator or its gateway was slow for all groups | | 22 (1) | 19 (4) | 58 (29) |
| Over 10% steal on the leader's machine | | 38 (44) | 25 (36) | 7 (23) |
| A leader's first 5 s | | 0 (0) | 2 (2) | 0 (13) |
| None of those | | 23 (50) | 12 (50) | 0 (5) |
| **Why the last restarts were last: % of the slowest tenth (of all); median ms** | All waited for `init` | | | |
| More work: an empty or rolled-back volume | | | 20 (2); 4,044 | 55 (6); 4,821 |
| The script cloned a zombie's volume | | | 20 (2); 2,533 | 32 (5); 2,895 |
| A leader, which hands over and drains first | | | 48 (22); 821 | 2 (32); 1,038 |
| A witness, with 50 groups | | | 3 (0.4); 1,200 | 0 (0.4); 1,466 |
| A slower machine: a follower with over 20% steal | | | 5 (4); 631 | 8 (7); 1,255 |
| Another follower | | | 3 (69); 368 | 2 (50); 576 |

**How the limits were counted.** A start took at most 0.25 CPU seconds, so 2,008 need 0.7 s of 744 vCPUs, and about 2 s of the 210 that the load leaves idle. A group's six restarts
need only three bare writes each, in series. An empty volume needs 100 MB, which is 2 s at the 55 MB/s of [the slowest path](catch-up.md#what-was-wrong) measured between such VMs.
The CPU time is RejoinDB's own, so the hardware alone could do with less.

**How a slow write was attributed.** Every machine sends two datagrams to random servers every 25 ms, and the earlier reply counts. A write gets the first cause that matches; the probes match
if they were outstanding for half of its duration together. The figure in parentheses applies the same rules to the same machines 2.5 s earlier. The row for steal matches as often there:
it names machines that are always slow, and no moment.

### What it says

- **A write takes 1.7 to 1.8 times a bare one on the same loaded machines,** in the median and at the p99, with and without the roll. Against idle machines it is 2.2 to 3.2 times.
- **The target of 50 ms for the worst group leaves no room on these VMs:** beside the roll, the bare p99 over all groups is already 50 ms.
- **RejoinDB's excess is in the leader, and comes with the load.** At a tenth of the load, a write took 7.7; 21 ms against a bare 6.3; 22, and 5.2 ms in the leader. At the full load,
  its threads wait 2.8 s in a run queue for each second that they run, against 0.4 s. Syncs and quorums explain little: a read, which syncs nothing, spends 8.6 ms in the leader.
- **The tail belongs mostly to slow machines and generators.** Leaders on machines with under 2% steal had a steady write p99 of 43 ms, and those with over 10% one of 104.
  The latter led 5% of the writes. Elections and new leaders are 4% of the roll's tail, in 499 leader changes, so a cheaper handover would not show here.
- **The roll's duration is its schedule.** Without one, 90% of the machines are done after 18 s, and the other 19 s are the tail of a few copies.
  The slowest took 18 s for 103 MB. Whether the path or the copy's pacer held it back was not recorded.
- **The unscheduled roll's slow writes are those of three generators** of 36, which had 79% of them. The two that were examined lost 30 to 50% to steal while their JVMs were compiling.
  All 116 failed writes were refusals by one of them, to one group.

## Pushed to its limits

The same cluster, one run of 12 to 15 s each. No run had a violation; with those above, 200 million operations were checked. Rates are those of the 37 generators whose files survived.

| Load | Answered writes/s; reads/s | Write p50; p99, ms | Bare write | Failed | What gave way |
| --- | --- | --- | --- | --- | --- |
| A tenth | 5,800; 24,000 | 7.7; 21 | 6.3; 22 | 0 | |
| 1.5 times | 87,000; 362,000 | 34; 146 | 16; 66 | 0 | |
| 2.5 times | 145,000; 602,000 | 91; 385 | 42; 155 | 0.3% | The generators' machines: a bare round trip from them took 43 ms, and from a server 7. The servers' processes used 272 cores, against 209. |
| Values of 1 MiB | 1,150; 1,160 | 56; 177, and 1,188 in the worst group | | 0 | Nothing. Each server received about 30 MB/s. |
| One group at 20 times its share, alone | 2,900; 12,100 | 24; 174 | | 0 | |
| The same within the full load | 2,200; 10,400 in that group | Infinite p99 there, and 72 in the next two groups | | 26,330, all in that group | The leader, which shares its 4 vCPUs with ten replicas |
| One group at 50 times | 3,500; 21,700 | | | A third, refused at once | The leader's CPUs |
| One group at 130 times | 990; 29,900 | | | Two thirds, a third of them by timeout | **The Java client.** The leader answered 3,200 writes/s, but hardly one of the Java clients' within their 10 s. |

### A power loss after unsynced copies

All servers lost their power right after the unscheduled roll, under load. The script had copied 66 rollbacks and 91 clones without a sync, 22 to 38 s earlier.
As a control, each server wrote a file of 4 MB without a sync during that roll, and **all 186 of those were empty afterwards.**

No volume was corrupt, and no command was needed. Every group had a leader 2.5 s after the last start, and had written after 5 s; 46 had a second one within 13 s.
All 819,200 bulk values and the orders of 37 of the 38 generators were read back without a violation. The other generator did not finish (see below).

## The Java client

**It does not make its own starvation worse.** With 42% steal, a generator opened 9 connections a second, against 8 on the best machines. In the unscheduled roll, the two starved ones
opened 170 to 340, and a healthy one 170 to 270. Its thread used no more CPU time either. Only its refusals were wrong: they blamed the leader, while the backlog was in the generator's own
tunnel or run queue. The client cannot tell those apart, so the message now names all three.

**It does make an overload worse after a leader change.** It refuses nothing in a leader's first 3 s. It then takes the lowest latency with that leader for the network's,
although that includes everybody's backlog, and admits twice as much. Reads and writes share that limit, and writes are answered more slowly, so they wait beyond their timeout.
That is read from the code and reproduced in `LoadShedderTest`; the real clients' limits were not logged.

The commit "Limit each overloaded class of calls to 2 s of its answers" passes that test. It ran on one group on five such VMs, alternately with the old client:
32 clients on four more offered 120,000 requests/s, and the leader got SIGTERM 7 s before each measurement of 15 s.

| Each pair of runs | Old | With the limit |
| --- | --- | --- |
| Timeouts, thousands | 117, 27, 132 | 43, 0.6, 93 |
| Answered writes/s | 1,430, 4,720, 2,520 | 2,170, 3,910, 980 |
| Answered reads/s, thousands | 48, 49, 52 | 57, 49, 63 |

**It was reverted:** it had fewer timeouts, but answered no more writes. The backlog of the first 3 s probably exceeds the timeout by itself, and the leader still executes it.
A deadline that travels with each call, so that the leader can drop it, was [added later](bugs/java-writes-time-out-after-outage.md), with that limit.

The first guess was that any overload of that size would do. Without a leader change, the old client had timeouts in only one of ten runs, the first on a cold group. Neither replicas
on one or two CPUs nor competing load from a closed loop or a gateway changed that, and the limit made no clear difference there.

## Mistakes of the instrument

- 27 of the 256 VMs became unreachable or slow while the programs were copied to them, and were destroyed. That left 744 server vCPUs instead of 792.
- Five of 43 generators were dropped after a first steady run, for 22 to 42% steal. One of them had a median write of 35 s. Those with a gateway then got 0.6 of the others' load.
- One generator's VM was lost before its files were fetched. Its own reports had no violation, and the lowest p99 of all. The table has the other 37, which is 97% of the load.
- One generator behind a gateway never recovered from the power loss, so its history was not checked. Its requests waited for a connection in a fair semaphore, which scans all waiters
  at each timeout: 50,000 timeouts took 27 s, and 2.5 s without the scan. They now time out when their turn comes.
- The first rules had only the probes, and left 81% of the steady tail unexplained. The guess was RejoinDB's own pauses. But a quarter of those writes were slow together with all others of
  their generator, and those that were slow for their whole group had 21% steal on the leader's machine, against 4% for any write. A probe probably misses a stolen vCPU because it wakes on another.
- The monitor dropped a process's second of thread times when one of its threads exited during the sample. The threads add up to 205 of the 209 cores that the processes used.
- The tunnel's share was not separated from the loop device's. The monitor now records kernel threads apart from other processes.

## What stands in the way of twice the limit

| Measure | Now, as a multiple of the limit | What stands in the way | The measurement |
| --- | --- | --- | --- |
| A write, p50 and p99 | 1.7 to 1.8 beside the load; 2.2 to 3.2 of an idle bare write | Wake-ups. Each costs RejoinDB a context switch, most cost the tunnel a packet, and together they fill the run queues. | 7,400 time slices and 590 syncs per second and group, for 775 requests. A tenth of the load costs 74 cores, all of it 209, and 2.5 times as much 272. The scheduler has a third of the servers' profile. |
| The worst group's p99 | 4 to 5 times the bare p99 of all groups | Leaders on machines with high steal, which stay below the [threshold](roll-tail.md#health) of a handover | A p99 of 104 ms against 43, by the steal of the leader's machine |
| A roll | 9 at the 90%, 18 at the end | The script's polling once a second, a restart of 0.9 s on saturated machines, and the slowest copies | 0.6 of the 1.4 s for each member are polling. 87% of the slowest restarts copied a volume. |
| Start and `init` | 11 | One JVM plans all 400 groups | Every volume was open within about 2 s, and the servers were 78% idle |

## After the changes, scaled down

One machine can neither drop its page cache as a power loss does, nor give 40 groups the site's network and contention. Two questions about commit 8b283357 therefore need about 25 VMs:

1. The log now has an end mark for a clean shutdown, and a start syncs a volume's recent changes concurrently. Does a power loss of all servers still lose nothing and damage no volume:
   in a fast roll, right after a clean stop, and twice in quick succession?
2. At the site's density, how does it compare with 6c1150a0, steadily and in a faulty roll? Does [read pacing](steady-costs.md#read-rounds) pay for its cost to reads?

The cluster was **scaled down** to 40 groups of five on 18 AMD EPYC VMs with 4 vCPUs, with 10 to 12 replicas each, and the witness on one more. Traffic crossed the same tunnels.
Five VMs sent the site's load per group, 16% of it through a gateway; two others were dropped beforehand, for 9 and 22% steal in a synthetic load, in which the median server had 3% and the worst 42%.
A group had 16 MiB of bulk values and 2,250 partitions of orders.

### Power losses

**On 8b283357, 17 power losses of all servers lost no write, and no volume was corrupt.** The load ran throughout, in two parts. They had 2.05 million acknowledged writes among 14.4 million checked operations,
and no violation. Each part ended by reading back all its orders and all 20,480 bulk values. 16,607 requests timed out.

| The power failed | Times | Processes at that moment, in all | The last group wrote, s after the last start |
| --- | --- | --- | --- |
| In an unscheduled roll, with a tenth each of kills, damaged volumes and zombies | 5 | 26 shutting down, 60 starting or being cloned, 72 on an unsynced copy | 1.9, except one group (below) |
| While all were stopping | 1 | 78 shutting down, 88 exited | 1.5 |
| Right after all had exited | 2 | | 1.6; the other was followed by a second loss |
| While all were starting behind their end marks | 1 | 169 starting | 4.0 |
| After all had started on unsynced copies of their volumes: 15 s later, and as soon as the last one was open | 2 | 402 on a copy | 2.7 |
| Under steady load | 2 | | Followed by a second loss |
| Again, 1 to 2.5 s after another | 4 | 182 starting | 4.0 |

With that one exception, every group had a leader within 1.2 s of the last start. Why some clients needed 3 s more was not examined.

As a control, the servers wrote files without a sync before each loss. **617 of 623 were empty afterwards,** including all that were written right after the copies. The other six preceded the copies, on two servers.
These VMs keep `O_DIRECT` writes, so the runs test the identity, the store and the copies, but could not lose a log batch or an end mark. Only the simulated disk does that.

- **Five volumes were refused, rightly.** The power failed while the script was making a rollback or a clone, or before the new process listened, so both identity files were unreadable.
  Four of those groups recovered without the member. The fifth member had been a voter, and its group [waited](../docs/guarantees.md#why-recovery-waits) for 26 s, until the script had emptied the volume and started it again.
- **A stop of all processes starts needless copies.** A member that is a few entries behind a stopping leader [copies its log](../docs/protocol.md#rule-4-recovery-without-a-proven-quorum), with the whole store, although it may be stopping too.
  That happened 76 times in six stops, and 59 copies were installed before the exit. Such a log starts at the store's position. In the two cases that were examined, its holder led next, and a member
  that was 10 or 25 entries behind needed a snapshot. Three members logged `LOG_SET_ASIDE` for two entries each. Nothing was lost. A large store could not be copied within the 2 s of a shutdown; that was not run.

These runs missed a flaw of the end mark: it hid the damage of a slow copy that spans a restart. All copies here were of stopped or paused processes.
Commit fd68d364 reverted the mark, and since 49fb2b46 a member that is shutting down starts no copy.

**Six more power losses on d2aa9a02, which has both, lost nothing either:** two in a roll, and one each after a clean stop, in the start after that, in a start after a clean stop, and after a start on copies of all volumes.
They had 637,000 acknowledged writes among 5.1 million checked operations, the same read-back, and no corrupt or refused volume. All 227 control files were empty. Every group had a leader within 0.7 s
of the last start, and wrote within 3.6 s. 87,965 requests failed; two of the losses took over 5 s to complete. In its three stops of all processes, no stopping member started a copy, against 44 of the earlier 76.
**21 copies remain,** by members whose own signal had not yet arrived. Such a member now copies [only the entries that it lacks](../docs/protocol.md#rule-4-recovery-without-a-proven-quorum); these runs were not repeated.

### Latency beside 6c1150a0

Each run started a new cluster on the same VMs, and measured 30 steady seconds and then 65 s of a faulty roll. That had the site's shares of faults, but a round every 12 s instead of 30.
*Unpaced* is 8b283357 with `MAX_UNSHARED_ROUND_COUNT = 0`, which turns all read pacing off; 6c1150a0 paces above a wait ratio of 2. The gateway was of the servers' build, and the generators were always 8b283357.
The three builds alternated, and each went first once. **No request failed, and 41 million operations and the bulk values had no violation.**

Times are in ms. *Cores* and *in a run queue* count all server threads. Steal is that of all servers together: the median one had 5 to 11%, and the worst 15 to 60%.

| Period | Build | Round | Write p50; p99 | Bare write | Worst group's p99 | Read p50; p99 | Cores | In a run queue | Steal, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Steady | 6c1150a0 | 1 | 8.7; 34 | 6.2; 34 | 91 | 7.3; 34 | 19.0 | 43 | 8 |
| | | 2 | 11.4; 54 | 8.2; 56 | 79 | 9.9; 54 | 18.2 | 46 | 12 |
| | | 3 | 9.8; 46 | 7.3; 40 | 112 | 8.0; 46 | 18.0 | 44 | 12 |
| | 8b283357 | 1 | 8.8; 36 | 6.4; 33 | 53 | 8.6; 38 | 17.4 | 38 | 11 |
| | | 2 | 8.8; 44 | 6.5; 33 | 99 | 8.8; 46 | 17.6 | 36 | 9 |
| | | 3 | 8.6; 51 | 6.5; 42 | 100 | 8.6; 52 | 17.3 | 35 | 10 |
| | Unpaced | 1 | 9.8; 43 | 6.7; 35 | 77 | 7.9; 44 | 18.3 | 45 | 11 |
| | | 2 | 11.7; 110 | 8.5; 119 | 244 | 10.0; 172 | 18.1 | 46 | 14 |
| | | 3 | 11.8; 59 | 8.7; 59 | 87 | 9.9; 67 | 17.7 | 47 | 15 |
| Roll | 6c1150a0 | 1 | 10.9; 49 | 7.1; 32 | 67 | 9.6; 49 | 19.0 | 47 | 8 |
| | | 2 | 10.4; 56 | 7.4; 45 | 132 | 8.9; 52 | 18.8 | 50 | 12 |
| | | 3 | 9.1; 30 | 6.5; 26 | 53 | 7.7; 28 | 18.8 | 47 | 9 |
| | 8b283357 | 1 | 8.6; 44 | 6.1; 37 | 106 | 8.8; 45 | 18.2 | 41 | 9 |
| | | 2 | 9.4; 85 | 6.6; 82 | 116 | 9.8; 116 | 18.2 | 39 | 9 |
| | | 3 | 8.7; 40 | 6.3; 35 | 95 | 8.9; 41 | 18.0 | 39 | 9 |
| | Unpaced | 1 | 8.6; 35 | 6.2; 25 | 59 | 7.0; 34 | 19.1 | 45 | 6 |
| | | 2 | 9.2; 45 | 6.4; 39 | 100 | 7.3; 45 | 19.3 | 50 | 8 |
| | | 3 | 10.3; 42 | 7.3; 49 | 109 | 8.3; 42 | 18.8 | 53 | 12 |

The ratios below are geometric means of the six pairs with the same period and round. In parentheses is the number of pairs in which 8b283357 was lower.

| 8b283357 divided by | 6c1150a0 | Unpaced |
| --- | --- | --- |
| Cores | 0.95 (6) | 0.96 (6) |
| Threads in a run queue | 0.82 (6) | 0.80 (6) |
| Write p50 | 0.88 (5) | 0.87 (4) |
| The same, each relative to its bare write | 0.98 (5) | 0.98 (5) |
| Read p50 | 1.05 (2) | 1.07 (2) |
| The same, each relative to its bare read | 1.15 (0) | 1.18 (0) |
| Write p99 | 1.10 (2) | 0.93 (4) |
| The same, relative to the bare write | 1.00 (3) | 1.08 (3) |
| Worst group's write p99 | 1.08 (3) | 0.91 (3) |
| Read p99 | 1.22 (2) | 0.92 (4) |

- **The tail did not improve.** Every write p99 is 0.9 to 1.5 times the bare one beside it, whichever build ran, and no worst group met 50 ms. The two highest, 85 and 110 ms, came with one starved generator.
- **Pacing saves 4% of the cores and a fifth of the run-queue wait,** and both were lower in every pair. That is nearly the whole gain since 6c1150a0, so the code layout's 3% did not show. The leaders' wait ratio was 1.3 to 1.7, against 1.6 to 2.0 with the other builds.
- **Whether it pays is not established.** Without it, the median read is 1.6 to 2.0 ms faster than the median write, and with it they are level. Writes gained between 2 and 13%, and reads lost between 7 and 18%.
  The bare requests cannot decide between those ends: they remove the differences in steal, but also whatever pacing frees for everything on the machine. With four reads to a write, the typical request is no faster.
- **A restart is faster:** 204 to 230 ms from the signal to a proven voter in the median, against 246 to 266. Opening the volume took 58 to 62 ms, against 74 to 76. That still includes the reverted end mark.
- **This size is easier than the site,** although its steal was higher. On 6c1150a0 itself, a median write took 1.3 to 1.5 times a bare one, against the site's 1.7. A server has fewer peers, and a leader five clients instead of 38.
  Pacing may gain more where the run queues are longer; that was not measured.
