package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.faults.GroupAssertions.KEY;
import static io.rejoindb.acceptance.faults.GroupAssertions.assertValue;
import static io.rejoindb.acceptance.faults.GroupAssertions.listLeaderFirst;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.BackgroundLoad;
import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.ExternalPrograms;
import io.rejoindb.acceptance.fixture.VolatileDisk;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Machines lose their page caches and their disks' write caches under load. */
class PowerLossTest {
  private static final int ROUND_COUNT = Integer.getInteger("rejoindb.powerLossRounds", 2);
  private static final int MAX_DELAY_MILLIS = 300;
  private static final int PAGE_SIZE = 4096;

  @RegisterExtension final Clusters clusters = new Clusters();

  private final Map<MemberName, VolatileDisk> disks = new HashMap<>();
  private final Random random = new Random(0);
  private LocalCluster cluster;

  private enum Moment {
    UNDER_LOAD,
    LEADER_AND_FOLLOWER_FIRST,
    DURING_START,
    DURING_STOP,
    AFTER_STOP
  }

  @Test
  void acknowledgedWritesAndAllVolumesSurvive() throws Exception {
    cluster = clusters.create(Clusters.createLayout(1, 1), 0, Map.of());
    List<MemberName> names = cluster.getLocalNames();
    for (MemberName name : names) {
      disks.put(name, clusters.closeLater(new VolatileDisk(clusters.createDirectory())));
      cluster.getVolumes().attachVolume(name, disks.get(name).getMountPoint());
    }
    clusters.closeLater(cluster::killAll);
    clusters.start(cluster);
    RejoinClient client = clusters.connect(cluster);
    BackgroundLoad load = clusters.startLoad(cluster);

    for (int round = 0; round < ROUND_COUNT; round++) {
      for (Moment moment : Moment.values()) {
        String value = moment + " in round " + round;
        load.waitForWrites();
        client.execute(Commands.set(KEY, value));
        advanceTo(moment);
        cyclePower(names);

        cluster.waitUntilVolumesOpen();
        assertThat(cluster.getAllProcesses())
            .as("processes with a corrupt volume, %s", value)
            .noneMatch(process -> process.hasLoggedEvent("VOLUME_CORRUPT"));
        assertValue(client, KEY, value);
        cluster.waitUntilHealthy();
      }
    }

    load.verify();
    Cli.assertSucceeds("verify", "--config", cluster.getConfig().getFile());
  }

  @Test
  void diskDropsAndTearsDirectWritesUntilAFlush() throws Exception {
    VolatileDisk disk = clusters.closeLater(new VolatileDisk(clusters.createDirectory()));
    Path file = disk.getMountPoint().resolve("file");
    writeDirectly(file, (byte) 1, "fsync");
    writeDirectly(file, (byte) 2, "notrunc");

    disk.cutPower();
    disk.restorePower();

    byte[] content = Files.readAllBytes(file);
    Set<Set<Byte>> pageContents = new HashSet<>();
    for (int offset = 0; offset < content.length; offset += PAGE_SIZE) {
      Set<Byte> values = new HashSet<>();
      for (int index = offset; index < offset + PAGE_SIZE; index++) {
        values.add(content[index]);
      }
      pageContents.add(values);
    }
    assertThat(pageContents)
        .containsExactlyInAnyOrder(Set.of((byte) 1), Set.of((byte) 2), Set.of((byte) 1, (byte) 2));
  }

  private void advanceTo(Moment moment) throws Exception {
    switch (moment) {
      case UNDER_LOAD -> {}
      case LEADER_AND_FOLLOWER_FIRST -> {
        cyclePower(listLeaderFirst(cluster).subList(0, 2));
        cluster.waitForLeader(GroupAssertions.GROUP);
      }
      case DURING_START -> {
        cyclePower(cluster.getLocalNames());
        cluster
            .getProcess(cluster.getLocalNames().getFirst())
            .waitForEvent("GENERATION_OPENED", LocalCluster.TIMEOUT);
        Thread.sleep(random.nextInt(MAX_DELAY_MILLIS));
      }
      case DURING_STOP -> {
        cluster.getLocalNames().forEach(name -> cluster.getProcess(name).requestStop());
        Thread.sleep(random.nextInt(MAX_DELAY_MILLIS));
      }
      case AFTER_STOP -> cluster.stopAll();
    }
  }

  private void cyclePower(List<MemberName> names) throws Exception {
    // SIGKILL comes first, so that no process sees its disk's errors.
    names.forEach(name -> cluster.getProcess(name).requestKill());
    names.forEach(name -> disks.get(name).cutPower());
    cluster.kill(names);
    for (MemberName name : names) {
      disks.get(name).restorePower();
    }
    cluster.start(names);
  }

  /** Fills 256 pages of {@code file} with {@code value}, each with one {@code O_DIRECT} write. */
  private void writeDirectly(Path file, byte value, String conversion) throws Exception {
    byte[] content = new byte[256 * PAGE_SIZE];
    Arrays.fill(content, value);
    Path input = Files.write(clusters.createDirectory().resolve("input"), content);
    assertThat(
            ExternalPrograms.runProgram(
                "dd",
                "status=none",
                "if=" + input,
                "of=" + file,
                "bs=" + PAGE_SIZE,
                "oflag=direct",
                "conv=" + conversion))
        .isTrue();
  }
}
