package io.rejoindb.benchmarks.ycsb;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.testbed.cluster.Launcher;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.LocalOptions;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.Vector;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import site.ycsb.ByteIterator;
import site.ycsb.Status;
import site.ycsb.StringByteIterator;

class RejoinDbBindingTest {
  private static final RejoinDbBinding BINDING = new RejoinDbBinding();
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    var launcher = new Launcher(Path.of(System.getProperty("rejoindb.root"), "rejoindb"));
    cluster =
        LocalCluster.create(
            new ClusterLayout("ycsb", 1, 3, 0), LocalOptions.create(launcher, directory), Map.of());
    cluster.startAll();
    cluster.initialize();
    String seed = cluster.getAddresses().getAddress(cluster.getLocalNames().getFirst()).toString();
    BINDING.getProperties().putAll(Map.of("rejoindb.seeds", seed, "rejoindb.partitions", "1"));
    BINDING.init();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    BINDING.cleanup();
    cluster.close();
  }

  @Test
  void updatesSingleFieldsAndDeletesRecords() {
    BINDING.insert("records", "user1", encodeFields(Map.of("a", "1", "b", "2")));
    BINDING.update("records", "user1", encodeFields(Map.of("b", "3")));

    assertThat(readFields(null)).isEqualTo(Map.of("a", "1", "b", "3"));
    assertThat(readFields(Set.of("b"))).isEqualTo(Map.of("b", "3"));
    assertThat(BINDING.delete("records", "user1")).isEqualTo(Status.OK);
    assertThat(BINDING.read("records", "user1", null, new HashMap<>())).isEqualTo(Status.NOT_FOUND);
  }

  @Test
  @SuppressWarnings("JdkObsolete") // The signature of scan() is YCSB's.
  void scansFromStartKeyInclusiveInKeyOrder() {
    for (String key : List.of("user1", "user19", "user2", "user20", "user3", "user4")) {
      BINDING.insert("scans", key, encodeFields(Map.of("key", key)));
    }
    var rows = new Vector<HashMap<String, ByteIterator>>();

    assertThat(BINDING.scan("scans", "user2", 3, null, rows)).isEqualTo(Status.OK);

    assertThat(rows)
        .map(row -> row.get("key").toString())
        .containsExactly("user2", "user20", "user3");
  }

  private static Map<String, ByteIterator> encodeFields(Map<String, String> fields) {
    return StringByteIterator.getByteIteratorMap(fields);
  }

  private static Map<String, String> readFields(Set<String> fields) {
    Map<String, ByteIterator> result = new HashMap<>();
    assertThat(BINDING.read("records", "user1", fields, result)).isEqualTo(Status.OK);
    return StringByteIterator.getStringMap(result);
  }
}
