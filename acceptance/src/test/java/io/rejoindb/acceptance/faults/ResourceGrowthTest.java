package io.rejoindb.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.acceptance.fixture.Launchers;
import io.rejoindb.acceptance.fixture.RespConnection;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.Ports;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.cluster.Launcher;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.io.File;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

class ResourceGrowthTest {
  private static final GroupId GROUP = new GroupId(0);
  private static final ClusterLayout LAYOUT = new ClusterLayout("orders", 1, 3, 0);
  private static final int DESCRIPTOR_LIMIT = 256;

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void neitherFilesNorConnectionsExhaustTheDescriptors() throws Exception {
    Launcher launcher =
        Launchers.createWithSetup(clusters.createDirectory(), "ulimit -n " + DESCRIPTOR_LIMIT);
    LocalCluster cluster =
        clusters.start(clusters.create(LAYOUT, 0, Clusters.STABLE_LEADER, launcher));
    RejoinClient client = clusters.connect(cluster);
    BulkRecords records = new BulkRecords(DESCRIPTOR_LIMIT + 50, 20 << 10);
    records.writeAll(client);
    cluster.waitUntilHealthy();
    for (MemberName name : LAYOUT.getMembers(GROUP)) {
      assertThat(cluster.getProcess(name).stop()).isZero();
      splitBlobFiles(cluster.getVolumes().getVolume(name).resolve("data-1/store"));
    }
    cluster.startAll();

    records.assertIntact(client);
    cluster.waitUntilHealthy();
    Path configFile = cluster.getConfig().getFile();
    Cli.assertSucceeds("verify", "--config", configFile);
    Cli.assertSucceeds("backup", "--config", configFile, "--directory", clusters.createDirectory());

    Address leader = cluster.getProcess(cluster.waitForLeader(GROUP)).getAddress();
    RespConnection connection = clusters.closeLater(new RespConnection(leader));
    for (int i = 0; i < DESCRIPTOR_LIMIT * Ports.PORTS_PER_PROCESS; i++) {
      clusters.closeLater(new Socket(leader.host(), leader.port() + i % Ports.PORTS_PER_PROCESS));
    }
    // Enough to roll the log and to flush the store, which both open files.
    for (int i = 0; i < 128; i++) {
      assertThat(connection.call("SET", "order:" + i, "v".repeat(64 << 10))).isEqualTo(Reply.OK);
    }
  }

  @ParameterizedTest(name = "a write follows: {0}")
  @ValueSource(booleans = {false, true})
  void flushAllFreesTheStoreAndTheLogWhileIdle(boolean hasLaterWrite) throws Exception {
    LocalCluster cluster = clusters.start(clusters.create(LAYOUT, 0, Clusters.STABLE_LEADER));
    RejoinClient client = clusters.connect(cluster);
    for (int kibibytes : new int[] {8, 30, 31, 32, 33}) {
      new BulkRecords(1024, kibibytes << 10).writeAll(client);
    }

    Address leader = cluster.getProcess(cluster.waitForLeader(GROUP)).getAddress();
    try (RespConnection connection = new RespConnection(leader)) {
      assertThat(connection.call("FLUSHALL")).isEqualTo(Reply.OK);
    }
    if (hasLaterWrite) {
      client.execute(Commands.set("order", "kept"));
    }

    for (MemberName name : LAYOUT.getMembers(GROUP)) {
      Path data = cluster.getVolumes().getVolume(name).resolve("data-1");
      Conditions.waitUntil("an empty store", () -> sumFileBytes(data.resolve("store")) < 1 << 20);
      Conditions.waitUntil("a short log", () -> sumFileBytes(data.resolve("log")) < 90 << 20);
    }
    assertThat(client.execute(Commands.get("order")).isPresent()).isEqualTo(hasLaterWrite);
  }

  /** Gives each large value its own file, as weeks of small flushes did in release 0.1.0. */
  private static void splitBlobFiles(Path store) throws RocksDBException {
    try (Options options =
            new Options().setEnableBlobFiles(true).setMinBlobSize(16 << 10).setBlobFileSize(1);
        RocksDB database = RocksDB.open(options, store.toString());
        RocksIterator rows = database.newIterator();
        FlushOptions flush = new FlushOptions()) {
      for (rows.seekToFirst(); rows.isValid(); rows.next()) {
        database.put(rows.key(), rows.value());
      }
      database.flush(flush);
    }
  }

  private static long sumFileBytes(Path directory) {
    return Arrays.stream(directory.toFile().listFiles()).mapToLong(File::length).sum();
  }
}
