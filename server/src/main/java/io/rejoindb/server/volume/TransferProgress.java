package io.rejoindb.server.volume;

import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberName;

/**
 * How much of an image's checkpoint has been staged. The total and the position are 0 until the
 * source is ready.
 */
public record TransferProgress(
    MemberName source, long completedBytes, long totalBytes, LogPosition appliedPosition) {}
