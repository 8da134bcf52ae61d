# 2,000 replicas on 600 machines

## Problem

Nothing larger than 20 groups had run. The guess was that gossip, `init` and `status` would break first. They did not:
`init` of 400 groups finished within half a minute of the first start, and `status` took 3 to 14 s under load. What broke
was everything that reacts to slowness by doing more work. Each figure below is one run.

## The scripts

The fake scheduler owns its processes and takes its whole plan at the start, and it would have been one more JVM on
each two-core machine. `benchmarks/site` uses only signals and the HTTP probes, so each event is one command and the
processes outlive it. Generators have their own keys and check themselves; merging 1.4 GB of histories would have
given a stronger check across clients, and was not done.

## Elections after a cold restart

Rehearsal: 40 groups on 60 two-core machines, full load per group. Recovery took one term, and then 36 of 40 groups used
two to seven. Clients sent 10 s of backlog to cold JVMs, core threads stalled for 0.3 to 1 s, and each election handed
the backlog to another cold JVM. The compilers had half of all CPU time, and a core thread waited five times as long as it ran.

| Option | Result |
| --- | --- |
| C1 only | 2.75 terms per group |
| C2 at idle priority | No visible gain |
| A timeout four times as long for 30 s after a recovery or a near miss (chosen) | With 21 groups: 18 used one term, 3 used two. That build also had the next section's changes, and a quicker move of a backlog off the core's loop. |

The price is a slower failover from a silent leader during those 30 s: up to 1.2 s instead of 0.3.

## Starved machines

All 2,008 processes on 21 eight-core machines, with default settings and no load. A start cost 6.5 CPU seconds when idle
and 12 there, because rounds timed out and were repeated.

| Option | Result |
| --- | --- |
| Before | `init` took 200 s, with about 5,000 leaders elected |
| A tenfold election timeout after three stalls, and pauses in the warm-up after slow rounds | `init` had not finished after 170 s. Dropped without a commit. |
| That, and both compilers at nice 19 | Worse: core threads stayed interpreted and used twice the CPU. 199 of 400 groups served 95 s after a power loss. |
| All the core's timers at a quarter of their speed after three stalls; no warm-up or balancing meanwhile (chosen) | `init` took 77 s. After a power loss, 398 recoveries were done in about 70 s, with 1,146 attempts. That run's history was not checked. |

The wrong guess was that the election timeout alone mattered. Recovery rounds, probes and announcements each have a timer, and
slowing the clock changes all of them in one place.

## One slow client

With 400 groups, one generator at only 4,000 requests/s had a median of 330 ms while the servers were 27% busy. Every
group that was silent for 100 ms got five new connections, and after 200 ms four slot maps of 150 KB were fetched, all through
one tunnel. Needless probes now lengthen the delay for all groups, and slot maps are reloaded less often. The storm was
not reproduced afterwards, so the gain is not measured.

## The run

[docs/scale.md](../docs/scale.md) has the figures. Starting 643 machines took 6.5 of the 35 minutes that the budget allowed.

- **Too few generators.** At a tenth of the size four had been enough, so the run had forty. But each now talked to 600
  machines with no batching, and also asked for up to 3,200 watermarks a second. All groups had the same median, 47 ms, which
  pointed at the clients. With 140 generators, one I/O thread each and fewer watermark requests it was 18 ms. The three
  changes went in together. The rolling restart and the power losses were not repeated after them.
- **Group 0 was down for 285 s.** The bulk load had left two voters behind by about half the data. In the ordered start the fifth member came
  late, so the recovery used the witness instead, and its membership could commit only after a snapshot of 19 GB. The fifth member
  had a current log all that time. [consensus-core.md](consensus-core.md) has the fix.
- **Those two voters never caught up.** A volume needs room for the old store and the image, and these had 24 GB. They
  started again at least every few minutes, from another source. The planned catch-up of an empty member could not run, because the group had
  no spare voter. A leader that slowed its writes before a voter falls behind the log would have avoided both.
- **The saturating bulk load caused about 1,000 elections.** They were not examined.
- **Witnesses were placed like one replica,** but one used 0.3 cores and more for its traffic. They now count as four.
- **Commands reached the machines 40 s late** once, after the time at which the late addresses were due.

## Left to try

- The same run on four cores per machine, which would separate RejoinDB's tail from the machines'.
- Why a few groups stall for 10 s in a rolling restart or after a zone fails. The requests that failed had mostly waited on a connection that did not answer.
- Less CPU per start: ahead-of-time compiled code would remove most of it.
- With 33 leaders on each of 12 machines, the balancer made about 500 moves in 50 s. With one or two per machine it made 116 after the power loss.
