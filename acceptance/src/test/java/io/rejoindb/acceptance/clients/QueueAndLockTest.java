package io.rejoindb.acceptance.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.linesOf;

import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.scheduler.FaultKind;
import io.rejoindb.testbed.scheduler.FaultPlanner;
import io.rejoindb.testbed.scheduler.Scheduler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Unmodified BullMQ and redlock, and a consumer group, use a namespace while the fake scheduler
 * mistreats one leader after another. Every job and entry must be delivered exactly once, and no
 * two clients may hold the lock.
 */
class QueueAndLockTest {
  private static final List<FaultKind> FAULTS =
      Boolean.getBoolean("rejoindb.queue.allFaults")
          ? List.of(
              FaultKind.KILL,
              FaultKind.RUNNING_ZOMBIE,
              FaultKind.WIPE,
              FaultKind.RESTART,
              FaultKind.PAUSE,
              FaultKind.ROLL_BACK,
              FaultKind.PAUSED_ZOMBIE,
              FaultKind.SWAP_IN_GROUP,
              FaultKind.COLD_RESTART)
          : List.of(FaultKind.KILL, FaultKind.RUNNING_ZOMBIE, FaultKind.WIPE);

  @RegisterExtension final Clusters clusters = new Clusters();

  private Path historyFile;
  private Process program;

  @Test
  void queueAndLockLoseNothingInChurn() throws Exception {
    LocalCluster cluster = clusters.start(1, 1);
    Address gateway = cluster.startGateway("--namespace", "jobs", "--timeout", "2m").getAddress();
    historyFile = clusters.createDirectory().resolve("history");
    program =
        new ProcessBuilder(
                ClientLibrary.createNodeCommand("queue-and-lock.js", gateway.toString()).toList())
            .redirectOutput(historyFile.toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    clusters.closeLater(program::destroyForcibly);
    waitForProgress();

    for (FaultKind kind : FAULTS) {
      MemberName leader = cluster.waitForLeader(new GroupId(0));
      var plan = FaultPlanner.create(cluster, 1).planEvent(kind, leader, Duration.ofMillis(500));
      assertThat(new Scheduler(cluster, _ -> {}).run(plan, LocalCluster.TIMEOUT).problems())
          .isEmpty();
      waitForProgress();
    }
    program.getOutputStream().close();

    assertThat(program.waitFor(LocalCluster.TIMEOUT)).as("all jobs are completed").isTrue();
    assertThat(program.exitValue()).isZero();
    assertThat(readEvents("processed").stream().sorted().toList()).isEqualTo(readEvents("added"));
    assertThat(readEvents("delivered").stream().sorted().toList())
        .isEqualTo(readEvents("appended"));
    List<Integer> counts = readEvents("locked");
    assertThat(counts).isEqualTo(IntStream.rangeClosed(1, counts.size()).boxed().toList());
    System.out.printf(
        "%d jobs, %d entries, %d locks%n",
        readEvents("added").size(), readEvents("appended").size(), counts.size());
  }

  private void waitForProgress() throws Exception {
    for (String kind : List.of("processed", "delivered", "locked")) {
      int targetCount = readEvents(kind).size() + 10;
      Conditions.waitUntil(
          "further events of the kind " + kind,
          () -> !program.isAlive() || readEvents(kind).size() >= targetCount);
    }
    assertThat(program.isAlive()).as("no call has failed").isTrue();
  }

  private List<Integer> readEvents(String kind) {
    return linesOf(historyFile.toFile(), UTF_8).stream()
        .filter(line -> line.matches(kind + " \\d+"))
        .map(line -> Integer.valueOf(line.substring(kind.length() + 1)))
        .toList();
  }
}
