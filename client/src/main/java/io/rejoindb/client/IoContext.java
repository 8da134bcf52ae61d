package io.rejoindb.client;

import java.util.concurrent.TimeUnit;

/** What the objects that are confined to one event loop have in common. */
record IoContext(
    EngineHost host,
    ClientSettings settings,
    ClusterIdentity identity,
    ProbeBudget probeBudget,
    ProbeDelay probeDelay,
    WakeListeners wakeListeners) {
  IoContext(EngineHost host, ClientSettings settings, ClusterIdentity identity) {
    this(
        host,
        settings,
        identity,
        new ProbeBudget(),
        new ProbeDelay(host.getNanos()),
        new WakeListeners());
  }

  long getNanos() {
    return host.getNanos();
  }

  void scheduleTask(long delayNanos, Runnable task) {
    host.getEventLoop().schedule(task, delayNanos, TimeUnit.NANOSECONDS);
  }
}
