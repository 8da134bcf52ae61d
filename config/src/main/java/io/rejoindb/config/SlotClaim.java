package io.rejoindb.config;

import io.rejoindb.consensus.model.GroupId;

/** A group's statement that {@code owner} has {@code slots}. Each move raises the epoch. */
public record SlotClaim(SlotRange slots, GroupId owner, SlotEpoch epoch) {}
