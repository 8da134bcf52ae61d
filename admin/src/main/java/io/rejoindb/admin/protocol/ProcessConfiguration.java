package io.rejoindb.admin.protocol;

import io.rejoindb.config.ClusterDimensions;
import io.rejoindb.config.GroupSettings;
import io.rejoindb.consensus.model.GroupFormat;
import org.jspecify.annotations.Nullable;

/**
 * What a process's build supports, what its {@code cluster.toml} says, and what it has applied.
 *
 * @param activeFormat null for a witness, and before the volume has opened
 * @param groupSettings null until the process has applied its group's replicated settings
 */
public record ProcessConfiguration(
    GroupFormat supportedFormat,
    ClusterDimensions dimensions,
    long tokenWindowMillis,
    @Nullable GroupFormat activeFormat,
    @Nullable GroupSettings groupSettings) {}
