package io.rejoindb.backup.archive;

import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogIndex;

/** The ownership of {@code group} from the entry at {@code index}, and {@code timeMillis}, on. */
public record OwnershipEvent(
    GroupId group, LogIndex index, long timeMillis, SlotOwnership ownership) {}
