package io.rejoindb.simulation.mutation;

import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Trace;
import io.rejoindb.simulation.run.RunProfile;
import io.rejoindb.simulation.run.SeededRun;
import io.rejoindb.simulation.scenario.Scenario;
import io.rejoindb.simulation.site.SlotMapRun;
import java.util.function.BiFunction;

/** Runs a scenario or a seed inside a {@link MutantLoader}, and returns the name of the failure. */
public final class MutantRunner implements BiFunction<String, Long, String> {
  /** In place of a scenario's name: the seed's random faults, with the outcome checkers only. */
  static final String RANDOM_FAULTS = "random faults";

  /** In place of a scenario's name: the seed's random faults, with every checker. */
  static final String RANDOM_FAULTS_ALL_CHECKERS = "random faults, all checkers";

  /** In place of a scenario's name: heavy load under changing leaders. */
  static final String LEADER_CHANGES = "leader changes";

  /** In place of a scenario's name: several groups that move slots. */
  static final String SLOT_MOVES = "slot moves";

  /** In place of a scenario's name: the same, with an archiver, backups and restores. */
  static final String BACKUPS = "backups";

  /** In place of a scenario's name: lists, sets and sorted sets under all faults. */
  static final String COLLECTIONS = "collections";

  /** In place of a scenario's name: Lua scripts under all faults. */
  static final String SCRIPTS = "scripts";

  /** In place of a scenario's name: pub/sub through gateways. */
  static final String CHANNELS = "channels";

  /** In place of a scenario's name: a partitioned index behind gateways. */
  static final String LOOKUPS = "lookups";

  /** In place of a scenario's name: a gateway in front of such groups. */
  static final String GATEWAY = "gateway";

  /** In place of a scenario's name: the same, with blocked clients. */
  static final String BLOCKING = "blocking";

  /** In place of a scenario's name: the same, with secondary indexes. */
  static final String INDEXES = "indexes";

  /** In place of a scenario's name: a {@link SlotMapRun}. */
  static final String SLOT_MAPS = "slot maps";

  @Override
  public String apply(String scenarioName, Long seed) {
    if (scenarioName.equals(SLOT_MAPS)) {
      return SlotMapRun.run(seed);
    }
    Trace.Output output = Trace.Output.NONE;
    var result =
        switch (scenarioName) {
          case RANDOM_FAULTS ->
              SeededRun.run(seed, RunProfile.LIGHT_LOAD, output, Checkers.Scope.OUTCOMES);
          case RANDOM_FAULTS_ALL_CHECKERS ->
              SeededRun.run(seed, RunProfile.LIGHT_LOAD, output, Checkers.Scope.ALL);
          case LEADER_CHANGES ->
              SeededRun.run(seed, RunProfile.LEADER_CHANGES, output, Checkers.Scope.OUTCOMES);
          case SLOT_MOVES ->
              SeededRun.run(seed, RunProfile.SLOT_MOVES, output, Checkers.Scope.OUTCOMES);
          case BACKUPS -> SeededRun.run(seed, RunProfile.BACKUPS, output, Checkers.Scope.OUTCOMES);
          case COLLECTIONS ->
              SeededRun.run(seed, RunProfile.COLLECTIONS, output, Checkers.Scope.OUTCOMES);
          case SCRIPTS -> SeededRun.run(seed, RunProfile.SCRIPTS, output, Checkers.Scope.OUTCOMES);
          case CHANNELS ->
              SeededRun.run(seed, RunProfile.CHANNELS, output, Checkers.Scope.OUTCOMES);
          case LOOKUPS -> SeededRun.run(seed, RunProfile.LOOKUPS, output, Checkers.Scope.OUTCOMES);
          case GATEWAY -> SeededRun.run(seed, RunProfile.GATEWAY, output, Checkers.Scope.OUTCOMES);
          case INDEXES -> SeededRun.run(seed, RunProfile.INDEXES, output, Checkers.Scope.OUTCOMES);
          case BLOCKING ->
              SeededRun.run(seed, RunProfile.BLOCKING, output, Checkers.Scope.OUTCOMES);
          default -> Scenario.valueOf(scenarioName).run(seed, output, Checkers.Scope.OUTCOMES);
        };
    return result.getFailureName();
  }
}
