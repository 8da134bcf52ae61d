package io.rejoindb.simulation.control;

import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.host.HostSettings;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;

/** One simulated replica group with its checkers and the actors that control it. */
public record Group(Cluster cluster, Checkers checkers, Scheduler scheduler, Operator operator) {
  /** The numbers of data members and of witnesses. */
  public record Shape(int dataMemberCount, int witnessCount) {}

  /** Creates the group's actors. No process runs yet. */
  public static Group create(
      Environment environment, Shape shape, HostSettings settings, Checkers.Scope scope) {
    Cluster cluster = new Cluster(environment, settings);
    Checkers checkers =
        Checkers.attach(cluster, shape.dataMemberCount(), shape.witnessCount(), scope);
    Scheduler scheduler = new Scheduler(cluster, shape.dataMemberCount(), shape.witnessCount());
    return new Group(
        cluster,
        checkers,
        scheduler,
        new Operator(cluster, scheduler, checkers.faultBound(), checkers.committedLog()));
  }

  public Environment environment() {
    return cluster.getEnvironment();
  }
}
