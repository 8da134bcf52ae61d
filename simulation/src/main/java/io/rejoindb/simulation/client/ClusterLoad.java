package io.rejoindb.simulation.client;

import io.rejoindb.simulation.history.ClusterHistory;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.serving.GroupLinks;

/** The clients of all groups of a run. They share their keys, tokens and known versions. */
public final class ClusterLoad {
  final WorkloadPlan plan;
  final GroupLinks links;
  final SeededRandom random;
  final ClusterHistory history;
  final OperationGenerator generator;
  int operationCount;

  public ClusterLoad(Environment environment, WorkloadPlan plan, GroupLinks links) {
    this.plan = plan;
    this.links = links;
    random = environment.random().fork();
    history = new ClusterHistory(links.getLayout(), plan.serving().tokenPolicy().window());
    generator = new OperationGenerator(random, environment.loop(), plan);
  }

  public ClusterHistory getHistory() {
    return history;
  }
}
