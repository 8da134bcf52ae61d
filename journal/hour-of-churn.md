# An hour of churn

## Twenty groups on eleven machines

Commit c8fe045, so before several later fixes. Ten 8-vCPU machines ran about ten replicas each, one ran the
witness, and one the load. Each ran `scheduler --host … --seed 7 --round-interval 10s --duration 3600s
--final-restart`. The load was `bench --writes-per-second 3000 --reads-per-second 6000 --timeout 30s`. Reads were
half of the average group's rate, to keep the history within the checker's memory.

| Observation | Cause |
| --- | --- |
| About 5,500 faults | The ten surviving logs have 7,230 local entries. 1,889 of them are cold restarts, which every machine of the group logs, and the lost machines' entries are missing. |
| No failed request for 32 minutes, then 29,875 | One machine was lost for some minutes. Cold restarts went on meanwhile, and the group with two members on it had to wait for them. Its replacement had empty disks. |
| No further failure until the plan ended | |
| Then every group was down for five minutes | The scheduler's `killAll` hung on nine machines. It called `Process.onExit` for every process of the hour, and that waits by process id; the ids had wrapped around. It now skips processes that have exited. |
| 19,115 `unreadable_key` | The read-back ran during those five minutes. |

A second machine was lost while the groups were down. After all processes were started by hand, its members on
empty volumes, `status` showed 20 of 20 groups healthy within a minute. `bench` cannot repeat a read-back, so a
read-only run over the same key space took its place: 674,000 uniform reads of 20,000 partitions. `check` on both
histories, 33,876,702 operations, reported only the same 19,115 unreadable keys.

The logs also showed `epoll_ctl` failures on half-closed client sockets, which were fixed separately.

The three-minute rehearsal had passed. It never used enough process ids to show the hang.

## Four groups on one machine

Commit d01eb4a. [testing.md](../docs/testing.md#an-hour-of-churn) has the commands; both commands exited with 0. One
scheduler started each round as soon as all groups were healthy, so JVM starts kept its 5 vCPUs saturated. No machine was lost,
and there was no network delay. The load was 600 writes/s and 2,500 reads/s of `orders`, on a shared AMD EPYC VM.

| One run | Result |
| --- | --- |
| Faults | 1,695, of all 18 kinds; no problem, and no operator's command |
| Check | 11.5 million operations, and all 4,000 keys read back after the final restart; **no violation** |
| Failed requests | 10,714 (0.09%), all refused as overload and not applied |
| Write p50 and p99; longest stall | 48 ms and 6.9 s; 16.5 s. The 94 cold restarts took 3.5 to 16 s each. |

| Observation | Cause |
| --- | --- |
| The final restart and the read-back completed | The fix of `killAll` held. The scheduler started 2,773 processes, and the machine's process ids wrapped around dozens of times. |
| Each group's longest write stall was 10 to 16.5 s | Each was in a cold restart of that group. The median cold restart took 6.6 s, so each group spent about 4% of the hour in one, which sets the p99. |
| 10,714 requests failed | The client's load shedding refused 10,147, and leaders 567. None timed out. |
| 10,041 of them failed in the first six minutes | Not established. Other jobs shared the machine, whose load average was 58 shortly before, and the two longest stalls fall in those minutes too. |
| 94 `VOLUME_FAILED` and 471 `VOLUME_REFUSED` | As many as `replace_directory` and the swaps require. The logs have no exception, and no warning but 18 of CPU steal. |
