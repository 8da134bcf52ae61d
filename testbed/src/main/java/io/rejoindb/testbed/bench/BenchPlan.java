package io.rejoindb.testbed.bench;

import io.rejoindb.testbed.load.LoadOptions;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What a benchmark does.
 *
 * @param duration of the measurement; a scenario extends it until its last event has ended
 * @param averageLoadDuration of a last phase at the average rate; zero for none
 * @param restartInterval between the restarts of one group in a rolling restart, or null to restart
 *     as fast as the members return
 * @param dataBytes written to the whole cluster beforehand, beside the keys of the measured load
 * @param backlogBytes written to the whole cluster while the follower of {@link Scenario#CATCH_UP}
 *     is down
 * @param isChecked false to record the history for a later check with those of other generators
 */
public record BenchPlan(
    Scenario scenario,
    LoadOptions load,
    Duration duration,
    Duration averageLoadDuration,
    @Nullable Duration restartInterval,
    long dataBytes,
    long backlogBytes,
    boolean isChecked) {}
