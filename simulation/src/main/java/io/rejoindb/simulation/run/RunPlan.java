package io.rejoindb.simulation.run;

import static io.rejoindb.simulation.kernel.EventLoop.MICROSECOND;
import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;

import io.rejoindb.consensus.model.Timing;
import io.rejoindb.simulation.client.WorkloadPlan;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.fault.FaultMix;
import io.rejoindb.simulation.host.HostSettings;
import io.rejoindb.simulation.kernel.SeededRandom;
import java.util.List;

/** Everything that a seed decides before its run starts. */
record RunPlan(Group.Shape shape, HostSettings settings, FaultMix faults, WorkloadPlan workload) {
  /** Groups of three reach deep states far sooner, and cost least. */
  private static final List<Integer> GROUP_SIZES = List.of(3, 3, 3, 3, 3, 5, 5, 5, 5, 7);

  private static final List<Integer> WITNESS_COUNTS = List.of(0, 0, 0, 0, 1, 1, 1, 1, 2);

  static RunPlan draw(SeededRandom random, RunProfile profile) {
    WorkloadPlan workload = WorkloadPlan.draw(random, profile != RunProfile.LIGHT_LOAD);
    workload = profile == RunProfile.COLLECTIONS ? workload.withCollections() : workload;
    workload = profile == RunProfile.SCRIPTS ? workload.withScripts() : workload;
    HostSettings settings = drawSettings(random, workload.valueSize().getMaxBytes());
    if (profile == RunProfile.LEADER_CHANGES) {
      return new RunPlan(
          new Group.Shape(3, 0), settings, FaultMix.drawLeaderChanges(random), workload);
    }
    Group.Shape shape =
        new Group.Shape(random.drawElement(GROUP_SIZES), random.drawElement(WITNESS_COUNTS));
    return new RunPlan(shape, settings, FaultMix.draw(random), workload);
  }

  private static HostSettings drawSettings(SeededRandom random, int maxValueBytes) {
    Timing timing =
        new Timing(
            random.drawElement(List.of(50, 100, 100)) * MILLISECOND,
            Timing.DEFAULT.electionTimeout(),
            Timing.DEFAULT.hedgeDelay(),
            random.nextLong(400 * MILLISECOND, 1_000 * MILLISECOND),
            random.nextLong(50 * MILLISECOND, 800 * MILLISECOND),
            random.nextLong(400 * MILLISECOND, 1_500 * MILLISECOND),
            random.nextLong(2_000 * MILLISECOND),
            random.drawElement(List.of(512L, 4_096L, Timing.DEFAULT.maxLagByteCount())),
            false);
    // Half of the seeds. A draw of its own would change every seed.
    boolean trustsWitness = timing.witnessDelay() % 2 == 0;
    return new HostSettings(
        timing.withWitnessTrust(trustsWitness),
        HostSettings.createStorageOptions(
            random.drawElement(List.of(4_096, 4_096, 16_384, 1 << 20)),
            1 + maxValueBytes / 5_000,
            1_024 + maxValueBytes),
        random.drawLogUniform(2 * MILLISECOND, 200 * MILLISECOND),
        random.drawLogUniform(200 * MICROSECOND, (random.drawChance(0.1) ? 200 : 20) * MILLISECOND),
        random.drawElement(List.of(0.0, 0.1, 0.7)),
        random.drawChance(0.05),
        random.drawElement(List.of(0.0, 0.5, 1.0, 1.0)));
  }
}
