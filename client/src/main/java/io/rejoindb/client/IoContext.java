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
    host.getEventLoop().schedule(() -> runReportingFailure(task), delayNanos, TimeUnit.NANOSECONDS);
  }

  /** The future of a timer or a continuation keeps its exception, and nobody reads it. */
  static void runReportingFailure(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error failure) {
      System.getLogger(RejoinClient.class.getName())
          .log(System.Logger.Level.ERROR, "a task of the client's I/O thread failed", failure);
      throw failure;
    }
  }
}
