package io.rejoindb.simulation.client;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.simulation.history.ClusterHistory;
import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.serving.GroupLinks;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The clients of all groups of a run. They share their keys, tokens and known versions. */
public final class ClusterLoad {
  final WorkloadPlan plan;
  final GroupLinks links;
  final SeededRandom random;
  final ClusterHistory history;
  final OperationGenerator generator;
  int operationCount;
  private final Environment environment;
  private final List<Workload> workloads = new ArrayList<>();
  private @Nullable FeedConsumer feedConsumer;

  public ClusterLoad(Environment environment, WorkloadPlan plan, GroupLinks links) {
    this.environment = environment;
    this.plan = plan;
    environment.counters().increment(plan.valueSize());
    this.links = links;
    random = environment.random().fork();
    history = new ClusterHistory(links.getLayout(), plan.serving().tokenPolicy().window());
    generator = new OperationGenerator(random, environment.loop(), plan);
  }

  /** Gives the processes of {@code cluster} their request paths, and clients. */
  public Workload addGroup(GroupId group, Cluster cluster) {
    Workload workload = new Workload(cluster, group, this);
    workload.attachObservers();
    workloads.add(workload);
    return workload;
  }

  public void addFeedConsumer() {
    FeedConsumer consumer = new FeedConsumer(environment, links, random.fork());
    workloads.forEach(workload -> workload.cluster.addObserver(consumer));
    feedConsumer = consumer;
  }

  /** Ends the load on groups that have converged, and checks what it has left behind. */
  public void finishRun() {
    List<FinalChecks> checks = workloads.stream().map(Workload::endLoad).toList();
    if (feedConsumer != null) {
      feedConsumer.requireCatchUp();
      feedConsumer.stop();
    }
    checks.forEach(FinalChecks::requireConsistentStore);
    workloads.forEach(Workload::closeConnections);
    checks.forEach(FinalChecks::requireReleasedResources);
  }

  public ClusterHistory getHistory() {
    return history;
  }
}
