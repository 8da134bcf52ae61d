package io.rejoindb.consensus.port;

import java.util.random.RandomGenerator;

/** Everything outside the core. {@code random} draws generation ids, so it must not repeat. */
public record Ports(
    Network network,
    ReplicaStorage storage,
    OutsideWatermarks watermarks,
    AddedMembers addedMembers,
    LeaderCounter leaderCounter,
    ReplicaListener listener,
    RandomGenerator random,
    WallClock wallClock) {}
