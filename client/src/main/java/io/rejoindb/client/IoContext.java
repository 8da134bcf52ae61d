package io.rejoindb.client;

import io.netty.channel.EventLoop;

/** What the objects that are confined to one I/O thread have in common. */
record IoContext(
    EventLoop eventLoop,
    IoResources resources,
    ClientSettings settings,
    ClusterIdentity identity,
    ProbeBudget probeBudget,
    ProbeDelay probeDelay) {}
