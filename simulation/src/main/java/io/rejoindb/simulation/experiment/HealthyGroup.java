package io.rejoindb.simulation.experiment;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;

import io.rejoindb.consensus.model.Timing;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.host.HostSettings;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import io.rejoindb.simulation.scenario.Script;
import java.util.List;

/** A serving group of five with all checkers on, and the script that drives it. */
public record HealthyGroup(Group group, Script script) {
  public static final int DATA_MEMBER_COUNT = 5;
  static final String DATA_NAMES = "ABCDE";

  private static final long MAX_STARTUP_TIME = 100 * MILLISECOND;

  /** Returns the names of the data members, then of {@code witnessCount} witnesses. */
  public static String listNames(int witnessCount) {
    return DATA_NAMES + "WX".substring(0, witnessCount);
  }

  public static List<String> splitNames(String names) {
    return names.chars().mapToObj(Character::toString).toList();
  }

  /** Creates the group. The seed picks its leader. */
  public static HealthyGroup create(
      long seed, int witnessCount, Timing timing, long maxDiskLatency) {
    HostSettings settings =
        new HostSettings(
            timing,
            HostSettings.createStorageOptions(1 << 20),
            MAX_STARTUP_TIME,
            maxDiskLatency,
            0,
            false,
            0);
    Group group =
        Group.create(
            Environment.create(seed, Trace.Output.NONE),
            new Group.Shape(DATA_MEMBER_COUNT, witnessCount),
            settings,
            Checkers.Scope.ALL);
    Script script = new Script(group);
    script.createGroup(
        Character.toString(DATA_NAMES.charAt(Math.floorMod(seed, DATA_MEMBER_COUNT))));
    return new HealthyGroup(group, script);
  }
}
