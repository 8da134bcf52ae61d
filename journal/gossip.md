# Gossip between groups

Any replica must give a client the leaders of 400 groups, and a recovering group must find evidence of its
own commits outside itself. No central service is allowed, and the cost per process should not grow with
the cluster. The options that were not chosen were judged on paper, not built.

## Leaders and addresses

| Option | |
| --- | --- |
| Exchange digests with a random peer each second | A change takes several seconds to spread, and each digest grows with the number of groups. |
| Flood over a ring with three fixed offsets | The diameter grows as the cube root: about 15 hops for 2,000 processes. |
| Flood over three pseudo-random links per process | Chosen. The diameter is logarithmic, and nothing is sent while nothing changes, but for a heartbeat. |

`GossipTest` runs every process's gossip on one thread, over in-memory channels. One leader change cost
each process 669 received bytes with 10 groups and 666 with 400. What does grow is the start of a link
and the number of changes: see [site-simulation.md](site-simulation.md).

Views were going to be ordered by term. But a group restored from an old copy goes back in term, and its
old view would then win for good. So a view has its own version, and a leader that sees another view of its
group publishes again with a higher one.

The test of that case found a bug. A replica whose core knows no leader takes one from gossip, so that a
refused replica can redirect. It also did so when its core did know one, if the stale view had a higher
term: the restored group's own leader then listed its dead predecessor. The core's hint now always wins.

## Watermarks

| Option | |
| --- | --- |
| Every replica keeps every group's watermark | All 400 change all the time, so traffic and file writes grow with the cluster. |
| Only a group's 15 neighbors keep it | Chosen. A replica keeps about three, and the coordinator can compute whom to ask. |

The coordinator asks all 15 on new connections, not the three that it is linked to. After a cold restart
no link is up, and the neighbors of a member that was down for a day hold a day-old position.

It does not wait for neighbors that are not running. That keeps a cold start free of any order, and it is
the largest gap in this defence: a restored group that starts before all of its neighbors is not caught.
