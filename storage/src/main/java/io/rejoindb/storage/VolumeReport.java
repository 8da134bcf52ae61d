package io.rejoindb.storage;

import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.storage.identity.VolumeOwner;
import io.rejoindb.storage.log.LogRange;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * What a volume holds, from reading and verifying all of it.
 *
 * @param owner null if the volume is empty or has no usable identity
 * @param states the durable state of each group: one for a replica, many for a witness
 * @param log null for a witness, or if the log cannot be opened
 * @param applied the state of the store; null for a witness, or if the store is corrupt
 * @param membership the latest membership in the log or the store
 * @param problems empty if every checksum holds
 */
public record VolumeReport(
    @Nullable VolumeOwner owner,
    SortedMap<GroupId, DurableState> states,
    @Nullable LogRange log,
    @Nullable LogPosition applied,
    @Nullable MembershipEntry membership,
    List<String> setAsideDirectories,
    List<String> problems) {}
