package io.rejoindb.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.BackgroundLoad;
import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.admin.status.MemberStatus;
import io.rejoindb.config.AddressBook;
import io.rejoindb.config.AddressFile;
import io.rejoindb.config.TextFiles;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The commands for planned work, on real processes under checked load. */
class MaintenanceCommandsTest {
  private static final GroupId GROUP = new GroupId(0);

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void rollingRestartReplacesEveryProcessOnceWhileTheGroupKeepsASpareVoter() throws Exception {
    LocalCluster cluster = clusters.start(1, 1);
    cluster.waitUntilHealthy();
    BackgroundLoad load = clusters.startLoad(cluster);
    Path requestFile = Files.createFile(clusters.createDirectory().resolve("restart requests"));
    String hook = "echo \"$REJOINDB_MEMBER\" >> '" + requestFile + "'";

    try (Cli restart =
        Cli.start("rolling-restart", "--config", cluster.getConfig().getFile(), "--hook", hook)) {
      for (int index = 0; index < cluster.getLayout().getAllProcesses().size(); index++) {
        MemberName name = waitForLine(requestFile, index);
        assertThat(cluster.waitUntil(GROUP, GroupStatus::available).voterCount()).isEqualTo(5);
        cluster.getProcess(name).stop();
        assertThat(Files.readAllLines(requestFile)).hasSize(index + 1);
        cluster.start(name);
      }
      assertThat(restart.waitForExit().output()).contains("rejoined: 6 members");
    }

    assertThat(Files.readAllLines(requestFile)).hasSize(6).doesNotHaveDuplicates();
    Cli.Result failed = runCommand(cluster, "rolling-restart", "--hook=exit 7");
    assertThat(failed.exitCode()).isEqualTo(1);
    assertThat(failed.output()).containsOnlyOnce("the hook exited with 7");
    load.verify();
  }

  @Test
  void replaceMemberRemovesEvenTheLeaderAndSurvivesAColdRestart() throws Exception {
    LocalCluster cluster = clusters.start(1, 0);
    BackgroundLoad load = clusters.startLoad(cluster);
    MemberName oldName = new MemberName("orders-0-3");
    MemberName newName = new MemberName("orders-0-5");
    assertThat(runCommand(cluster, "move-leader", oldName).output())
        .contains("orders-0-3 leads group 0");
    assertThat(
            runCommand(cluster, "replace-member", oldName, newName, "--timeout=1s").errorOutput())
        .contains("orders-0-5 to run");

    ServerProcess oldProcess = cluster.getProcess(oldName);
    oldProcess.expectExit();
    Path addressFile = cluster.getConfig().findAddressFile().orElseThrow();
    Map<MemberName, Address> addresses = new HashMap<>(AddressFile.readAddresses(addressFile));
    addresses.put(newName, cluster.getAddresses().getSpareAddress(oldName));
    AddressFile.writeAddresses(addressFile, addresses);
    Object[] newCommand = {
      "replica",
      "--config",
      cluster.getConfig().getFile(),
      "--name",
      newName,
      "--volume",
      clusters.createDirectory()
    };
    try (Cli _ = Cli.start(newCommand)) {
      Cli.Result replaced = runCommand(cluster, "replace-member", oldName, newName, "--timeout=2m");
      assertThat(replaced.exitCode()).as(replaced.errorOutput()).isZero();
      assertThat(oldProcess.waitForExit(LocalCluster.TIMEOUT))
          .isEqualTo(ServerProcess.EXIT_SUPERSEDED);
      load.verify();
      cluster.killAll();
    }

    cluster.start(oldName);
    Conditions.waitUntil(
        "the evidence of the replacement on the retired volume",
        () ->
            cluster.getAdmin().observeGroup(GROUP).getResponders().stream()
                .anyMatch(retired ->
                    retired.report().witnessPosition() != null
                        || retired.core().membership().membership().findSeat(oldName) == null));
    cluster.kill(List.of(oldName));

    clusters.closeLater(Cli.start(newCommand));
    cluster.start(
        cluster.getLayout().getMembers(GROUP).stream()
            .filter(name -> !name.equals(oldName))
            .toList());
    assertThat(cluster.waitUntil(GROUP, GroupStatus::healthy).members())
        .extracting(MemberStatus::name)
        .contains(newName)
        .doesNotContain(oldName);
  }

  @Test
  void drainMovesTheLeaderOffAMachineAndRunsTheHookForItsProcess() throws Exception {
    LocalCluster cluster = clusters.start(1, 0);
    cluster.waitUntilHealthy();
    MemberName leader = cluster.waitForLeader(GROUP);
    Map<MemberName, Address> addresses =
        new HashMap<>(AddressBook.open(cluster.getConfig(), null).getAddresses());
    addresses.put(leader, new Address("localhost", addresses.get(leader).port()));
    Path addressFile = clusters.createDirectory().resolve("addresses");
    AddressFile.writeAddresses(addressFile, addresses);

    Cli.Result drained = runCommand(cluster, "drain", "LocalHost", "--addresses", addressFile);

    assertThat(drained.output()).as(drained.errorOutput()).contains("No leader is on LocalHost");
    assertThat(cluster.waitForLeader(GROUP)).isNotEqualTo(leader);

    Path requestFile = Files.createFile(clusters.createDirectory().resolve("requests"));
    String hook = "--hook=echo \"$REJOINDB_MEMBER\" >> '" + requestFile + "'";
    Path configFile = cluster.getConfig().getFile();
    try (Cli drain =
        Cli.start(
            "drain",
            "localhost",
            "--config",
            configFile,
            "--addresses",
            addressFile,
            hook,
            "--request-timeout=20s")) {
      assertThat(waitForLine(requestFile, 0)).isEqualTo(leader);
      cluster.getProcess(leader).stop();
      cluster.start(leader);
      assertThat(drain.waitForExit().output()).contains("rejoined: 1 member");
    }
    assertThat(Files.readAllLines(requestFile)).hasSize(1);
  }

  private static MemberName waitForLine(Path file, int index) {
    Conditions.waitUntil(
        "hook call " + index, () -> TextFiles.readText(file).lines().count() > index);
    return new MemberName(TextFiles.readText(file).lines().toList().get(index));
  }

  private static Cli.Result runCommand(LocalCluster cluster, Object... arguments) throws Exception {
    Stream<Object> options =
        Stream.of("--config", cluster.getConfig().getFile(), "--request-timeout=20s");
    return Cli.run(Stream.concat(Stream.of(arguments), options).toArray());
  }
}
