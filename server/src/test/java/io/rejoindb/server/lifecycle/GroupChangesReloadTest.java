package io.rejoindb.server.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.rejoindb.admin.ProcessGateway;
import io.rejoindb.admin.protocol.ProcessFault;
import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.server.node.LifecycleEvent;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One process of a cluster with two added groups, whose {@code group-changes} is replaced. */
class GroupChangesReloadTest {
  private static final ClusterLayout PREVIOUS_LAYOUT =
      new ClusterLayout("t", 2, 3, 1).withAddedGroups(1);
  private static final ClusterLayout LAYOUT = PREVIOUS_LAYOUT.withAddedGroups(1);

  private InProcessCluster cluster;

  @BeforeEach
  void createCluster(@TempDir Path directory) throws IOException {
    cluster = new InProcessCluster(directory, LAYOUT, Map.of());
    writeLayout(LAYOUT);
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.abortAll();
  }

  @Test
  void offersTheVolumeOfAnAddedGroup() throws Exception {
    startOnVolumeOfAddedGroup(LAYOUT);

    assertThat(waitForOffer(InProcessCluster.TIMEOUT)).isTrue();
  }

  @Test
  void offersTheVolumeOfAGroupThatTheFileListsLater() throws Exception {
    startOnVolumeOfAddedGroup(PREVIOUS_LAYOUT);
    waitUntilStatus("t-0-0", status -> status.foreignVolume() != null);

    writeLayout(LAYOUT);

    assertThat(waitForOffer(InProcessCluster.TIMEOUT)).isTrue();
  }

  /** No duplicate can supersede it there, so it would never exit as superseded in all groups. */
  @Test
  void witnessDropsARemovedGroup() throws Exception {
    cluster.start("t-witness-0");
    waitUntilStatus("t-witness-0", status -> status.cores().size() == 2);

    writeLayout(LAYOUT.withoutGroup(new GroupId(1)));

    assertThat(
            pollStatus(
                "t-witness-0", status -> status.cores().size() == 1, InProcessCluster.TIMEOUT))
        .isTrue();
  }

  @Test
  void reportsAFileThatLacksTheOwnGroupAsAFailedReload() throws Exception {
    startMember("t-3-0");

    writeLayout(PREVIOUS_LAYOUT);

    assertThat(
            pollStatus(
                "t-3-0",
                status -> status.findFault(ProcessFault.Kind.FAILED_RELOAD).isPresent(),
                InProcessCluster.TIMEOUT))
        .isTrue();
  }

  private void startOnVolumeOfAddedGroup(ClusterLayout layout) throws Exception {
    startMember("t-3-0").stop();
    writeLayout(layout);
    cluster
        .start("t-0-0", cluster.getVolume("t-3-0"), null)
        .awaitEvent(LifecycleEvent.VOLUME_REFUSED);
  }

  private InProcessCluster.Run startMember(String name) {
    InProcessCluster.Run run = cluster.start(name);
    waitUntilStatus(name, status -> !status.cores().isEmpty());
    return run;
  }

  /** The volume has no log, so the attempt to offer it may end in either event. */
  private boolean waitForOffer(Duration timeout) {
    return pollCondition(
        () ->
            cluster.getRun("t-0-0").logLines().stream()
                .anyMatch(line -> line.matches(".* event=LOG_(NOT_)?OFFERED .*")),
        timeout);
  }

  private void waitUntilStatus(String name, Predicate<ProcessStatus> condition) {
    if (!pollStatus(name, condition, InProcessCluster.TIMEOUT)) {
      throw new IllegalStateException(
          name + " has not started: " + cluster.getRun(name).logLines());
    }
  }

  private boolean pollStatus(String name, Predicate<ProcessStatus> condition, Duration timeout) {
    ProcessGateway gateway = cluster.getAdmin().getGateway();
    return pollCondition(
        () ->
            Optional.ofNullable(
                    gateway.observe(new MemberName(name), cluster.getAddress(name)).status())
                .filter(condition)
                .isPresent(),
        timeout);
  }

  private static boolean pollCondition(Callable<Boolean> condition, Duration timeout) {
    try {
      await().atMost(timeout).until(condition);
      return true;
    } catch (ConditionTimeoutException _) {
      return false;
    }
  }

  private void writeLayout(ClusterLayout layout) throws IOException {
    cluster.getAdmin().getConfig().updateLayout(_ -> layout);
  }
}
