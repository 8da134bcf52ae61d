package io.rejoindb.server.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.ProcessGateway;
import io.rejoindb.admin.protocol.ForeignVolume;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.server.node.LifecycleEvent;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code force-recover} while the volume of a member is attached to the witness. */
class DonatedRecoverySourceTest {
  private static final MemberName DONOR = new MemberName("t-witness-0");
  private static final String REJECTION = "cannot copy the log on " + DONOR;

  @TempDir Path directory;
  private InProcessCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = new InProcessCluster(directory, new ClusterLayout("t", 1, 5, 1), Map.of());
    cluster.initialize();
    cluster.awaitGroup(ServerProcessTest::hasNoLag);
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.abortAll();
  }

  @Test
  void waitsForALaterLogWhoseOfferOnlyTheCommandHasSeen() throws Exception {
    cluster.getRun("t-0-1").stop();
    assertThat(cluster.execute("SET later write")).isEqualTo("+OK");
    cluster.getRun("t-0-2").stop();
    // The remaining quorum includes t-0-0.
    assertThat(cluster.execute("SET last write")).isEqualTo("+OK");
    cluster.abortAll();
    Path volume = Files.move(cluster.getVolume("t-0-0"), directory.resolve("misplaced"));
    for (int index = 2; index < 5; index++) {
      ServerProcessTest.replaceByEmptyDirectory(cluster.getVolume("t-0-" + index));
    }
    AdminClient outdatedClient = createClientWithFixedStatus(startDonor(volume));
    cluster.getRun(DONOR.value()).stop();
    List.of("t-0-0", "t-0-1", "t-0-2", "t-0-3", "t-0-4").forEach(cluster::start);

    assertThatThrownBy(() ->
            forceRecovery(
                outdatedClient,
                progress -> {
                  if (progress.contains(REJECTION)) {
                    throw new CancellationException(progress);
                  }
                }))
        .hasMessageContaining(REJECTION);

    startDonor(volume);
    forceRecovery(cluster.getAdmin(), _ -> {});
    assertThat(cluster.execute("GET later")).isEqualTo("write");
  }

  @Test
  void donorReportsTheSetAsideLogOfARejoinedVolume() throws Exception {
    Path volume = cluster.getVolume("t-0-0");
    cluster.getRun("t-0-0").stop();
    CorruptRecoverySourceTest.damageFiles(volume.resolve("data-1/store"), "CURRENT", 10);
    cluster.start("t-0-0").awaitEvent(LifecycleEvent.VOLUME_CORRUPT);
    cluster.awaitGroup(GroupStatus::healthy);
    cluster.abortAll();

    ForeignVolume.Logs logs = startDonor(volume).status().foreignVolume().logs();

    assertThat(logs.corruptLog().historyId()).isEqualTo(logs.history().id());
    assertThat(logs.admitted()).isTrue();
    assertThat(logs.generations()).isNotEmpty();
  }

  private Observation startDonor(Path volume) throws Exception {
    cluster.start(DONOR.value(), volume, null).awaitEvent(LifecycleEvent.LOG_OFFERED);
    return await()
        .atMost(InProcessCluster.TIMEOUT)
        .until(
            () -> cluster.getAdmin().observeGroup(InProcessCluster.GROUP).getObservation(DONOR),
            donor -> donor.status() != null);
  }

  private AdminClient createClientWithFixedStatus(Observation donor) {
    AdminClient client = cluster.getAdmin();
    Object gateway =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ProcessGateway.class},
            (_, method, arguments) ->
                method.getName().equals("observe") && arguments[0].equals(DONOR)
                    ? donor
                    : method.invoke(client.getGateway(), arguments));
    return new AdminClient(client.getConfig(), (ProcessGateway) gateway);
  }

  private static void forceRecovery(AdminClient client, Consumer<String> progress) {
    InProcessCluster.forceRecovery(client, Set.of(), progress);
  }
}
