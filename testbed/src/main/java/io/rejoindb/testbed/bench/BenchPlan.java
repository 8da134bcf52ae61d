package io.rejoindb.testbed.bench;

import io.rejoindb.testbed.load.LoadOptions;
import java.time.Duration;

/**
 * What a benchmark does.
 *
 * @param duration of the measurement; a scenario extends it until its last event has ended
 * @param averageLoadDuration of a last phase at the average rate; zero for none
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
    long dataBytes,
    long backlogBytes,
    boolean isChecked) {}
