package io.rejoindb.testbed.bench;

import static io.rejoindb.testbed.bench.ScenarioRun.SETTLE_TIME;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.bench.BenchCluster.Operation;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;

/** Kills every process and starts all at once, and times each group until it serves. */
final class ColdRestartScript implements Script {
  private static final Duration LISTEN_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  @Override
  public void execute(ScenarioRun run) throws IOException, InterruptedException {
    ClusterLayout layout = run.cluster.getLayout();
    Thread.sleep(SETTLE_TIME);
    run.load.markEvent("kill all");
    performOnAll(run.cluster, Operation.KILL);
    run.load.markEvent("start all");
    long startNanos = System.nanoTime();
    performOnAll(run.cluster, Operation.START);
    ConcurrentSteps.runForEach(
        layout.getGroups(),
        group -> {
          for (MemberName member : layout.getMembers(group)) {
            waitUntilListening(run.cluster.getAddress(member));
          }
          long listeningNanos = System.nanoTime();
          run.cluster.waitForLeader(group);
          run.recordElapsedMillis("longest_listening_to_serving_ms", listeningNanos);
          run.recordElapsedMillis("longest_exec_to_serving_ms", startNanos);
          run.cluster.waitUntilHealthy(group);
        });
    Thread.sleep(SETTLE_TIME);
  }

  private static void waitUntilListening(Address address) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + LISTEN_TIMEOUT.toNanos();
    while (true) {
      try {
        new Socket(address.host(), address.port()).close();
        return;
      } catch (IOException e) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new BenchException("nothing listens on " + address + ": " + e.getMessage());
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  static void performOnAll(BenchCluster cluster, Operation operation)
      throws IOException, InterruptedException {
    ConcurrentSteps.runForEach(
        cluster.getLayout().getAllProcesses(), member -> cluster.perform(operation, member));
  }
}
