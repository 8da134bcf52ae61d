# The fake scheduler

## Problem

It must inject every kind of fault into real processes, stay within the fault bound (or a reported
violation proves nothing), run on many machines without commands between them, and leave no process
behind. The alternatives below were weighed, not built.

## Staying within the bound

A plan with free timing would need to know when each damaged member is repaired, on every machine. Rounds
avoid that: a round damages a minority of each group, and starts only on healthy groups. The cost is that
a fault never lands on a group that is still healing from the last one; the simulator covers that.

A witness serves many groups, so its damage counts in all of them. A round with a witness fault therefore
has no swap within a group, which damages two.

Kinds are drawn rarest first. With uniform draws a 30 s demo, which had 16 faults in its first run, would
miss many of the 18 kinds. That run had 16 different ones.

## Cutting links

| Option | Why not |
| --- | --- |
| A switch in the server | It would ship in production. |
| Packet filter rules or network namespaces | They need root, and `demo` must not. |
| Per-process address files | Replicas also learn addresses from peers and the membership. |
| A proxy at each process's advertised address | Chosen. |

The three ports derive from one address, so the proxy also carries client traffic and would distort the
latency that `demo` reports. Only one group runs behind proxies by default. The proxy identifies the
dialer by the address in the first peer frame, not by name, so that twins can be on different sides.

## No process left behind

A shutdown hook misses SIGKILL, and a replica that watches a pipe cannot act while it is paused.
`setpriv --pdeathsig KILL` covers both with no code in the server. The kernel sends that signal when the
parent *thread* ends, so all processes are started from one permanent thread.

## Copying a live volume

The process is stopped during the copy, which makes the copy equal to a crash at that moment. SIGSTOP is
asynchronous, so the copy waits until `/proc` shows every thread stopped.

## First results

The first `demo` run had no violation and no failed request, but a worst-group write p99 of 7.1 s, with a
cold restart in the plan and a load average near 47 on 32 cores. In the first run of the tests, at load
average 85, recovery without a lost member took 10 to 19 s in four of six cases, against a limit of 10 s.
The logs showed processes starved for longer than the election timeout every second or so, and new
leaders stepping down. The limit was left as it is.

With the AOT cache, all six cases passed in one run, and five in the next. The sixth took 11.6 s: the
recovery's leader stepped down 300 ms after its election, for lack of acknowledgements from slow peers, and
the second attempt waited the three-second witness delay again.
