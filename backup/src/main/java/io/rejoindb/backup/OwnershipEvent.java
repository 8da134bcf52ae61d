package io.rejoindb.backup;

import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.GroupId;

/** The ownership of {@code group} from {@code timeMillis} on. */
public record OwnershipEvent(GroupId group, long timeMillis, SlotOwnership ownership) {}
