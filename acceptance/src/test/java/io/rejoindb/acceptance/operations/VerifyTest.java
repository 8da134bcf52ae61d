package io.rejoindb.acceptance.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rocksdb.RocksDB;
import org.rocksdb.WriteOptions;

class VerifyTest {
  private static final GroupId GROUP = new GroupId(0);

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void verifyPassesUnderLoadAndFindsAReplicaThatDiffers() throws Exception {
    LocalCluster cluster = clusters.start(1, 1);
    clusters.startLoad(cluster);
    assertThat(runVerify(cluster, 0)).contains("1 of 1 groups have identical replicas");

    MemberName leader = cluster.waitForLeader(GROUP);
    MemberName stoppedMember =
        cluster.getLayout().getMembers(GROUP).stream()
            .filter(name -> !name.equals(leader))
            .findFirst()
            .orElseThrow();
    Path volume = cluster.getProcess(stoppedMember).getVolume();
    cluster.getProcess(stoppedMember).stop();
    assertThat(runVerify(cluster, 1)).contains("not every member", stoppedMember + "  unreachable");

    insertRow(volume);
    cluster.start(stoppedMember);
    cluster.waitUntilHealthy();
    assertThat(runVerify(cluster, 1)).contains("the replicas DIFFER");
  }

  private static String runVerify(LocalCluster cluster, int expectedExitCode) throws Exception {
    Cli.Result result =
        Cli.run("verify", "--config", cluster.getConfig().getFile(), "--request-timeout", "30s");
    assertThat(result.exitCode()).as(result.toString()).isEqualTo(expectedExitCode);
    return result.output();
  }

  /** Adds a row with valid checksums, as a bug in applying the log would. */
  private static void insertRow(Path volume) throws Exception {
    Path currentFile;
    try (Stream<Path> files = Files.walk(volume)) {
      currentFile = files.filter(path -> path.endsWith("CURRENT")).findFirst().orElseThrow();
    }
    RocksDB.loadLibrary();
    try (RocksDB database = RocksDB.open(currentFile.getParent().toString());
        WriteOptions options = new WriteOptions().setDisableWAL(true)) {
      database.put(options, "z".getBytes(UTF_8), "planted".getBytes(UTF_8));
    }
  }
}
