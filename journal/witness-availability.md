# Is the witness worth it? A year of faults

## Problem

A witness lets a group recover without one member, but is one more process that a quorum can depend on.
The question was which effect is larger, and what a second witness adds.

## Options for the estimate

| Option | Verdict |
| --- | --- |
| Simulate whole years | Not tried. Heartbeats alone are about 10^10 events for one group and year. |
| A counting model without the core | Not built. It would restate the rules, and miss what they do in combination. |
| Enumerate episodes, run each on the real core, weight them by rate | Built: about two minutes of CPU. |

## The model

The rates are in [docs/simulation.md](../docs/simulation.md#availability). They are guesses at a fleet
of 600 machines in three zones, except for the 1% of machines that do not return. The zones hold A and B; D and E; C and
the first witness. The second witness has a fourth site, which flatters it.

An episode is one fault, or a pair in which the second begins during the first: before or after the
absence timeout, and with either ending first. Durations are exponential. Triples are left out, and a
rolling restart waits while a group is degraded. After a power cut, up to two machines stay down. No disk
is damaged. Of each phase the first 5 or 13 s are simulated, with 12 s standing for the five-minute
absence timeout. A group that is down at the end of that window is charged the whole phase. Writes probe
every 10 ms, so a handover of 6 ms is charged 10, which inflates the rolling restarts. Each pair is run
once, with one leader.

Plain Raft is computed: down while fewer than three members run, and otherwise with the stalls of the
group without a witness. Where that group stays down and Raft would not, Raft is charged nothing.

## Result

| Seconds per group and year | Plain Raft | No witness | One witness | Two witnesses |
| --- | --- | --- | --- | --- |
| Rolling restarts | 3.7 | 3.7 | 4.4 | 6.6 |
| Single faults | 1.8 | 1.8 | 1.8 | 1.8 |
| A crash during an outage | 0.0 | 1.8 | 3.7 | 0.0 |
| Overlapping outages | 2.8 | 5.4 | 7.4 | 7.4 |
| Power cuts | 0.1 | 88.3 | 2.8 | 0.2 |
| Total | 8.3 | 101.0 | 20.1 | 16.1 |
| Group-seconds for 400 groups | 3,300 | 40,400 | 8,000 | 6,400 |

One witness removes 85 s of waiting after power cuts and adds 5 s elsewhere. It pays for itself if the
site loses power more than about once in twenty years. The second saves another 4 s, less than the
uncertainty of the rates, for a seventh process and a fifth acknowledgement. So one witness is the right
default as far as availability goes.

Even with a witness the group is down more than twice as long as Raft. That is the price of not trusting
a restarted disk: a member that restarts while two others are away cannot be readmitted without them.
